# Adding and dropping a column without logging its rows

2027-01-05. The design is in [the second specification of the checksum](second-checksum.md). This is what building it changed.

## The problem

On 5 million rows, `ADD COLUMN ... DEFAULT` blocked payments for 2 s, wrote 1.2 GB of WAL and stopped sync points for 19 s. `DROP COLUMN` logged an update for each
row. Both are instant in PostgreSQL. [The record of the first design](../evidence/week.md) has the figures.

## Birth values

**The parse tree only predicts.** Whether PostgreSQL needs a rewrite depends on the volatility of the planned default, which is known only once the statement runs. So the primary guesses from
the functions' names, and reads `attmissingval` afterwards. Where the guess was wrong, as for a volatile operator or a text of over 512 bytes, the table takes a new id and its rows are sent.

**How the standby gets the value.** We weighed three ways, and built only the last.

- Let the standby evaluate the default, and overwrite `attmissingval` afterwards. A unique index or a check in the same statement would be built from the standby's own `txid_current()`, and a default
  that is NULL only there would fail `NOT NULL`.
- Put the text into the statement as a constant. It would be read under the application's `DateStyle` and `extra_float_digits`, and not under those of an image.
- Add the column with a call of `tidemark.birth_value` as its default, and store the real default afterwards in each table that got the column. Appending `SET DEFAULT` to the statement would have been shorter, but it
  also reaches a child that had the column already.

**A wrong guess.** We expected a read at an earlier D to need nothing, since no image changes. It showed the birth value in a column that did not exist then, and the random migrations caught that at once. The documented
answer is NULL. Refusing to use indexes for such reads would have made a lookup read the table, so the planner now wraps only the columns that are younger than the oldest batch (`rows/young.c`).

**A limit that the specification missed.** The decoder cannot read out-of-line values of `tidemark.tables`, so a table's birth values must fit on a page with its column ids. They get 4 KB.

## Dropped columns

Four things differ from the specification's first text, which now says the same.

- **The opening sum is not a row of history.** Every reader of history takes a row for a delta, and one that was missed would have parsed lanes as images. It is a column of the batch's own row, so it is undone with the
  batch for nothing. The count that a new generation starts with is kept the same way.
- **A restore needs no opening sum.** The provisional digest covers the former generation's digest and the changes since, and the archive has both. So a restore of a provisional point is proved in full, where the
  specification had it searched for in later segments or else named as not proved.
- **A base backup waits** rather than record a table as not checked. A count would not notice a lost part that held only updates, and a wrong base spoils every restore for a day.
- **After a rejoin the primary does not win by itself.** Rows that differ there may be writes that the failover lost and the log did not show, and no such row is dropped without an operator's word.

A provisional table that becomes empty is opened at once, since its true sum is zero. Without that, dropping a small provisional table would have left lanes that nothing accounted for.

**Reads before the statement.** We had planned to save a row's dropped value at its first touch. `tidemark.at` does not need it: it shows the present columns, so it takes the column out of the former id's history
as a restore does. Only `tidemark.rows_at` would need the values, and it refuses. Saving them would also not have been enough, since a `VACUUM FULL` on the standby erases them all.

**A failure that the tests found.** The first version of the rule that passes a quarantine on to the new id failed as SQL, and so stopped the stream at the first `DROP COLUMN` after a rejoin.
`TestATableStaysRightWhileItIsProvisional` takes one table through a crash, a switchover, a failover, a rejoin, damage and two restores, with its scan held back.

**A repair that the archive cannot follow.** With no digest to say which twin is right, a repair or a resync can leave the standby with other rows than the archive leads to. The opening sum then
hides that, and no later point could be restored until the next day's base. Proving the opening sum against the archive would tell when that has happened, but reads the archive after every `DROP COLUMN`. So
the node now takes a new base after any repair or resync that meets a provisional table, needed or not. Our first version started it at the newest archived point, and so left out the points just after the repair.

**Many partitions.** With 400 partitions, on a crowded machine, the primary held its locks for 1.1 s to add a plain column and 2.1 s to drop one. Nearly all of that was one recursive query for each partition, which asks whether any
table stores its row type. A look at `pg_depend` now comes first, and the same statements took 0.18 s and 0.25 s. Adding a default and dropping a column at once took 0.56 s. The cost still grows with the number of partitions, and
we did not measure stock PostgreSQL there. A lookup by key at a D before the drop took 11 s, because a table's former ids were worked out again for each row of a scan, and then 0.5 s.

## Figures

The workload `week` at the size `small`, with 2 nodes a region and 2,000 transfers a second, all on one machine of 8 cores. The table has four partitions. There were two runs at each size, and a third of
`ADD COLUMN` alone at 5 million rows. Each cell has the worst.

| Rows | Statement | WAL, MiB | Longest wait of a payment, ms | Age, ms |
|---|---|---|---|---|
| 5 million | `ADD COLUMN ... DEFAULT` | 0.1 | 30 | 167 |
| 5 million | `DROP COLUMN` | 1.5 | 1,012 | 274 |
| 20 million | `ADD COLUMN ... DEFAULT` | 0.2 | 36 | 1,318 |
| 20 million | `DROP COLUMN` | 0.1 | 22 | 247 |
| 5 million, one run | Both at once on one partition, then a check and `ATTACH` | 0.5 | 11 | 324 |
| 20 million, one run | The same | 0.8 | 4 | 179 |

Stock PostgreSQL, run once at 5 million rows, kept a payment waiting for 2 ms. The wait of 1,012 ms came in one run, and the other had 12 ms. It equals `deadlock_timeout`, after which PostgreSQL cancels an autovacuum that is in
a statement's way, as it would with no Tidemark. That run's logs were not kept, but [a review](../evidence/review-of-large-schema-changes.md) later got the same wait from an autovacuum, with and without Tidemark. Every run had ages of about 1.3 s, the one with no drop too, so we do not put the 1,318 ms down to the statement.

The opening sums of 5 million rows were found in 18 s, and those of 20 million in 67 s. The scans are not free where all four servers share 8 cores: commit p99 was 13 ms in the run with no drop, and 21 to 113 ms in the four with one.
