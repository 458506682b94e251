# T4500: a rebuild revived a deposed leader, and then locked the true one out

State: mended. Harm: loses data. Mechanism: a lost or restored etcd.

2027-01-10. Found by an independent test that a model ran.

**How it showed.** A primary's leader is frozen with one replica, is replaced, and wakes. Later etcd is lost while the successor and its partner are down. A plain `rebuild` gave the old leader a lease.
It showed 1 of 10 acknowledged payments and took more, and the successor was refused as `old_disk` when it returned.

**The cause.** Any server out of recovery counted as its node's leader, and the node's silent servers were then passed over. Nobody looked at the replicas' timelines.

**The mend** is in `internal/role/rebuild/leaders.go`. A leader that a replica has left behind is no leader, and the new etcd records the later timeline against it. Any other counts only if it is proved to be the last,
or if the operator names the silent servers in `--without`. [The decision](../which-leader-a-rebuild-believes.md) has the proof and the options.

**The cost.** A rebuild or a forced failover beside two silent servers of one node needs `--without`, the hook `fence`, and a wait of about five leases.

**What is left.** If the operator names the true successor and all that followed it, the old leader is revived. The command says so before it asks.

**The tests** are `TestSilentServersMayHaveReplacedTheLeaderThatAnswers`, `TestALeaderThatAReplicaHasLeftBehindIsNotRevivedOnAnyWord` and `TestARebuildGoesOnBesideOneSilentReplicaAndNotBesideTwo`.
