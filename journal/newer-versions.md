# PostgreSQL 16 to 18, and what they showed of 15

The extension had a few version guards that no compiler had seen. We built 16.15, 17.11 and 18.6 from source, with assertions,
which Debian's 15 does not have. The extension did not compile. Most of the difference was names and
arguments, and is now in `extension/src/compat.h`. Four things were behaviour:

- 16 tells only summarizing indexes of some updates. Apply passes that on.
- 17 hides the flag that keeps a slot from [trusting a later snapshot](copied-slots.md). There we replace the snapshot builder.
- 17's `SET EXPRESSION` rewrites rows, so it logs the table as any such statement does.
- 18's virtual columns have no stored value, and would read as null at a sync point. They are refused.

## The assertions

**Ours.** A home wrote its decision with no snapshot. The row is too short for TOAST, so no harm had come of it. It has one now.

**`pgoutput`'s.** It asserts that no commit has the origin in which we [carry the timestamp](commit-path.md). We knew that. A release
build passes it, so we took it out of the builds that we test with.

**The decoder's.** One seed of the random schema changes tripped a check that a catalog row keeps its command number. The row's place
had been used twice in one transaction: first in a savepoint that was rolled back, then, after a vacuum, for real. We took this for a
harmless assertion, because three attempts to get a wrong row out of Debian's 15.20 failed. That was a wrong guess: 15.20 has a fix.
On 15.18, `test_decoding` printed `(1, 7, 9)` as `(1, 7)`. Our plugin lost the column too, and the standby stored the row without it.
Both checksums come after the decoder, so they would have agreed. Only a deep verification could have shown it.

We could have required 15.20. But fleets run older minor releases for years, and 16.15, 17.11 and 18.6 lack the fix too. So the
plugin corrects the decoder's table before each transaction (`extension/src/rows/savepoints.c`). That relies on the first three
fields of a private struct, which are the same in all four versions. `TestSchemaChangeInThePlaceOfOneThatWasRolledBack` fails on
15.18 without it. The decoder's two assertions come before our callback, so they are out of our test builds as well.

Later, both were mended where they had been taken out: [a wrapper round the decoder](messages-without-a-database.md) hides the origin from
`pgoutput`, and removes a place's earlier records before the decoder reads them, so the private struct is no longer needed either.

[docs/limits.md](../docs/limits.md) says what was run on each version.
