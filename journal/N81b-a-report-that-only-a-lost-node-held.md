# N81b: after a rebuild, a repeated `rejoin` misses a failover whose whole report has left with its nodes

2027-01-06. Found by an independent tester who attacked the fix of [N81](N81-a-repeated-report-was-a-part.md). **This bug is open, and no further fix was tried.**

**How it shows.** A failover loses a payment on one node. After a rejoin, a switchover and a rebuild of etcd, that node is retired or loses its disk. `rejoin` then says that nothing was lost, and names no node as incomplete.
Its `lost_in_epoch` is that of the switchover. The case is in `test/known-bugs`.

**The cause.** A rebuild loses the records of handoffs, and the command then finds the last failover only by the lost writes that some node still holds.

**What is left to try.** Every node could note in `tidemark.reigns` that a reign began with a failover.
