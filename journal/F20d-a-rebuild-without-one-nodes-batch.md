# F20d: a rebuild that lacks one node's batch leaves out the last sync points that a follower saw

2027-01-05

**Open.** The case in `test/known-bugs` crashes the standby, and takes the disks of etcd, the coordinators and one of two standby nodes. A sync point that a follower of the ledger had seen fell into the rebuild's gap.
Its changes are in the next one. [F20](F20-points-lost-with-the-coordinators.md) and [F20b](F20b-the-nodes-store-each-proposal.md) mended the cases in which every node answers with its batch.

**Why it stays.** All that is left of such a sync point is a proposal on some nodes. Suppose that one node is away, and take two runs. In the first, etcd published the proposal. In the second it never got there, and the next
coordinator had that node take its batch back before everything crashed. The rebuild hears the same in both. To leave the proposal out loses a sync point in the first. To adopt it publishes one that a node has not applied in the second,
and a failover could then not reach the last sync point. So no rule is right in both, and the rebuild asks for that node first, unless it is named in `--without`.

If the node has lost its disk, it lacks every sync point, and that harm does not arise. In a fleet of two, the proposal is then one machine's word, which a rebuild must not take, since a stolen machine could forge it. In a larger fleet
it could be adopted on the word of the others.

**An attempt** at that narrower case had `notedAfter` pass over a node that answers unenrolled, as long as two others had stored the proposal. It failed: in one run with three nodes, 21 sync points that a follower had seen were still left out,
against 24 in one run without it. Why was not found, so the change was not kept. That case may well have a fix.
