# Changes that leave no rows in the log

Both checksums start from the log. So whatever changes the primary's data without logging rows is invisible to them, and must be
logged by us, refused, or sampled. We read the code once more for ways round the hook that [captures statements](schema-changes.md).
Each of these was first a test that failed.

**`TRUNCATE` through a subscription.** A resharding tool may be built on subscriptions, and their worker truncates without running a
statement. The table was empty on the primary, and nothing in the stream said so. No hook runs before the rows are gone, so we cannot
log them. We could stop the stream, but that costs a new copy. Instead the worker's commit is refused, which costs only the
subscription. The check runs only in such a worker, and only when its transaction has replaced a file.

**`TRUNCATE` while the extension was not loaded.** A changed row with no timestamp stops the stream, but this has no rows. The plugin
now asks the same of a `TRUNCATE`.

**`CREATE OR REPLACE VIEW`.** A column can have a view's row type, and the statement can add a field to it. That changes the text of
stored values. Such tables are now logged twice, as for any composite type.

## Sequences that go back

Sequences are sampled, and a sample is taken some time after the batch that brings it. The standby kept the highest and lowest value
that it had ever seen, so that no id in a sync point could be given out again. But the usual cure for an `int` key that is running out
is to restart its sequence at the negative numbers. After a switchover that sequence was back at its maximum, and every insert failed.

| Option | Why not |
|---|---|
| Use the newest sample | After a backlog it can be hours ahead of the batch. A failover may lose the restart and keep the high ids. |
| Forget the range at `ALTER SEQUENCE` | `setval` and a cycle go back with no statement. |

Both were only reasoned about. Now each sample carries the primary's clock, and earlier ones are forgotten once a batch has passed it
(`history.Range`). That costs one more statement in the round trip that samples, and four numbers in a batch's summary for each
sequence that moved. We did not measure either.
