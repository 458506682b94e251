# T4505: a rebuild revived a deposed region

State: mended. Harm: loses data. Mechanism: a lost or restored etcd.

2027-01-10. Found by an independent test that a model ran.

**How it showed.** A standby's leader and one replica go down, and are replaced. A failover follows. Then etcd is lost, and the servers that were down return before the true leader does.
A plain `rebuild` made the old region the primary again, in the very epoch in which the new one had written.

**The cause** is that of [T4500](T4500-a-rebuild-revived-a-deposed-leader.md). The two silent servers alone knew of the handoff. The coordinators knew too, and were not asked.

**The mend** is the same. Besides, the rebuild now reads the role record that each agent and coordinator follows. If one has seen a later reign, each leader of that reign's primary must be proved the last,
and must have come as far as the handoff's sync point. Otherwise only `--believe` goes on. That covers an old disk in place of the former leader, and a false `--without`.

**What is left.** A process forgets its role record when it restarts.

**The tests** are T4500's, which run for both clusters, and `TestAHandoffThatOnlyProcessesRememberIsNotUndoneByAnOldDisk`.
