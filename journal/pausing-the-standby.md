# Pausing the standby

**The problem.** Nothing could hold the standby back from a risky migration, or give plain reads one state of the whole fleet, short of stopping its coordinators. That also stops the secured watermark.

| Where the order lives | Why not, or why |
|---|---|
| In the coordinator | An election loses it. |
| A key of its own in etcd | Every marker would need one more comparison, nodes would keep batches beyond the head, and a rebuild would resume silently. |
| The role record | Chosen. It already fences markers, makes each node settle at the head, and is remembered by the servers. |

The barrier is then limited to the head, as it is in a failover that aims lower. The costs are that every stream restarts once, and that a node without its replica cannot store the record.

A pause does not end by itself when a spool or a slot fills. That would apply the very change that the operator is holding back, at a moment that nobody chose. For the same reason an automatic failover is withheld, and no node is copied.

**What the test of a full spool found.** With the twin's spool full, the primary's agent reads nothing. When the slot passed `max_slot_wal_keep_size`, the checkpointer terminated the WAL sender, which then waited to write its error
to that agent. The checkpoint had hung for 65 s when we looked, and WAL would have grown without bound. Any stall that fills a spool could do that. A sender with unsent output now leaves without a word (`decode/farewell.c`).
The agent does not notice the loss either, so `status` reads it from the slot.

## An independent review

During a pause with a schema change waiting, these worked: `proof`, `restore`, `pg_dump` of the leader and of its replica, a leader move on each side, a forced failover after a restart of the standby, and `remove --without-standby`.
`resume` exits 0 while a node lacks its replica, and sync points then stall until that is back. `status` says so.
