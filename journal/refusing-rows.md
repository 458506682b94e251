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

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### What the primary refuses

So that code which cannot work in the gate does not stop the stream, the primary tries it first (`extension/src/source`). It refuses a
row, with SQLSTATE `0A000` and before the commit, in these cases:

| The row | Instead |
|---|---|
| A function in one of its indexes fails inside the gate, or reads a custom setting that only the writing session has | Give the function a `SET search_path`. Define the setting with `ALTER DATABASE ... SET`. |
| Such a function uses a temporary object or an excluded schema, or reads an unlogged table, a foreign table or a materialized view | An ordinary table |
| Its entry in an index is another under the gate's settings than under the session's, as when a function turns a time into a date | Give the function a `SET TimeZone`, or the like, and rebuild the index. |
| It has a value of an extension's type that looks up a row as it reads one. This may be refused only at the commit. | `text`, or [`tidemark.lookup_types`](../docs/reference/sql.md) |
| A value does not read back from its text: a `pg_node_tree`, a `circle` with a negative radius, an ambiguous `regproc` or `regoper`, or an element that its domain's check now rejects | `text`, `regprocedure` or `regoperator` |
| A value reads back as another: a `tsquery` such as `a & (b & c)`, or `xml` with a declaration inside an array or a composite value | `text`, or a column of type `xml` |
| A `regclass` or the like names a temporary object, a TOAST table, an index, something in an excluded schema, or an object that is gone. So a `DROP` is refused while a row names its object. | `text`, or delete the row first |
| It would not fit on a page with the columns that were added after it. So that `ADD COLUMN` is refused. | Another table for some of the columns |
| Its values, as text, are longer than 500 MB. A `bytea` counts twice. | Several rows |

That covers `INSERT`, `UPDATE`, `MERGE`, `COPY`, `CREATE TABLE AS`, an `ALTER TABLE` that changes rows, an extension's function in C, and the rows of a subscription, whose worker
then fails as it does on a broken constraint. No setting and no disabled trigger turns it off. Other
schema changes try the first 100 rows of a table. `tidemark init` tries every row, and the copy [tries them again](../docs/runbooks/refused-row.md). A statement that creates an index on an application's
function, builds it again, or rewrites its table, compares the entry of every row, while it still holds its lock. The owner of a database needs the settings of a table's owner to
rebuild such an index for it. `init` looks up each row's entry in such a B-tree. For a partial index or another kind it cannot, so there the function must give the same
answers under any `TimeZone`, `DateStyle` and `default_text_search_config`. Bytes that are invalid in the database's encoding are not refused: they replicate.

The trial runs as the table's owner only if the writer has that role's rights, and otherwise as the writer. So it lends nobody a right, and
it does not notice a function whose body needs a right that the writer has and the owner lacks.

A table with an application's function in an index pays for it: the function runs three times for each row that gets an index entry.
The standby does not enforce such an index while it applies rows, since the primary has.

A table of plain built-in types pays only for a sum of its values' lengths. A row is written out as text to learn its size if it has more than about 15 MB of
text, 4 MB of arrays, 30 kB of `jsonb` or of an extension's type, or 15 kB of an array of `numeric`. A few bytes of those last can print as 131,072 digits.
