# C7: a role with no grants stopped every write, by queueing for a lock on one of our tables

2027-01-05

**How it showed.** One session held a weak lock on `tidemark.clock_ceiling` by preparing a statement. Another ran `CREATE RULE` on it, which waits for the strongest lock before it checks
rights. The keeper queued behind that, and the node refused all writes (also X15).

**The cause.** We checked `LOCK TABLE` and what the executor runs. PostgreSQL has many more statements that lock first, and no hook for a lock.

**The fix.** While a role that is no superuser runs a utility statement, a timer looks every 20 ms at what its backend waits for. If that is a strong lock on one of our tables or indexes,
the statement fails with `42501`. `VACUUM`, `CLUSTER` and `REINDEX` may wait for half a second, since the database's owner may run them on all tables.

**Test.** `TestNoRoleCanQueueForALockOnOurTables`.

**Cost.** A timer in such statements. Each attempt can still delay writes by 20 ms.
