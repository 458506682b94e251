# T9801: a dump of the standby has stale sequences

**Open.** Found by a model's independent test of the operator's tools, together with [T9202](T9202-a-clone-of-the-standby-repeated-ids.md).

**How it shows.** `pg_dump` of the standby succeeds and has every row, but sets each sequence to where it was at the node's copy or last handoff. In the restored database a serial key fails
with a duplicate, and a column with no unique index silently gets duplicates. A dump of the primary is right.

**The cause.** A standby keeps the samples of sequences in its history. `history.Contents.MoveSequences` sets the real ones only at a promotion or a restore.

**What was tried.** Two fixes were weighed by reading the code. Neither was built or run.

- Moving the sequences forward with each batch is the likely fix. But `setval` is not undone with a batch, and a promotion's move never goes back unless it is exact. So a sample that a failover
  gives up would stay, which matters for a sequence that was restarted or has `CYCLE`. It also takes a lock for each sequence in the stream's transactions, and must not wait for a prepared schema change.
- Refusing to read a sequence on the standby would fail every `pg_dump` there, also of those who want only the rows.

**The test** is `test/known-bugs/T9801-a-dump-of-the-standby-has-stale-sequences`, which is expected to fail.
