# T3304: a standbys own object gets into restores

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the fixes since 4978ca28. The cause is from reading the code.

Harm: restore says OK, and has a table and a view that the primary never had, even after the standby has dropped them.

Trigger: they are made on the standby with `tidemark.internal` on (schema-changes.md allows that), and any migration follows on the primary.

Cause: f8601f0e and 6403b950 then take a base with a dump of the standby's whole schema (internal/archive/archiver/byhand.go, KeepHandChanges). The later drop brings no new base until another statement.

**The test** is `test/known-bugs/T3304-a-standbys-own-object-gets-into-restores`.

A rejoin that takes a lost migration's schemas from the archive reads the same snapshot, so it can bring such an object to the old primary.
