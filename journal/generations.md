# Truncating, dropping and rewriting a large table

2027-01-05. [The reference](../docs/reference/generations.md) says what happens now.

## The problem

A statement that removed or altered a table's rows logged each of them as deleted, while it held the table's lock, and a rewrite then logged each again as inserted.
In [the first design's runs](../evidence/week.md), at 5 million rows, `TRUNCATE` of one partition took age to 2.9 s, dropping one took it to 4.0 s and blocked
payments for 0.6 s, and a rewrite took it to 23 s. All of that grows with the table. At 20 million rows no run got as far as these chores.

## What we chose

**A new id, and the statement alone.** [The specification](second-checksum.md) has the reason for a new id. The change lists the former id as `discarded`, apart from `dropped`, so that
the standby can still insist that every other dropped table was emptied exactly. A table of under 1 MB keeps the old way, because a failover can then undo its `TRUNCATE` from history.

**`TRUNCATE` takes no place in the order of schema changes.** It holds its table, so waiting for an unrelated migration would block payments. The standby never runs its text,
and any statement that changes the table's definition has to lock the table, which orders the two.

**A rewrite's statement is logged before its rows.** The rows are in the WAL already, as inserts into a transient table, but they come before the end of the statement.

| Option | Outcome |
|---|---|
| Read the table afterwards, and log it as deltas | Built. It writes the table to the WAL twice, under the lock. It remains for statements with no rewrite, and where the next option is not safe. |
| Log the statement when the first transient table is created | Built and chosen. By then `ALTER TABLE` has finished with the catalogs. The stream has the usual order, so no consumer had to change. |
| Let the rows come first, and have the standby hold them | Not built. The applier, the report of a rejoin and `unapplied` would each meet rows of a table that has no definition yet. |
| Run the conversion again on the standby | Not built. It need not give the same values, and the archive would not have the rows. It is still what we do where every text is known to stay. |

The early statement is not safe if an event trigger can change the schema afterwards, or if logging it has to read a table whose columns have changed and whose file has not.

**The former files are set aside in a real table.** Turning them into images would copy the table. Instead the standby swaps the heap's file with that of an empty table of the same
layout, and hands over the TOAST table itself, since stored pointers name it. The ordinary code for reading the past then works on it. That table is a member of the extension, so that no dump has it.
It depends on no type, so that it blocks no later statement. After each schema change the standby drops those whose types have gone or whose labels have changed, and
reads of them are refused. We had first thought of an automatic dependency on each type, but a drop that reached a member of the extension would involve the extension itself, so we did not try it.

## Figures

`tidemark-lab bench --size small --nodes 2 --rate 2000 --workload week --stock=false`, with only these chores, on one virtual machine of 8 cores. It ran all four servers and the first
background verification, and its load average was 14 to 20, so the times are those of a machine that is short of processors. A partition has a quarter of the rows, and the rewrites
meet the two that are left. No run had a violation. We did not run stock PostgreSQL beside it: `evidence/week.md` has 0.02 s for its longest wait in the first two chores.

| Chore | Rows | Its own time, s | WAL, MiB | Longest wait of a payment, s | Highest age, s | Of the secured watermark, s |
|---|---|---|---|---|---|---|
| `TRUNCATE` | 5 million | 0.1, 0.2, 0.1 | 0.1 | 0.03 | 0.3 | 0.3 |
| | 20 million | 0.3 | 0.3 | 0.02 | 1.2 | 1.2 |
| Drop a partition | 5 million | 0.1, 0.1, 0.1 | 0.2 | 0.02 | 0.3 | 0.3 |
| | 20 million | 0.4 | 0.6 | 0.06 | 0.4 | 0.3 |
| `VACUUM FULL` | 5 million | 2.7, 3.1, 2.1 | 187 | 0.09 | 1.5 | 1.4 |
| | 20 million | 8.0 | 747 | 0.08 | 1.3 | 1.3 |
| `int` to `bigint` | 5 million | 6.2, 6.4, 5.7 | 472 | 6.2 | 6.8, 5.9, 4.6 | 1.4 |
| | 20 million | 21.0 | 1,864 | 20.5 | 22.1 | 1.7 |
| A rewrite with `USING` | 5 million | 6.1, 6.7, 4.8 | 439 | 6.5 | 11.1, 13.1, 9.4 | 4.9 |
| | 20 million | 26.3 | 1,794 | 25.2 | 47.1 | 13.8 |

There were three runs at 5 million rows, of which a single figure is the worst, and only one at 20 million. Two earlier runs, of a build with the first design's scans, were worse. Age reached 1.5 s
around a `TRUNCATE` and a drop, a payment waited 0.099 s, and a rewrite of 9.2 s took age to 17.2 s. The standby's log showed 52 ms for replaying that `TRUNCATE`. We did not find what the rest of the second was.

**The target for a rewrite that changes values is missed.** It is 2 s plus the statement's own time, and we take about twice that time. There are two causes, one after the other.

1. The stream falls behind the rewrite, as the column of the secured watermark shows. The WAL sender used 4.6 s of a processor for 2.5 million rows, a third of it in the kernel, where
   PostgreSQL asks its socket for replies after every record.
2. The standby then stores the rows on one connection, because they belong to the transaction that runs the statement. In the worst run that took 10 s, and the server was busy for 8 s of them. The profile
   is flat: PostgreSQL 47%, the kernel 19%, our own code 14%, the C library 12%, and compressing history 8%.

Building the indexes last, and all but the primary key in the background, leaves little more to trim there. The way to the target is to load while the primary is still rewriting, as
[large transactions](large-transactions.md) are applied. That needs a schema change that can be replayed before its batch is known, and we have not built it.

Dropping a table unlinks only its indexes while sync points wait. The heap goes later, on the connection that prunes history. Age after a drop was 0.3 s at 5 million rows and 0.4 s at 20 million.

## What went wrong

- `REINDEX` leaves an index invalid if it skips the check of a deferrable constraint. The random migrations found a standby whose dump lacked a primary key.
- A quarantined table that was truncated stayed in quarantine for ever, because nothing could examine its former id.
- A base backup started again whenever a table was discarded, so a table that is truncated hourly would have kept a large node from ever having one. It now reads the files that were set aside.
- Each table that is set aside is a member of the extension, and a query that follows every schema change was quadratic in those. After 400 truncations the standby took about 0.2 s for each
  further one. We first blamed the search for reused names, and mending that changed nothing. A look at the running queries found the real one.
- A first copy still starts again if a table loses its id before it is read. It reads the newest ids first, which makes that rare and does not rule it out.

With the threshold at 16 kB, 15 tests of PostgreSQL's own suites that truncate, alter or rewrite tables (6,832 statements) gave no stop and no difference.
