# Refusing a row before it commits

4 January 2027.

## The problem

Some rows committed, and then stopped the stream: `CREATE TABLE t AS SELECT * FROM pg_class`, a text with invalid bytes, a row of over 1 GB, and
any row whose index called a function that needed its session's `search_path`.

Invalid bytes could simply be stored, so they are. Looking for their siblings found one that needs no superuser: 0x81 is valid in WIN1252 and
has no character in UTF-8, and it stopped the decoder. The rest must be refused, and only the row can show it: no analysis of a PL/pgSQL
function's text says what it will need.

## Where to check a row

PostgreSQL has no hook for a stored row. We built only the two that we chose.

| Option | Verdict |
|---|---|
| A trigger | It shows in dumps or can be disabled, and queues an event for each row of a bulk load. |
| Refusing by column type | Too much for `regclass`, and says nothing of sizes or functions. |
| Reading the transaction's WAL before each commit | It adds a flush, and reads every other session's WAL too. |
| **A check option, added by the planner** | It is what views `WITH CHECK OPTION` use. It sees the stored row in its final partition, for `INSERT`, `UPDATE`, `MERGE` and `ON CONFLICT`. |
| **The statement's WAL, for `COPY` alone** | `COPY` is not planned. The WAL is read only if the table has a doubtful type or function, or the statement wrote to TOAST. |

A table with no TOAST table, doubtful type or function gets no check at all. Others pay one function call and one visit to the row's page.

## What it costs

Microseconds of a backend's CPU for each inserted row, before and after the gate and these checks: the best of 21 runs of 20,000 rows, with no commit
or network in the figure. The machine was overloaded, and the best of seven runs varied by half, so only the last line is well above the noise.

| Table | A statement for each row | One statement | Apply, one delta | Apply, a delta for each row |
|---|---|---|---|---|
| Two integers | 2.6, then 2.7 | 1.2, then 1.4 | 1.0, then 1.0 | 4.0, then 3.9 |
| An integer and a text | 2.8, then 3.5 | 1.3, then 1.5 | 1.0, then 0.9 | 4.7, then 4.0 |
| The same, with an index on a PL/pgSQL function | 5.4, then 11.5 | 2.6, then 6.4 | 2.6, then 5.3 | 6.5, then 9.3 |

A session whose `search_path` differs from the owner's will pay more, since PL/pgSQL then plans its expressions again for each row. We did not measure that,
or the reading of the WAL after a `COPY`.

## Wrong guesses

- We tried an index only against rows. PostgreSQL's `multiple-cic` test has a predicate with no arguments on an empty table, which runs when the
  index is loaded. The trial now loads the expressions even with no row.
- We took everything in the schema `tidemark` for local, and so refused a `regclass` that named one of our tables. Every server has those.

## What still gets through

A subscription's worker runs neither a query nor `COPY`, so its rows are not checked. Size is judged only for a row whose values reach 16 MB
uncompressed, so an array of numbers like `1e131071`, which is small until it is printed, still stops the stream.
