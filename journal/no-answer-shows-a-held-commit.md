# No answer shows a commit whose reply is held

## The problem

A commit is visible before its reply may leave. A client that tries again is shown its first attempt, takes that for an acknowledgement, and the commit can still be lost. Each report added a case:
a unique violation, a volatile function ([T9103](bugs/T9103-a-retry-is-told-of-an-unheard-commit.md)), a function's own error under `max_loss` ([T8001](bugs/T8001-a-retry-that-raises-its-own-error.md)),
a migration's ([T9906](bugs/T9906-a-retried-migration-is-told-early.md)), and the same error without the setting ([L2](bugs/L2-a-retrys-own-error-told-of-an-unheard-commit.md)).
`withhold.c` had come to judge an error by 14 classes of SQLSTATE, by the schema that it named, and by the name of a C function. Notices and plain `SELECT`s still told at once.

## The rule

A message's bytes cannot say what it shows. So we go by a fact: has the transaction read or written an application's rows? If so, whatever it sends waits until every visible commit is on the replica and has been
heard of by a second machine. Two things pass: a refusal, and the results of a transaction that has written, which hold only if it commits.

The wait compares two positions in the log, how far replies reach and how far the partner has heard. With nothing between them it asks nobody. Otherwise it shares a commit's datagram, or sends one.
That replaced a scan for held replies and a record of those that were given up.

A reply is also held just after a grid line, so that its client's next commit on another node is ordered after it. A reader waits for the latest such deadline. It does not wait for a longer
`tidemark.order_delay`, since any role could then hold up all reads.

## The options

These were reasoned about, and not built, unless they say so.

| Option | Why not |
|---|---|
| Make all listed errors wait without `max_loss` too. An earlier trial built this, in one line. | The list stays, and notices and reads still tell. |
| Keep a commit invisible until its reply may leave | PostgreSQL has no hook there, and a hot row would be locked for the partner's round trip. |
| Hide held commits from readers' snapshots | Their old rows may already have been pruned. |
| Wait as each query starts | A function of five queries would wait five times, and before its write. At the socket it waits once, or not at all if it writes. |
| Make the results of a writing transaction wait too | Each of its statements would hold its locks for a round trip. |
| Make plain reads wait for `max_loss` | With the setting on a database, every read would cross the link, and fail while that is cut. |
| Note which tables have unheard commits | It spares only the readers of quiet tables. It can be added if reads matter. |

## The cost

`pgbench -S` at 500 reads a second, in a lab of one node on four cores, with all disks in memory. Runs of 4 s alternated on one server, with and without `tidemark.stale_reads`, which skips the lease and the wait.
A partner that syncs a real disk, on another machine, will cost more.

| Reads | p50 with the wait | without | p99 with the wait | without |
|---|---|---|---|---|
| Alone, one run | 208 µs | 203 µs | 536 µs | 540 µs |
| Beside 1,000 commits a second, three runs | 202 to 228 µs | 180 to 199 µs | 1,033 to 1,392 µs | 683 to 848 µs |

Beside commits, a read on the primary's leader waits for up to one round trip to the partner. Under `max_loss`, a deadlock or a timeout of a write waits for the watermark like any other error,
and closes the connection if that has stopped.

## What is left

- A plain `SELECT` does not wait for `max_loss`, and the results of a function inside a transaction block wait for it only at the `COMMIT`. The manual says so.
- A replica shows a commit as soon as it has replayed it. Logical replication and `NOTIFY` do not wait either, nor does the SQL of a replication connection.
- The catalogs are not an application's rows, so a query of them can show a migration whose reply is held.
