# T4506: a rebuild took an old disk's last marker for the head

State: mended. Harm: loses data. Mechanism: a lost or restored etcd.

2027-01-10. Found by an independent test that a model ran.

**How it showed.** etcd is lost, and the standby's server has a disk that is 15 s old. After the rebuild a plain read gave 1 payment of 30, and the ledger called about a thousand archived sync points skipped.
A forced failover opened with that one payment ([T4504](T4504-a-forced-failover-promoted-an-old-disk.md)). An empty disk in the same place lost nothing.

**The cause.** The archive was read only if no server of the standby had any marker. What agents and coordinators had seen counted only if it joined on without a hole.

**The mend** is in `internal/role/rebuild/published.go`. The plan always reads the last marker in each node's folder of the archive, as that node's word. If a coordinator, or the agents of two nodes, have seen a later
sync point that does not join on, the rebuild publishes its time and checksum again under the first number after the gap. The standby must then catch up before it is read or promoted.

| Option | Verdict |
|---|---|
| Take the later marker as the head, across the hole | The chain could never be checked across markers that nobody has. |
| Refuse if a process knows more than the ledger | Writes would stay stopped for what only the standby lacks. |
| Refuse if the archive does not answer | It may have been lost with the primary's region. The plan says so instead. |
| Take the archive's newest marker from any folder, as before | One stolen machine could then set the head of every rebuild. |
| Read the archive after the servers | While sync points go on it can be ahead of them, and would look forged. |

**The cost.** One listing of the archive in each rebuild. An archive that hangs costs 10 s, and another minute if the servers are known to lack sync points.

**What is left.** If the archive cannot be read, the ledger passes over the numbers of the sync points that only it has, and keeps their changes. Nobody knows whether a repair lay among those. So if several nodes have lost them,
those nodes ask for `tidemark recopy`.

**The tests** are those of `published_test.go`.
