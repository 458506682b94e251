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
So a node's margin grows by 240 µs at each slow exchange and shrinks by 8 µs at each other, up to 2.5 ms. About one in thirty is then slow, and a slow one is repeated at once.
The margin costs no age: the node's clock leads by as much as its question waits. It only lengthens that node's hold. A run now waits for six exchanges and not for 100 ms, which a stall used up.
These are reasons, and were not measured one by one.

The marker waits for the answer of the timekeeper that it goes by. The first build took the first answer, and two nodes' marks could then have had no timekeeper in common until the next line.

## Why the gossip is still there

It runs only until `tidemark upgrade`, and goes with the next format. A plain hold in its place was considered, and not built. With nobody levelling them, clocks may be 250 ms from the agreed time on either side,
so a hold that keeps 0.3.0's promise is up to 500 ms on every commit, for as long as the upgrade takes. A hold of 20 ms would be bearable, and would reopen C10 and C10b for that time. The former library also takes 0.7 s over each commit until an agent
has told it that its clock is compared, and the former agents wait for the others' word. So the part that could go is small, and cutting it would only have added risk.

Its two lab tests need format 3, and were replaced by one on the timekeeper. Its other tests and the rolling upgrade remain.

## What was measured

Nothing yet on real machines.

## The costs

- The time during which a primary's node was down or paused has no sync point, and is one batch on the other nodes. Very many migrations in it can exhaust their locks (T901).
- One node that is far ahead stops all sync points. Before, they went on without its commits, which broke the order.
- A fleet that is ahead comes back by 0.08%, and not by 1%.
- A region whose round trip is above 100 ms has no sync points. That is by reading.
