# An etcd that was restored a moment ago

2027-01-05

[The first design](rebuilding-etcd.md) left three holes, and [a review](../evidence/disasters.md) confirmed them.

## A deposed primary within its short lapse

**The problem.** A primary whose standby was silent could resume its leases for 18 s on etcd's word alone. A failover ends well within
that time. Restore etcd just after one, and the old primary took writes again.

**It cannot be told from an honest restart.** Take two runs, as the primary's region sees them. In both it loses sight of the other two sites at
time t, and ten seconds later the witness answers again, from a new process, with the data of time t.

1. The standby's region has died, and the witness has restarted.
2. The primary was cut off. The standby and the witness finished a failover, and then the witness was given its disk of time t.

The primary's processes and its own member of etcd receive the same bytes at the same times in both. So no rule can resume writes in the
first run and not in the second. Nothing that etcd stores helps, because the snapshot has it too. We chose safety: both runs now wait for
the standby or for `tidemark unfence`. What was left to decide was how many other runs could be kept out of that wait.

| Option | Verdict |
|---|---|
| The new primary waits out the short lapse | Every failover would take 25 s and not 7. |
| No short lapse at all | With one region down, the restart of a server or a slow election would need a person. |
| Compare Raft's term | It changes when the standby's member dies, which is the case to be spared, and a restored etcd can reach the same term again. |
| A counter in etcd that each process remembers | The snapshot may be from after the last value that a cut-off process saw. |
| **The age of this process's connections to the members** | Chosen. A member cannot be given other data without ending them. |

If a majority of the members answer over connections that are older than the end of the last lease, no handoff has ended and been forgotten.
That costs no request while leases run, and works with an etcd that is not ours. A member that is back before the leases end, about 5 s,
needs nobody either. Otherwise the standby is asked, which takes two round trips when it is well. We saw both sides of that line on a
crowded machine: with leases of 6 s a restart of the witness needed nobody, and with leases of 3 s the restart of a forced etcd's only
member needed `unfence`. The scenarios `lapsed-leases` and `forced-failover` had promised that neither ever would, so they were changed.

On a lab the old build had both sides writable. There were three more ways in, which we know from reading and have not seen on a lab.

- **One confirming node was enough,** although a silent one may be the only one that has opened. After a restart of etcd every node must
  confirm. Spin finds the revival once the model lets the nodes answer separately.
- **The question came before the renewal.** A failover and a restore could both pass while the request to etcd waited. The proof is now sought
  after etcd has answered.
- **A switchover ends while the drained servers still hold leases.** An etcd from the middle of it aborts it, and those leases covered the
  reopening. For a drained server, the connections must be older than the last moment at which some server had not drained. The model has
  no switchover, so only a unit test covers this.

Our first lab test neither passed nor failed. The link kept the old primary's watch events during the cut and delivered them when it healed,
so the primary learned that it was deposed. The test now ends those watches first.

The whole suite then showed a case that we had missed. The agent of a node that has just been added has seen no lease, and the coordinators do not know
that node until they restart. With its twin cut off it never got its first lease. An agent now also accepts that another node of the primary takes writes under
the same role record: that lease had its own proof, and no handoff ends while it runs. The model does not have this rule.
A review found that an agent shares one look at its server among all who ask, so a paused agent could answer from before a handoff. The rule now needs a second look.

## A spool that is lost together with etcd

**The problem.** After a rebuild, a failover took "every node has applied all that it has" for "nothing secured is lost". A node with an
empty spool has applied all that it has. On a lab the old build promoted one of two secured rows, and asked nothing.

| Option | Verdict |
|---|---|
| Always ask after a rebuild | Every forced failover would need `--accept-loss`, which would then mean nothing. |
| Ask if the spools end at different times | They nearly always do, and a fleet of one node has nothing to compare. |
| Each spool notes that it has lost frames | An old disk does not know that it is old. |
| Store the watermark in each node's database | It must advance while PostgreSQL is down or locked, which is when it matters. |
| **The rebuild asks the processes what they have passed on** | Chosen. |

Every watermark was written by a coordinator of the standby, after an agent of every node had reported at least as much. So the coordinators
together bound it, and so do the agents of any one node. A process answers for the time before its own start with that start, and one that
is silent with the present. The rebuild puts the lowest bound into the role record, where it is as durable as the rest, and a failover
treats it as the watermark. No disk is trusted, and nothing is added to the path of a change.

The price is a needless question when the standby's coordinators and an agent of every node have all restarted since the primary died, or when
the old etcd still had records, and so could go on raising its watermark during the rebuild. The bound is arithmetic and not an
interleaving, so it has tests and is not in the model.

A restored etcd can also lack a watermark and no sync point, so that nothing calls for a rebuild. The coordinator that saw the higher one
now writes it again.

## The last few sync points

**The problem.** Servers hear of a sync point late and store it unsynced. If they have lost the same last few as the snapshot, the numbers
were given out again.

The coordinators of both clusters already followed the ledger, but only a rebuild asked them, and nothing called for one. Now a coordinator asks
the others before it first publishes, and again whenever it has had to reconnect to a member of etcd. If one has seen a sync point above the
head it refuses, `status` advises a rebuild, and the rebuild takes up those sync points. The old build gave one number two different
sync points on a lab. An honest restart costs one round trip, or 1.5 s
without sync points if a coordinator is silent.

**What is left, and is not mended.** If no coordinator that saw them answers either, only a reader outside knows that those sync points
existed. Every disk then holds what it would hold had power failed just before they were published: the batches are applied in both cases.
So the two cannot be told apart, and safety would mean treating every such start as a restore.

| Option | Verdict |
|---|---|
| Store each sync point durably on the servers before etcd has it | A synced write and a round trip in the age of every sync point. |
| Demand a rebuild whenever etcd and all coordinators have restarted | Every loss of power would need a person before the standby moves. |
| Leave a gap in the numbers at such a start | The right answer, we think. But only a rebuild may leave a gap today, and the oracle, the audit and the readers' contract all say so. It also needs the rebuild's step of publishing the furthest common batch. Not built. |
