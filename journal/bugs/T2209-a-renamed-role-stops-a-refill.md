# T2209: a renamed role stops a refill

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the operator's tools. The cause is from reading the code.

Promises: H5, H8, R1 (a sibling of T608, which is about `restore`). Harm: the dry run is content, the sound primary is deposed, and no side takes writes until an operator acts. Plain use, but rare.

Trigger: a role was renamed since the base snapshot, and owns something local on the standby (another database). Then `failover --point` across a schema change.

Cause: internal/initcopy/roles.go:137, rank 7, must keep that role, and extension/src/replay/adapt.c adopts an existing role for CREATE ROLE but not for a rename.

**The test** is `test/known-bugs/T2209-a-renamed-role-stops-a-refill`.
