# T5301: a statement with an old snapshot reached a partition that was being detached

**Who found it.** The random migrations of `TestRestoreToAnInstantAmidABacklogOfMigrations`, in one run of the suite.

**How it showed.** After an `ADD COLUMN` on a parent, the stream stopped with `TM002`: the column was missing in a partition on the standby.

**The cause.** The standby detaches a partition when the first half of `DETACH CONCURRENTLY` commits. PostgreSQL still counts it for an older snapshot. We made the same error happen in that way, also with 4978ca28's library. That the random run took this path is an inference, since its statements were not logged.

**The fix.** An `ALTER TABLE` that reaches a column of such a partition is refused, like one that reaches its index. The standby has no statement that would do the same.

**What else was tried or considered.** `RENAME COLUMN`, `TRUNCATE`, `CREATE INDEX` and new constraints or triggers may have the same fault, and have not been tried.

**The cost.** The statement must be run again.

**The test.** `TestAStatementWithAnOldSnapshotMeetsAHalfDetachedPartition`.
