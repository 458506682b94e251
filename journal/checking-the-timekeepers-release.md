# Checking and timing f4434170

2027-01-10. This commit has the timekeeper, the partner beside the replica, reads that ask, pacing and the overflow. It passed the whole suite in 21 minutes.

## The clients' record

A model that wrote none of the code checked 19 runs with 134 faults and 12 handoffs, with up to two replicas: 90,814 transfers and 140,059 other commits. **It showed no lost write and no wrong answer.**
13 runs passed. Three did not finish (V1901), two were too slow to recover (V1902), and one met the documented skip of numbers after a total restart. Restores, most of the archive's promises and a real loss of power were not tried.

| Id | What | To repeat it |
|---|---|---|
| V1900 | The lab reads `tidemark.sync_points` on a standby with replicas while etcd is stale, which is now refused. `random` can meet it by chance. | `tidemark-lab check --scenario restored-etcd --replicas 1 --rate 50 --short --seed 19105` |
| V1901 | After a leader's old disk has forked, its replica is promoted, but the rewound leader refuses to follow. With one replica, writes stop. It may be B401's guard. | Give a leader an old disk, and then `move-leader --how kill`. It showed in three runs of five. |
| V1902 | `rejoin` waits out its 60 s before it asks for `--discard-unreported`. | An old disk on the primary, a failover, and a rejoin |

## Against 62775a52

Three alternating runs on a quiet machine of 32 cores, at the size `local`, in windows of 20 to 25 s. **There is no gain in age at this size.**

| | 62775a52 | f4434170 |
|---|---|---|
| 10,000 a second: p99 age, ms | 310, 147, 139 | 249, 150, 157 |
| Commit p50, ms | 5.5, 3.2, 3.2 | 3.2, 3.2, 3.1 |
| The agents' CPU, µs a transfer | 298, 320, 302 | 339, 337, 334 |
| 20,000 a second: p99 age, ms | 514, 318, 291 | 414, 297, 393 |
| Committed a second | 17,258, 20,000, 17,844 | 20,537, 19,995, 20,513 |
| Commit p50, ms | 6,083, 7.7, 914 | 199, 10, 685 |

The host kept the old build waiting in its first run at 10,000, and in its first and third at 20,000. So those say nothing of it. Two of the new build's runs at 20,000 were overloaded too.
