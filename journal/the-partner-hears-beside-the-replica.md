# The partner hears beside the replica

2027-01-10

**The problem.** With one synchronous replica a commit took twice as long as stock PostgreSQL's. Let F be a flush and R a round trip in the region. Stock waits 2F + R. We then asked the partner, and waited 3F + 2R.
An earlier trial had switched each cause off in turn: the partner was nine tenths of the added wait, half by its sync and half by its trip. The floor is stock's wait, plus the jitter of the later of two answers.

## What was built

1. **Four slots at the partner.** A note no longer waits for the sync of the one before. The trial had four files. Then an operator who removes a damaged file, as the error advises, would leave an older note that passes for the newest.
   So it is one file, with one opening for each slot, since Linux reports a failed write once for each opening. The trial also had four threads receive. Here one does, so that a stalled disk cannot silence the port, which the timekeeper shares.
2. **One question for each flush,** also with a replica. All processes share one socket, and one waiting commit reads for all.
3. **The overlap.** The replica's WAL sender asks about each flush just after it has sent it. `extension/src/node/overlap.c` has the rules.

A question that says nothing new, as a reader's does, is answered without the disk. Readers do not share questions: one that waited for the next to leave would take up to two round trips.

## Why the plain overlap is unsafe

The partner then knows of log that the replica may never get. If that counts, a sound successor is refused at most failovers under load. If it does not, a replica with an old disk is admitted.
So a note has `through`, as before, and `ahead` with the lives of the replicas. A disk between the two is sound only if it was promoted in one of those lives.

`model/overlap.pml` holds in 1.7 million states, with one commit, two questions, one restart and one change of partner. Each of nine variants without one safeguard fails, and so does one in which a replica goes back with its memory.
These were missing from the first design, and were found by reading while it was built:

| Hole | Mend |
|---|---|
| Renewals replace the partner between the question and the replica's word. etcd then has neither the position nor that partner's name. | A new partner counts as a change of replicas. |
| A replica that is cut off or promoted beside a living leader leaves the note, and `ahead` stays. That one fault would need an operator. | `ahead` starts anew with each change of replicas. |
| A PREPARE's position is its record's start. A second replica at the end of a page may have only a part of that record. | A position at the end of a page counts for nothing. |
| A partner keeps a former leader's note for good. After a later restart and a rebuilt etcd, the successor could no longer show its life. | `tidemark.lives.promoted` records it on the disk. |
| Replay stops at a damaged record, so a replica that has run on may still lack what it confirmed. | Its life counts only if its log reaches what its WAL receiver flushed. |

The last check was at first skipped if the stream ended with a page. [B6](bugs/B6-damage-before-the-end-of-a-page.md) has the mend.
The model has only the first two rows.

## How a replica states its life

`PGOPTIONS` in the postmaster would reach every `dblink` and `archive_command`, and PgBouncer refuses it. So only the WAL receiver sets it, in the wrapper that B401 brought. The setting is `tidemark_replica.life`, because release 3 has reserved
the prefix `tidemark.` and would refuse the connection. `options` in `primary_conninfo` hide it. The partner is then asked in turn, and `doctor` says why.

## The default

A replica that is reverted with its memory, by under 20 ms and just as its leader dies, still has its life. Asking in turn catches that. So a replica states a life only if one of these holds:

- The processor reports no hypervisor, which only x86 does.
- The hypervisor counts restored snapshots. Linux does not show the ACPI generation id to programs, but the VMClock device has such a counter. **That was tried only against a file of the same layout,** since no machine here has the device.
- The operator has set `tidemark.memory_snapshots = never`.

So **on most virtual machines the default is still to ask in turn,** and all figures below were taken on such machines.

## The price

If the leader is lost and its replica restarts before the promotion, an operator may have to consent. It takes a commit in flight, or one in the leader's last 20 ms: after that the marker sends a note without `ahead`.
No design that overlaps can tell that case from an old disk, for the reason in [K5b](bugs/K5b-the-machine-restarts-too.md). A datagram grows from 232 to 288 bytes, and takes a fourth HMAC.

## The wait after COMMIT PREPARED stays

It looked needless, since the home has decided. `model/finishing.pml` shows that the decision does keep the part: a disk that has lost only the part's commit has it prepared again, and an agent commits it.
But until then the node serves reads without rows whose `COMMIT PREPARED` has succeeded, and a client that looks before it pays again would pay twice. Today that disk is refused. Holding reads until every recovered part is settled would close that,
but would make each node's restart depend on the others. With the overlap the wait costs nearly nothing.

## A slow partner

On 60 real machines, some of which stalled for 50 to 300 ms many times a minute, nodes changed partner 10 to 35 times in 90 s, and many ended up on one coordinator. Three things were changed from reading those logs. **None was measured at that size.**

- A node stays with a neighbour that answers. It used to go back to its first choice after 10 s, and meet the next stall.
- Nodes without replicas spread over the coordinators.
- A commit goes on listening for its datagram's answer after 10 ms. The line counts as down only if the other way was quicker.

A busy neighbour is still a slow partner. **Asking two and taking the first answer** would lift that, and was not built. Both must then be named in etcd, dismissed, and heard before any admission, which doubles the machines whose absence holds one up.
And a partner that has missed the last notes could answer a leader that was reverted with its memory (B400), so each question would have to name what the other has confirmed.

## Figures

**Each step by itself.** One node with one replica, `--local-rtt 1ms --flush 500us`, and `pgbench` inserting 2,000 rows a second on 24 connections. A stock lab and a Tidemark lab shared four cores of a busy machine, and took the load in turn, three times for 2 s.
The lab's helpers woke late there, so that stock's median was 3.9 to 4.7 ms, where the emulation alone gives 2. These are ratios to the stock run just before.

| | p50 | p99 |
|---|---|---|
| Before | 1.77, 1.95, 1.68 | 2.00, 1.88, 1.64 |
| Four slots | 1.72, 1.92, 1.90 | 1.33, 2.03, 1.84 |
| And one question for each flush | 1.87, 1.83, 1.80 | 1.78, 1.57, 0.83 (stock's run had a stall) |
| And the overlap | 1.19, 1.11, 1.22 | 1.43, 1.62, 1.57 |

So **the first two steps gain nothing that this could show.** The earlier trial gave them 7 and 10%, with flushes that varied. The lab's do not, so little queues. With one client the overlap gave 1.08, 1.03 and 1.10.

**Against the goals, on 32 quiet cores** (816c757f, with all other changes of that day). `bench --size local --nodes 2 --cost --rounds 1 --replicas 1 --local-rtt 1ms --flush 500us --warmup 5s --for 5s`, three times, with files in memory and the overlap on.
The leaders and their agents had 8 cores.

| | Stock | Tidemark | Ratio | Goal |
|---|---|---|---|---|
| Peak, a second | 12,725; 14,184; 13,788 | 8,765; 9,534; 9,563 | 0.69, 0.67, 0.69 | 0.85 |
| p50 at half of stock's peak, ms | 4.8, 5.0, 4.7 | 6.3, 7.1, 6.6 | 1.31, 1.43, 1.40 | 1.2 |
| p99 | 112, 15.6, 15.1 | 98, 31.1, 29.9 | 0.88 (stock had a stall), 1.99, 1.98 | 1.35 |
| CPU at the peak, µs a transfer: the primary's servers, replicas included | 447, 442, 433 | 659, 641, 633 | | |
| WAL senders; agents | 24; 0 | 54; 81 | | |

**All three goals are missed.** The commit before this work was not run in this form, and nothing was run on separate machines.

CPU bounds it, and no longer the wait. A transfer costs 1.66 times stock's, and half of stock's peak is three quarters of ours, so commits queue for cores. Of the 200 µs more in the servers, the library's own code is about 35.
The rest was not taken apart. It holds the replicas' replay of 60% more WAL, the servers' fixed work, and a further sleep for each commit. So the estimate of 0.87 as this design's ceiling, which counted only the library and the shipping, was too high.
The next step is a profile of the leaders alone at the peak on a quiet machine. Decoding on the replica would take about 110 of the 310 added µs off the leader at most.

## The hooks

`extension/src/shortcut.c` lets `BEGIN`, `COMMIT` and built-in immutable functions pass fifteen and twenty hooks by. In one `perf` run each, at 1,200 transfers a second on a busy machine, the library went from 15.1% to 13.2% of PostgreSQL's own time in a backend.
That is about 5 µs, nearly all from the statements. The functions' half gained nothing that showed. The profile is flat, and probably mostly cache misses.
One hook did more for a `COMMIT` than it seemed to: it renews the indexes that deferred constraints use. The shortcut calls that.

The executor's and the transaction's hooks were [merged later](where-a-commits-cpu-goes.md#the-hooks).

## Why `local` has a p99 of half a second

`bench --size local --warmup 5s --for 10s`, without replicas, on one disk, in turn with physical streaming:

| | Physical | Tidemark |
|---|---|---|
| Commit p50, ms | 2.1, 2.1, 2.1 | 397, 476, 103 |
| p99 | 8.0, 8.8, 8.6 | 668, 749, 564 |
| Committed a second, of 20,000 offered | 20,000 | 20,608; 20,795; 21,005 |
| CPU of all parts, µs a transfer | 762 to 779 | 1,112 to 1,125 |
| Idle; runnable processes, in one sample of each run | 36 to 38%; 30 to 33 | 18 to 19%; 65 to 144 |

The ratio is 66 to 86, and **the goal of 3 is missed.** More is committed than offered, so these times are not those of commits. They are the generator's queue, from the first seconds, in which connections are new and nothing is planned yet.
It drains slowly because the capacity is only 3 to 5% above the offered rate. The generator has 50 workers a node, which allow a mean of about 8 ms for a transfer on one node. A commit flushes twice in a row on a disk that both regions share, and waits for a core at each wake-up.
That last part is inferred: a sampling of wait events in these runs failed. A longer warm-up or more workers would hide the queue, and were not tried. Less CPU, or a machine for each region, would remove it.
