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
