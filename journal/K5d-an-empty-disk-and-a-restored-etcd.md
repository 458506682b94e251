# K5d: an empty disk opens beside a restored etcd

2027-01-08. This is mended for partners that are only down. It is what [N31b](N31b-a-snapshot-from-amid-a-failover.md) left.

**How it shows.** etcd is restored from a snapshot that was taken after a handoff's swap, and before a node's first lease. That node has acknowledged writes since, and has lost its disk. With the
coordinators down, it is refilled to the handoff's sync point, and takes writes without its own.

**The cause.** `promote.RequireUnrestored` and `lease.RequireUnheard` refused an empty server only on somebody's word. Silence counted for nothing, although the coordinators still had their disks.

**The fix.** The server waits for every candidate partner in its region, with `disk_unconfirmed`, unless etcd has run since the handoff began and since its base was published (`Store.HasRunSince`).
To wait always would hold up an ordinary failover for a dead machine. `TestAnEmptyServerWaitsForASilentCandidateOnlyIfEtcdHasRestarted` shows both halves.

**The cost.** An honest restart of etcd looks like a restore. So does an etcd of your own to an agent that has just started, since it does not give its uptime.

**What is left.** Neither part is shown to be inherent.

- A partner that has lost its disk answers with no notes, and is believed. The age of its folder would tell, but `tidemark unfence` cannot consent for an empty server, so that answer is the only way past a partner that is lost for good. The case in `test/known-bugs` now shows this.
- A coordinator of the other region is the partner when no nearer one is up. It is asked, but not waited for, since that would keep the node closed until a lost region returns.
