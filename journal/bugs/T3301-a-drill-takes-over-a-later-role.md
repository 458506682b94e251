# T3301: a drill takes over a later role

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the fixes since 4978ca28. The cause is from reading the code.

Harm: exit 0, and another database's role on the target's server can no longer log in.

Trigger: `CREATE ROLE reporting NOLOGIN` on the primary after init. The target's server has another database, and a role of that name.

Cause: internal/initcopy/harm.go:24 looks only at Manifest.Schema.Roles, and not at the replayed SchemaChanges (adopt_role, extension/src/replay/adapt.c:665).

**The test** is `test/known-bugs/T3301-a-drill-takes-over-a-later-role`.
