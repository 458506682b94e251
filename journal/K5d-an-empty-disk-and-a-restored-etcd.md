# K5d: an empty disk opens beside a restored etcd

2027-01-08. This is open, and is what [N31b](N31b-a-snapshot-from-amid-a-failover.md) left.

**How it shows.** etcd is restored from a snapshot that was taken after a handoff's swap, and before a node's first lease. That node has acknowledged writes since, and has lost its disk. With the
coordinators down, it is refilled to the handoff's sync point, and takes writes without its own.

**The cause.** `promote.RequireUnrestored` and `lease.RequireUnheard` refuse an empty server only on somebody's word. Silence counts for nothing. In the case, the coordinators still have their disks.

**What is left to try.** Wait for every candidate partner, or for `tidemark unfence`, as a server with an old disk does. A refill in a failover would then wait for a dead machine of its region.
