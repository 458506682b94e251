# Applying rows below the executor

## The problem

A node applies about 80 small deltas 50 times a second, and thousands of rows a table when it catches up. The checksum must
cover what the tables really held and now hold. Triggers and constraints have already run on the primary, and must not run again.

## The options

**Set-based SQL** (`DELETE ... USING unnest`, `INSERT ... RETURNING`). Built later, and [measured](sql-apply.md). It needs two or three statements
a table, and a plan for each. Triggers enabled `ALWAYS` fire even in a replica session. Generated columns cannot be given a
value. `json` has no equality, so a keyless row cannot be matched.

**Table and index routines from C.** Chosen. Apply finds the old row, encodes it and compares it with the image, and does the
same for the row that it stores. So the agent may hash the deltas, and no row needs to travel back.

## Numbers

`BenchmarkRowsApply`: 40 shards of 25,000 accounts, keys spread evenly, one connection, `fsync` off, history included. The
32-core machine was shared, with a load of 10 to 13.

| Transfers a shard in one call | Time for the call | Rows a second |
|---|---|---|
| 1 | 3.6 ms | 33,000 |
| 3 | 7.3 ms | 49,000 |
| 1,000, in the order given (two runs) | 897 ms, 831 ms | 134,000, 144,000 |
| 1,000, sorted by key (two runs, alternating with those) | 740 ms, 758 ms | 162,000, 158,000 |

We hoped for several hundred thousand rows a second on one connection, and expected parsing and the two comparisons to stand in
the way. Both guesses were wrong. In a profile, our own library had 3.2% of the samples and the server's code 45.8%. At the top
were B-tree comparisons, the buffer lookup and page pruning, which we read as waiting for memory. Sorting a large delta by key
gained about 15%. More must come from more connections.

## Smaller choices

- An update stays in place unless it changes a column of a unique or exclusion index. Other updates become a delete, and an
  insert after all deletes. So unique values can pass between rows in any order.
- Deferrable constraints are not checked. A large transaction is applied in several deltas, and may break one in between.
- A column of a domain is parsed as its base type. A check that is `NOT VALID`, or that reads the clock, would refuse a row that
  the primary holds.
- `NOT NULL` is checked, because compiled expressions assume it.

## The term

The first plan was one lock: appliers share it, and a new term takes it alone. But a prepared apply keeps its locks, and is only
settled after the term is taken, so that would hang for ever. There are now two. A gate stops newcomers. The second lock is never
waited for, and only tells which sessions to end.
