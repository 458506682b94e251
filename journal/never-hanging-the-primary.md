# Never hanging the primary

4 January 2027.

A second after `CREATE PUBLICATION p FOR ALL TABLES`, every commit hung, and `doctor` and `GET /primary` said that all was well. The
keeper could not update `clock_ceiling`, and a commit waits until the ceiling is above its timestamp. [The publication](staying-out-of-publications.md)
was only one cause. On the old code, a lock on that table hung commits too. With `max_worker_processes = 1`, or with a prepared
transaction that had locked `tidemark.node` before a restart, nobody could even connect.

## What a commit does when the keeper has failed

Only the last of these was built.

| Option | Why, or why not |
|---|---|
| Commit above the ceiling | After a crash the clock could go back below an acknowledged commit. |
| Let each backend raise the ceiling itself | It needs a transaction of its own in the middle of a commit, and meets the same lock or error. |
| Let the keeper end whoever blocks it | It mends only locks, and kills a superuser's session without asking. |
| **Wait for 5 s, then refuse with the cause** | Chosen. |

The 5 s are counted once for the server, not for each commit. After them the fence itself refuses, so writers do not pile up, and
drivers, `state()` and the health check all see an ordinary fenced server. The worker leaves its last error in shared memory, and the
message is built from that or from its wait event.

Two exceptions were needed. **A missing replica is not a stall:** the keeper waits for it as every commit would, and an error there would
change what synchronous replication means. We look at the keeper's `syncRepState`, which the WAL sender clears, so a frozen keeper cannot hide
behind it. **The cure must be able to commit:** `DROP PUBLICATION` had hung too. A session with `tidemark.internal` on commits during a
stall, and its timestamp is not shown.

Our first test of "the keeper is well" was that the ceiling is ahead after its round. Reading it again, we saw that a disk which takes over a
second for each flush would never pass it, although commits get through. It is now that the ceiling has risen.

## Causes that we removed

- No room for the workers: the library raises `max_worker_processes`, with a warning. Refusing to start would have been the harm itself.
- `ALTER DATABASE ... SET role`, which its owner may run, applied to the keeper and to the agent. Both override it.
- `pg_write_all_data` could empty or lock our tables, also through a view. Only a superuser may now.
- `ALTER DEFAULT PRIVILEGES` gave an application our functions and the right to put triggers on our tables, and a role could create the
  schema `tidemark` first and own it. The script takes back the first, and refuses the second.
- `synchronous_standby_names = 'ANY 1 (*)'` cost the lease, because our stream would have counted as the replica. Each WAL sender works out
  its priority from its own copy of the setting, so ours overrides its copy, and the refusal is gone.

We then looked for more on a running pair, and found none in: `VACUUM FULL`, `CLUSTER` and three kinds of `REINDEX` of everything; ending every
session and worker; an event trigger that refuses all DDL; publications that name our schema or the ceiling's table; and 119 settings that
a database's owner may change, all at their lowest and then all at their highest.

## A full pool

A pool that took every connection kept a restarted agent out: PostgreSQL reserves 3, and an agent needs up to 28. We considered reserving
them in the extension, which needs no setting. But that silently takes 28 of a default 100 from an application, and raising
`max_connections` ourselves would set a leader against its replicas. So `init` refuses until `superuser_reserved_connections` is high
enough, and the guide raises both settings in the restart that it needs anyway. A pool of superusers can still do it, and `status` says so.

## A library for a newer minor release

Built on 15.20, the library needs `heap_datum_check` and `DatumGetHeapTupleHeader`, which Debian's 15.18 does not export (by `nm`).
Both come from inline functions in the headers. Avoiding these two would last until the next release, so the package depends on the release
that it was built with. The guide and `doctor` also try `LOAD 'tidemark'` before anything is preloaded: it resolves every symbol, and
then fails harmlessly in `_PG_init`. On Debian's 15.18 the guide's line stopped with `undefined symbol: heap_datum_check`.

## Cost

CPU time of the backend for each turn of a PL/pgSQL loop, from 21 alternating runs of 20,000 turns, with `fsync` off. The machine's load was
over 100 on 32 cores, so the difference is within the noise. It covers [the changes to the reply](what-a-reply-promises.md) too.

| | Before: least, median | After: least, median |
|---|---|---|
| One `INSERT` | 1.60, 2.78 µs | 1.78, 2.76 µs |
| One `INSERT` and a commit | 5.78, 8.26 µs | 5.71, 8.40 µs |

## Assertions

The commit path now asserts that a timestamp and a floor lie above the last mark, that a mark lies below the ceiling and above the one
before, that a backend has one flight, and who holds the lock. None fired in `extension/tests` on 15.19 built with assertions. Two of
PostgreSQL's own did, [both known](newer-versions.md). The tests that meet them now use a source server without the library, or skip.
