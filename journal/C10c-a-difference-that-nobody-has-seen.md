# C10c: a difference between clocks that no agent has seen puts commits out of order

2027-01-05

**This is open.** It is what is left after two fixes, [C10](C10-commits-out-of-order.md) and [C10b](C10b-order-while-an-agent-is-down.md), which hold replies for every difference that has been measured.

**How it shows.** A node's agent is down, and only then does a wall clock step by 200 ms. A client commits A on the faster node and then B on the other, and passes no timestamp. A sync point can hold B without A. The same can happen
in the first tenths of a second after a step, with a difference too small to measure, and if the agents that had seen the difference start anew during the silence.

**Why no measurement can mend it.** Take two runs in which the second node's agent is silent. In one all clocks are right. In the other the second node's wall clock, and the time that it believes, have come to lie 200 ms behind.
The first node receives just the same in both, so it answers A at the same moment in both. The second node hears nothing of A, since only the client passes between them. So A's reply must wait for the worst difference
that is allowed, also in the run in which nothing is wrong. That is 500 ms between wall clocks, and a second more if a client has pushed a clock. A step can come just after any message, so a live agent only shortens that to the drift of one
round if steps are slewed, and every commit would still wait for some milliseconds.

That wait exists: `tidemark.order_delay` gives it to a session, a role or a whole server. As a default it would leave 150,000 connections waiting at 300,000 commits a second, so the loss of one agent would stop the primary.
An application that passes timestamps, as the Go package does, has the order with no wait.

**Later.** [A wait at grid lines](commits-wait-at-grid-lines.md) has since closed most of it, and shows where the argument above goes wrong.
