# U1b: sync points are lost with a node's disk if the archive is away or far behind, or the primary is lost too

2027-01-05

This bug is open. It is what [the salvage](U1-a-point-that-is-not-yet-archived.md) leaves, which was built for it.

**How it shows.** The archive takes nothing for longer than the primary keeps its log, and then a node of the standby loses its disk. The salvage finds a gap in the stream, and gives up. So it does if the archive cannot be
read, if the node's first base snapshot was not complete, or if the primary is lost as well and a failover cannot wait for it. A burst that writes more log than the primary keeps has the same effect as an archive that is away.
A promoted node that is lost for good before it has archived its last segments is the same case, a handoff later. So is a retired node that loses its disk before `retire` has succeeded.

**Why it cannot be closed.** Take an archive that stays away, and a node with no replica. Sync points must go on, and the primary must not be harmed, so its disk keeps only so much log.
Each new sync point adds changes that only the archive, that log and the node's disk can hold. Once they exceed the bound, whatever it is, the oldest are on the node's disk alone, and nothing can
bring them back when that is lost. Only one of the other promises could give way: sync points would stop when the archive does, or the archive would fill the primary's disks. A larger bound
moves the line and brings the slot nearer to `max_slot_wal_keep_size`, where it is lost altogether.

A replica of the node is the second copy that closes it. `status` warns of an archive that is behind, `archive list` shows the gap, and a restore in it fails and names the node.
