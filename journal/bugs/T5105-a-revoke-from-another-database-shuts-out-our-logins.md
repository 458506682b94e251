# T5105: A REVOKE from another database shuts out our logins (security.md:47; T4802 in another form)

**Open.** No fix has been tried. Found by a model's independent test of the fixes to SQL, copies and the Go package. The cause is from reading the code.

Harm: tidemark_lease and tidemark_peer cannot log in to the primary. The lab went on writing, apparently by the superuser's login, which real coordinators should not have. doctor warns.

Trigger: REVOKE CONNECT ON DATABASE ... FROM PUBLIC while connected to another database.

Cause: extension/src/ddl/needed_rights.c:52: tm_catalog_updated() is false there. The standby replays it and does give the rights back.

Commit: none. Broken before too; afabf6bc misses it.

**The test** is `test/known-bugs/T5105-a-revoke-from-another-database-shuts-out-our-logins`, which is expected to fail.
