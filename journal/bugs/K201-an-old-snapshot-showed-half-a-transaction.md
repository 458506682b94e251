# K201: an old snapshot on the standby found a table empty

State: mended. Harm: wrong answer. Mechanism: plain reads.

**Who found it.** It was found by an independent test that a model ran.

**How it showed.** A `REPEATABLE READ` report found a total of 0 where every transaction kept 500,000, after a `TRUNCATE` or a change of type. It also did after changes that PostgreSQL does not rewrite, such as a new label for an enum. The manual had called it an exception.

**The cause.** The table had a new file, whose rows the snapshot did not see. Only `tidemark.batches` was checked for that.

**The fix.** `past/refiled.c`. If the snapshot does not see a table's present row in `pg_class`, it reads the row of its own time. The read fails with `40001` if that is missing, or has another file or name. A transaction's first query moves its snapshot on instead.
Parallel workers check too.

| Option | Verdict |
|---|---|
| `40001` for any newer row in `pg_class` | A `GRANT` or a new column would end every report and dump. |
| Keep the old file for old snapshots | PostgreSQL reads a table only through its present file. `tidemark.at` serves a report that must not fail. |

**The cost.** Two look-ups in the catalog cache for each table of a query on the standby. `VACUUM FULL` on the standby, and a mere rename, fail an old snapshot without need.

**What is left.** The catalog has no snapshots, so an old one still meets a replaced function, a new column or a detached partition, as on the primary.

**The test.** `TestAnOldSnapshotOnTheStandbyReadsNoTableThatHasBeenReplaced`. I had expected every `TRUNCATE` to fail the report, but a small table's rows are deleted, and stay readable.
