# Unlogged tables, materialized views and large objects

2027-01-04

## The problem

The rows of these three never reach logical decoding. We refused unlogged tables, so a job queue with one small table for electing a leader could not be installed.
Materialized views raised errors after a switchover until somebody refreshed them. Worse, a former primary kept its old contents, and served them again after the next handoff.

## Unlogged tables

PostgreSQL already says what to expect: the table is on the standby, and is empty after a promotion. So its definition replicates, and it has no identity. `SET UNLOGGED` logs the rows as deleted,
and `SET LOGGED` as inserted, which keeps the checksums and history right with no new mechanism.

A server empties them whenever it returns to a sync point as a standby, and not at one moment of a handoff. That makes it safe to interrupt, and the work is done before the server can next be
promoted. It cuts the files short directly, as `TRUNCATE` would trip over foreign keys and load an application's index expressions.

## Materialized views

- **Replicate their rows.** A refresh writes a new file that decoding does not show, so we would log the whole view twice for each refresh, and sync points would wait for it. Not built.
- **Replay `REFRESH` on the standby.** The same wait, and a long query of the application's in the applier's transaction. Not built.
- **Refresh before the new primary opens.** Payments would wait for reports. Not built.
- **Refresh after it opens.** Built. The price is that a view cannot be read for a while. We prefer that error to rows that are months old.

The catalogs do not show a view that another reads through a function, so there is no sorting them. A view that comes too early fails at once, and is tried again in the next round.
The owner's search path must be in force, or such functions fail. That hands a superuser's session a path that an application chose, so the session runs one statement, with event triggers off.

## Large objects stay refused

`pg_largeobject` is a catalog, and decoding passes over catalogs. The hook that sees `lo_write` does not see its arguments. The one way that we saw is to find a transaction's changed pages at its commit,
copy them into a replicated table, and build the objects from that at a promotion. That stores everything twice, and the work at a promotion grows with the data, while a half built object would be a wrong answer.
We did not try it. The refusal comes before the commit, and names `bytea`.
