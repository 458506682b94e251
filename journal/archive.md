# The archive

## The problem

P1 speaks of every sync point. Live history covers an hour of one reign. An auditor asks about last month. The archive must not
slow a sync point down, and has to come through restarts, leader moves and handoffs with no point missing.

## It copies tables, not the stream

We could have archived the spool. But the spool is disposable and holds what may never be published. `tidemark.history` is durable,
replicated, folded, and final up to the last marker. So the archiver only reads tables, and shares one number with replication: how
far history may be pruned.

It keeps no progress anywhere. A row in the database would be wrong whenever the archive was changed or lost, and a key in etcd would
need its own fence. It lists the names of its node's objects and writes what is missing. A deposed agent can only write published
history again, so there is nothing to fence. The price is that segments may overlap, and a reader must choose a route.

The first sketch kept one cursor, "archived through N". That fails at a handoff, when the new standby writes above the reign's base
while the promoted node is still filling in below it. So the catalog is a set of intervals.

## A base snapshot is rows now, plus history backwards

The plan was `images_at`: each table as it was at a marker. That cannot be divided by pages, holds every row that changed since in
memory, and cannot show a table that was altered or dropped since. A first snapshot would then have lost the earliest sync points to
any early migration.

Row images change only by deltas, even under a schema change. So a table then is the table now, less the history since, whatever
happened to it. A base stores both as they are, and the reader adds them up. The schema of the first one is the copy's own dump
and the statements since, so sync point 1 can always be restored. The writer hashes what it stores and compares that with the
published digest. That also replaces every check for "was this table rewritten under my snapshot": such a table does not add up,
and is read again.

## Holds and expiry with no lock

An object store has no transactions. Expiry writes its horizon and then reads the holds. A hold is written and then the horizons
are read. A test plays 300 orders of the two. It also became clear that a hold on a point is not enough for a running restore: a
newer base may appear, and the hold would keep that one and not the one in use.

## What failed

- **Pruning did not keep to its retention.** It could stop only at a full summary, and those are written by volume. With a retention
  of 2 s, history grew from 8,752 to 23,324 rows over a 20 s run. Pruning now makes a full summary when it needs one: 5,097, 5,986
  and 4,367 rows in the thirds of the same run.
- **A refilled node had one marker.** The oracle reported `lost-point`. It now takes them from the archive too.
- **The last markers before a region loss were never archived.** The session that stores them ends with its twin, so the node had 324
  and the ledger 330, for as long as the primary was away. The archiver now fetches them whenever sync points stop.
- **`status` hid why a promoted node was empty.** It said that the server did not answer.

## Flatness

`tidemark-lab bench --growth --for 30m --rate 500`: two nodes, 30 s of history and 2 minutes of archive, on a busy machine. It had
884,255 transfers and 32,975 sync points, and its last one restored to what the oracle expected. The peak in each ten minutes:

| | First | Second | Third |
|---|---|---|---|
| Tidemark's tables, MiB | 107.6 | 90.7 | 90.8 |
| Rows of history | 45,745 | 45,470 | 45,911 |
| Markers in tables | 1,370 | 1,394 | 1,395 |
| Spool, MiB | 5.1 | 5.1 | 5.1 |
| etcd's database files, MiB | 48.1 | 48.1 | 48.1 |
| Objects in the archive | 107 | 108 | 109 |
| The archive, MiB | 82 | 136 | 187 |

The archive's bytes follow the data, whose ledger only grows. etcd's files never outgrew their first allocation.

Again at 4e7cfae, with `--size small`, on two crowded cores: 1,680,347 transfers and 46,265 sync points, and no size broke the rule. Tidemark's
tables peaked at 148, 133 and 136 MiB, the spool at 2.4, 5.8 and 6.2, and etcd at 48.1 throughout. At a4d7a40, in the same way: 1,802,789 transfers;
153, 140 and 143 MiB of tables; 1.3, 7.1 and 7.1 of spool; and etcd at 48.1.

## Not solved

- A node with no replica that loses its disk takes its unarchived seconds with it. For the same reason the archive can refill a node
  at a failover only if sync points had stopped first. It writes as soon as they stop, to make that likely.
- A handoff before the very first base is complete leaves the first reign unrestorable. Going backwards from a later base would mend that.
- The archiver's share of the standby's CPU has not been measured apart.
