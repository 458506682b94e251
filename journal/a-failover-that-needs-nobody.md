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

## An independent review

**It deposed a sound primary behind a cut link** once etcd had been frozen for about 12 s. The leases had lapsed, and the primary may resume them only on the standby's word, or if a majority of the members shows that it has not restarted.
It got neither, probably because its own member cannot reach a leader at the standby's site. So it was silent for 7 s of a working etcd. The cost was given as 112 ms, but it had taken writes for a lease after the cut.
A link and a witness that fail together, of which only the witness returns, did the same. We had thought that this could not be told from a lost region.

| Option | Verdict |
|---|---|
| Let a member without a leader vouch for the lapse | It may hold a failover that it has not applied, and this rule keeps two sides from writing. |
| Withhold while the primary's coordinator has its seat in etcd | A region that has lost all its servers and nothing else would need a person. |
| **The same, but only if that coordinator does not answer** | Chosen (`link_cut`). Nobody may write until the link is mended or an operator decides. |

With all of the primary's coordinators dead as well, it still fired (N110). See below.

**Whoever forgot the setting on etcd's members** was told by `status` that the failover would begin, until the region was lost. The elected coordinator now sends the first fence every 5 s with a comparison that cannot hold, and `status` warns if the guard refuses it.

**`false-alarms` took the cost from `status`,** which counts up to the present while the primary lives. After a late renewal the failover could rightly have begun. It now also waits for a renewal 4 s after shipping has stopped.

What held, under load and with `max_loss: 1s`: a region that is killed, frozen or cut off (8.0 to 8.6 s); a coordinator that dies once it has begun (three times); and a paused standby, which took over only after `resume`.

## Signs of life (N110)

In N110 the primary's agents reached etcd all along, and said nothing there, since a renewal is all that they ever wrote.

| Option | Verdict |
|---|---|
| Withhold after any outage of etcd since the last renewal | A lost region often takes an election with it, and a new coordinator knows of no outage. |
| Renew in etcd, and give the server nothing | `status` would call the primary alive, an operator's failover would wait, and the cost would grow with no commit. |
| **A key of its own, written once a second while a node has under a third of its lease and its server answers** | Chosen. A healthy fleet writes none, and the lookout reads it in the request that it made anyway. |

The first fence compares those keys too. In `model/automatic.pml` a lease that has lapsed behind a cut link may now stay so, and Spin finds a needless failover without the signs, and without that comparison.

**What cannot be known.** Take two histories. In one the region dies just after a renewal. In the other it is cut off from both other sites at that moment, and acknowledges writes for one more lease.
The standby and etcd see the same in both, for ever. To wait for a person in the second is to wait in the first. So only the primary can hold the loss to `failover.max_loss`, by withholding replies whenever it has not
heard of the secured watermark for that long. A cut link or a slow election would then stop replies, which is what `tidemark.max_loss` offers to those who want it.
