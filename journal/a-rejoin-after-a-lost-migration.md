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

## What the outside check had excused

It let a copy pass if a shard had moved, or `EXPLAIN ANALYZE` had made a table, since the base snapshot. The second was a kind that `reach.c` had overlooked: it is recorded just as `CREATE TABLE AS` is, and now lists its schemas.
The first is open (Y5e). A rename would have to list both names, and a reload would have to follow a schema from one to the other. That was not tried.

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### Rejoin

The old primary stays fenced and untouched until you run it. Then each of its nodes:

1. finishes its prepared transactions as their homes decided;
2. reads from its own log every commit above U, and stores it in `tidemark.lost_writes`;
3. undoes those commits;
4. scans every table, and compares it with its twin's checksum at the sync point;
5. follows its twin.

The report has a line for each transaction, in order of timestamp. Values are PostgreSQL's text. One that is not valid UTF-8, as can happen
in a database with another encoding, is given as `{"hex": "4dfc6c6c6572"}`: the bytes of its [row image](../docs/reference/formats.md).

```json
{"node": "n0", "timestamp": "1799055703380112", "time": "2027-01-04T09:41:43.380112Z", "lsn": "0/2289CA0", "xid": 7431,
 "changes": [{"op": "update", "schema": "shard_0017", "table": "accounts",
              "before": {"id": "34012", "balance": "1000000"}, "after": {"id": "34012", "balance": "999950"}}]}
```

A report may lack the large values that an update left alone. It then names their columns in `unchanged`.

A transaction across nodes has a line for each node, with the same timestamp, and `lost_transactions` counts lines. The report has
every transaction above U that was acknowledged. It may also have some whose clients never got an answer.

| If | Then |
|---|---|
| a lost transaction truncated a large table | The statement is reported, and that table alone is restored from the archive. If that fails, the node is copied again. |
| a lost transaction changed the schema | It is reported, with `"op": "schema"` and its SQL. The scan then checks that the report explains every row. The schemas that it reached are restored from the archive, and the rest are rewound. The node is copied again if that fails, if another schema depends on those, or if the change reached `public`, a role or anything else outside a schema. |
| the same, after certain published changes | Until the next base snapshot, these also cost a copy: a statement whose reach is not known, such as `ALTER SCHEMA ... RENAME` in a shard's move, `CREATE EXTENSION` or `DROP ROLE`; and, after a migration of those schemas, a change to a role or to a schema that the migration names or searches. |
| the slot is gone or was made anew, the disk is an old one, a page or the log cannot be read, or the scan finds a difference | The report would be incomplete, so the node stops (`unreported_writes`). Save what you need, then pass `--discard-unreported`. |
| the disk is empty | The node is copied again, and the command says that nothing is known of its losses. Another node that holds a prepared part of a transaction with that home rolls it back, logs its identifier, and is named as incomplete too. |
| the node had rejoined, and comes back with an older disk | If its report was complete, it saves what that disk shows and is copied again by itself. If not, this disk may hold what was missing, so `status` asks for another `rejoin`. |

The command names the nodes whose report may be incomplete, in JSON as `incomplete`. After a switchover it gives the report of the last failover
again. It then also names the nodes that have been retired, added or given a new disk since. If the file holds another report, that is kept as `FILE.1`, or under the next free number.

Do not wait too long. Both sides keep their WAL for the rejoin, and beyond `max_slot_wal_keep_size` it needs a copy.
