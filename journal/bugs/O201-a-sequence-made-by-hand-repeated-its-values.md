# O201: a sequence that was made by hand repeated its values after a failover

State: mended. Harm: wrong answer. Mechanism: changes by hand.

2027-01-10. Mended by a refusal.

**Found by** an independent test that a model ran. Rows had the ids 1 to 100, and the sequence began at 1 again on the new primary and in a restore.

**The cause.** Such a sequence has no identity, so its position is never sampled. A write to a table without one was refused, but `nextval` was not.

**The fix.** A transaction that has used such a sequence cannot commit, until `tidemark recopy` gives it an identity. No hook names the sequence, so the commit looks at the session's own locks. `verify --deep` and `status` now name all that `tidemark.untracked()` lists.

**Not chosen.** Refusing `CREATE SEQUENCE` by hand would miss one that was made while the library was not loaded. `GetLockStatusData`, which the fence uses on its rare paths, stops every session's locking, and this is on each commit that draws a value.

**The cost.** A transaction that only draws a value took 78 to 87 µs without the check, and 42 to 89 µs with it, in five runs each on a crowded machine. Before each session remembered the sequences that have an identity, it took 90 to 105 µs.

**What is left.** The client sees the value before its commit fails. A transaction that rolls back is told nothing.

**The test** is `TestSchemaSequenceWithoutAnIdentityGivesNoValues`.
