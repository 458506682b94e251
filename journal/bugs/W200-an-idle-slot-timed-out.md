# W200: PostgreSQL 18's timeout for idle slots took Tidemark's

State: mended. Harm: stops sync points. Mechanism: the stream and the barrier.

**Found by** an independent test that a model ran.

**How it showed.** With `idle_replication_slot_timeout` set, an outage of the standby that was longer than that, and one checkpoint, cost a new copy. After a failover, the rejoin could list none of 20 lost payments, and stopped with `unreported_writes`.

**Cause.** The slot is unused just when it matters: while the twin is away, on a former primary, and on a replica. Nothing knew of the setting.

**Fix.** A checkpoint spares a slot whose `inactive_since` is zero. On 18 a third background worker erases that time four times a second (`workers/idle_slot.c`). It starts with the postmaster and needs no database, so it also runs on a replica, during recovery, and without an agent.
Other slots still time out, and `max_slot_wal_keep_size` still bounds ours.

| Option | Why not |
|---|---|
| Refuse the setting in `init` and `doctor` | It can be turned on later by a reload, and it is a sensible guard for the server's other slots. |
| Erase the time in the keeper | That does not run on a replica, and can wait long for one. |
| Let the agent use the slot now and then | A former primary's agent may be down for as long as its region is. |

**Cost.** One of `max_worker_processes`, on 18. `pg_replication_slots` shows no `inactive_since` for this slot.

**Test.** `TestTheSlotOutlastsTheTimeoutForIdleSlots`, on a leader and a replica, which failed without the fix.
