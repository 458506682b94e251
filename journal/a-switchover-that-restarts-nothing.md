# A switchover whose announcement restarts nothing

2027-01-08

**The problem.** The command took 4 to 6 s, and age rose to 1.9 s. The goals are 2 s for the command, 0.5 s for the gap in commits, and 1 s for age. **None was met in a measured run,** and no run was on a quiet machine.

We traced each request of the command, from the standby's site, with two nodes, a round trip of 80 ms and 300 transfers a second.

| Stage | Before | After | What changed |
|---|---|---|---|
| Looking at the primary's servers | 1.5 s | about 0.5 s | Three connections, and one round trip for a statement instead of two |
| The whole plan | 2.4 s | 0.9 s | That, and [reads from the nearest member](waiting-only-for-what-is-left.md#a-failover) |
| From the announcement to the seal | 0.55 s | 0.22 s | Streams run on, and the command connects to the draining servers while it plans |
| From the seal to the new primary's first lease | 0.64 s | 0.58 to 0.61 s | Nothing |
| From that lease to the first sync point | 1.19 s | 1.12 to 1.19 s | Both have connections to the twin that were made ahead. What those gain was not measured alone. |
| The command | 4.1 s | 2.05 to 2.24 s | |

The "before" column is one run with an earlier command and the new agents. The "after" column is three runs at a load average of 150. Three more, while other tests shared the cores, took 2.4 to 2.7 s, with gaps of 0.7 s.

## How streams outlast the announcement

Any change of the role record ended every duty, and the coordinator's authority.

| Option | Verdict |
|---|---|
| Announce in the handoff's record alone | `init`, `retire` and `remove` rely on the role record to exclude a handoff, and `status` shows its phase. |
| A second key that stands for the authority | Every writer of the role record would have to keep it, and so would a rebuild and an upgrade. |
| **A write that fails only for an announcement is made again under it** | Chosen. It costs at most one more round trip, and stores nothing new. |

By itself that did not shorten the announcement's 0.55 s. The driver's first connection to the primary's servers took just as long, which we had not guessed.

## What is left

- *The gap* is a chain of round trips: the last mark and its sync point, a read of the quarantine, the close, the swap, opening, finding a partner, and the first renewal.
  The read could become a comparison in the close, and the partner could be found beforehand. Each would save about 50 ms.
- *Age* waits for the old primary, which is now far from etcd's leader and pays 120 ms a request. It needs 0.6 s to step down and fetch its base, one after the other.
- *The checks* still run in the command, and not in the background.

## The old primary's requests

A trace of the agents showed where age goes after the swap. A read of etcd cost the old primary about 230 ms, and not 120, probably because it queues behind another read's round trip. It made five requests in a row.

| Step | Before | After | Change |
|---|---|---|---|
| Reading the quarantine, then fetching the base | 0.46 to 0.58 s | 0.01 s | Both are sent at once, beside the first read and the check of the log |
| Priming the spool | 0.18 to 0.24 s | 0 | A node at its reign's base does not read the head |
| From opening the stream to its arrival | 0.33 to 0.37 s | 0.04 s | A third connection is made ahead, since the follower of index builds takes one too |
| The note on the base snapshot | 0.38 s | 0.14 to 0.17 s | The read before the compare-and-swap asks no quorum |

The first three rows have one run in each column, and only "before" had load on the database. With none, the highest age in three switchovers went from 1.81, 2.03 and 2.10 s to 1.26, 1.87 and 1.71 s.
The machine's load average was 200 before and 330 after, and the runs did not alternate. **The goal of 1 s is still missed.**

What is left is 0.35 s until the swap, three requests to etcd, and the first publication. Under load the old primary also decodes all that its slot holds, to see that no commit passed the seal: 0.15 to 0.2 s for about 27 MiB,
and a slot may hold 256. A flag in shared memory cannot replace that yet, since a superuser's session with `tidemark.internal` looks like the agent's own.
