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

## The last half second

The count dates a disk only to within two pulses. We had taken that for a small hole, but it is the likeliest old disk of all: one
that lies about `fsync` and loses power. A test put back a member's Raft files and kept its count. With the knowing member slow to
start, though answering, the other two elected a leader and a confirmed write was gone. With a leader that remembered the member,
Raft panicked at the first heartbeat.

| Option | Verdict |
|---|---|
| Count faster | The hole shrinks and stays. |
| Do not start until the other two have committed something | Three that restart together never start. |
| Do not start until both peers have the longest log | A witness that restarts while the link is cut would stop all writes. |
| Copy the missing entries into its log before etcd starts | We would be writing Raft's log by hand, snapshots included. |
| **Start, but deal only with peers that have the longest log** | Chosen. The holder of that log is one, so no quorum is lost. |

etcd has no hook before its server starts, so the peers are cut off just after. In between lie a few function calls, and an election
needs two round trips and a synced write. That is a margin and not a proof. The first version also mended peers that it had never
cut, which restarts a pipeline inside etcd; the race detector found it.

**What it cannot see** is one case, which no rule can tell from an honest restart. It is in [docs/fleet.md](../docs/fleet.md#a-member-of-etcd).
