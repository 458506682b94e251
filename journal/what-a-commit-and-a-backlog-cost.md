# What a commit and a backlog cost

2027-01-08

**The problem.** `local` held its 20,000 transfers a second in one run of three, where d7e65c0c held all. A backlog drained at 0.6 to 0.8 of the speed of physical streaming.

All figures here are from four cores of a machine at a load average of about 200. They are CPU times unless marked. Neither goal was measured again on 32 cores.

## Where a transfer's CPU went

Two nodes, 2,000 transfers a second, files in memory, by `perf`, in µs a transfer.

| | d7e65c0c | Before these changes | Of which |
|---|---|---|---|
| The primary's backends | 353 | 491 | The datagram 45, a scan of `pg_extension` 15 (in both), and 13 for backends that ended within the profile. The executor was a tenth slower too. |
| The primary's agents | 86 | 140 | Answering datagrams 37, three fifths of that in the kernel |
| The standby's agents | 121 | 220 | No one cause: sums by column and their garbage, the second spool, and two more queries an interval |

A datagram and its answer cost 82 µs, and under a tenth of that is the MACs. The rest is mostly two packets and two wake-ups, so the floor is set by how few exchanges there can be. That is one for each flush.

## What was changed

| Change | By itself |
|---|---|
| **One datagram for the commits of a flush.** The first tells how far the log is flushed. The others sleep on a futex, or find the answer there. It leaves after the locks are freed. | With the next change, at 1,000 a second a node on a disk: the primary 615 and 614 against 660 and 628, and its agents 136 and 142 against 147 and 138. That is little more than the noise. Groups should be small at that rate; larger ones were not measured. |
| **No scan of `pg_extension`** for each call of one of our functions | The 15 µs above; not profiled again |
| **The WAL sender sleeps while it waits for a replica.** It spun, since reporting progress sets its latch. | With a replica in memory the spin was 64% of that process. It lasted as long as the replica's flush, for every mark, so a slow disk made it far worse. |
| **Frames are compressed and sent beside the hashing.** | In a drain, the one goroutine had 1,837 samples against the WAL sender's 984. What it still does had 771 of those. |
| **Apply prefetches rows,** 128 at a time, while the kernel says that over one in 64 comes from disk. | 2,048 cold rows took 134, 131 and 132 ms of wall time, against 277, 306 and 451. Warm rows get no second search. |
| **Samples look only at sequences that were locked** since the last, on a node with 512 or more. | A sample of 18,000 idle sequences took 971 µs against 2,711 and 2,837: 5% of a core against 14%. That was with no tables and no load. |

A commit that shares a question may not have raised `hearing.through` when a renewal reads it. That renewal could then drop the partner's name without recording the commit. So whoever asks raises it first.

## What was not built

- **Batched receive in the partner.** It saves only system calls, and after the first change few datagrams arrive together.
- **Eight lanes by default.** Apply is now the slowest stage of a drain: 24 µs over four lanes, against 4 for the WAL sender and 3 for each agent's serial part. But each lane is a reserved connection,
  so servers that are set up for four would need a restart. `agent.apply_workers` sets it.
- **Decoding without the reorder buffer.** The WAL sender is not the slowest stage. Reading on inside the hook was there already.
- **`GetLockStatusData` to find the locked sequences.** It holds every partition of the lock table at once, and a dump with 18,000 locks would stall all writers fifty times a second.

## Commits that take seconds

The generator has a fixed number of workers, enough for 10 ms a transfer, and a quarter of them for transfers across nodes, which flush three times in a row. Latency counts from when a transfer was due.
So once the mean passes about 10 ms the queue grows without end, and p99 says how long the run was. In `bad-hour` with files in memory, at 800 a second, commit p99 was 87 ms, and 3 ms for PostgreSQL alone. On the shared disk,
at 1,500, it was 10 s, and 844 ms alone. That points at the disk and the queue, and the spin above added to both. The two runs differ in rate too, so it is no proof.

A wrong guess: that load makes the gossip see uneven clocks, and hold every reply for 15 ms. On saturated cores it never did. The hold after a grid line was 3 to 5 ms.

## All together, on 32 quiet cores

Three alternating runs each against d7e65c0c. These include the chain of commits and encryption, which cost CPU, so they do not show what each change gains alone.

| `bench --size local --for 30s`, 20,000 a second | d7e65c0c | 506a5442 |
|---|---|---|
| p99 age, ms | 423, 225, 214 | 371, 344, 255 |
| Median age | 194, 136, 127 | 217, 164, 157 |
| Commit p99, ms | 1,215, 31, 19 | 626, 159, 32 |
| The agents' CPU, µs a transfer | 87, 94, 93 | 142, 149, 150 |
| The primary's | 602, 574, 554 | 632, 616, 610 |

The first pair had a contended host. The rate now holds in every run, where it had held in one of three before these changes. **It is still slower than d7e65c0c,** by about 30 ms at the median.

| `--drain --backlog 400000`, transfers a second | | | |
|---|---|---|---|
| d7e65c0c | 75,624 | 80,592 | 77,218 |
| 85a50696 | 86,521 | 93,891 | 98,772 |
| Physical streaming | 114,485 | 127,301 | 128,404 |

That is 1.14 to 1.28 times d7e65c0c, and 0.74 to 0.77 of physical streaming. **The goal of 1.5 is missed.**

## An independent review

**Broke: a shared question could go to a former partner.** A backend read the partner's address first, and then how far the log was flushed. We stopped one in between with a debugger, and let two renewals replace the partner.
It then asked the old one about a later commit, which was acknowledged although etcd named neither that position nor that partner. The old partner answers for 2 s after it was last asked to attend. The position is now chosen first,
and in the same experiment the commit waits. No test in the suite can stop a backend there.

Found by reading: if a datagram could not be sent at all, the line still counted as up, and the rest of each group waited 10 ms for it. It now counts as down.

**Held: the samples of sequences.** Five sessions ran 82,000 transactions on 600 sequences, with rollbacks, savepoints, prepared transactions, caches, `setval`, `RESTART`, full fast-path slots and terminated backends.
None of 163,000 samples was behind a value drawn before it began. Leader moves and subscriptions were not tried. The pipeline's test passed 20 times with the race detector. The prefetch was only read.
