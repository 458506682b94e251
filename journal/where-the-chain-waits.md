# Where a sync point waits, on an overloaded machine

2027-01-10

**The run.** `bench --size local --for 24s` on 32 cores, three times each in turn, with a throw-away trace of twelve steps. One side was 4a08c7f7. The other had [the overtaking append](an-append-may-overtake.md), [the overlapping flushes](five-flushes.md),
and four variants that took turns every two seconds.

**It has no score.** The host was contended: the machine's cores waited 700 to 1,100 s for it in each run of 100 s. Only 2,500 to 11,600 of 20,000 transfers a second were committed, which was each run's one violation. p99 age was 777, 502 and 729 ms before,
and 443, 1,077 and 941 after. So it says nothing of the goal of 200 ms, nor of those two changes. The variants shared each run, so they can be compared.

Mean ms from a line's arrival on the last node to its last seal:

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Strict barrier, one connection below 256 KiB | 90 | 177 | 145 |
| Lanes from 16 KiB on | 72 | 154 | 114 |
| [Depth 3](running-ahead.md) | 81 | 134 | 102 |
| Both | 60 | 120 | 101 |

The largest step was the mark's [wait for prepared parts](why-marks-wait-for-parts.md), at 26 to 136 ms.

**Lanes now begin at 64 KiB,** which was not measured by itself. From 16 KiB on, a node that keeps up with 5,000 transfers a second would spread every batch. That costs it five commits in place of one, and a plain read on the standby would
wait for a whole snapshot far more often. At 64 KiB only the batch after a delay is spread, which is the one that sets a p99.
