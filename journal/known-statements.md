# A statement replicates, or is refused

2027-01-04

## The problem

We captured whatever PostgreSQL calls DDL, less a list of exceptions, and replayed its text. Outside tests showed that this fails in both directions.
Some statements committed and then stopped the whole fleet: `IMPORT FOREIGN SCHEMA`, `CREATE EXTENSION postgis_topology`, a `DROP TABLE` after a cancelled
concurrent detach. Others were refused though PostgreSQL's own standby takes them, which ruled out real software: an unlogged table, an update of PostGIS, a
view on `information_schema`.

## The list, and what it is worth

`known.c` now names every kind of utility statement, and one that it does not name is refused. On PostgreSQL 15 that refuses nothing. It guards only against
newer versions. Not one of the stops that we then found came from an unknown *kind* of statement. They came from known kinds in an odd state, so each needed its own rule:

| What stopped the standby, or left it different | How we knew | Now |
|---|---|---|
| An import asks a remote server again | `contrib/postgres_fdw` | The tables are written out from the catalog. |
| A function in a partition's bound runs `CREATE EXTENSION` | `contrib/seg` | Refused, and so is any expression that changes the schema or writes. A hook on function calls tells these from event triggers. |
| A TOAST table is renamed | `isolation` | Changes to system relations are refused. |
| `DELETE FROM pg_enum`, `UPDATE pg_attribute` | Reasoned, as siblings of the last. They were silent. | Refused. |
| The parent of a half detached partition is dropped | `isolation` | The standby drops the partition by name. A `DROP INDEX` on the parent reached it only on the primary, in silence, and is refused. |
| An index is built over a row that the same batch deleted | A `REINDEX` of a failed index | We had a second try for this, but not for a revived index, an attach, or most kinds of error. |
| `CLUSTER` on a partitioned table marks its partitions | `regress`, in silence | Each is logged. |
| A tablespace that the standby lacks | Documented, as the operator's job | The standby uses its default. |

The first version of that last rule stopped the standby twice more in `regress`. `default_tablespace` can be `pg_global` while a partition takes its parent's tablespace,
and it can name the database's own, which a partitioned table rejects. Both are now read as no setting.

## Scripts that write rows

A script runs on both sides, so rows that it writes would arrive twice. We had refused that, and PostGIS's update writes `spatial_ref_sys`. The options:

- **Let the rows travel, and skip the script's writes on the standby.** A script that adds a column and then fills it would log rows ahead of their column. Not built.
- **Log the script's statements one by one,** and do not run it on the standby. This is the only way that is right for every script. But the standby would have to imitate an
  extension's creation round them, and scripts also write to catalogs directly, which cannot be logged. Not built.
- **Treat a table that it writes as dropped and made anew.** Its rows are logged as deleted, it loses its identity so that the plugin ignores it, and all its rows follow
  the script. This is the rule that we had for every other statement. Built.

Rereading it showed two flaws, before any test did. The standby's script saw the table empty, so a loop over a configuration table would have made no objects there. A table of up to
1 MiB now lends its old rows to the script. And the script of an extension in an excluded schema is not replayed, so a table that it wrote would have lost its identity for good.

What remains: a script whose objects depend on a large table that it also writes, or in a restore on any table that it only reads, makes other objects there. Only `verify --deep` would tell.

Two more things in scripts needed care. A batch with a schema change is prepared, and PostgreSQL cannot prepare a transaction that has touched a temporary table, so a script's temporary
tables are ordinary ones on the standby. And `postgis_topology` reads the session's *default* search path from `pg_settings`, extends it, and goes on under the result. The change now
carries the primary's.

## What it costs a query

Every query's tables are now checked for a write to a catalog, and there are two more hooks. For 100,000 single-row updates, each committed, in five alternating runs on a crowded machine, a backend took 12.7 to 15.2 µs
of CPU an update with them (median 14.2), and 13.1 to 15.2 without (median 14.3). The cost is below what that can show. A `DROP` or `ALTER TABLE` also reads `pg_inherits` once, which we did not measure.
