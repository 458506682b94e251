# O203: a REINDEX CONCURRENTLY that ended during a dump dropped the index from it

State: mended. Harm: no restore. Mechanism: the schema as a dump.

2027-01-10. Mended.

**Found by** an independent test that a model ran, first by chance. After a later statement named the index, no sync point restored until the next dump. A copy lacked a unique index.

**The cause.** `pg_dump` finds an index under its snapshot, but `pg_get_indexdef` reads the present catalog, where that OID is gone or has the name `_ccold`. The locks that keep schema changes out of a dump do not cover a statement that is never logged.

**The fix** is a rule for every dump, on either side: after `pg_dump` the fingerprint is taken again under a new snapshot, and each object must have the same digest and the same OID (`internal/schema/still.go`). New objects do no harm, and pass.

| Option | Verdict |
|---|---|
| Let REINDEX take the lock | Its swap has no hook, so it would hold the lock for its hours. It would close one statement, and not the family. |
| Compare the `xmin` of the catalogs' rows | Cheaper, but each TRUNCATE would spoil a dump. |
| Fail, and leave the next attempt to the caller | A REINDEX of a whole database could spoil each attempt. |
| **Try again at once, and hold one snapshot through the further attempts** | Chosen. The REINDEX must wait for that snapshot before its next table. |

**A wrong guess.** We took the check to matter only after a dump that succeeded. For a primary key's index `pg_dump` fails outright, so the check also runs after a failure.

**The cost.** One more fingerprint for each dump, [2.7 s for 40,000 objects](../fingerprint.md#the-cost), during which a primary's migrations wait.

**What is left.** A dump that 0.4.0 has archived without an index stays so. The next base snapshot ends that.

**The tests** are `TestADumpHasAnIndexThatIsRebuiltMeanwhile`, with a unique index, a referenced primary key and a partition's index, and `TestADumpFailsIfAnObjectChangesAfterItsSnapshot`.
