# How fast restores, verifications and reads of the past are

```
tidemark-lab bench --audit --size local --warmup 60s --for 15s
```

One run of commit `a4d7a40`, on a virtual machine of 32 cores, of which two were running tests. It loads 4 nodes with 20,000 transfers a
second for 75 s, which leaves 5.65 million rows, or 717 MB of row images. It then times the three below in turn, three times.

| | Seconds in each round | Rows a second | MB a second | Seconds at `f0a38ca`, on a quiet machine | In nine rounds of `c1b945e` |
|---|---|---|---|---|---|
| `tidemark restore` | 3.06, 3.31, 3.07 | 1,840,000 | 234 | 2.29, 2.32, 2.47 | 2.34 to 3.13 |
| `pg_dump -j`, then `pg_restore -j` | 3.18, 3.23, 3.56 | 1,750,000 | 222 | 2.45, 2.57, 2.75 | 2.53 to 2.81 |
| `tidemark verify --deep --rate 0` | 7.31, 7.29, 7.16 | 775,000 | 98 | 7.32, 7.41, 7.34 | 7.12 to 7.93 |

The speeds are the medians. **A restore takes 0.96, 1.03 and 0.86 times as long as PostgreSQL's tools. So the goal of no longer is met at the median
on this data, with little to spare, and missed in one round.** Over all three builds it was faster in 13 rounds of 15. Its worst was 3.13 s against 2.62.

- Both get a new cluster and four connections a node. The dump is neither compressed nor synced, which is its fastest form.
- The restore does more. It starts from a base snapshot and all of the load's history, checks the archive against etcd, and hashes every row
  that it stored. The tools copy the present, and check nothing.
- With a schema change since the base snapshot, or with `--shard`, each index is created twice. That is slower, and has not been timed here.
- A deep verification reads both clusters and all history, on one connection to each server. The speed counts only one cluster's rows.
- The data fits in memory, and fixed costs are a good part of three seconds. Larger data has not been timed.

## Other data

`c1b945e`, with one node on 8 cores of a busy machine, so these are rough. Three rounds each, from a base snapshot with no history.

| Data | Restore, seconds | The tools |
|---|---|---|
| One table of 3 million rows, with three indexes | 5.4 to 6.1 | 9.9 to 11.1 |
| 1,000 tables of 50 rows | 6.0 to 8.3 | 13.3 to 15.8 |
| 48,000 rows of several kilobytes of JSON and text | 2.3 to 2.4 | 2.4 to 2.6 |
| 1.9 million rows with floats, numerics, UUIDs, dates and arrays | 2.3 to 2.5 | 2.4 to 2.7 |
| 6.4 million rows of two integers | **2.2 to 2.5** | **2.1 to 2.2** |

**With very short rows a restore is still slower, by 2 to 19%.** A row costs about the same to hash, however short it is. A restore also reads
all history since its base snapshot, and the tools do not. So a small table that changes all day restores more slowly than it dumps.

## Wide tables

```
scripts/audit-speed 20 500000
```

The figures above are from before each value of a table with a primary key was hashed by itself. That command loads one such table, and restores it in turn with the tools, three times.
At commit `85a50696`, on 32 quiet cores:

| Table | Restore, seconds | The tools | CPU seconds of a restore | Of the tools |
|---|---|---|---|---|
| 1 million rows of 6 columns | 2.09, 2.14, 2.10 | 2.83, 2.79, 3.49 | 11 to 12 | 3.5 to 4.2 |
| 500,000 rows of 20 columns | 2.55, 2.49; a time limit cut off the third | 4.31, 4.12, 4.56 | 17 | 5.0 to 5.6 |

So a restore is faster where it has cores to spare. It needs three times the CPU, and on four busy cores an earlier build was slower by a quarter.

## The independent verifier

In the same run, on the four cores that it shared with the server, `verify_shard.py` read that table at 36.9 MB a second. That is 8 minutes for 17 GB.

## A keyed read at D

Measured in the same run, under the load. The plan uses the primary key; a run in which it does not fails. The goal is 100 ms.

| Read | Reads | Median | Slowest |
|---|---|---|---|
| Any account, at any sync point of the last minute | 174 | 13 ms | 45 ms |
| The busiest account of the busiest shard, 60 s back | 44 | 32 ms | 48 ms |

In seven runs of earlier builds the slowest read took 65 ms. The time grows with the table's history since D.
With the shortcut not yet built, the second read took 65 ms, and 96 ms at worst, in one run.

The journal has the story of [restores](restoring.md) and of [reads](reading-the-past.md).
