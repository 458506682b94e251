# A4g: a failover past a silent node ends a base snapshot that published sync points need, and does not say so

2027-01-05. This bug is open.

**How it shows.** A node of the standby is copied again, and its server and agent both go down before its base snapshot is stored. `failover --accept-loss` goes ahead. It says that the archive
lacks the newest sync point for that node, but not that any will be lost. The node returns as a primary, and a restore of a sync point since its copy fails with `archive_gap`.

**The cause.** [A4e](A4e-a-failover-before-the-base-snapshot.md) needs a sign that a snapshot is owed, and takes it only from the node's server or its agent.

**No fix has been tried yet.** The plan already reads the archive for a silent node. If the archive answers and has no base snapshot for that node's newest sync points, the failover could ask for
`--accept-unarchived`.
