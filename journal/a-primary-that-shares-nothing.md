# What a primary that shares nothing pays

2027-01-08

## The question

On one machine the primary keeps 0.65 to 0.88 of stock PostgreSQL's peak, and its commit p99 at half of that peak is 2.0 to 2.7 times stock's. The goals are 0.90 and 1.25.
There the standby and the load have cores of their own, but share the primary's caches, memory bandwidth and disk. Pausing the standby gave back
[between nothing and a fifth](cost-to-the-primary.md#wrong-guesses), and a third of the cost was never explained. How much of it is Tidemark's, and how much the shared machine's?

Four machines answer that: one of 4 cores for each of two primary nodes, so that transfers cross nodes and each has its partner elsewhere; one for the standby; and one for the load.

## How it was run

The build was 4978ca28, on virtual AMD EPYC machines whose traffic goes through tunnels, which took a third of a core of each primary. A round trip inside the region took 1.5 to 2.8 ms.
No node had a replica, and there was no archive. Two labs stood on the same machines, one with `--mode plain`, and took the load in turn. Each turn was 25 s of
`load --peak --workers 64`, and 25 s at half of the peak that stock had just reached. A checkpoint followed each, so WAL segments were recycled from the second pair on.

| Pair | Peak a second: stock; Tidemark | Ratio | Commit p50 at half (ms) | Commit p99 at half (ms) |
|---|---|---|---|---|
| 1 | 10,155; 5,762 | 0.57 | 4.4; 14.1 | 29; 857 |
| 2 | 10,575; 5,738 | 0.54 | 6.3; 181 | 33; 734 |
| 3 | 9,605; 6,107 | 0.64 | 3.2; 15.9 | 13; 372 |
| 4 | 9,819; 5,821 | 0.59 | 3.6; 14.0 | 20; 287 |
| 5 | 10,321; 6,100 | 0.59 | 3.4; 41.9 | 14; 1,252 |
| 6 | 7,598; 5,625 | 0.74 | 2.9; 12.1 | 10; 39 |
| 7 | 9,567; 3,396 | 0.35 | 4.7; 27.2 | 28; 1,884 |

**Both goals are missed, and by more than on one machine.** We had guessed the opposite. Half of stock's peak is nearly all of ours, so those latencies are mostly a queue.
We sampled the servers during pairs 3 and 4. The last load agreed with the ledgers, and `verify --deep` passed.

## Where it goes

At the peak a primary was still a fifth to a third idle. Its agent took 0.2 of a core, and its WAL sender 0.07. Of the backends that were not waiting for their client, 33% waited for the partner,
20% for the [hold at a grid line](commits-wait-at-grid-lines.md), 24% for a lock of PostgreSQL's, and 23% ran or were ready to. So the cost is mostly waiting, which one machine hides:
there a partner answers in 0.1 ms, and all nodes have one clock. With 192 workers a node the ratio was 0.76 and 0.70, but only because stock fell to 7,000.

These are runs of 20 s, and the latencies are at 2,500 transfers a second.

| | Peak | Commit p50 (ms) |
|---|---|---|
| Stock | 9,995, 10,080, 6,447 | 4.4, 3.2, 2.9, 3.1, 3.6 |
| Tidemark, with the clocks 7.6 ms apart, as we found them | as above | 10.9, 12.9 |
| With the clocks set to within 0.6 to 0.9 ms | 6,640, 6,770, 6,010 | 11.5, 9.7, 15.6 |
| With `tidemark.order_delay = 0` | 6,707, 6,506 | 5.6, 5.7 |

The partner costs its round trip, about 2 ms here, and the hold 6 ms while the clocks were apart. With the clocks set level, the peak was that of no hold, but the latency did not fall.
We do not know why. Those offsets are uncertain by up to 1.5 ms, since they were measured over a round trip.

## Clocks that are nearly level

One cause would fit. The design takes 2 ms for level. But any raise of 0.25 ms put the whole fleet on the longer hold, and a clock that is over about 1 ms behind is raised by that much in every round.
Now a raise counts only if the node's time of day is 2 ms behind too (`lags` in `gossip.go`). The machines had been given back, so two labs of four nodes ran side by side on one busy machine,
with `--fake-clocks`, at 200 transfers a second. These are single runs of 6 s, with commit p50 and p99 in ms.

| Two clocks are behind by | Before | After |
|---|---|---|
| 0.6 ms | 2.1; 6.2 | 2.1; 6.5 |
| 1.5 ms | 7.7; 18.5 | 1.9; 6.9 |
| 8 ms | 9.9; 22.9 | 9.8; 22.8 |

We had expected 0.6 ms to show it too. It does not, because an estimate has lost some of its lead by the time that it is used.

A node with a synchronous replica asks no partner, and stock would pay that round trip as well. That case was not measured.
