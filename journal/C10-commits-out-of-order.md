# C10: with wall clocks that differ, a sync point held a commit and lacked an earlier one

2027-01-05

**How it showed.** One wall clock was 200 ms ahead. A client committed A on that node and then B on another, and 27 of 1,077 sync points held B without A.

**The cause.** Gossip raises the slower clock every 100 ms, and it falls back by a millisecond in between. `tidemark.order_delay` covered that, but was off unless somebody set it.

**The fix.** The delay now follows what the agents measure. Gossip's estimate is a lower bound, so a clock that is level never has to be raised to it, however slow the network is. An agent that does
have to raise its clock tells the others, and for 5 s every node holds its replies for about three times the lag that gossip leaves (`internal/role/gossip`, `extension/src/commit/order.c`).
With the same fault, none of 3,156 sync points in three runs was out of order.

**Test.** `TestTheFastestNodeHoldsItsRepliesWhileAnotherNodesClockLags`.

**Cost.** Nothing while the clocks agree. While they do not, and for 5 s after a restart has left one ahead, a commit is answered no sooner than 10 ms after its timestamp with two nodes, and 20 ms with sixty.
Its locks are free meanwhile. `tidemark.order_delay = 0` turns that off. Gossip has a new field.

A review by reading found nothing more.

## What is left (C10b)

A lag that nobody measures is not covered: that of a node whose agent is down, a difference of a millisecond or two, and the first tenths of a second after a clock has jumped.

Only a wait for the worst case covers those. A node that has not heard from another knows just that both wall clocks are within 250 ms of the agreed time, and that a client may have pushed its own a
second further. Nothing passes between the two commits but the client, so the first reply would have to wait for that much, on every node, whenever any one agent is silent. At 300,000 commits a second, half a
second is 150,000 waiting connections: the loss of one agent would stop the primary, which Tidemark promises it does not. We did not build that. An application that needs the order through such faults passes timestamps, which costs no wait.
