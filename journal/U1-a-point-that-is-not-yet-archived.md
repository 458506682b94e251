# U1: a sync point that is not yet archived is lost with the disk of a node that has no replica

2027-01-05

This bug is open. No mend has been built; this entry says what one needs.

**Why nothing small will do.** A sync point's changes for one node exist in two places: the primary's WAL, and that node's history. The primary lets go of its WAL when the point is published, and
the archive gets the history up to `archive.every` later. In between, the node's machine has the only copy. A shorter `archive.every` narrows that window, and a replica of the node covers it.
To close it, one of the two rules has to go.

- **Publish only what is archived.** Every sync point would wait for a write to the archive by each node, and an archive that is away would stop them all. That trades an audit of the last few seconds for the standby's freshness.
- **Keep the WAL until it is archived.** A node that has lost its disk would be refilled from the archive, follow the twin from there, and seal a batch at every sync point that it had missed, where it now passes over them.
  An archive that is away would then fill the primary's disks too, up to the slot's limit. This is the one to build.

**F20b** has the same shape. A marker that etcd has shown to a follower is otherwise only in the coordinators' files. To outlive etcd and those disks together, it would have to be synced on the standby's nodes before etcd
hears of it, which adds a round trip and a synced write to the age of every sync point. The primary's agents overhear the ledger too, but no sooner than a follower does, and one machine's word must not put a marker into it.
