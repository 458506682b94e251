# Lines that are not sound

2027-01-10. On 60 real primaries [no target was named for up to 8 s](where-the-time-goes.md#what-stands-in-the-way-now), and the cause was only inferred. Two changes had been made by reading, with no test.

## What real machines showed

Sixty primaries of 2 cores ran 40,000 transfers a second, which nearly filled them, twice for 40 s. The build had those two changes, and recorded every exchange and verdict. It cost 22 core-hours.

| Round trip in ms: p10, p50, p90, p99 | To the first node's agent | To one coordinator | To the other, beside etcd, and the oldest |
|---|---|---|---|
| The median node | 4.3, 8.7, 21, 35 | 1.8, 3.0, 6.6, 18 | 3.8, 7.3, 17, 35 |
| The worst | 7.6, 16, 33, 61 | 3.6, 7.8, 22, 44 | 5.7, 13, 30, 55 |

- **The long stalls were gone.** 97 to 98% of the lines were sound, and the longest gap was 240 ms. The verdicts added nothing to the last mark at the median, and 190 to 240 ms at p99.
- **But that rested on the one calm timekeeper.** Against the others a node lost 2 to 31% of its lines.
- **Every node's offsets lay 13 to 21 ms apart,** since they were fitted around the slowest timekeeper, with a margin for that. So three replies in four were held. The marker also waited for the oldest timekeeper, which was the slowest.

We had guessed that late verdicts were the 100 ms between a line's arrival and its target. A first count seemed to show that, but it counted in marks, and a slow node's marks leap. They were not.

## A simulation

`internal/timekeeper/fleet_test.go` compiles the extension's own rules, runs each node in simulated time, and lets the barrier choose. A commit begins every 0.1 ms, and the test fails if a line is called sound at which one broke the rule.
The table gives what the verdicts add to the last node's mark at p99, and then how far apart the median node's offsets lie, in ms. The last two rows replay the recorded delays, in which a repeated question is as slow as the first.

| Fleet | The build that stalled | With the two changes | Now |
|---|---|---|---|
| The first node is starved | **18,795**; 7.7 | 1,118; 6.8 | 151; 5.6 |
| Twelve nodes are starved for a third of the time | 1,512; 10.2 | **3,780**; 8.2 | 448; 6.6 |
| Raw clocks are up to 4% off | **10,917**; 6.9 | **10,256**; 6.7 | 16; 7.5 |
| Two timekeepers are busy | 27; **29** | 24; **15** | 18; 8.2 |
| And the third dies | 40; 29 | 117; 16 | 76; 13 |
| Or one node cannot reach it | 51; 29 | 141; 15 | **289**; 8.2 |
| Questions queue before the oldest: the largest advice | **4.8** | 1 | 1 |
| Recorded, first load | 394; 27 | 971; 14 | 166; 11 |
| Recorded, second load | not run | 464; 14 | 231; 11 |

So a starved first node was enough for a stall of any length, and each of the two changes now has a test that fails without it. The limits of these tests were set once the rules were chosen.
The fifth and sixth rows are the price of narrow offsets: with only busy timekeepers in common, verdicts are later.

## What was changed

| Change | Why |
|---|---|
| Each side of an exchange has its own chain (`runs.c`) | The two claims of a verdict are independent, and the model now checks each by its side alone. A slow question no longer wastes a quick answer. |
| A chain waits up to 2 s for a quick exchange, and a second goes on meanwhile | A run was given up after 32 slow exchanges, with all their lines. Now the later lines are sound as soon as the offsets have widened, and the earlier ones are filled in if a quick answer comes. |
| The offsets keep a chain's last exchange inside, with the drift since | An exchange that had barely fitted ended its run after 120 ms. |
| The margin is fitted to the quickest timekeeper that is not on the same machine, and the others are covered at their third best of seven | One busy timekeeper held every reply of the fleet. No agreement is needed, since all remain covered. |
| That margin grows at the second slow exchange in a row, by what was missing, up to twice the round trip | A starved node widens within two exchanges, and its replies wait as long for its partner anyway. A calm one stays narrow. |
| The pace of the raw clock is measured over two spans of 250 ms | The median of six steps took noise for a slope, and missed a real one of 1%. |
| The marker waits for answers only if no earlier line is unmarked | It could sit for twice the width on a new line while an older one was ready. |
| `status` has the stage `clock` among the slowest sync points | It had counted that wait as publishing. It names the node that lacked the timekeeper which most others had. |

These were not measured one by one, but for the margin. With the chains alone and a margin of at most 3 ms, the twelve starved nodes gave 669 ms and the first recording 362. Growing at every slow exchange gave 427 and 139, with offsets 0.8 to 1.5 ms wider.

The assumption is the same, and the manual now states it rightly: the clocks do not move apart and back between two *quick* exchanges. Slow ones were always passed over.

## Not built

- **Timekeepers that tell the nodes which of them is best.** It would allow offsets around one alone, about 5 ms in place of 8. It needs votes in the datagrams, and a rule for a node that cannot reach the winner.
- **A verdict for each line by itself,** from a ring of exchanges. It is the most that the samples can prove, but needs another proof. Two chains reach the same in all but long spells.
