# T3304: a standbys own object gets into restores

2027-01-09. Mended for objects that only the standby has. Open for other differences.

**Found by** a model's independent test of the fixes since 4978ca28. The cause is from reading the code.

Harm: restore says OK, and has a table and a view that the primary never had, even after the standby has dropped them.

Trigger: they are made on the standby with `tidemark.internal` on (schema-changes.md allows that), and any migration follows on the primary.

Cause: f8601f0e and 6403b950 then take a base with a dump of the standby's whole schema (internal/archive/archiver/byhand.go, KeepHandChanges). The later drop brings no new base until another statement.

**The fix.** After it has dumped a standby that was ever changed by hand, the archiver compares the twins as `verify --schemas` does, and marks the steps that the primary lacks.
A restore, a refill and a rejoin leave those out. They are not removed from the snapshot, because the primary may get the object by hand a moment later, and a statement may then need it.
If the schema cannot be built without them, a restore or a refill builds it again with them, and a rejoin copies the node.

**What is left.** If one of the primary's objects differs on the standby, or the primary cannot be compared with, nothing is marked. Roles are no steps, and are never marked. The snapshot could be skipped then,
but a change that a statement does rest on looks the same, and the sync points would be lost. Taking the dump from the primary was not tried. The script in `test/known-bugs` now shows this rest.

**The cost.** Such a snapshot begins with up to five more dumps of each twin. The mark is a new field of format 3.

**The test** is `TestARestoreLeavesOutTheStandbysOwnObjectsUnlessAStatementNeedsThem`.
