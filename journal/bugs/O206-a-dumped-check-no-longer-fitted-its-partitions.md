# O206: a dumped check read back in another form, so a later ATTACH PARTITION failed

State: mended. Harm: no restore. Mechanism: the schema as a dump.

2027-01-10. Mended.

**Found by** an independent test that a model ran. A partitioned table had `CHECK (amount >= -500.00::numeric)` or `CHECK (amount = ANY (ARRAY[10, 20]))`. After the next `ATTACH PARTITION` no sync point restored, and a copied standby stopped.

**The cause.** PostgreSQL's parser merges a node with its operand in three places: a sign with a number, a cast with `ARRAY[...]`, and nested `AND`s or `OR`s. The dump kept the third, and one case of the second.

**The fix.** The loader keeps the parser from all three, in every statement (`internal/schema/verbatim.go` and `extension/src/copy/array_casts.c`). It is done when a dump is loaded, so the sync points that 0.4.0 could not restore for this reason restore now.

| Option | Verdict |
|---|---|
| Carry the original's tree in the dump, and store it | Each OID and each constant would need translating. It helps neither an older dump nor a restore into another major version. Not built. |
| Cast the operand to `anyelement`, which leaves no node | Chosen for signs and for `AND`. For arrays it failed in the random test's first run: with elements such as `varchar(9)`, the parser adds a node to drop the modifier. |
| Put an empty list of subscripts around the array, in the raw tree | Chosen for arrays. It needs the library of 0.5.0. |

A fourth form turned up later: the field of `EXTRACT('DOW' FROM ...)` is printed without its quotes. The loader puts them back.

**What is left.** A standby that 0.4.0 has copied keeps the other form until it is copied again, and so do the base snapshots that are dumped from it.

**The test** is `TestRandomExpressionsAreCopiedAsTheyAreAndFitLaterPartitions`. It draws 480 checks, indexes, formulas, defaults, policies, views and statistics from about 130 forms, and copies the valid ones. Then both twins attach a partition with the same parts,
and must print alike. 44 seeds passed on 15, and 20 on 18.
