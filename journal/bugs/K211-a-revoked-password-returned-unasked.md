# K211: a failover to an earlier point brought back a password or a membership unasked

State: mended. Harm: wrong rights. Mechanism: roles and secrets.

**Found by** an independent test that a model ran. It is what [U1301](U1301-a-failover-brought-back-revoked-passwords.md) left.

**How it showed.** After a `REVOKE` of a membership, or a password that was replaced by hand, `failover --point` needed no `--accept-old-passwords`, and what was revoked came back.

**Cause.** The plan looked in history for statements that begin with `ALTER` or `DROP ROLE`. `REVOKE` and `DROP OWNED` do not, and a change by hand is not in history.

**Fix.** The failover asks unless records show that no role has changed.

- The primary judges each schema change by its parse tree and by what it dropped, and adds `keeps_roles`. A change without that member counts, unless it is confined to schemas.
- A change by hand, in any database, leaves a note in a shared catalog of its server. So does a copy that takes something from a role. A note counts unless the base snapshot is newer.
- A password that is set by hand now asks for a dump, as any other change by hand does, unless the role is the server's own. Before, the archive could lack it for days. If a node cannot be asked, a dump since the sync point counts.

| Option | Verdict |
|---|---|
| Compare the live roles with the sync point's | Those are a dump and later statements, so only a restore can compute them. The command may also lack the key. |
| Ask whenever a node has lost its disk | That is the ordinary disaster, and operators would learn to pass the flag always. |
| Keep a digest of the roles on the standby | Every replay, copy, refill and rejoin would have to keep it right. |

**Cost.** The flag is needed with no loss of rights after a `GRANT` of a role, a role that is created from another database, a replaced statement, or an unconfined schema change from before format 5.

**What is left.** No record exists of a password that was set by hand under 0.4.0, of an `UPDATE` of `pg_authid`, or of a user mapping that changed during a gap in the stream.
If the node has lost its disk, so are its notes of changes from another database or by a copy.

**Tests.** `TestSchemaChangesSayWhetherTheyKeepTheRoles`, `TestSchemaRolesThatChangeUnloggedLeaveANote` and `TestConsentToOldPasswordsIsNeededUnlessRecordsShowNoChange`, which replaces the test of first words.
