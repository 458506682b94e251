# A rewrite through a shadow table

2027-01-10

## The problem

The standby repeated a change of type inside a batch, so every sync point of the fleet waited for it. On 5 million rows that gave an age of 9.1 s from `int` to `bigint`, and 21.8 s to `numeric`.
The first kind keeps each value's text, and sends no rows. The second ends the table's id, and sends all rows under a new one. They were stored on one connection, and indexed row by row.

## What was chosen

The primary announces a rewrite like an index build, when PostgreSQL makes the new heap. The standby fills a table of its own by the statement's casts, and then indexes and hashes it side by side. The primary never waits.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What proves a shadow | Its checksum equals the one that the table must have: the books' if no rows are sent, else that of the rows that came | That nobody wrote the table since the fill. That needs a rule for the transaction's own writes, for undo and for repairs, and says nothing of a cast that differs. |
| Which `USING` | Any that is not volatile, run as the table's owner inside the gate | Only built-in casts. The checksum makes that needless: a name or a setting that means something else here only costs the shortcut. |
| Where the new rows come from | The standby's own table | The stream. That would serve a volatile `USING` too, but the rows come only at the statement's end, so the index build would follow them. By arithmetic that is about stock's whole time. |
| The layout | A copy of the table's descriptor, dropped columns included, compared again at adoption | `LIKE`, as in the first trial, which renumbers the columns |
| TOAST | The shadow's TOAST table changes hands | Exchanging its file, as PostgreSQL does. The shadow could then not be read, and so not hashed. |
| The history of rows that are sent | Early lanes commit it under a negative U, and the batch's own transaction moves it | Committing it under the batch's U. Undo would then meet history of an id that never came to be. |
| The transaction's other records | Kept in memory, up to a chunk, and applied by the batch before and after | Giving up. Every migration framework also writes a row of its own. |
| A failure at adoption | With no rows sent, a savepoint and the old path. Else the session ends, and the next has no shadow. | Applying the staged history, which would be a second path that almost never runs |
| The standby's own logical slots | No shadow where rows are sent | Their readers would see the table emptied, and no new row. |

A table whose rows still hide a dropped column's values gets no shadow, since those must first be saved for reads of the past. Nor does a partition whose bounds sort text. An index that calls an application's code is built in the batch.

**The cost.** A shadow that is not adopted has cost a rewrite's work, and its room until the batch has ended. Hashing takes about 3.8 µs a row, on up to eight cores.

## What went wrong

- The referenced side of a foreign key is empty while the statement is replayed, so it counted as small, and its validation would have failed. A table with a shadow now counts as large.
- A review by a model thought that an owner on whom row security is forced could read the shadow. The guard on our own tables already refused that. The shadow has row security all the same, which keeps it out of `pg_stats`.

The figures are in [long statements](long-statements.md).
