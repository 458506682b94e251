# N31b: a restored etcd has a failover finished a second time, at an older sync point

2027-01-05. This bug is open, and loses data. An attack on the fix of [N31](N31-etcd-restored-while-a-failover-plans.md) found it.

**How it shows.** A snapshot of etcd is taken in the seconds in which a `failover --accept-loss` catches up. The failover ends at a later sync point. Then one node of the new primary loses its disk, and etcd is restored from that
snapshot. The coordinators close and swap again, at the snapshot's sync point. The empty node is refilled to that point, and takes writes without a row that was published. `status` says that etcd is stale, and wrongly
adds that nothing is lost meanwhile. Without `--accept-loss` the restored failover stayed where it was, and no node opened.

**The cause.** A command compares etcd with the servers before it begins a handoff. A coordinator that finds one under way drives it on, and compares nothing. A node with its disk knows better, but an empty one cannot.

**No fix has been tried yet.** A driver that has had to connect to etcd again could make the plan's comparison before its next move. That must not let one stolen node's forged records stop a failover, as in
[X18](X18-one-false-pin.md). Until then, restore no snapshot that was taken during a handoff: `tidemark rebuild` on an empty etcd needs none.
