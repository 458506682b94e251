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

Schema changes are replayed on empty tables, before any row. They may name indexes, so the indexes must exist by then. Dropping and
creating them again would mean describing all that hangs on an index. Instead we mark them not ready in the catalog, as a failed
`CREATE INDEX CONCURRENTLY` does, and `REINDEX` at the end.

A wrong guess: that the table's id could go into the hash's seed. One image in several tables must get unrelated hashes, and also
be divisible between passes. The id is now part of the key, and moves the hash afterwards.

## Measured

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

**The goal is not met.** In the benchmark a restore still took 1.9 times as long as the tools, in both rounds. It has not been run on a
quiet machine. A restore hashes every row, which the tools do not, and creates each index twice. The next thing to try is to create
indexes only after the rows when there is no schema change to replay.

The same two runs timed keyed reads at sync points of the last minute, which used the index: p99 114 ms and 71 ms, at most 143 ms and
89 ms. The machine committed only 3,000 and 2,400 transfers a second on each node, of the 5,000 offered.
