# Comparing schemas and roles

4 January 2027

## The problem

`verify --deep` passed on a standby whose materialized view had become a table with no columns, and on one with a role that the primary had dropped.
Checksums cover rows, and the names of tables and columns.

## What to compare

| Option | Verdict |
|---|---|
| Queries of our own on the catalogs | They take few locks, but each kind of object that we forget is silently equal. That is the mistake we were mending. |
| A digest of the schema in every sync point | A false alarm would stop the fleet, and it would add to the apply path. |
| **A digest of each entry of `pg_dump`, and one query for what lies outside the database** | Chosen. |

The first two were only reasoned about. `pg_dump` locks every table for as long as it runs, and payments queue behind a migration that waits for it. So a
second connection looks every 50 ms, and ends the dump when anything waits.

## False alarms from deparsed SQL

PostgreSQL does not print an expression the same way after it has read its own output back. We expected many such cases. In a dump of the database
that its regression tests leave behind there were none, only the known reordering of inherited columns. So that is no test for this. A file of 30 lines
that we wrote to provoke it (`reprinted.sql`) gave three kinds, and the third dump was equal to the second:

- the cast of an array moves to its elements, as in `varchar_column IN (...)`, which Django and Rails write for a list of choices;
- nested `AND`s or `OR`s are joined, as after `BETWEEN`;
- a constant in a select list gains its type's name as an alias.

Replaying the primary's text on the standby, to let the server normalise it, would mean DDL on a live standby. We normalise the three kinds on a tree of
brackets instead. A kind that we have missed gives a false alarm that names its object, and stops nothing.

Then we saw that this was not only cosmetic. `ATTACH PARTITION` compares check constraints by their text. After a copy the parent had the second form,
and a new table from the stream has the first. So the copy now writes its statements in a way that keeps the first form. The comparison still normalises,
because `pg_upgrade` of one side reads a dump back too.

## False alarms from migrations

A dump shows the present, and the standby is behind. Holding migrations during both dumps would harm the primary. So the comparison is optimistic: equal
dumps end it at once. Otherwise it waits until the standby has passed the primary's dump, and asks the history whether any schema change fell between
them. An object is cleared when the twins agree on it in any round, and reported only after two rounds with no such change. If five rounds do not
settle it, the report says that the schemas were not compared. So under migrations that never pause, real damage is mentioned but not reported as a mismatch.

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### Schemas and roles

Each twin's agent runs `pg_dump --schema-only` and reads the roles, and the two compare a digest of each object. That takes seconds
whatever the size of the tables, so `verify --schemas` suits a check before a switchover. To see how an object differs, dump it on both servers.

- It compares the present, and not a sync point. A difference is reported only if it is seen twice with no schema change between the two dumps,
  so a running migration raises no alarm.
- A dump is ended within about 50 ms when a statement waits for one of its locks. If five attempts give no answer because migrations never
  pause, or if the dumps differ and the standby does not catch up within 10 seconds, the report lists the node under `schemas_not_compared`. So it does while a
  partition is being detached. The report's `ok` is then false, though `mismatches` may be empty, and the command fails with `scan_interrupted`.
- These may differ: publications, subscriptions, tablespaces, excluded schemas, the contents of unlogged tables and materialized views,
  and a server's own roles with their privileges.
- Of an extension it compares the version, the owner, and the owners, privileges, indexes and triggers of its objects. It also compares the definitions
  of those objects.
- It compares the C library's or ICU's version of each collation that a partition key sorts by. A switchover always does. So does the standby's agent, within seconds of each start of the primary's server.
- The standby also tests each row that it stores below such a key against the partition's bounds. A row that fails, or whose key's function fails there, is stored all the same.
  Handoffs are then refused as for a finding in `partitions`, until `verify --deep` finds no such row in that partition.
- A switchover or a failover is also refused if such a library has been upgraded under the standby's indexes. `REINDEX` does not replicate, so run it on the standby's leader
  with `tidemark.internal` on, and then refresh the collation's version there. The database's default counts, and every collation that anything in the database depends on.
- A difference stops neither sync points nor a failover, but one in the version of a partition key's collation makes a failover need `--accept-outdated-indexes`.
  Once a deep scan or `--schemas` has found one, `status` shows it, and a switchover
  compares again and is refused if it is still there. `--accept-schema-differences` overrules that.
