# Reading a table at D

## The problem

The table at D is its present rows, less those added since, plus those removed since. A function that does this is simple. But
the planner cannot see into a function, so `WHERE id = 5` would read and encode the whole table.

## The options

- **A SQL function that the planner inlines.** Its text would have to name the table, so it needs one function a table.
- **A custom scan node.** It would have to choose indexes by itself.
- **Replace the call before planning.** Chosen. It becomes a scan of the live table with a filter, `UNION ALL` the removed rows.
  The planner then picks indexes and prunes partitions as usual.

The first two were only reasoned about.

We meant to replace the call only for tables with a key, since the filter must hide some of a set of equal rows and keep the
rest. But no condition can tell equal rows apart, so it may hide the first that it meets. It remembers their TIDs for a rescan.

## Numbers

`BenchmarkRowsAt`: 80 tables, 3,000 batches of history (a minute at 6,000 transfers a second), a table of 25,000 rows with 18,000
updates since D. One run, on a shared machine with a load of about 10.

| Query | Time |
|---|---|
| One row, call replaced | 45 ms |
| One row, plain function | 56 ms |
| A sum over the table, call replaced | 76 ms |

At this size the gain is small, because both must read the history and rebuild every removed row. The gain is that the first
figure has no term for the size of the table. An index on history that starts with the table would cut it further, but every
apply would pay for it.

### Telling history about the key

Random accounts at random sync points made the benchmark look safe: p50 13 ms. The busiest account a full minute back took 65 ms, and
96 ms at worst, on a quiet 32-core machine under 20,000 transfers a second. The goal is 100 ms. We hashed every changed row of the table,
and rebuilt every removed one, for the query to throw away all but one.

Now the planner's hook looks for `column = value` among the conditions that must all hold, and both halves skip the images that have
another integer there. In `BenchmarkRowsAt` one row takes 8.8 ms, and 34 ms with the plain function, on a busy machine. What is left is
walking history. Only integers are handled, because equal integers have equal text. A `MERGE` is left alone: its condition drops no rows.

## What could have given a wrong answer

- An old snapshot sees no rows after a rewrite, and sees a new column's default in rows whose history lacks it. The answer at D
  does not depend on the snapshot, so such a statement borrows a new one. Both halves of the union must agree on that, so they
  share their state.
- A condition runs before the filter, and the scan has no policies. So a table with row-level security is never replaced.
- A prepared statement is planned again when a column's type changes, but not parsed again. The call is replaced only if the
  query's columns still match the table's.
- An old value may not fit a column's new type: 1.25 in `numeric(9,0)`. Each removed row is encoded again and compared.

## Under load

One node pair took 145,763 transactions from `pgbench` in 35 s, and the standby's agent was killed twice meanwhile. Two readers
made 2,454 rounds of reads at random recent sync points. Each checked a sum of balances, a table whose keys and unique values
were being swapped, and a keyless table of duplicates. None was wrong. After 50 s at 4,900 transactions a second, one row at the
oldest point took 31 ms, and 17 ms when repeated. The machine had a load above 50.
