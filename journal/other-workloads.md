# Workloads that are not ours

## The problem

`payments` has 80 tables a node, one unique index on each, no sequences and no large statements. A replicator that has only been
measured on that will have cliffs elsewhere. So we fed one pair of nodes what real databases hold, and looked at where the time went.
Unless a figure says otherwise, it is from one run on 4 cores of a busy machine.

## Thousands of tables

A profile of a nearly idle agent showed 6% in the node's digest, with only 80 tables. Every batch grouped, sorted and hashed all of
them. `BenchmarkDigestOfTenThousandTables`, 40 schemas of 250:

| | For each batch |
|---|---|
| All, every time | 4.6 ms |
| Kept sorted, and all 40 schemas changed | 0.85 ms |
| Kept sorted, and 4 schemas changed | 0.09 ms |

The checksum's definition is the same. A tree within each schema would remove the rest, but would change what auditors compute.

## Thousands of sequences

The log does not show sequences, so each cut reads them all. With 4,000, the backend that does so took 79% of a core, which
works out at 16 ms for each cut. It found each sequence's file by an index scan of `pg_class` under a fresh snapshot, and sent every value.

The catalog cache is no help, because it lags a commit. The backend now remembers where each sequence's row was, and checks under one
snapshot that it is still there. It sends only what moved. That came to 40%. We had hoped for a quarter of that: what is left is cache
misses, on 4,000 pages that each hold one number. **The cost is still linear,** and 10,000 sequences on a node would fill a core at
the default interval. PostgreSQL does log every 32nd value, but gives those records to no output plugin.

## A table with no key

Its old rows were found by one scan for each batch, whatever other indexes it had. That is 50 scans a second of a table that may be
huge. Any B-tree index on plain columns is now used. An index on a column with few values would make that quadratic, so after 16
wrong rows for each page of the table, the rest of the delta falls back to one scan.

## Large statements

A table was spread over the connections only if its key was its one unique index, since a unique value might pass from a row on one
connection to a row on another. So a table with an idempotency key, or with no key, was applied on one. But values pass only if the
same chunk both frees and takes some. Bulk statements seldom do: they insert, or delete, or update other columns. Such rows are now
cut into runs of neighbours in the log, which also keeps the connections off each other's pages.

`scripts/bulk-ages`, three alternating runs on 32 cores of a busy host. Seconds from the commit to its sync point:

| Statement | On the primary | Before (aa609a5) | After (e3c9853) |
|---|---|---|---|
| Insert 300,000, two unique keys | 3.4 to 4.8 | 3.3, 2.7, 2.2 | 1.5, 1.3, 1.6 |
| Update them | 3.6 to 4.7 | 6.2, 6.4, 4.6 | 2.2, 2.1, 2.7 |
| Insert 1,000,000, serial key | 4.3 to 6.3 | 3.3, 3.3, 3.0 | 3.1, 3.1, 2.9 |
| Update 300,000 of them | 2.2 to 3.3 | 2.4, 2.2, 2.1 | 2.2, 2.1, 2.3 |
| Insert 500,000, no key | 1.0 to 1.8 | 1.5, 1.6, 1.4 | 1.7, 1.5, 1.7 |
| Add a column with a default, 700,000 rows | 0.3 to 0.5 | 6.2, 6.7, 4.4 | 6.0, 5.2, 6.0 |
| Truncate them | 0.2 to 0.4 | 1.3, 1.3, 1.1 | 1.4, 1.4, 1.6 |

Two unique keys gained two to three times. We expected the table with no key to gain as well, and runs to beat hashing on a serial key.
Neither did. Both plain inserts go at about 330,000 rows a second, so we suspect the one process that decodes.

A large statement still makes every sync point wait, because it is decoded only once it has committed.
Streaming it earlier would let decoding and shipping overlap the statement. It could not be applied earlier, as it has no timestamp
until it commits. That is the next thing to build for bulk loads.
