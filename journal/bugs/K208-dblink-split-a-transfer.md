# K208: `dblink` split a transfer

State: mended. Harm: wrong answer. Mechanism: subscribers and foreign tables.

2027-01-10. Mended, by a refusal.

**Who found it.** An independent test that a model ran. The manual listed it as an exception.

**How it showed.** A function debited an account on its node, and credited one on another with `dblink_exec`. A fifth of the sync points held the credit alone.

**The cause.** Only `postgres_fdw` was checked. `dblink` makes a commit of its own, in PostgreSQL too.

**The fix.** A caller that could write adds a comment to each statement that `dblink` sends. Another node of the same deployment then refuses to commit a write, with `0A000`, so nothing is written on either side. Reads, writes to other servers, `PREPARE TRANSACTION`, and separate commits on the caller's own node work as before. So does a write from a caller that cannot write itself. A call of `dblink_exec` now counts as an effect, after which no refusal says that nothing was written.

`ANALYZE` of a foreign table now counts as a read of it, which closes what was left of B901.

**The options.** Only the last was built.

| Option | Why not |
|---|---|
| Refuse the caller's commit, as for `postgres_fdw` | The other node has committed by then. Half a transfer for a moment would become half for good. |
| Refuse the call only if the caller has written so far | The debit may come second. Refusing that leaves the credit alone too. |
| Refuse every call beside a local write | That takes away reads, outside servers and audit logs. |
| Name the caller in `application_name`, through the environment | A connection string can override it, and it is fixed for a connection that serves many transactions. |
| Ask the other server, or send a `SET` | It costs round trips, a pooler can separate it from the statement, and most calls have a connection only while they run. |
| A comment after the statement | |

**The cost.** An application that writes to another node through `dblink`, from a function or a transaction block, must begin with `READ ONLY` or commit across nodes. Other servers see a comment of 55 bytes. PgBouncer's console takes none, so its commands are sent as they are. That was read, and not run.

**What is left.** These are two clients' commits as far as any server can tell, and a sync point can hold one without the other:

- Another wrapper, or a server outside the deployment that passes a write on. Neither can be asked, and refusing all of them beside a local write would stop everyday uses of other databases.
- Two writes through `dblink` from a caller that cannot write, or one followed by a local write in the same pipeline of the extended protocol, with no `BEGIN`.

A node that still has the library of 0.4.0 ignores the comment.

**The tests.** `TestDblinkSplitsNoTransactionAcrossNodes` and `TestAnalyzingAForeignViewThatWritesCountsAsAWrite`, which failed before the fix.
