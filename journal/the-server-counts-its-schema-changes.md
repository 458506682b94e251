# The server counts its schema changes

## The problem

A prepared statement keeps its parameters' types. After a migration the Go package therefore failed (T2102), or rounded values in silence (T4109, T5108, T9945). Each fix added to two guesses: a list of SQLSTATEs that
may mean an outdated statement, and a list of pairs of Go and SQL types that may round. A type with a `String` method, and a change from `bytea` to `text`, were still stored wrongly.
A commit with a date, a decimal or a UUID paid up to two more round trips every time, and needed a fix of its own for `lock_timeout` (T5109).

## The design

- The server shows a number, `tidemark.schema_changes`. A connection reads it before it prepares anything.
- A transaction that runs a kept statement with arguments binds that number to its `COMMIT` or `PREPARE TRANSACTION`. The server refuses it if the number has changed. It still holds its tables' locks then.
- After any failure the package already asked the server about its fence. It now asks for the number too. If that has changed, the transaction runs once more, whatever the error was.
- A statement is always prepared in its turn, inside the transaction. So the second run states no number, and cannot be refused again, however many migrations follow.
- A server with the former library has no number. Every transaction there is run like such a second run. The count is in shared memory, so it needs no new format.

`client/rounding.go`, the list of SQLSTATEs and the split `send` are gone.

## Wrong guesses and options

| Idea | What was wrong |
|---|---|
| Count the schema changes that are logged for the standby | Unlogged tables and excluded schemas have columns too. Every DDL statement counts, but for those on temporary objects. |
| One counter, raised at the commit | Renaming a schema takes no lock on its tables, and other sessions hear of it after PostgreSQL's commit callbacks. A client could read the new number and then the old types. So there are two counters, and no number while they differ. This is from reasoning, and no test has that race. |
| Count only commits | A session may prepare a statement under its own change, and roll that back. And `COMMIT PREPARED` runs in another session, so a part remembers that it has changed the schema. |
| Count each session's cache invalidations | `ANALYZE` and temporary tables send those too. |
| Prepare ahead of the transaction, as before | After each migration the batch's `lock_timeout` would not bound that, just when locks are held. |
| Keep statements by their text alone | Inside the transaction `SET LOCAL search_path` applies, so two shards could share a text and differ in types. The key has the shard too. |

## The cost

| Round trips of a `Commit` on one node | Before | Now |
|---|---|---|
| With a date, a decimal or a UUID | 2 or 3 | 1 |
| With other types | 1 | 1 |
| A connection's first use of statements | 1 more in all | 1 more for each, and 1 for the number |
| Against the former library | As above | 2, and 1 for each statement with arguments |

The first row's 1 is counted by a test, and the rest are from the code. After any schema change on a node, the transactions that each client has in flight there are rolled back and run again, and so is the next if there are none.
That uses up sequence values, and calls the queued functions again. An application that runs DDL in most transactions pays that all the time.

## What is left

- PgBouncer's own prepared statements keep their types, as they do without Tidemark. Use `default_query_exec_mode=exec` behind it.
- A temporary table that is made again with other types is not counted. Nor is a catalog that a superuser edits by hand.
- One text that a batch runs for one shard under different search paths shares its types.

## Tests

The former tests of T2102, T4109, T5108, T5109 and T9945 are kept, with two more rows in `TestAWidenedColumnGetsTheWholeValue`. `client/changes_test.go` has three new tests, and `extension/tests/commit_schema_count_test.go` two.

`TestACallOnTheOldPrimaryGetsTimeToHearItsRefusal` failed at first. Its call was a connection's first use, and now waits before its commit is sent, so it was rightly retried and not unknown.
The test now runs the batch once beforehand, and has the first use as a third case.
