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

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### What happens when

| Event | The archive |
|---|---|
| Every `archive.every`, and as soon as sync points stop | Each node writes a segment. |
| Once 32 segments follow each other, and the first is `archive.merge_after` old | The node [merges](../docs/reference/archive.md#merging) them. |
| After a node's first copy or a new one | It takes a base snapshot at its first sync point. |
| Every `archive.base_every`, or `retention.archive` if that is shorter | It takes another, at up to `archive.rate_mib`. |
| A handoff | The promoted node finishes its reign's segments, and prunes that history as it ages. The new standby goes on from there with no new base. It takes one only if its twin has not closed the gap within a minute. |
| A failover to an earlier point | The promoted node archives the sync points that it gives up, or puts them in its outbox if that takes over 10 s. If it can do neither it stays closed (`outbox_disk`). Either that or an archive that is failing beforehand needs `--accept-unarchived`. No segment leads to the fork's record, so the new standby takes a base there, with the archive's schema if migrations have run since. |
| A rejoin copies a node again, or a node is refilled | The node first archives the history that it still owes, or puts it in its outbox. It waits if there is room in neither. |
| `recopy` | The command waits 30 s for a base snapshot that the node owes, and is then refused. The node first archives its history, or puts it in its outbox, and waits if there is room in neither (`outbox_disk`). `--accept-unarchived` overrides both. |
| A node is retired | Its standby settles at the last sync point that covers it, and archives up to there, whatever handoffs follow. `retire` succeeds only then. |
| The archive is slow or gone | Sync points go on, while there is room for [their second copy](../docs/reference/archive.md#the-second-copy). History is not pruned, so the standby's disks fill, and `status` says so (`archive_behind`). A request that makes no progress for a minute fails, and is made again. No handoff waits for one, unless a node has to be restored. |
| The archive is lost for good | An empty folder may be a lost mount, so nothing is written until you create the empty file `DEPLOYMENT/in-use` in it. Each node then writes what it still has. |
| A standby node loses its disk | It is [refilled](../docs/reference/archive.md#salvage), with the sync points that it had not archived. |
| A failover finds a node without the last sync point | If the archive has that point for the node, or a second spool leads there, its agent restores it in place and opens. It drops the node's tables only after it has hashed the archive's rows, and built its schema in a transaction that it rolls back. If not, the node stays fenced and says why (`not_at_base`). |

A primary takes no base snapshot. So a switchover, and a failover to an earlier point, go ahead only if every node of the standby knows that
a base snapshot in the archive leads to its history. It does not after a copy or a fork, until the base snapshot is complete. Nor does it if the
archive has been away since the last handoff, or since its agent started. The command waits for half of its deadline, and is then refused without
`--accept-unarchived`. `status` shows "archived to N".

If a failover's own catching up publishes the first sync points of a copy, that node takes its base snapshot before it opens, unless the failover has `--accept-unarchived`.

An ordinary failover waits and asks in the same way, but only for a node that is known to owe a base snapshot: its agent has found one missing, or it has
stored none since its copy or a fork. An archive that is merely away does not hold it up. For a node whose server is silent, it goes by the archive and by a note
that the node keeps in etcd. A rebuild loses that note, so a forced failover past such a node asks unless the archive restores the newest sync point for it.

The *outbox* is the folder `state_dir/SERVER/outbox`. It holds segments whose history the node has destroyed while the archive could not take them, so it is their only copy.
It also holds what a twin that has been promoted or retired still owes the archive, which the agent fetches after 2 s. The agent delivers all of them as soon as it can.

### Retention and holds

`retention.history` is how long the nodes keep history and markers. They keep them longer while the archive lacks them. With no
archive, markers stay for `retention.archive`. `points` and `proof` find older ones in the archive.

A node's *horizon* is `retention.archive` before its newest archived sync point, or before now if that is earlier. Everything from
the newest base at or below the horizon is kept. A hold also keeps the newest base at or before its point, and the segments between. One on a time keeps the next segment too.
It keeps all later markers too, so that their chain leads from the held point to the newest.
A running restore places a hold on all that is left up to its point. If the restore is killed, that lapses after six hours. A hold lapses only when both the agent's clock and its newest archived sync point have passed its end.

Each hold is stored twice. If it is deleted and not released, its copy goes on keeping the sync point, and `archive check` fails until
`tidemark hold` has put it back. Somebody who may release holds can delete both, so keep the names of those that matter, and check with `--hold NAME`.

Expiry writes the horizon, then reads the holds, then deletes. A hold is written, and then the horizons are read. So one of the two
always sees the other. A sync point below a horizon is refused unless it is held, even if its objects are still there. This needs
a store that lists what was just written, as S3 does. Nothing expires for a node that has been removed.

### What is checked

| When | What |
|---|---|
| Writing a base | Its parts add up to each table's published digest. |
| Writing a segment | Its markers are one chain. |
| Merging | Every block's hash and signature, before the copy and after it. The segments' markers are one chain. |
| Reading a segment in a merged object | Its markers and schema changes are what the object's contents say. |
| `restore`, before it changes anything | The markers from the base through the last segment are one chain on every node, by the signed contents where segments are merged. The nodes agree on N, as does etcd if it still has N. Their digests add up to N's checksum. |
| `restore`, at the end | Each table has the name and columns of that time, and its stored rows give its digest. A table is read back as soon as it is full, and again if its file or its length has changed since. A resumed restore reads all tables again. |
| `restore --at` | Also [the commits](../docs/reference/commits.md#the-rows-at-an-instant) between the sync points on both sides, against their markers. The stored rows give the earlier one's digests without the commits up to that time, and the later one's with the rest. |
| `proof` | The same, with the archived rows hashed in place of stored ones. |
| `archive check` | Every object's hashes and signatures, every chain of markers and of commits, the newest marker against etcd's, that every node reaches etcd's newest sync point or `--through`, and each held point. It does not hash rows. It finds a hold that was deleted. It cannot know of one that is gone with its copy, nor, before anything has expired, of oldest objects that are gone: give `--hold` and `--from` for those. |
