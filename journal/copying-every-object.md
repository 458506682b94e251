# Copying everything that the stream carries

4 January 2027

## The problem

Outside tests found that every copy turned a materialized view into a table with no columns, that a role which was dropped while the stream was down
could log in after a `recopy` and a switchover, and that a failed copy kept its snapshot on the primary for good. Our tests had compared dumps, but only of
schemas that our own generator makes, and only after copies onto an empty server.

The first had a one-line cause: dumped statements skipped parse analysis. The question was what else a copy lost. We looked in three ways: by reading what
`pg_dump` leaves out, by copying a second time over a primary that had given things up, and with [real tools](real-tools.md).

| Lost or wrong | How we knew | What it would have done |
|---|---|---|
| An extension's owner and version | Active Record and TypeORM, which install extensions as the application | A later `DROP EXTENSION` is replayed as that role, which no longer owned it |
| Memberships, settings, privileges on the database and on catalogs, casts, foreign servers and user mappings that the primary had given up | The second copy | Old rights and an old password after a switchover |
| The form of a check constraint | Working on [the comparison of schemas](comparing-schemas.md) | `ATTACH PARTITION` compares constraints as text, so it would fail on the standby alone |
| A table's access method | PostgreSQL's `create_am` test | A silent difference |
| Owners, indexes and triggers of an extension's objects | Reading | The same |
| A child whose parents disagree | It was a documented limit | The copy never ended |

## Which roles may be dropped

A copy had never dropped a role, because a server has roles of its own: Patroni's, or a monitor's. Dropping the replication role of a node with
synchronous replicas would stop its commits.

| Option | Verdict |
|---|---|
| Spare every superuser, as before | A departed administrator is the worst role to keep. |
| A list in the configuration | Whoever forgets it loses Patroni's roles at the first copy. |
| Record each role that arrives by the stream | A former primary has no such record. |
| **Note the roles that a server has when it is enrolled, and let the operator add to the list** | Chosen. |

Only the last was built. Its cost is that a local role which is made later, and not listed, is dropped by the next copy. `verify` names it before that.

## Extensions

Our first guess for `postgis_topology` was that its script only choked on an empty `search_path`. With `pg_catalog` it failed differently, on
`type "geometry" does not exist`: the script goes back to the path that its session *started* with. So each script now has a session that starts with the
schemas of the extensions it requires, and the database's settings are written again afterwards.

`ST_Transform` in an index reads the table `spatial_ref_sys`, and so does parsing a `geography` value that is not in the default system. Waiting with
indexes was therefore not enough. Extensions' tables are loaded before all others. In a restore that costs a second reading of the segments, though not
of the other tables' parts of the base backup, and only where such a table has rows. We did not measure it.

`pg_dump --binary-upgrade` lists an extension's objects one by one, which would reproduce any change to them. We did not try it: its statements
need a server in binary upgrade mode, and change how every table is created. Changes that a copy cannot make up for are refused on the primary instead.

## The snapshot

The primary kept a snapshot until its twin had been silent for ten minutes, and a twin that fails twice a second is never silent. Now the standby
lets go when its server refuses something, and the primary counts only rows sent as progress, so a twin that hangs cannot hold it either.

Letting go means a new `pg_dump` for each attempt, during which migrations wait, so the primary puts off each next snapshot for up to 30 s. That had
an effect which we did not foresee: `status` then said "copying: snapshot, 0%. Wait." for a copy that had failed many times. It now shows the failure.
