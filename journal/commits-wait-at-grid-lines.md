# Commits wait only at grid lines

2027-01-08

**The problem.** [C10c](C10c-a-difference-that-nobody-has-seen.md): a node's agent is down, another node's wall clock steps 200 ms ahead, and sync points hold a
client's later commit without its earlier one. That entry argued that every reply would have to wait for the worst difference, 500 ms. It assumed that
a clock follows its wall clock's steps, and that every pair of timestamps must be in order. Neither is needed.

**What was built.**

- A primary's believed time runs on the monotonic clock. It slews towards the wall clock: forward by 100 ppm, back by 1,000 ppm.
- It does not slew while its own agent is silent or misses a peer, nor forward while any clock lags or is unknown. So a wrong wall clock gets about 2 ms ahead of the others, and stays there.
- `observe` waits, since a push would be a step.
- A sync point cuts only at a grid line. So a reply waits until the line below its commit is as far behind as another clock can be. That applies to the delay of the agents too, which used to count from the timestamp.
- The bound is 2 ms that count as level, and for each hop of the gossip its round trip and 0.1 ms; at least 3 ms. It is 0 with one node, and 10 ms or more wider while a peer is silent.
- A restarted server's clock stands at its ceiling, up to 1 s ahead. Gossip used to raise all others to that. It now passes on the running time, which a silent node does not lag behind.

**Options that were only reasoned about.**

| Option | Why not |
|---|---|
| Always slew, and widen the wait by 200 ppm of a silence | After 10 minutes without one agent, every commit of the fleet waits 120 ms. Not slewing costs nothing. |
| Slew back at 100 ppm too | A server that started 100 ms ahead would keep the whole fleet on the wider wait for 17 minutes after its clock was put right. |
| Take the bound from the old estimates | They lose 1% a round, so they overlook 1 ms a hop: 8 ms with 60 nodes. The estimate of wall clocks now loses 0.1%. |
| A timekeeper with bounds, as in Spanner | It closes all that is left, but commits wait with their locks, and for a coordinator. |

**Two wrong turns.** At first a clock could still slew back while a peer was silent. Its wall clock was set 200 ms back, and after 15 s the silent node's commits
were out of order, by up to 25 ms in the end. The agents that ask the silent node now stop their clocks' slewing, and gossip keeps the rest level with those. C10c's script had not shown it:
few sync points fall into the time that an agent is down. Comparing the timestamps with the grid did.

For a while the believed time started from the agreed time, whatever the wall clock said. But the agreed time has the error of a query on a
busy machine, and 10 ms take up to 100 s to slew away. It now starts from the wall clock if that is within 100 ms.

**What it costs.** One client, one `INSERT` a commit, two nodes, data in memory, on a machine with a load average of 200. Three rounds of 3 s, with
`tidemark.order_delay = 0` and with the default in turn. Times are in ms.

| | No hold | The hold |
|---|---|---|
| Commits at random moments, p50 | 0.79, 0.67, 0.59 | 0.73, 0.62, 0.65 |
| p90 | 1.75, 1.56, 1.22 | 2.43, 2.24, 2.26 |
| p99 | 3.31, 3.39, 2.58 | 4.23, 3.77, 4.07 |
| One after another with no pause, commits in 3 s | 16,688, 8,818, 13,516 | 10,768, 6,790, 8,880 |

So the median does not move, and p99 rose by 0.4 to 1.5 ms; on a quiet machine it would be about 3 ms. The closed loop lost 23 to 35%, where the arithmetic
says 15%: a sleeper wakes late on a busy machine. A flush of 3 ms hides the whole wait. It was not measured on 60 nodes, where the bound is about 4 ms.

**What is left.** A server that starts with a wall clock 3 to 100 ms off is ahead or behind until the gossip has compared it with all others, which a silent
node prevents. That keeps the id C10c and its script. A jump of a monotonic clock does the same. And a reader who sees a commit while its reply is held is not ordered after it.

## An independent review

A restarted server's clock stands up to 1 s ahead, gossip no longer passes that on, and the hold does not count it. With a lease granted by hand, a reply came 964 ms before other clocks could
reach its line. In a deployment it holds, because no lease is given until the clock has run past its ceiling: ten restarts and crashes of one node gave no inversion in 3,400 pairs of commits.
So the order now depends on that rule of the lease. Large fleets and a long silence were only read, and not run.
