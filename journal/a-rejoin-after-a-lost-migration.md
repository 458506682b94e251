# A rejoin after a lost migration

A schema change cannot be undone from the log. So when a failover lost one, the old primary's node was copied whole: 670 GB for one `ALTER` of one shard of 17 GB, and no sync point anywhere meanwhile.
A migration runs through every shard of a fleet, so a failover during one would have had every node copied.

| Option | For | Against |
|---|---|---|
| Give each statement an inverse | Reads nothing | A drop or a rewrite has none that is cheap, and every kind of statement needs its own |
| Compare with the twin and mend the difference, as b9a495a did | Needs no archive | 3,000 lines, and it still copied the whole node after 45 of 80 lost changes |
| Restore the schemas that the change reached (chosen) | About 600 lines, since the restore of a shard and the refill exist | Needs the archive, and must know what a statement reached |

Each schema change now lists its schemas, from the object hooks. It lists none unless it is of a kind for which those see everything, and then the node is copied as before. So a kind that was overlooked costs time.
The rejoin drops the listed schemas, shows by a dump before and after that nothing went with them, makes them anew from the base snapshot's dump, and replays their later changes. A change can only be replayed whole, so schemas that
share one go together. The same path now serves a lost `TRUNCATE`, whose own code is gone.

A reload cannot be resumed. Before it changes anything it records that the node is to be copied, and takes that back only after the final scan. So a kill costs a copy.

In `TestARejoinTakesOnlyTheSchemasOfALostMigrationFromTheArchive` two tables are loaded, and the other schema keeps its files. The time was not measured on a large node.

**Missed:** the goal was to read only the shards that were touched. Only those are written, and nothing crosses the link. But the node is still scanned twice on its own disk: once to show that the report
of lost writes explains every row, and once to prove the result. A rejoin with no lost migration scans it once.

## An independent review

**Broke, and mended.** The published statements are replayed among the roles and the other schemas of today. In three ways the node rejoined with another schema than its twin's, and said nothing:

- A `REVOKE` by a role that had since left the owner's group only warned, so the privilege came back.
- A view's call found an overload that another schema had got later.
- `%TYPE` gave a column's later type, and leaves no dependency.

The twin's dump cannot judge the result, since the lost migration has usually been run there again. So the node is now copied if a role, or a schema that a replayed statement names or searches, has changed since
that statement (`restore/meaning.go`). The default search path has `public`, so a later change there costs a copy too. `hard-rejoins` now waits for the base snapshot that it had assumed.

**Held:** sequences, materialized views, unlogged and foreign tables, secrets in functions, policies, inheritance, a schema's default privileges, an event trigger that writes, and a cascading foreign key to another schema.
A kill after the drop led to a copy. A failover back to that node asked for consent, and restored it from the archive. A partition with a key, whose parent is in another schema, costs a copy.

`reach.c` raised one error that PostgreSQL does not: it looked up the source of a `LIKE` inside `CREATE SCHEMA ... AUTHORIZATION` with the caller's rights. It no longer looks that up.
PostgreSQL's `alter_table`, `privileges`, `create_table_like` and `event_trigger` gave no stop and no difference.
