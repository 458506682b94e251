# Running ahead of a node that stalls

2027-01-10

**The problem.** On sixty machines a seal took 24 ms on the median node and 125 on the last, which was another one each time. With one batch at a time there were 7 sync points a second, and a line that had arrived everywhere waited 50 to 90 ms for its target.
[Earlier trials](barrier-and-interval.md) on 2 to 12 nodes had found no gain in a deeper barrier.

**A simulation** of 60 nodes, with made-up batch times. It gives the age that the barrier and apply add, p50 / p99 in ms.

| Fleet | Strict | Depth 2 | Depth 3 | 3, and strict behind one node |
|---|---|---|---|---|
| Calm | 22 / 33 | 22 / 33 | 22 / 33 | 22 / 33 |
| A quarter of the nodes stall, for 80 ms on average | 195 / 673 | 176 / 637 | 171 / 714 | 176 / 719 |
| One node takes 60 ms more for each batch | 122 / 167 | 197 / 244 | **272 / 321** | 122 / 167 |
| All are starved, unevenly | 377 / 818 | 233 / 562 | 216 / 451 | 247 / 554 |

We had expected depth to be harmless. The third row shows that it is not: a node that is always slow works through three old targets, where it could have taken one new one. The second shows that no barrier hides a long stall, so the p99 stays.

| Option | Verdict |
|---|---|
| A slow node skips to its newest target | No. Another may hold a schema change at the skipped one, and wait for it to be published. |
| **Depth 3, and strict while the same node has been last four times in a row** | Chosen. One stall makes a node last for at most three. |

**Measured,** for a fixed depth of 3: [on an overloaded machine](where-the-chain-waits.md), the time from a line's arrival to its last seal fell from 90, 177 and 145 ms to 81, 134 and 102. The whole age was within the noise.
The rule for one slow node has only its test and the simulation. Neither has run on sixty machines.

**The cost.** A starved fleet makes up to three times as many sync points, each with its fixed cost. A failover may have two more batches to undo; the bound of twelve targets stays.

## Targets that the last node has not received

Later the same day. On sixty real machines a line that had arrived everywhere was published 305 ms later, where 50 would do. Of that, 103 ms passed before it had a target, 133 until the last seal, 16 for the notes and 53 for etcd.
A starved primary sent its lines in lumps, so a batch had seven of them, and all 60 nodes began it at once. The age is thus the slowest arrival *plus* the slowest seal, though most nodes have had the changes for 250 ms.
[Late verdicts](lines-that-are-not-sound.md) were not the cause, but for the long stalls.

Naming a target before the last nodes have it would make that the slowest *sum*. A simulation gives the whole age, p50 / p99 in ms. The arrivals are made up, or are those of 60 nearly full primaries. The seals are made up: 5 ms and 4.6 for each line, with stalls.

| Named once received by | Depth | Calm | Recorded arrivals | And each standby stalls once a second |
|---|---|---|---|---|
| All | 1 | 230 / 435 | 455 / 705 | 640 / 900 |
| **All: the product** | 3 | 220 / 395 | 435 / 685 | 535 / 835 |
| All | 5 | 220 / 400 | 435 / 690 | 515 / 795 |
| All but one | 5 | 210 / 375 | 420 / 635 | 485 / 745 |
| 90% | 5 | 210 / 360 | 410 / 640 | 445 / 675 |
| Half | 8 | 205 / 365 | 405 / 625 | 420 / 645 |

So the depth of 3, which came after that run, has taken the first part. Going ahead would gain 5 to 9% more, and 20% among noisy standbys. **It is not built.** A target would be sealed before its line is known to be sound. If it is not, a node that holds a schema change there
waits for a sync point that never comes, and all sessions would have to start again. Reports would also need the verdicts below the last target. That is a change of protocol for less than the moving floor gains, which also shortens the lumps.

### On real machines

A measuring build (46b2772e) named a line once three quarters of the nodes had it, five deep, and published it only once it was sound. It did not deal with schema changes. It was switched on and off under [the main job's load](where-the-time-goes.md#the-fourth-answer-nearly-the-rate-and-twice-the-age). Age p50 / p99 in ms:

| Windows | Off | On |
|---|---|---|
| 27 and 25 s; the lines also arrived 20 ms sooner in the second | 434 / 776 | 328 / 604 |
| 9 and 10 s | 480 / 636 | 406 / 721 |
| 9 and 10 s | 491 / 704 | 383 / 831 |

**So the simulation's calm fleet misled us.** Real standbys are like its noisy ones, and the median fell by 75 to 110 ms each time. The p99 was worse in two pairs of three, whose windows are too short to say. It is worth building, with the restart that an unsound line needs, but it will not bring the p99 to 400 ms.
