# T4830 Without etcd and one replica, a primary ships none of its backlog, though all of it was logged under a lease (from bee76457)
- **Promise:** none in PROMISES.md is broken outright. The commits are above the secured watermark, and the failover is forced with `--accept-loss`; handoff.md gives the rule. But K215's report states the cost as "its stream stops at the end of its lease. It has no commit after that ... about a second", and unrivalled.go says that a mark within the lease is shipped. Both are untrue of a stream that is behind.
- **Harm:** acknowledged commits stay on the primary although the link is sound and the twin asks for them. If the primary is then lost, the forced failover lacks the whole backlog: west had 0 of 20 payments, after 20 s of a sound link. It says "west has applied all that every node has received".
- **Takes:** several faults, so it is rare. A backlog (here a cut link), no quorum of etcd for longer than a lease, one server of the node down, and then the loss of the primary.
- **Cause:** `Unrivalled.Await` (internal/lease/unrivalled.go) asks whether the server has a lease *now* (`o.LeaseLeft > 0`), and not whether the mark lies within the lease that it *had*. Each stream begins with `allowed` = 0 (primary/ship/service.go), so even the oldest cut waits. Mend: also allow marks up to the end of this life's last lease. Or else correct the stated cost.
- **Repeats:** 2 of 2; 0 of 2 with the replica left up, where west has all 20. It was not run on c840de6a, which by reading has no such check.
