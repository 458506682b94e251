# O200: the fingerprint blamed a sound schema, which stopped restores and the automatic failover

State: mended. Harm: refuses good work. Mechanism: the schema as a dump.

2027-01-10. Mended.

**Found by** an independent test that a model ran. It took `DEFAULT -1::integer`, a view with `ARRAY[NULL::int]` beside a `bigint[]`, or a renamed constraint trigger.

**The cause.** The first two were read back in another form, and the fingerprint counted an operator or a cast on one side only. The third is a true difference: the constraint keeps its old name, which `SET CONSTRAINTS` uses, and no dump had it.

**The fix.** [The loader keeps the form](O206-a-dumped-check-no-longer-fitted-its-partitions.md), which also serves the dumps of format 4. [The new rules](../constants-in-the-fingerprint.md) fold both forms, for the copies that 0.4.0 has made.
The dump gives the trigger and its constraints their own names (`internal/schema/triggers.go`).

**What is left.** A dump of 0.4.0 lacks that name, so its restore still needs `--accept-schema-differences`.

**The tests** are `TestAFingerprintComparesConstantsAfterFoldingThem`, `TestACopyKeepsTheNamesAndTheStatesOfConstraintsTriggers` and the random one of O206.
