# What the first fixes of format 4 cost, and what they left open

2027-01-10

Reads got a lease, notes a serial number, and the lab's servers page checksums. The question was whether the main job pays for that.

`tidemark-lab bench --size local --rate 10000 --for 30s --warmup 8s` ran on an otherwise idle machine of 32 AMD EPYC cores, with the two commits in turn. That is half of the size's own rate, at which the primary is overloaded.
There were no replicas. Every run was checked, and none had a violation. The machine was virtual, and the last column says how long its cores waited for the host's.

| Commit | Age p50, ms | Age p99 | Commit p50 | Commit p99 | The primary's CPU seconds for a million | Waited, s |
|---|---|---|---|---|---|---|
| 62775a52 | 147 | 358 | 6.65 | 764 | 755 | 111 |
| 50950c2c | 127 | 216 | 4.31 | 141 | 751 | 25 |
| 62775a52 | 123 | 153 | 3.57 | 16 | 707 | 11 |
| 50950c2c | 120 | 150 | 3.41 | 14 | 679 | 1 |
| 62775a52 | 123 | 189 | 4.10 | 203 | 715 | 35 |
| 50950c2c | 121 | 160 | 3.98 | 20 | 732 | 21 |

**No difference shows.** The order of the runs by age follows the host's waiting, and not the commit, so the lower median is no gain. The workload has no plain reads, which is where [the lease](a-lease-for-reads.md) costs.

## The last independent test

A model that wrote none of it tested the last changes at 5b452966, and read the two that came later. It found no loss and no wrong answer. 36 races with a validation left sync points flowing, and parallel dumps worked on all four
kinds of server. Its run of the rolling upgrade was cut short. Nine seeds of [the clients' record](an-independent-check-of-format-4.md) ran on earlier commits, and none on the last.

| Id | What | State |
|---|---|---|
| B950 | A restore from a logged dump strikes off a table whose collation the target lacks, and cannot take that back | Open, with a script. Strike a step off only once the differences are accepted. A refill shares that code. |
| B951 | A validation and a migration across nodes abort each other | Open, with a script |
| B952 | At its deadline `rejoin` advised `--discard-unreported` for nodes that were only down | The error now names only the nodes that ask, and sends the operator to the others first. The consent still counts for every node. |
| B904 | `tidemark.at` once gave an internal error just as a refill began | Open, and seen once |

It judged one changed test narrower: the enumeration of a rejoin's verdicts assumes that a retired home has decided nothing, so it does not test that rule.

## Left of the known losses

- B401 and B103, which are new, and B300.
- C10c and T4304, which wait for [the timekeeper](building-the-timekeeper.md).
- N99, F10e, and the rest of U1c.
- Indexes in scans, an objection to revoked passwords that would return, and unlogged rows in a handoff's plan. None of the three was begun.
- The finder's script of R104 missed its race in all three runs at the end, so only the new test shows that fix. That of W5 now meets a page's checksum where it expects the quarantine's error, and gives no verdict.
