# Truncating, dropping and widening a large table

## The problem

A statement that removed or altered a table's rows logged each of them under the table's lock. So `TRUNCATE`, `DROP TABLE` and `ADD COLUMN` with a
default cost time by the table's size, and a `TRUNCATE` on a nearly full disk crashed the primary.

## What we chose

**A new id.** Sums, folding, history and the archive all subtract images by table id, so the statement ends the id. The standby keeps the files in a holder until history expires.

| Question | Chosen | Rejected |
|---|---|---|
| A holder's type is dropped, or a label renamed | Its rows go into history first. Sync points wait for that scan. | Refusing those reads, which would narrow P1. Converting every holder in the background, which copies each table for a rare case. |
| A copy meets a `TRUNCATE` | It keeps the ids of its first snapshot. An id that has ended is copied as empty, and the stream brings the rest. | Starting from nothing, as for other schema changes. A periodic `TRUNCATE` would cost every finished table. |
| A failover loses a `TRUNCATE` | The rejoin takes that table from the archive. It scans the node twice. | Keeping the files on the primary too, which would free no room. |

**Birth values.** The standby gets the value as a literal, which the primary has read back under the same settings. An earlier design called a function of ours
in the replayed statement, which needs the application's role to have rights in our schema. If the catalog shows afterwards that the table was rewritten, its id ends and its rows are sent.

## Figures

`TRUNCATE`, `DROP TABLE`, attach, detach and `ADD COLUMN` with a stable default log no rows, and a rewrite logs the table once instead of twice. A table of 200 MB
can now be truncated with 100 MB free. Age has not been measured for these changes alone.

## What went wrong

- A holder's row type kept a lock, so the standby needed more locks than the change had announced. Locks on new relations are now released at once.
- A default that reads a custom setting put that value into the definition, and so into proofs. Such a column now has its rows sent.
- Lanes took NULL and a birth value for equal when they looked for updates of a unique column.
