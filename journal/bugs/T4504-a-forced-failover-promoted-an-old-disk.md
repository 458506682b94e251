# T4504: a forced failover promoted an old disk, though the archive had the later sync points

State: mended. Harm: loses data. Mechanism: a lost or restored etcd.

2027-01-10. Found by an independent test that a model ran.

**How it showed.** The primary's region and the witness are lost, and the standby's machine returns with an old disk. The command asked for `--accept-loss`, and opened with 1 of 30 archived payments.

**The cause and the mend** are those of [T4506](T4506-a-rebuild-took-an-old-disks-ledger.md), since a forced failover begins with a rebuild. The node is now restored from the archive, and the same case needs no consent.

**The test** is `TestAForcedFailoverCatchesAnOldDiskUpFromTheArchive`.
