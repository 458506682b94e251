# A failover that needs nobody

2027-01-08

**The problem.** After the loss of a region, writes stopped until a person had been paged, had read `status` and had typed a command. The failover itself needs 7 s. But it cannot be called off,
so one that begins wrongly turns a stall into lost commits, or into an outage of hours if a node cannot open.

**Who begins it.**

| Option | Why not |
|---|---|
| The coordinator runs the command's planner | That reads each server as a superuser. A coordinator's login cannot read a table, and should not learn to. |
| A new daemon with an operator's key | One more process to elect, watch and restart, whose key may do anything, and lies on a server all year. |
| The agents vote | They would need a leader to act, and the coordinator is that already. |

The elected coordinator evaluates the table of checks from what the agents have found, as `status` does, and makes the first move only. The record is then an ordinary failover's, which every
coordinator drives. So the death of the one that began it needed no code.

**Its key** could write anything in etcd, and so needed no new right. It lost one instead: while the setting is off, etcd's guard refuses its changes to the role record of an open epoch.
The request must compare the record's revision, or the guard's reading could be out of date. A thief still has `tidemark_lease` and the ledger, so coordinators stay trusted in full.

**The rules.** `model/automatic.pml` came first. It has 660,401 states, and each of its nine variants without one rule finds a failure. Four rules go beyond "silent for 7 s, cheap, and no objection":

- *No server of the primary answers.* A fleet of one node renews nothing for up to 9 s when its leader dies. This also covers the command's search for a server that needs no lease, which takes a superuser.
- *All that is secured has been published.* The first idea was a bound on the forecast of the catching up. That goes by bytes, and one statement can take an hour, or fail. The standby applies just as fast before the fence as
  after it, so waiting costs nothing, and is a proof.
- *The findings are of those very rows.* An inspection can be a minute old. Making all of them more frequent would cost every standby all the time, so the agent looks again only when apply has stood still for a second.
- *The fence compares the renewals' revisions,* with one comparison over their range. A second reading just before it would not cover a coordinator that is paused in between.

An etcd that is full answers readings and allows no renewal. So the lookout's readings become writes once the primary is overdue.

**A wrong guess.** The cost was the last renewal's ceiling less the watermark, and "good to about a second". The ceiling runs 0.9 to 1 s ahead, and with many nodes the last renewal is just before the loss. So a healthy
fleet would have cost about 1.1 s, and a limit of 1 s would never have been met. The cost now takes the lead away. Storing the clock beside the ceiling would gain 100 ms of precision for one more write in each renewal.

**Another.** At first the servers had to be mute for the whole 7 s. The check then missed its 10 s twice, with 10.05 and 10.97 s. In the second run the region took two seconds to die, and its
servers answered for that long after the last renewal. Two thirds of the span are enough for several questions to each server. The first was a busy machine's: 2.4 s from the first fence to the opening.

**Measured,** with two nodes and their replicas, 80 ms apart, on four cores of a machine at a load of 115 to 200. From the loss until every node took writes: 7.4, 7.9, 8.0, 8.1 and 8.7 s, besides the two above. After that change, 7.8, 8.6 and 8.8 s.
About 7 s of that is the silence.

At a load of 270, the lab took three seconds to freeze a region. A coordinator renewed one lease meanwhile, the cost came to 1.7 s, and the failover was withheld. That follows the rule, but fails the full scenario.
A real region that stops shipping more than `max_loss` before its last renewal needs a person too.

**What it cannot tell.** If the link is cut and the witness dies within a second of each other, the primary writes for one more lease and then stays fenced. When the witness alone returns, the standby takes over.
That is the same history as a region that was cut off, and loses the same.
