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
