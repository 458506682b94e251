# R4002: a logical slot and the catalogs showed a commit whose reply was held

State: mended. Harm: wrong answer. Mechanism: commits and replies.

2027-01-10. Mended, but for the exceptions in [the table of ways out](../../extension/src/commit/README.md#what-does-not-wait).

**Who found it.** Both were left over from [L2](L2-a-retrys-own-error-told-of-an-unheard-commit.md), and the manual listed them. Each showed at the first attempt, on one server with a partner that does not answer.

**How it showed.** A consumer of `pgoutput` was given a payment that no second machine had heard of. And a migration tool that looks whether its table exists was told yes, of a migration that could still be lost.

**The cause.** PostgreSQL decodes a commit once it is flushed locally. And only a read of an application's table counted as one that may show a commit.

**The fix.** Before somebody else's slot decodes a commit that the partner has not heard of, it waits for the commits in flight, and then as a read does. One wait covers all the log that was flushed when it began. A query of the database's own catalogs, or a call of `to_regclass`, waits as a read does while a schema change is unconfirmed.

**The options.** These were reasoned about, and not built.

- A slot could wait for ever in place of failing with `25006`. But a WAL sender that waits holds up a shutdown, just when no lease can come.
- Every query of a catalog could wait. Then `\d` and monitoring would fail whenever a replica is down after a restart, or any commit is in doubt.
- A replica's readers could wait for the partner too. They would have to ask the leader after each snapshot, which is the round trip that permits were made to avoid.

**The cost.** A subscriber that has caught up is later by about the time of a commit. A primary without a lease gives it no unconfirmed commit, and after a restart none at all, unless it sets `tidemark.stale_reads`. Every query reads three more counters in shared memory.

**The tests.** `TestALogicalSlotGivesNoCommitWhoseReplyIsHeld` and `TestTheCatalogsShowNoMigrationWhoseReplyIsHeld`, which failed before the fix.
