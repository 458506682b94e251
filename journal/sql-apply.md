# Set-based SQL against applying in the extension

## The question

Applying from C costs us a file that must follow PostgreSQL's insides. Plain SQL would be easier to keep. What does it cost?

## What we built

A `DELETE`, an `UPDATE` and an `INSERT` over arrays for each table, prepared, with generic plans. Each compares the images of the
rows that it touches, and history is kept, so it proves as much. Tables with no key or a second unique index stayed with the
extension. It is in commit 929270a, under `TIDEMARK_TRY=sql`, and was removed in 9536783.

## Numbers

One run each, with no violations. The labs of a row ran side by side on one 32-core machine, on separate cores.

| | Extension | SQL |
|---|---|---|
| Drain of 400,000 transfers, a second | 59,993 | 43,859 |
| There, CPU seconds a million: apply | 29.4 | 61.6 |
| There, CPU seconds a million: agents | 35.4 | 51.1 |
| `small`, age p50 in ms | 100 | 109 |
| There, CPU seconds a million: apply | 227 | 399 |

## The choice

The extension. SQL takes twice the CPU. It did better than we guessed, and would be a fair fallback for simple tables. But it
cannot do the others, so we would have had to keep both.
