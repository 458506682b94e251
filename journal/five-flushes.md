# Five flushes in a row

2027-01-10

**The problem.** A sync point waited for five flushes in turn: the mark, the seal, the proposal on five nodes, the coordinator's file, and etcd.

| Flush | What became of it |
|---|---|
| The mark | Stays. PostgreSQL decodes only what is flushed. |
| The seal | Stays; see below. |
| The proposal, and the coordinator's file | **They now overlap.** That is 0.4 to 1.8 ms in an earlier trial, and 0.7 on sixty machines. The file's flush also no longer keeps the publisher from hearing etcd's answers. |
| etcd | Stays. It is the commit point. |

**What the overlap needed.** A marker that waits for the nodes can be taken back, and it used to reach the file only after that. Now the file can hold one that was never sent. A rebuild that finds two proposals for a number adopts neither,
so it would have lost a sync point that it kept before. Such a marker is erased with the next write, before its successor is sent. The primary's agents are still asked before the write ([F10f](bugs/F10f-a-rebuild-adopted-refused-proposals.md)).

**The cost.** A proposal that still waits when its round ends stays in the file, as one does that etcd has refused. It is then a rival of the next round's first marker. If etcd is lost before anybody has overheard that one,
a rebuild leaves it in its recorded gap. That window existed for the markers under way at the end of a round, and is now one marker wider.

**An independent test broke the first version** ([H1600](bugs/H1600-a-rival-on-a-disk-that-hangs.md)).

## Not built: storing the proposal during the seal

An earlier trial reported each digest before its batch was sent to the server. With three other changes it gained 2 to 15 ms at the median. We could not make it safe.

A rebuild adopts a stored proposal although a node is away, because that node "had sealed the batch, or it would not have been proposed" ([F20d](bugs/F20d-a-rebuild-without-one-nodes-batch.md)). With digests told early, the node's server
may have refused the batch, and may refuse it for ever. The rebuild has only the stored proposal to tell the two cases by, and a second record is the flush that was to be saved. So it must either publish what a node could never apply,
or give up sync points that a follower has seen. Each breaks a promise.

| A safe form | Why not now |
|---|---|
| Report when the server has applied the batch, and again when it is durable | Safe, since a node that loses such a batch can apply it again. It hides one flush and the replica's answer, about 2 ms by arithmetic. It costs every node a second report and a second round trip for each sync point. |
| Let the proposal's commit be the seal's flush | Only for the five nodes that store proposals. It would show at four nodes, and gain nothing at sixty. |

## What else could leave the path

The trip to etcd is 42 to 48 ms, and waits for apply and the proposal, which are 15 to 20 ms on a quiet fleet. They could overlap: the marker goes to etcd as an intent once the spools have its changes, and counts as published when the seals are in too.
But then etcd alone no longer says what is published. Every reader of the ledger, a failover and a rebuild would need the seals as well, or a second write, which is the same trip again. That is a new ledger, and we did not start on it.
[A witness near the standby](where-the-witness-goes.md) gains twice as much with no code.
