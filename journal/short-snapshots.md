# Scans under short snapshots

2027-01-05

## The problem

Verification read each large table under one snapshot, and slept inside it to keep to 8 MiB a second. A base backup held one snapshot for a whole node.
On a table of 17 GB that is over half an hour. PostgreSQL cannot prune a hot row's old versions while an older snapshot exists, and
`CREATE INDEX CONCURRENTLY` waits for every one: in [the first run of the week](../evidence/week.md) it took 86 to 95 s, against 7 to 8 s. The copy of the slot
was never confirmed either, so it kept WAL and old catalog rows until the scan had passed its snapshot.

Sums of rows can be compared only at one sync point. So the question is how pieces that were read at different times can be made to add up to one.

## What we weighed

These were reasoned about, and not built.

- **Ranges of keys.** A change names its key, so it is plain which piece it belongs to. But under random keys a range visits a page for each row, and the scan would trust the index
  that it cannot check.
- **Ranges of pages, with the page of each change.** This would be exact for every table. Logical decoding does not pass on where a row was, and history does not record it, so both the commit path and the apply
  path would pay for it every day.
- **A set of the elements that are counted,** kept up to date as pieces and changes come. It is the simplest to explain. For 170 million rows it is a hash table of gigabytes that is written at random, beside the primary.

## What we built

Ranges of pages, with no knowledge of where a row was. In a table with a key no element occurs twice. One that no change names has not moved, and is seen once.
For any other, the first change after the first piece's snapshot says whether it was there then: it was if that change removes it. What remains is to know how
often the pieces showed it. So the scan appends a 12-byte fingerprint of each element to one of 256 partitions of a file, notes the changes likewise, and joins the two at the end, a
partition at a time. All writes are appends.

That gives the table at its first snapshot, and the old correction from a snapshot to a sync point does the rest. A table that fits into one piece is the case with nothing to join.

Our first idea was that the *last* change decides, which gives the table at the end of the scan. The first change is as good, and lets the caller choose any sync point, before or after. So the
twins' protocol did not change, and neither did the archive's format: the corrections are deltas in a part of their own, and a restore needs no new rule.

## What the first idea missed

- **A large value moves with its row, and the update does not name it.** The pieces may miss it altogether, and the log does not have it. Such rows are fetched again by their keys.
- **A roll-back on the standby moves rows and deletes their history.** The batch that is applied in its place may fold those changes away. So a roll-back is counted, and a table whose pieces straddle one starts again.
  A node that is stuck rolls back all the time, which is just when a repair must scan it. There the scan falls back on one snapshot.
- **The key need not be older than the scan's log.** So only changes between the first and the last piece are judged by the rule, and each piece checks that the key is still the same constraint.
- **A backend that waits for a table's lock holds a snapshot of the catalog.** So it waits a second at a time.

## Tables without a key

If an element can occur twice, a change to it does not say which copy it met, and the rule fails. At first every such table was read under one snapshot at full speed. But the large ones are mostly logs that only
grow, as `pgbench_history` does. For those, the scan copies its first snapshot's list of running transactions, lets the snapshot go, and has later pieces leave out the rows whose `xmin` that list did not see.
If the log or history shows that the table has lost a row, it starts again under one snapshot.

A frozen row keeps its `xmin`, which may be from before the ids last wrapped around and so look new. It is certainly old if its page has not been written since the scan began. Otherwise we cannot tell, and fall back too.

We first thought of needing no C: read the last pages under the first snapshot, and check by counting that every insert went there. That fails for rows of varying length, since
short ones go into the gaps of old pages. We did not build it.

## What it costs

[scripts/scan-cost](../scripts/scan-cost) runs `pgbench -s 100` with 32 clients at half of its peak, with verification and base backups starting again as soon as they end. Both clusters
shared one quiet machine of 8 cores and its disk, 80 ms apart. The window was 150 s, or 180 s in the first new run. Latency includes the wait behind the schedule.

| Build | Peak | Offered | Committed | Mean latency without, with scans | p99 age without, with | Oldest snapshot: primary, standby | A small `CREATE INDEX CONCURRENTLY` |
|---|---|---|---|---|---|---|---|
| c8b3554 | 8,006 | 4,003 | 3,779 | 2.2 ms, 7,752 ms | 76 ms, 815 ms | 123 s, 123 s | 102 s |
| c8b3554 again | 5,748 | 2,874 | 2,871 | 5.8 ms, 1,337 ms | 83 ms, 1,146 ms | 123 s, 123 s | 102 s |
| Pieces for tables with a key | 6,367 | 3,184 | 3,185 | 2.0 ms, 6.9 ms | 72 ms, 99 ms | 0.07 s, 8.2 s | Not tried during a scan |
| And for those that only grow | 5,513 | 2,756 | 2,761 | 3.7 ms, 7.3 ms | 80 ms, 105 ms | 0.06 s, 1.1 s | 0.2 s |
| The same again | 5,659 | 2,830 | 2,836 | 1.7 ms, 4.1 ms | 70 ms, 96 ms | 0.04 s, 0.6 s | 0.1 s |

- **The peak is noisy,** so each run was offered another rate. It was measured with scans switched off.
- **Mean latency still doubles or trebles.** We did not take that apart. The standby's base backups, which never paused, used the same cores and disk.
- **The 8.2 s** came before the script named the oldest transaction, so we do not know whose it was. That build read `pgbench_history` under one snapshot. All of these builds also hashed 50 batches of history in one query, and
  one batch is as large as a table after a bulk load. The walk now takes about 128 deltas a query. That last change was not measured.
- No background verification finished within a window: `pgbench_accounts` alone takes two minutes at 8 MiB a second. Five or six base backups did.

With no rate, a deep verification of 1.4 GB of tables and their history took 43 to 46 s, against 44 s for 1.5 GB before. So the fingerprints and the join cost little. Scaled to 670 GB, one pass would take
about 6 hours at that speed, and at the default rate it takes about 22. We have not run one over more than 1.4 GB.

## Not built

A replica does not scan in its leader's place. PostgreSQL 15 cannot decode on a replica, so the pieces and the log would come from two agents, and `pg_current_snapshot()` on a replica does not list the transactions that are running.

A base backup starts again from nothing if a table that it has yet to read takes a new id and its former rows cannot be read any more, as after `DROP COLUMN`.
