# Resync by difference

2027-01-05

## The problem

A lost slot, a schema change that a failover had lost, or more damage than `repair` could list emptied a standby node and copied it. A node has 670 GB. For that hour
there were no sync points, and without an archive nothing to promote, so the node waited for an operator instead. All of it crossed the link, however little had changed.

## What we chose

The standby stays at its last batch, stages the difference to the primary at a later U, and applies it as the start of an ordinary batch. Rolling back, reading at D, the archive and
the failover's catching up needed no change. [The runbook](../docs/runbooks/lost-slot.md#what-a-resync-does) has the steps.

**Finding the difference.** These were weighed on paper, and only the last was built.

| Way | With 1% of 100-byte rows changed at random | Why not |
|---|---|---|
| Digests of key ranges | Every range of 1,000 rows differs | It sends everything, and trusts the index. |
| A hash of every row | 8% of the data | The cost follows the table. |
| The sketch of `verify` | Has a fixed size, and each larger try is another scan of both twins | It stops at 400,000 rows. |
| A rateless sketch over keys on disk | 1.41 cells of 12 bytes for each symbol, measured at 20,000 | |

One scan files 8 bytes for each row, in buckets that fit into memory. The sketch of a bucket is then extended until it can be read, with no further scan. We did not use the paper's
library, which keeps a heap entry for each symbol and cannot give a range of cells without the earlier ones.

**One U, and not a snapshot for each table.** The first copy's way would have needed no correction by the log. But it needs one snapshot for both scans of a table, and any schema change
between two tables' snapshots spoils it. At one U only the loss of a table's id does.

**Schema changes in a gap are replayed,** from a table in which the primary keeps its last 2,000. Comparing the schemas would make a table anew for one added column, and would
leave the archive with no statement to replay. Rows are removed before the statements and added after them, so a new constraint meets only rows that the primary still has.

**A former primary compares schemas,** because nothing can replay a lost statement backwards. It drops what differs, creates what is missing, and then dumps its schema again. If that is not
the twin's it is copied. So the list of objects that it can drop decides only the cost. A physical backup is the same case, with statements that can be replayed.

**Damage that a failover has accepted is overridden.** We had planned to leave the table out of the catching up, which would have promoted it stale in every row. But each change carries its row's
old image, so the row can be put right without the primary.

## What it costs

One node on 8 cores, with 80 ms and no cap between the twins, and no load. One table with a key, a random `uuid`, a hash and two more columns. One run each. The time is from the start of the standby's agent
to a new sync point.

| Rows, and their pages | Changed | Crossed the link | Time | Most memory in an agent |
|---|---|---|---|---|
| 5 million, 546 MB | None | 15 kB | 10 s | 156 MiB |
| | 1% | 4.8 MB, 0.9% | 32 s | 162 MiB |
| | 10% | 48 MB, 8.7% | 47 s | 188 MiB |
| | A whole copy | 608 MB before compression | 14 s | |
| 20 million, 2.2 GB | None | 15 kB | 32 s | 178 MiB |
| | 1% | 19 MB, 0.9% | 128 s | 190 MiB |
| | 10% | 191 MB, 8.7% | 168 s | 207 MiB |
| | A whole copy | 2.4 GB before compression | 46 s | |

The twins then worked out one bucket's sketch at a time. They now do three, and that has not been measured.

**With no cap on the link, a resync is slower than a copy.** It reads each changed table twice on each side, one table at a time, while a copy reads once on four connections. At this pace 670 GB with changes in every table would take about ten hours. What it saves is the link, and above all the
last sync point. On 40,000 narrow rows, 1% of changes cost 2.1% of their text.

## Wrong guesses

- We took schema changes to commit one at a time, numbered them, and had a standby name its last. `TRUNCATE` and concurrent builds do not take that lock, and a test of the first failed when we made them. They are now a set,
  and a hash of it says whether replaying the missing ones is enough.
- The first rate limit paid for a piece after sending it. The standby had hung up by then, which gave the tokens back: 11 MiB took 6.4 s at 1 MiB a second.
- A comparison of schemas that failed halfway left tables with no identity, which the whole copy then refused to drop, for ever. Random migrations found it twice: with a partition's primary key, and with the
  privileges of `public`. The first still costs a whole copy. The second came from copying the roles after the comparison, which took privileges away again.
- A node that was promoted in the middle of a resync kept the order, and what it had staged.

## What an independent test found

[The account](../evidence/scans-and-resync.md) has the runs.

- **The rows between the deletes and the inserts do not meet every constraint,** as we had thought. An updated parent is missing there, and a row may be back after a constraint has come and gone. So a gap's statements now
  validate nothing, and build their indexes afterwards, as they already did on large tables.
- **Comparing the log's length with the standby's position does not find a fork.** An asynchronous replica that is promoted without the slot is admitted if it is only a little behind, and its log passes that position at once.
  The resync then took a published commit out of the standby's tables. The primary now notes where its log ended when it was first seen without a slot. We also weighed asking whether the standby's mark is from before
  the incarnation's first ceiling. That misses a replica that is over a second behind, and a prepared transaction can hold a new incarnation's marks below that ceiling.
- **A fork that the stream had found was forgotten once the slot was gone.** Nobody reads a forked primary's slot, so it overflows in the end, and a resync would then have followed. The primary now records the finding.
- **A whole copy followed only the failures that we had listed.** It now follows all but those that pass by themselves.

## What is not done

- The first copy and a resync both keep the primary's WAL from their start to their end. A copy that outlives its slot is now followed by a resync, and is not made again. But a resync that outlives its slot starts again.
- The copy still reads a whole table under one snapshot, and all the remaining tables under one once the schema has changed.
- A resync starts again if a table loses its id before it is compared. The newest ids go first, in small rounds, which helps only a table that is truncated often.
- Each round reads the primary's log from U on, twice. A table that lost a column in the gap is sent whole. A row is held in memory however large it is.
- A gap and damage together, or a standby's old disk, cost the last sync point, though not the rows.
- Once the slot is gone, the mark that the standby last saw cannot be looked up. So a forked primary that comes back with a slot, and loses it before any stream has tried it, is known only while its log is shorter than the standby's position.
