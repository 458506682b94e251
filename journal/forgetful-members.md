# An etcd member that has forgotten

**The problem.** Members A and B commit a revocation while C is away. B returns with an old disk, and A is cut off. B and C are a
quorum that has never heard of it. etcd notices an old disk only when a leader that remembers the member's progress reaches it, and
here there is no such leader.

| Option | Verdict |
|---|---|
| Replace the member at every start | A restart of all three, or of one while a region is down, would never finish. |
| Compare its log with the leader's record of it | The record is reset by every election. |
| Keep a count in etcd itself | It cannot be read before there is a quorum, and the quorum is the danger. |
| **A count on each disk, which the peers store on theirs** | Chosen. One peer that heard a higher count is proof. |

Members that start together must answer each other before any runs etcd. So a small server holds the client port until then.

The member comes back as a learner under a new id. A request to replace it names the id that it means, because one that is delayed in
a partition would otherwise remove the member's successor.

**Cost.** Four small synced writes a second, and up to 1.5 s at a start while a peer is down. In `etcd-disks`, at a load average
near 200, the member had its vote again at most 10.6 s after the other two had recovered. etcd itself wants 5 s of calm before
each of the two changes.

**What it cannot see** is listed in [docs/fleet.md](../docs/fleet.md#a-member-of-etcd).
