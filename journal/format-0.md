# Reading format 0

2027-01-08

**Problem.** Four commits changed the bytes of archives and proofs, and raised no version: wider lanes, headings, signatures, and a locale in the place of an encoding. Sound files of 9c55a78 were called damaged or forged.

**Options.** A fallback would let anybody who can write to the archive do without a signature. A switch for the whole process is the least code, but then no reader could try the other format just to name the flag in its error.
So the format is a mark on each table's definition, which only a reader that was given `--format 0` sets. The checksum's code goes by that mark.

**Tried.** Labs of 9c55a78 and of the earlier c8b3554 each ran payments and some 15 statements: new columns, a rewrite, partitions, a table with no key, a view, a role and `TRUNCATE`. With the flag, both proofs and both archives passed their checks,
and both restores gave their 12,660 or 12,661 rows and the published checksum. Without it all six were refused, and named it. The files in `test/upgrade/testdata/format-0` are from 9c55a78's own programs.

**Found on the way.** `archive check --through` waited its whole minute for a marker that it could not trust. It now reports that at once.

**Not tried.** The image of an `xml` value with a declaration, and of some NaNs, has changed since. A restore that meets one should fail its last check, and not pass with other rows.

## An independent review

A signer could forge a proof of a true, new sync point: give each table's true entry as its digest, with any count and any columns. `proof check` advised `--format 0`, and then accepted it. A proof with a
marker of version 2 is now never of format 0. A marker of version 1 does not say which format it is of, so for those the flag still takes the signer's word, as the hint says.
