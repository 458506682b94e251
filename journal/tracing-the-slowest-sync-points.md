# Tracing the slowest sync points

2027-01-08

**The problem.** `status` named a culprit only while sync points were late by seconds. The p99 of age is made of stalls that are over before anybody asks.

**What was built.** The coordinator notes when the last node had received, and sealed, and when etcd had answered. A primary's agent notes its most delayed mark of each second. `status` joins the two. No message on the path of a change has grown.

| Choice | Taken | Not taken |
|---|---|---|
| What makes a point slow | The age that the one before it reached | Its own age. A mark that was held for a second is followed by a fresh one. |
| Which stage is named | The one that exceeds its median the most | The longest, which is nearly always the link or etcd |
| How the primary's part gets there | In its answer to `status` | A time in each cut, which would be stored in every spool, and lost where reports are merged |

In a lab, a standby's server was paused for 0.7 s, and a part was left prepared for a home that does not exist. `status` gave `apply on n1` with 928 ms, and `mark on n0` with 1.4 s.

**What it cannot see.** `ship` includes the wait for the replica and for room on the link. The storing of a proposal on the first five nodes counts as `publish`, with no node. A new coordinator starts with no traces.
