# Restoring without replaying

## The problem

A restore should be no slower than `pg_dump -j | pg_restore -j` on the same data. Those tools store each row once and build the
indexes last. We start from a base that may be a day old, and must also read every row back to prove it.

## Options

Only the last was built. The others were reasoned about.

| Option | Against it |
|---|---|
| Load the base, then replay each batch | A lookup and a dead row for every update of the day. Indexes are needed from the start. Each migration rewrites its table again. |
| Fold forwards in memory, then load | Memory grows with every row that was inserted, and a ledger only grows. |
| Read the deltas newest first | |

Going backwards, a row's removal comes before its creation. So an old image is remembered by its hash, and cancels the next equal
new image. Whatever is not cancelled is a final row, and is stored at once. Inserts need no memory, and a row that changed a million
times needs one entry. When the entries do not fit, half of the range of hashes is put off to another pass. The output is the same
every time, so a resumed restore only has to know the numbers of the loads that were stored. Segments are written newest first for this.

Indexes are created after the rows, unless there are schema changes to replay. Those are replayed on empty tables, before any row.
They may name indexes, so the indexes must exist by then. Dropping and
creating them again would mean describing all that hangs on an index. Instead we mark them not ready in the catalog, as a failed
`CREATE INDEX CONCURRENTLY` does, and `REINDEX` at the end.

A wrong guess: that the table's id could go into the hash's seed. One image in several tables must get unrelated hashes, and also
be divisible between passes. The id is now part of the key, and moves the hash afterwards.

## The first measurements

All on a 32-core machine that others kept at a load average of 200 to 290, with 4 jobs a node. These are rough.

`tidemark-lab bench --audit --size local --nodes 2 --rate 10000`, two rounds each. The dump is neither compressed nor synced.

| | Rows | Restore | `pg_dump` and `pg_restore` | `verify --deep` |
|---|---|---|---|---|
| First version | 2.39 M, 275 MB | 17.4 and 19.9 s | 5.3 and 6.3 s | 11.8 and 9.8 s |
| After the changes below | 2.24 M, 248 MB | 27.2 and 15.1 s | 14.2 and 7.9 s | 11.1 and 10.4 s |

In one restore of 1 M rows on one node, the first version spent 2.1 s on the schema, 2.3 s loading and 2.3 s on indexes and the scan.
The servers were mostly waiting for the client. We then hashed beside the connections, collected garbage less often, sized the buffers
once, and created plain objects 50 to a transaction. That gave 2.2, 1.9 and 1.4 s, and 6.3 s in all, against 6.3 s for PostgreSQL's
tools: one run each. Batching did nothing for the schema, so its time is probably in syncing each new empty index.

In the benchmark a restore still took 1.9 times as long as the tools, in both rounds.

## Where the time really went

One node, 1.26 million rows, 6 cores of a busy machine. The tools took 1.5 to 2.7 s there, as the shared disk allowed, so only large
differences count. A profile showed the cores idle for half of a 2.7 s restore. We were not short of CPU; each stage waited for something.

| Stage, at first | Waited for | Change | Then |
|---|---|---|---|
| Schema, 0.7 to 1.1 s | A new file and an `fsync` for each empty index, on one connection | Indexes after the rows. Tables side by side. | 0.2 to 0.5 s |
| Rows, 1.0 to 1.2 s | One goroutine, which sifted and packed. The connections were idle for a third to a half of the time. | See below | 0.6 s |
| Indexes and scan, 0.5 s | | | 0.6 s, as it now creates the indexes |

What we tried on the rows, in order:

| Try | Rows stage |
|---|---|
| A map for each table, and buffers that are used again | 0.7 to 0.9 s |
| Two sieves, each with half of the hashes | 0.9 to 1.1 s: no gain that we could see |
| The same, started while the tables are created, with 64 loads of room | 0.6 to 0.8 s |
| No free space map while loading | No gain that we could see |

The second was a wrong guess about one bottleneck. Timing each load showed two. The segments are many tiny deltas, slow to sift, and the
connections starve. The base is fast to sift, and the connections are the limit. A short queue let neither phase borrow from the other.

After that the server's time for our loads, 1.6 to 1.7 s in all, was that of `pg_restore`'s `COPY`, 1.7 to 1.8 s. So a binary `COPY` has
nothing to give. `COPY FREEZE` needs a table's rows in one transaction, which would end parallel and resumable loads of a large table.
What we do beyond `pg_restore` is to ask etcd, create the extension (0.15 s) and scan (0.3 s). What it does beyond us is `pg_dump` (0.35 s).

On a quiet machine, at the `local` size, that version took 3.07, 3.47 and 3.90 s against 2.71, 2.85 and 2.89 s. It spent 0.6 s before the
first table, partly on two reads of etcd across the link, and 0.5 s in the scan. Now one read runs beside the other preparations, and the
scan has twice as many hashers as connections. [That version](../docs/audit-speed.md) takes 1.03 to 1.11 times as long as the
tools, so **the goal is still missed**, by about a quarter of a second.

We did not give our sessions `wal_init_zero = off`, or more connections than the tools have. They could have the same.

The next thing to try is what `pg_restore` does: build a table's indexes, and scan it, as soon as its last load is stored. Our stages wait
for each other, so the disk and the processors take turns. Loads of one table also meet at its extension lock, in about a sixth of the
samples that we took.
