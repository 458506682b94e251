# N82b: a rebuild refuses an intact new leader if that server or its agent has restarted

2027-01-06. What remains of [N82](N82-a-rebuild-before-a-new-leaders-first-lease.md), which an independent tester of the operator's tools found.

**Open.** etcd is lost while a promoted replica waits for its first lease. Only the memory of its agent shows that the standby's last sync points came from that life of the server.
If the agent or the server restarts before the first `rebuild`, or does not answer it, the server is refused with `old_disk`. The same happens if the standby stopped at the very first mark of that life, and the mark lies just before the life's recorded start.
A later rebuild keeps the refusal. The way forward is a failover, and what the other nodes have committed beyond the last sync point is then reported as lost writes.

**Why it is open.** No fix was built. The agent could record on the disk how far it has shipped before it sends each cut, but that puts a commit, which waits for the replica, in the way of the stream.
Letting the disk's age rise from admission on would let a restored etcd, which admits a server but gives it no lease, make an old disk look new. That would be the worse bug.
