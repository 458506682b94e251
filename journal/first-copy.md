# The first copy

## The problem

A node of a large fleet holds hundreds of gigabytes and takes thousands of commits a second. Its copy takes hours, so something
will restart meanwhile. The copy must join the stream with no commit lost or doubled, and must never hold payments up.

## Joining the stream

PostgreSQL can export a snapshot that matches a new slot exactly. That serves once: a resumed copy needs a later snapshot and the
same slot. So we take ordinary snapshots, remember one for each table, and the shipper leaves out the commits that it saw.

That has two holes, which we found by reasoning.

1. A commit is in the log before it is visible, for as long as the synchronous replica takes. It can lie before the slot's position
   and be unseen by the snapshot, and then nobody delivers it. So we wait for the running writers before the snapshot. With that
   wait taken out, `TestTheSnapshotWaitsForACommitThatIsLoggedButNotYetVisible` loses the row.
2. A snapshot can see a commit that a leader move then takes back, and the new leader gives its transaction id out again. So we
   commit a synchronous write after the snapshot, before anyone uses it. No test forces this race.

## Resuming inside a large table

| Option | Verdict |
|---|---|
| Ranges of the primary key, each under its own snapshot | The shipper would have to compare keys, in the server's collations. Some tables have no key. |
| Ranges of pages, each under its own snapshot | An update moves a row between ranges, and the log does not say from where. |
| **Ranges of pages under one snapshot, which the primary's agent keeps for 10 minutes** | Chosen. It also lets several workers share a table. |

A restart on the primary's side still costs the unfinished tables. The first two were not built.

## Locks

`pg_dump` locks every table until it ends. An `ALTER TABLE` then waits, and every query of that table waits behind it. For hours
that is an outage. So a reader locks one table for one piece, and checks that its file and columns are still those of the snapshot.

We guessed that this was enough. But a node whose schema changes all the time could start again for ever. Now, once migrations have spoiled
two snapshots, the next keeps them waiting for up to 15 seconds. That rescues a small node. A large one still needs a quiet time.

## Replaying the dump

A superuser who restores a dump runs the application's code. Creating a generated column folds its constant calls, and a literal of
a domain runs the domain's checks. Our test plants such a function, and `psql` restoring the dump makes the application a superuser.

Running each statement as its owner fails on a table whose owner may not create in its schema. Switching user only for
application functions misses a built-in one, such as `query_to_xml`. So a statement runs as the superuser under a hook that stops
it before any call but a built-in immutable one. If that trips, it runs again as the owner, with no way back.

The test first failed for another reason. Its own `SELECT` from the table, as a superuser, ran the planted function while the
planner loaded an index. The copy reads pages, and plans no query on an application's table.

Foreign keys are added as valid without a check. Two tables from different snapshots need not satisfy one yet.

## What the tests caught

- `pg_dump --extension` also drops everything that is in no schema, such as default privileges and casts, and says nothing. A
  comparison of the two dumps showed it.
- A new copy used to forget the node's markers. etcd keeps only the newest, so copying every node again lost the ledger. We saw
  that when the oracle's rule for listings would not fit the scenario `copy`. The markers now stay, and reads at them are refused.

## Speed

2,000,008 rows in 8 tables of 250,000, 194 MiB of images, 4 workers, TLS. Single runs on 32 shared cores at a load average of 170
to 280, so the wall times say little.

| | Wall | CPU |
|---|---|---|
| The copy, over a link of 80 ms, with indexes | 11.6 s and 6.2 s | 16.5 s in the second: agents 5.1 and 4.2, servers 2.8 and 4.4 |
| `pg_dump -j4 -Z0`, then `pg_restore -j4`, with no link | 0.7 s + 1.4 s | about 7 s |

So it costs 8 µs of CPU a row, a little over twice as much as the tools that neither compress, encrypt nor hash. The agents
peaked at 98 and 85 MiB. Each piece costs a round trip and a new connection on the primary, which we have not tried to remove.

## Under faults

`tidemark-lab check --scenario copy --seed 2` made 12 copies under 1,000 transfers a second, with 18 kills and 13 leader moves in
the middle of them. The oracle read 53 sync points, the first of each new copy among them, and found no violation.

## A child that is not like its parent

A full `migrations-any-fault` failed in a rejoin: the copy refused a table's own rows, at every attempt. The table inherited a column that was `NOT NULL` in
its parent, had dropped that, and held NULLs. `pg_dump` says nothing of it, so the new table took the parent's again. A restore from such a base snapshot would
have failed too. Without NULLs the twins would merely have differed, and we could not have seen it, since we compared them with `pg_dump`.

The copy now adds what a child has given up: `NOT NULL`, storage and compression. The comparison lists such columns from the catalog.

We then drew 300 small families of tables at random, and copied them. All agreed, but only after we had left one thing out: a child of two parents that
disagree on a column's default or storage. Every seed had failed on that, with PostgreSQL's own error, as a restore of the dump does. To mend it we would have to write
each `CREATE TABLE` ourselves and join the parents afterwards. It is a clear error with a remedy, so it is in [the limits](../docs/limits.md) instead.

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### The first copy, and `recopy`

A standby node with no sealed batch is copied from its twin: after `init`, on an empty disk that [the archive cannot refill](../docs/reference/archive.md#salvage), when the primary has lost its slot, or
after `tidemark recopy --node N`. No sync point is published until it has caught up. `status` shows its progress.

- It copies the schemas that are not excluded, their rows, and the positions of sequences. Tablespaces, publications, subscriptions and the
  rows of unlogged tables and materialized views are not copied.
- It makes the roles like the primary's, with their passwords, memberships, settings and privileges, and **drops the roles that the primary
  has dropped**, apart from [the server's own](../docs/auditing/verifying.md#a-servers-own-roles). One that owns something local stays, with no way to log in.
- An extension gets the primary's version and owner. If that version cannot be installed, it gets the default one, and `verify` reports it.
- The primary's agent needs the `pg_dump` of its server's version.
- It drops the standby's replicated schemas first, with `CASCADE`, and then its casts, event triggers, foreign servers and the like. It refuses
  if the schemas hold a table that Tidemark did not make, or if the cascade would reach values in an excluded schema, such as a column whose
  type is replicated, or the rows of a materialized view that reads a replicated table (`local_data`). Other local views, indexes and constraints that depend on replicated objects are dropped.
  That holds too for a table that is made while a copy is unfinished. A standby [keeps no rows](../docs/reference/schema-changes.md) in the unlogged tables
  and materialized views of its replicated schemas, so those count only on a new node.
- A session on the standby that keeps the copy waiting for a lock is ended after `agent.reader_patience`.
- It holds a snapshot on the primary while it reads rows, and for up to 10 minutes after it has stopped making progress. If the standby
  refuses a statement or a row, the snapshot is let go at once. The copy is tried again under a new one, at most every 30 seconds in the end.
  If it refuses an index, that table's rows are copied again too, unless the server was short of room or memory.
- Schema changes wait while the schema is dumped. If they have spoiled a copy twice, they wait up to 15 seconds more.
- A table that is emptied or rewritten more often than it can be fetched is read at once, into a file in the primary's `state_dir`. Schema changes wait for that one scan.
  So does the table's next `TRUNCATE`, and its users behind that.
- The primary keeps its WAL until the copy has caught up. Allow for that in `max_slot_wal_keep_size`.

| If during the copy | Then |
|---|---|
| the link, the standby's agent or its server fails | It goes on. The pieces in flight are lost, of up to 128 MiB each. |
| the primary's agent or server restarts, or an unfinished table is rewritten or truncated | Unfinished tables start again. Finished ones are kept. |
| the schema changes, and an unfinished table is altered or the snapshot is lost | Everything starts again. Hold migrations back during a long copy. |

After a new copy the node still lists the earlier sync points, but they can be read only from the archive.

### A server's own roles

Some roles belong to a server and not to the database, such as those of Patroni or of monitoring. A copy leaves these as they are on the standby, and
`verify` does not compare them:

- the superuser that `initdb` made, and the roles that Tidemark's processes log in with;
- the roles in `tidemark.local_roles`, on either twin.

`init` puts into that table the roles that a standby already has, and those of a primary that have `REPLICATION`. A copy takes out again any that the
primary has too, unless it is a superuser or has `REPLICATION`. If you make such a role later, or give one another password in each region, list it:

```sql
SET tidemark.internal = on;
CREATE ROLE monitor LOGIN IN ROLE pg_monitor;
INSERT INTO tidemark.local_roles VALUES ('monitor');
```

If a replicated statement names such a role, as a `GRANT` does, a standby or a restore that lacks it makes one of that name, with no login.
If such a role runs a migration and has fewer rights on the standby, it is lent the rest while its statement is replayed, and no other session sees that.
Being a superuser is lent only for a `GRANT` or `REVOKE` of privileges, so make a role that is one on the primary one on the standby too.

A copy drops a role that the primary lacks only if this server knows that it was the primary's: it came with a copy or through the stream, or this
server had it as the primary. Any other role that is not listed loses its login, its memberships, its members and attributes such as `SUPERUSER`.
It keeps its password, its settings, and its privileges outside the replicated schemas. The agent logs the SQL that gives the rest back
(`enable_with`), and `verify` reports the role until you list it or drop it.
