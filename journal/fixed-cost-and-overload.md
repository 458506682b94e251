# The fixed cost of a sync point, and overload

**Partly mended.** A pair with nearly no load costs 0.26 of a core, down from 0.31. The goal of 0.15 was missed. **The size `dense` is still open:** no run of it has passed. [The next entry](spacing-the-marks.md) has what came after, and another cause of the collapse.

## The problem

At the size `dense`, 60 pairs share 32 cores and are offered 10,000 transfers a second. The first version carried that. 4a08c7f7 committed a third at best, and once nothing.

## Why it collapsed

Six runs of 4a08c7f7 on a quiet machine of 32 cores, with 20 s of warm-up and 15 s measured. We counted the agents' warnings.

| `interval` | Acknowledged, of about 360,000 offered | What the agents said most |
|---|---|---|
| 20 ms | 6,120; 66,395; 36,531 | etcd has no leader; the leases have lapsed, and cannot be resumed; a home does not answer |
| 80 ms | 45,151; 81,024; one run committed 3,338 a second | The same. That one run kept getting its leases back. |

**Our first guess, that a wider grid is enough, was wrong.** With 8 sync points a second the agents still took 13.6 cores, and the primary's servers 4.3 ms for each transfer. The order of events is:

1. The machine runs out of CPU and disk. Between 80 and 380 processes were waiting for a core.
2. Every prepared part becomes slow, so its node asks its home. In a fleet of 60 a connection is closed after a second without use, so most questions start a backend. That makes parts slower still. (By reading; the logs show only that the homes did not answer.)
3. etcd shares that machine and its disk, and loses its leader. After 6 s all leases have lapsed, and every write is refused. That is the run that committed nothing.
4. To resume, each of 60 agents asks 119 others, needs all 60 of the standby's to answer within 1.5 s, and tries again half a second later. So the questions kept the machine too busy to answer them.

Five of the six runs were ended by our own time limit before they had been judged. The sixth had no violation but `slow-primary`, in 5 sync points and 34.6 million rows.

## What was changed against it

- **A stride** (`extension/src/workers/stride.c`). A marker that wakes late marks only every second, fourth or eighth line, unless that would put more than 40 transactions or 1 MB of WAL into a mark.
- **A ration** of new connections for slow parts: two a second for each node. A part that stays slow for 100 ms needs none. At first such parts only had a reserve, but a review by a model
  showed that a real fleet has enough of them to use it up, so that a client who had paused would hold all sync points for a second. **The ration has a cost:** in that review's simulation of a large fleet
  with five or more slow parts a second on each node, a paused client holds the marks 100 ms longer than without it.
- **Agents spread their inquiries** after a lapse, to about ten a second in the whole fleet. Coordinators do not, and one of them can renew every lease. If all coordinators are down, a fleet of 60 may take 11 s longer to resume.

[The barrier's entry](barrier-and-interval.md) had said that all nodes would have to skip the same lines. They need not. A mark resolves every line below it, and the barrier takes the least offer.

| Who decides | Why not, or why |
|---|---|
| The fleet's size | A large fleet with room would lose age for nothing. Not built. |
| The coordinator, by how long a round takes | A round grows with its batch, so a busy standby would widen without end. It also needs a way to each primary. Not built. |
| `/proc/pressure/cpu` | It shows the whole machine, and not the cores that a server may use. Not built. |
| Each marker, by how late it wakes | Chosen. It needs no message and no format, and a node with many commits never widens. |

We first took 48 times the delay for the spacing, and then 96 times. Both were too timid. An idle machine ends a sleep 0.13 ms late, and one with no idle core only 0.7 ms, since Linux favours a process that mostly sleeps.
Other processes waited 1 to 2 ms at that time. The rule is now 400 times what exceeds 0.25 ms.

Eight pairs at 1,333 a second on four cores of a busy machine, in memory, 10 s of warm-up and 12 s measured. One run each, so only the large differences mean anything. The later builds also have the timekeeper, and other work on commits.

| | Commit p50, p99 (ms) | Age p50, p99 (ms) | Committed a second | Points a second | A pair, cores |
|---|---|---|---|---|---|
| Before | 1,010; 2,210 | 452; 1,551 | 1,495, from its queue | 10.6 | 0.43 |
| 96 times the delay | 27; 1,197 | 349; 1,296 | 1,249 | 19.1 | 0.41 |
| 400 times the excess | 4; 495 | 194; 627 | 1,302 | 13.4 | 0.31 |
| As it is now, with the looser ration and the bound on WAL, beside other builds and tests | 23; 1,010 | 341; 878 | 1,271 | 9.4 | 0.41 |

The last three runs committed under 99% of the offered rate in their windows, so they have no score. No run had any other violation.

**At the real size, an earlier state of this work still lost its leases.** It had the ration, the spread and the smaller fixed cost, but only 48 times the delay. Of three runs, one never finished enrolling within 165 s, on a host that
took cores away. In the other two the machine had no idle time and wrote 130 to 230 MB a second, with up to 200 processes waiting for the disk, and renewals timed out at etcd. Failures to resume were no longer among the three commonest warnings.
Our time limit ended both before they had been judged, so they give no figures. etcd shares that one disk with 120 servers, which no change here addresses.

The state that was landed has not been run at the real size.

**The cost.** One starved node with few commits adds up to 140 ms to the whole fleet's age, and to a commit that waits for `tidemark.max_loss`. So does a machine whose timers are always more than 0.35 ms late, even if it is idle.

## The fixed cost

Four pairs, 30 transfers a second, 50 sync points a second, in memory, on eight cores that others used too. The figures are from `/proc/PID/task/*/schedstat`, for one pair, over 5 s. Equal runs differed by a tenth.

| | CPU before, ms a second | After | Wake-ups before | After | What changed |
|---|---|---|---|---|---|
| Primary's agent | 68 | 60 | 2,096 | 1,949 | Shared ticks; no polling of the server's life |
| Standby's agent | 109 | 96 | 3,193 | 2,339 | The same; no polling for spares; two round trips fewer |
| Backend that samples sequences | 14.5 | 9.8 | 76 | 75 | Two statements for four |
| Backends of the lease | 9.7 | 6.6 | 46 | 42 | `lease_facts` keeps its plan |
| Backend that seals | 18.4 | 16.1 | 133 | 74 | One round trip for two |
| Backend for proposals, on five nodes only | 14.2 | 12.3 | 129 | 72 | One round trip for two |
| Backend for markers | 13.5 | 8.2 | 77 | 59 | No search for gaps after each |
| Backend that tidies | 13.4 | 5.8 | 27 | 17 | The slot is advanced every 5 s while it is near |
| **The pair** | **307** | **256** | **6,256** | **5,094** | |
| Coordinators and etcd, for all pairs | 520 | 474 | 11,746 | 10,648 | |

Each backend's row shows its own change, together with one that all share. `tm_own_schema` scanned `pg_extension` at each call, which `perf` put at a tenth of each backend. It now remembers the answer until a function changes.
The standby's node still has two transactions and one flush for each sync point, and the first five have three and two. The primary has one transaction for the sample, and one flush for the mark.

Two surprises:

- More than half of the backend that tidies was planning. `pg_replication_slot_advance` empties every cache of its backend, so each of its statements was parsed and planned anew every second.
- Saving a statement saves little. A backend that wakes 50 times a second runs on cold caches, and one plain `INSERT` costs it 160 µs. A round trip costs about as much in the agent.

**Go's scheduler** is about half of an agent's profile, mostly the kernel's switching to it. Fewer threads help less than that suggests:

| Threads, before the changes | Both agents, ms a second | Wake-ups |
|---|---|---|
| 8 | 177 | 5,289 |
| 2 | 164 | 4,408 |
| 1 | 139 | 2,174 |

With one thread, a partner's `fsync` would hold up the whole agent until Go's monitor noticed. Two gain no more than runs differ. So we left it.

**No event can be missed** where a poll became a wait. The builder of spares stores each list before it leaves a token in a channel that keeps one, and still polls while there is any build or worker.
The watch on the server blocks in a read of its socket, which ends when the backend does, and pings once a second for a machine that has restarted.

## What is left

About 0.2 of a core is the price of 50 sync points a second, at some 4 ms each, in a dozen hand-overs between processes. Reaching 0.15 takes fewer of those, and not cheaper ones:

- Tend a second spool over one stream, and not by a call for each cut.
- Store a marker in the next seal's transaction.
- Have the output plugin sample the sequences, which spares the primary its round trip.
- Join the primary's five polls of 10 a second into one wait. Each is short now because its snapshot holds back pruning.
- Let a fleet in which no node commits widen too. That needs a message from the standby to each primary.

The ration and the spread of inquiries were not measured by themselves. No metric says that a stride is in force. Two earlier runs of `dense` had a second violation whose kind was not kept. We could not find out what it was.
A run that has lost its leases would be reported as `unfinished` beside `slow-primary`, which would explain it, but that is a guess.
