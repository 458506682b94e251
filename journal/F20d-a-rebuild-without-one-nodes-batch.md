# F20d: a rebuild that lacks one node's batch leaves out the last sync points that a follower saw

2027-01-06

**Open.** The case in `test/known-bugs` crashes the standby and the primary's agents, and takes the disks of etcd and the coordinators. The rebuild does without one of two standby nodes, and without those agents.
Sync points that a follower of the ledger had seen fall into the rebuild's gap. Their changes are in the next one. They are those that no node had stored as a marker yet, as a rule up to two. The case holds a lock to make them more.

[F20](F20-points-lost-with-the-coordinators.md) and [F20b](F20b-the-nodes-store-each-proposal.md) mended the cases in which every node answers with its batch.
[F20e](F20e-a-rebuild-beside-an-emptied-node.md) mended those in which a node answers with an empty disk, or the agents of two nodes have seen the sync point.

**What is shown impossible.** Suppose that a node is away, and that at most one machine which answers has seen the sync point in etcd. Take two runs. In the first, etcd published the proposal. In the second it never got there,
the next coordinator had that node take its batch back before everything crashed, and that one machine, if there is one, is stolen and lies. The rebuild hears the same in both. To leave the proposal out loses a sync point in the first.
To adopt it publishes one that a node has not applied in the second, and a failover could then not reach the last sync point. So no rule keeps both promises in both runs. The rebuild asks for that node first, unless it is named in `--without`.

A node counts as away if its leader is empty and one of its other servers is silent or has data, since its batches may come back from there.

**What is not shown impossible.** The sync points are also left out in these cases, for which no fix was built. None of them was run in a lab.

- The node had lost its disk, and its agent has enrolled it again before the rebuild. That needs an etcd that still has a role record, such as a restored one. The rebuild does not tell such a node from one that is being copied again on purpose.
- The first five nodes, which alone store proposals, have all lost their disks. A follower's own copy of the marker is then the only one, and the command has no way to be given it.
- Only one of the first five has its disk, others confirm the head, and only its proposals go further. They are adopted with `--believe`, but the command does not ask for that.
