# Capturing old rows

5 January 2027.

## The problem

The checksum subtracts each old row and adds each new one, so the log must hold both. We got the old one by giving every table `REPLICA IDENTITY FULL`.
That copies every out-of-line value into the WAL at each update, overrides the identity that the application chose, changes what its other consumers are sent, and makes PostgreSQL
refuse a publication with a column list.

## The two that we built

Both log the same thing: the old values that the new row does not show, as they are stored. They differ in who logs them, and when.

**The wrapped heap** (c37e3e2). The postmaster replaces `tuple_update` and `tuple_delete` in the heap's table of methods. Ours log an `XLOG_NOOP` record and then call the originals.
Our decoder keeps the record until the heap's own follows, and edits its copy of that one so that PostgreSQL takes our record for the old tuple. The two are one change before the reorder buffer sees either.
So spills, savepoints and streamed transactions needed no code at all.

**An internal trigger and a message** (13bbbf9, removed in ac4ec25). Each table gets an `AFTER UPDATE OR DELETE` trigger that always fires, and that is internal, so that `pg_dump` leaves it out. It logs
[a message without a database](messages-without-a-database.md). Such a trigger runs when its statement ends, so the decoder keeps every new row until its message comes. PostgreSQL does not tell a plugin where the old row was,
so this way had to edit the decoder's copy of the heap's record too.

Both gave the rows that `FULL` gives in `TestCaptureGivesTheStreamOfFullIdentity`, the trigger in another order. That test has `MERGE`, `ON CONFLICT`, cascades, moves between partitions, savepoints, two-phase commit, spills,
`session_replication_role`, a subscription's worker, writers that collide, tables with no key, and missing values.

## What they cost

`BenchmarkCapture` adds 1 to a `bigint` in each of 10,000 rows, without full-page writes. "Stock" is the same table with `wal_level = logical` and no old row. Times are a process's CPU in microseconds for each row, from two runs on a quiet
machine of 8 cores. The decoder encodes nothing for "stock".

| Row | Way | WAL, bytes | One statement for all rows | A statement for each row | The decoder |
|---|---|---|---|---|---|
| 100 B | Stock | 153 | 1.7, 1.8 | 7.8, 7.8 | 0.9, 1.0 |
| | `FULL` | 241 | 1.8, 1.9 | 8.0, 7.4 | 1.9, 1.9 |
| | Wrapped heap | **201** | 1.9, 2.3 | 7.1, 8.3 | 1.8, 2.0 |
| | Trigger | 241 | 2.6, 3.1 | 8.1, 9.7 | 2.2, 2.3 |
| 1 KB | Stock | 1,091 | 3.2, 3.2 | 9.0, 9.3 | 2.4, 2.5 |
| | `FULL` | 2,126 | 3.2, 3.4 | 9.2, 8.2 | 5.2, 5.1 |
| | Wrapped heap | **1,139** | 3.6, 3.4 | 9.3, 8.6 | 3.7, 3.4 |
| | Trigger | 1,180 | 5.0, 5.0 | 10.3, 10.8 | 4.6, 4.5 |
| 8 KB in TOAST | Stock | 161 | 2.0, 1.9 | 8.0, 8.2 | 0.8, 0.8 |
| | `FULL` | 8,409 | 11.8, 10.3 | 18.0, 15.9 | 24.7, 25.8 |
| | Wrapped heap | **209** | 1.7, 2.6 | 5.9, 8.6 | 1.3, 1.7 |
| | Trigger | 249 | 3.3, 3.4 | 9.2, 10.0 | 2.4, 2.5 |

The bytes repeat exactly. The times of a statement for each row vary by more than the ways differ, apart from `FULL` with TOAST. From the other column, the wrapped heap costs about 0.3 µs a row and the trigger 1 to 2.
On narrow rows `FULL` is still a little cheaper in CPU, since it writes no second record.

## As a payments DBA would weigh them

Both meet the goal of 128 bytes, and a microsecond decides nothing. What decides is how each one fails.

| | Wrapped heap | Trigger |
|---|---|---|
| Is it supported? | No. It writes two pointers into read-only memory. | The trigger is. The pairing in the decoder is not. |
| `ALTER TABLE ... DISABLE TRIGGER ALL`, as `pg_restore --disable-triggers` does | No effect | The next update **stopped the stream**. Enabling the triggers again left ours firing only on origin, so a subscription's worker would stop it later. |
| One update of 500,000 rows | The decoder's memory peaked at 110 MB. | At 201 MB. It holds the whole statement, and can send nothing before that ends. |
| `DROP EXTENSION tidemark` | Works | Refused, because the triggers depend on it |
| A system or a version where it does not work | Found at the server's start, or by the compiler. The server falls back to `FULL`. | |

The trigger's failures come from what a DBA does on an ordinary day, and come in the middle of it. We could have refused the statement, but not bounded the memory. The wrapped heap's weakness is real, but it shows before the
first write, the methods that it wraps are a documented interface, and one setting turns it off. We kept it.

## What else we weighed

These were not built. Logging after the heap, not before it, would spare the record of an update that loses a race for its row. But the decoder cannot know that a record will follow, and may have spilled the change by then. Keeping `FULL` for
narrow tables would save 0.2 µs, and would still override their identity.

## What we got wrong

- **That nothing else read the large value.** The WAL was right at once. But a test that counts reads of TOAST showed that our own [check of a row's size](the-last-rows-that-stopped.md) fetched and printed
  a `jsonb` of 200 kB whenever a text or a number beside it was assigned. It now skips what an update left alone.
- **That our test covered an update that assigns every column.** It still passed with the comparison of contents taken out. Only a compressed value needs that, and the test now has one. Two other planted faults were caught.
- **That the two streams are always the same bytes.** If a row grows so that PostgreSQL moves its key out of line, `FULL` carries the unchanged large values in both images, and capture in neither. The sums are equal.
- **That a pin was enough to read the old row.** A pin stops others from starting to prune a page, but not one who has started. An update has fetched its row and holds a pin already. A delete above a sort or a hash has not.
  A test that starts such a delete and a reader together logged half of another row's bytes as an old row, and failed in 4 runs of 5. The row is now found under a share lock.
- **That extensions write past the methods only to their own tables.** pglogical's worker calls `simple_heap_delete` on the application's, and its first delete stopped the stream. `FULL` is no way out, since pglogical needs
  an index as the identity. It locks each row through the methods first, so in that worker the lock logs the whole row. That record waits apart from the others, because a trigger may change rows before the delete.

Some extensions update their own tables with `simple_heap_update`, which passes no method. So a table that belongs to an extension keeps `FULL`. We know that from their way of working, and did not see it fail.
