# Suspicions about SQL, the stream and the clients

2027-01-09

Models that read and tested 4978ca28 left suspicions without scripts. These are the verdicts on those about SQL, the stream, reads at sync points, the clients and the defaults.
They were tried in a lab, or on PostgreSQL servers with the extension and no agents. An id names its entry in [`bugs`](bugs).

## Shown and mended

| Suspicion | Id |
|---|---|
| A spent ticket passes while `tidemark.forgotten` is updated. | T4701 |
| Plain columns after birth values push an identity out of line. | T4702 |
| An open `REINDEX` or `CLUSTER` on the standby holds up apply. | T4705 |
| A step down spares background workers: a gap of T104. | T4706 |
| `attmissingval` cannot be read once a domain is dropped. | T4707 |
| `UPDATE ... FROM tidemark.at(...) x RETURNING x` fails. | T4708 |
| `init` overrides `ALTER ROLE ALL SET session_preload_libraries`. | T4709 |
| `DROP EXTENSION tidemark` fails with no refusal. | T4710 |
| Control characters in names reach the terminal. | T4713 |

## Shown and marked

| Suspicion | Id |
|---|---|
| `postgres_fdw` between two nodes gives the halves two timestamps. | T4711 |
| A change to a type locks every table that was set aside with it. | T4712 |

## Shown, and passed to the work on moved shards

- A write that begins after a move, through a view in another schema, goes into the schema that was left behind. That is the gap of T505.
- The Go client did not follow a moved shard whose function it called through `search_path`.

## Shown, and left

- **Index functions of two roles on a superuser's table both run as the first role.** The second one's read the first one's table on the standby. But `ANALYZE` on the primary ran it as the superuser, so it gains no right. The manual warns of such tables.
- **A rolled-back savepoint in a large transaction delays sync points.** With 600,000 rows and 20 rollbacks they were 3.3 s old at most, and the standby had the right number of rows. The limits list it.

## Not shown

| Suspicion | What was tried |
|---|---|
| A new index with an invalid one's name stops the stream. | Five statements that take or keep the name, as an index, a unique constraint and a check. The standby followed. |
| A deep chain of types crashes the primary. | Arrays of domains over `regclass` and `xml`. 3,000 levels worked. At 12,000 and 30,000, `CREATE TABLE` failed with `54001`. The values were not nested. |
| Files that are set aside keep a new primary from dropping a type. | A large table was dropped before a switchover, and its enum after it. |
| `pg_dump` of the standby lacks a published schema change. | 40 dumps, each just after its sync point was listed. All had the table. |
| `tidemark.at` outside `FROM` is refused with a typed literal and a cast. | Two such forms gave the right rows. |

## Not tried

The code or an entry shows these to be mended already:

- T204 through a cursor or partitions; a statement with no xid at a step down (T2104); `COMMIT PREPARED` without the library (T2501).
- The client's `ROLLBACK` and its question go to a pooler in one message.
- `list_own_relations` leaves out tables that are set aside, and `tidemark.passes` takes no lack of resources for a refusal.

A materialized view after a full disk is T2010, and an advisory lock on a former primary is T3405. There was no trial of the rest:

- The standby's `held` after an agent's restart; a salvage with no base snapshot and a silent partner; a woken leader's order to drop a second spool.
- The secrets that stay in `tidemark.copy.schema`; a retry under `max_loss = 0` that ends in `ROLLBACK`.
- A spare index that `before_delta` marks valid; a checkpoint of 500,000 columns; the memory of `countPast`.
- A unique violation under a savepoint that waits with the outer locks; the recipe's `pause` when PgBouncer is paused already.
- `DETACH PARTITION CONCURRENTLY` beside PostgreSQL's own bug; a plain read amid a failed undo; a ticket of epoch 0; NULL for a large old value in a replica's slot.
- The gaps of T907 (a load is refused), T2109 (a listener stays until the rejoin), T1202 (a transaction across nodes gets `25006` at an abort) and T1204 (two forced handoffs that never heard of each other).

## Safeguards that are off by default

No default was changed. `max_loss`, `commit_awaits_renewal` and the automatic failover are choices. The verdicts on the others come from reading.

| Safeguard | Does a promise need it? |
|---|---|
| `hooks.fence` | It has no possible default, and what relies on it is refused without it. |
| `tidemark.epoch = 0` | No. The promise is about writes that carry an epoch. The lease fences the others, and a transaction that outlives its reign is refused. |
| A fixed `order_delay` | No. The default holds the replies that need it. C10c is open with either. |
| `require_replica` | It is on wherever a node has a replica. |
| Encryption | It is on, also after an upgrade from format 2. An archive of format 1 stays in plain text until its readers have keys, and `doctor` says so. That falls short of the promise. |
| `wait_for_all` | **Yes, in one case:** a member has an old disk, and its knowing peer and every agent and coordinator are silent. But with it, one restart of a member while a region is lost stops all writes and the failover, which breaks two other promises. [N59](bugs/N59-a-member-of-etcd-with-an-old-disk.md) shows that no rule can tell the cases apart. |
