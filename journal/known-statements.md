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

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### What is refused

Each fails on the primary with SQLSTATE `0A000` and a hint, and changes nothing. `tidemark doctor` and `tidemark init` refuse a database that already
has large objects, a mixture of replicated and local objects, or such a foreign key, event trigger, partition key or option. Of what was added to `pg_catalog`,
they take plain functions and changes to its text search, which a copy carries, and refuse the rest. `init` also runs each extension's script on the standby, in a
transaction that it rolls back, and refuses a primary whose objects differ from what that makes, unless you pass `--accept-schema-differences`.

| Refused | Why | Instead |
|---|---|---|
| Creating or writing large objects | They cannot be read from the log. | `bytea`. |
| Mixing replicated and local objects: both in one `DROP` or `GRANT`, a move from one kind to the other, or a replicated object that needs a local one | The standby lacks the local one. | Two statements. A local object may depend on a replicated one. |
| A trigger or event trigger that writes to a table during the statement that alters or truncates it | Its rows would be logged on the wrong side of the change. | Write in a separate statement. |
| An event trigger that writes to a table with a column such as `regclass`, and then alters that table, or drops or renames an object | Those rows are sent after the statement, since they may name what it made. | Change the schema first, and write afterwards. |
| A schema or a role whose name holds a semicolon, `Type:` and `Schema:`, or a role whose name holds a semicolon and `Owner:` | A copy could not read the headings in `pg_dump`'s output. | Another name. |
| A publication that sends a replicated table's updates or deletes with a column list | With `REPLICA IDENTITY FULL`, PostgreSQL would refuse every such write. | Publish the whole table, or only its inserts. |
| A statement that leaves [a row that the standby could not store](../docs/reference/application-code.md#what-the-primary-refuses) | Its text does not read back, or its index's function would fail there. | See the error's hint. |
| Any schema change while the server runs without the library | Nothing would capture it. The event trigger `tidemark_require_library` refuses it. | Add `tidemark` to `shared_preload_libraries`, and restart. |
| Adding or dropping a field of a type while the same session scans an index on it, or before a write to another role's table whose index on it calls functions | The index must be rebuilt first, or a rollback would spoil it. | Change the type in a transaction of its own. |
| The commit of a table that C code made without a statement | The standby would never hear of it. | A plain statement, or an excluded schema. |
| Storing a row in a table that was made while the library was not loaded, or under `tidemark.internal` | The standby does not have the table. | `tidemark recopy` for that node. |
| Partitioning by the hash of an enum, or by the hash or range of `regclass` or its kin, also inside another type | They go by OIDs, so the standby would look for rows in other partitions. | `PARTITION BY LIST`, or another type. |
| A partition key that calls a function with constant arguments which reads a table, or replacing a function so that one of your keys does | A copy and a restore create the table before any has rows. | Write the value into the key, or into the function. |
| A default, check, view, index, function's body or the like that names an object by its OID, as in `nextval(16402)`; a statement that names a constraint's own trigger, such as `RI_ConstraintTrigger_c_16402` | The standby has other OIDs. | The object's name; `TRIGGER ALL`. |
| Dropping a type's field in which alone two unique values differ | The standby could not store both rows. | Change or delete one first. |
| `CREATE MATERIALIZED VIEW` from a kept plan whose constants were read under other settings, such as another time zone | The standby would read them under the present ones. | `EXECUTE`, or a statement of its own. |
| A statement of over 32 MB, with its settings, as JSON | An agent holds it whole. | Keep long data in rows, which may have 500 MB. |
| A statement with bytes that are no character, or in `EUC_JP` with the second code of a character that has two | Statements travel in UTF-8. Rows with such text do replicate. | Send it with `client_encoding` set to `UTF8`. |
| The end of a `CREATE INDEX CONCURRENTLY` whose role lost the right to it meanwhile. The index stays invalid. | The standby would build it then, as that role. | Drop it, and build it as another role. |
| A schema change by an event trigger that an extension's script has fired | The standby runs the script whole, and fires no trigger. | Disable the trigger meanwhile. One that only writes rows may stay. |
| An event trigger set to `ALWAYS` or `REPLICA` | The standby would do it twice. | Plain `ENABLE`. |
| A schema change whose check, index, default or partition bound calls a function that changes the schema, writes to a table, or has another lasting effect, such as a session lock or a notification | The standby would call it again, where it may change nothing. | Call the function in a statement of its own. A new column's default may write. |
| A schema change whose check, default, generated column or partition key has a function that names an excluded schema | The standby parses the body of a function in SQL even if it has no row to call it for. | Move what the function uses to a replicated schema. |
| Validating a check, or adding a column's default, that uses a temporary object or an excluded schema, or reads an unlogged table, a foreign table or a materialized view | The standby would evaluate it again, and lacks those. | `NOT VALID`, or `SET DEFAULT` and an `UPDATE`. A `USING` clause may use anything. |
| A domain's new check, even `NOT VALID`, that a stored element of an array, range or composite value fails | The standby could not read that row again. The statement reads such tables, and blocks writes to them meanwhile. | Update the rows first. |
| `INSERT`, `UPDATE` or `DELETE` on a system catalog; a change to a system relation under `allow_system_table_mods`; `pg_import_system_collations` | They go round the statements, and the rows of catalogs cannot be read from the log. | The statement that is meant for it, or run it on both sides with `tidemark.internal` on. Planner statistics may be set, and an extension's script may write to catalogs. |
| A foreign key from a logged table to a partitioned one that has an unlogged partition | That partition is empty on the standby. | Make both logged, or both unlogged. |
| Dropping or altering an index, constraint or trigger of a partition whose concurrent detach has not finished | The standby has detached it already. | `DETACH PARTITION ... FINALIZE` first. Dropping the parent or the partition works. |
| An extension's script that names `pg_temp`, or leaves a temporary table behind | The standby cannot make temporary objects while it replays. | An excluded schema for the extension. |
| From another database: renaming a role; preparing a transaction that changes one; a `REASSIGN OWNED` or `DROP OWNED` that changes this database's owner or privileges; text outside ASCII, if the encodings differ | It cannot be replayed from there alone. | Run it in the replicated database. |
| Outside an extension's script: `ALTER EXTENSION ... ADD` or `DROP`, a change to the columns, constraints or parents of an extension's table, renaming any of its objects, and replacing or altering its functions, views, types, operators, operator families or foreign-data wrappers | A copy, like `pg_dump`, makes those objects by running the script. | An update script. Owners, privileges, comments, indexes, triggers, row-level security and the options of a dictionary, a sequence or a view may be changed. |
| A rule on an extension's table, and a change to its domains, enums or text search configurations; creating or changing a function, type, operator, collation or text search object in `pg_catalog` | A copy, like `pg_dump`, would lack it. | An object in a schema of your own. A text search configuration can start as a `COPY` of another. |
| An extension with a table that is declared a catalog, as pglogical has, or whose values cannot be read without its other rows, as `unit` has | The first is changed past the executor in the middle of other statements. The second can be loaded in only one order. | An excluded schema for the extension. |
| A `TRUNCATE` that comes through a subscription. The subscription stops at it. | The worker empties the table before its rows can be logged. | `publish = 'insert, update, delete'`, and `TRUNCATE` on both servers. |
| A rebuild of an invalid index whose table, collation or operator class is named in a schema that the role may not use. Also that or a `LIKE`, if the index uses anything in such a schema and has a constant with a domain inside, such as an array of one | The standby creates that index by a statement, which names them. | `GRANT USAGE` on the schema. |
| An index on a partitioned table that would take in a partition's invalid index | The standby lacks that one. | Drop or rebuild it first. |
| `LIKE` for a partitioned table, from one with a unique index and a later constraint that is equal to it | The two would be in another order on the standby. | Drop the index, which adds nothing. |
| An event trigger that changes the schema and then catches an error; `EXPLAIN ANALYZE CREATE MATERIALIZED VIEW` | There is no one statement to replay. | Separate statements. |

One more fails early with `2BP01`: `DETACH PARTITION ... CONCURRENTLY`, where a partitioned table's foreign key refers straight to that partition in a way
that makes PostgreSQL fail in the second half. It would leave the partition half detached. Drop the key first.
