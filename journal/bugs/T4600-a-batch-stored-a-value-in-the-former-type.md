# T4600: a batch that widened a column stored a value in the former type

State: mended. Harm: wrong answer. Mechanism: clients and poolers.

**Found by** an independent test that a model ran.

**How it showed.** One batch changed a column to `numeric`, and then stored 12.75, which was committed as 12.

**Cause.** In `Transact`, pgx describes a whole batch before it runs any of it. In `Commit`, an attempt that states no count of schema changes kept a statement's types from its first use. Its locks keep out others' changes, but not its own.

**Fix.** Such a description serves only until the next statement that is no `INSERT`, `UPDATE`, `DELETE` or `MERGE`. `Transact` sends the batch in runs, and `Commit` prepares the statement again.
A wrong guess: that a statement keeps a type from a change which is then rolled back. The server counts such a change too.

| Option | Verdict |
|---|---|
| Describe every statement in its turn | A batch of a thousand inserts would take a thousand round trips. |
| Have the server refuse the commit, and run the work again with more care | Every migration with a batch would run twice. |

**Cost.** In `Transact`, each further run takes two round trips, so a batch of different queries with arguments is no faster than those queries alone. A `Commit` whose statements are prepared is unchanged.

**What is left.** A write whose trigger or function changes a column's type for a later statement of the same batch.

**Tests.** `TestABatchThatWidensAColumnGivesItTheWholeValue` and `TestABatchThatIsSentInRunsGivesEachResultAndStopsAtAFailure`.
