# Finishing the timekeeper

2027-01-10. In the product from format 4 on. It mends [C10c](bugs/C10c-a-difference-that-nobody-has-seen.md) and [T4304](bugs/T4304-a-monotonic-clock-jumps-ahead.md).
[The design](the-timekeeper.md) has the rule and its model, which stand. [The first build](building-the-timekeeper.md) left ten gaps. This entry says what closed each, and where the product differs from the design.

It also became the main job's bottleneck. On 60 real machines [the gossip held every commit for 55 to 63 ms](where-the-time-goes.md), on an idle fleet.

## The gaps

| Gap | What was done | What the design had |
|---|---|---|
| 1. A full spool never gets the verdict that would let it empty | The twin asks for it beside the stream (`Feed.Sound`), while its spool is full. It also does while it offers a line ahead of a large transaction's end, which the first build would have applied only once all of it had arrived. | The first of these. The barrier with a bounded spool has a test, and still no model. |
| 2. No way out, and no diagnosis | `status` says `clock_unchecked`. A failover's plan counts only on sound lines. | Also a command `accept-disorder`, which was not built. Each cause has a remedy that keeps the promise: mend the network, level the clocks, or raise `max_locks_per_transaction`. |
| 3. Networks without datagrams | The agent fetches each question from shared memory by SQL, and sends it by TLS. It does so for each timekeeper that answers TLS and no datagrams. Each has a socket of its own, so address families may differ. | Only while *no* timekeeper is heard. That fails if two nodes each hear one on their own machine. `doctor` still does not try UDP. |
| 4. A failover's aim | It is rounded to a sound line. The coordinator reads the frozen watermark when a failover's round begins. The first build never did, so a refilled node could not have reached it. | |
| 5. Raw clocks that are some percent off | The median of 7 samples and not of 16, with a margin of five times their median step. A timekeeper that answers late widens the margin too. | Samples moved along their slope |
| 5. A jump of an hour | **Not guarded.** Sync points stop for as long as the jump, or until an operator levels the fleet. Before, that node's commits were missing from them for as long. | A cap on timestamps, by the marker's last reading. A stalled marker would then stop the clock, and `max_loss` counts in timestamps. |
| 6. Floors | See below. | Keys that name their nodes |
| 7. The backlog at an upgrade | The slowest leader's clock, in the role record as `gossiped_through` | The same |
| 8. The third timekeeper | The agents of *all* the first node's servers, and then coordinators to make three. Whoever leads is among them, with no look-up. | Its leader |
| 9. A step of the wall clock | Unchanged, since it is safe: a step is forgotten only after a second, and no wait counts as longer than that. It has a test now. | A second system call for each datagram |
| 10. A marker that restarts | It has a test, in which the clock jumps meanwhile. | |

## The timekeepers do not talk to each other

The first build had each ask the others ten times a second, with a goroutine, a watch of the role record and rules for the odd one out. Floors from the nodes were a second way to move them.
But every node already measures all of them 50 times a second. So a question now carries two numbers:

- **Advice:** how far this timekeeper is from the one that the node goes by. That is the oldest of those with the most others near them. One that steps becomes the youngest, so a faulty one never leads for long.
  A node whose clock was raised by over 1.1 s adds that lead. A timekeeper steps if five eighths of the advice agree, and else slews. The one that gets no advice follows the agreed time.
- **Room:** how much further ahead the node would still follow. The first build followed any timekeeper anywhere, so a stolen one, or a stolen lease password, could have put the fleet a year ahead.
  A node now follows up to `max_clock_skew` and 0.5 s beyond the agreed time, plus twice the lead that it was itself given by `advance_clock`.

A first idea was that the majority decides alone. Then a fleet that is 4 s ahead stops for 50 minutes once one node restarts and loses that lead. No sync point comes while any node does not follow, so giving way to it costs nothing:
the timekeepers step back, and the other clocks stand for 4 s.

A timekeeper now does nothing unless it is asked, and a renewer calls one only when its server says that it is silent.

**Left open, by reading:** a deposed or retired server that still runs keeps asking with its old keys. If the fleet is far ahead and that server is not, the timekeepers give way to it until it stops or they restart.

## Noisy machines

A line needs the verdict of all 60 nodes, and real machines stalled for 50 to 300 ms many times a minute. With a fixed margin, if one exchange in three is slow, nearly every line waits 20 ms for some node's next mark.
So a node's margin grows by 240 µs at each exchange that is a little too slow and shrinks by 8 µs at each that fits, up to 2 ms. A slow exchange is repeated at once.
The margin costs no age: the node's clock leads by as much as its question waits. It only lengthens that node's hold.

A run waits for 32 exchanges for one that can extend it. If many nodes are late with a verdict, a sync point is as late as the last of them. If each gives up a few lines instead, the gaps add up, and with 60 nodes little is left.
[Two other settings](#what-was-measured) were tried first.

The marker waits for the answer of the timekeeper that it goes by. The first build took the first answer, and two nodes' marks could then have had no timekeeper in common until the next line.

## Why the gossip is still there

It runs only until `tidemark upgrade`, and goes with the next format. A plain hold in its place was considered, and not built. With nobody levelling them, clocks may be 250 ms from the agreed time on either side,
so a hold that keeps 0.3.0's promise is up to 500 ms on every commit, for as long as the upgrade takes. A hold of 20 ms would be bearable, and would reopen C10 and C10b for that time. The former library also takes 0.7 s over each commit until an agent
has told it that its clock is compared, and the former agents wait for the others' word. So the part that could go is small, and cutting it would only have added risk.

Its two lab tests need format 3, and were replaced by one on the timekeeper. Its other tests and the rolling upgrade remain, but no lab test checks the order of commits below format 4 any more.

## What was measured

All on one machine of 32 cores, with 60 nodes in each region, `tidemark-lab up --empty --local-rtt 3ms` and a link of 80 ms. One client inserts on one node. Each phase lasts 7 s. *Slow* freezes both of the primary's coordinators
for 0.7 s of every 0.8 or so, and *dead* kills them, which leaves one timekeeper. The age is the highest that sync points reached, which bounds the secured age. Each pair took turns.

| Pair | Version | Runs | Mean commit, ms | Highest age in ms: calm | slow | dead |
|---|---|---|---|---|---|---|
| 1 | The gossip | 2 | 77 to 144 | 1,883, 2,165 | 1,419 | 1,032 |
| 1 | Margin to 2.5 ms, wait for 6 | 2 | 12 to 29 | 2,775, 683 | 1,204, 2,558 | **4,825, 6,669** |
| 2 | The same | 3 | 4.2 to 21 | 1,161, 625, 396 | 1,214, 729, 501 | 750, 756, 850 |
| 2 | Margin to 10 ms, wait for 32 | 3 | **15 to 29** | 432, 466, 266 | 415, 512, 409 | 596, 589, 489 |
| 3 | The same | 3 | **16 to 26** | 285, 307, 314 | 502, 375, 355 | 474, 974, 705 |
| 3 | Margin to 2 ms, wait for 32: **the product's** | 3 | 2.8 to 5.3 | 354, 346, 261 | 564, 442, 564 | 673, 719, 673 |

In the first pair the host withheld 4 to 10 of the 32 cores. One run of each version timed out, and one of the gossip's failed after its first phase. The product has not been measured on so starved a host, so it is not shown that it mends the 6.7 s.
The second version was a wrong guess: the lab's relay is so uneven that the margin went to its limit on a quiet host too. The lab does not delay a partner's connection to its server, which is how a commit can take under 3 ms.

The whole lab used 16 to 22 cores with every version, and 17 with the gossip, which published far fewer sync points. The timekeeper's own idle cost was not measured. By count it is three questions and answers for each node and line.

The lab tests in `internal/timekeeper` passed six times in a row on two cores, with the first version. One has a node's clocks run 4% fast. They passed twice more with the product.
Without the barrier's check, 16 sync points broke the order. Without `Feed.Sound`, the test of an outage had no sync point when it was stopped after a minute.

## On real machines it still stalls

The second version ran the main job on 60 real primaries. They committed 252,000 a second, against 38,000 with the gossip. But no target was named for 7.9 s once, and for 0.6 to 2 s sixteen times in 140 s, while cuts kept arriving.
**So the limit of 1.5 s is missed there.** Two or three primaries had lost half their cores, the first node's agent was on a busy one, and a tunnel in user space added those machines' delays to each datagram.

The cause was not shown. Reading found two, and both were changed afterwards. Neither change has been measured, or has a test that fails without it.

- A node left out every timekeeper above 15 ms if it had a nearer one. A busy first node then used only its own agent, and all the others only the coordinators, so none was common. A node now uses at least its two nearest.
- Advice was the difference of two midpoints. If the timekeeper that all go by has uneven delays, that told the good ones to step again and again. Within what the bounds allow, they are now only asked to slew.

`status` also passes over runs that have stopped growing, so that it names the node. [A later entry](lines-that-are-not-sound.md) has the cause, the tests and the present rules.

## The costs

- The time during which a primary's node was down or paused has no sync point, and is one batch on the other nodes. Very many migrations in it can exhaust their locks (T901).
- After a crash, the second by which the clock's ceiling leads is waited out too. An independent test saw a gap of 1.68 s for a server that was down for 0.56 s.
- A marker whose every flush takes over 2 s can join no two exchanges, so sync points would stop and not just be slow. That is by reading.
- One node that is far ahead stops all sync points. Before, they went on without its commits, which broke the order.
- A fleet that is ahead comes back by 0.08%, and not by 1%.
- A region whose round trip is above 100 ms has no sync points. That is by reading.
