package extension_test

import (
	"strings"
	"testing"
)

func TestAStatementMayNameARoleThatOnlyThePrimaryHas(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE payments (id int)")
	w.exec(w.admin, "SET tidemark.internal = on", `CREATE ROLE "Monitor" LOGIN; CREATE ROLE keeper SUPERUSER; CREATE ROLE unnamed`,
		`INSERT INTO tidemark.local_roles VALUES ('"Monitor"'), ('keeper'), ('unnamed')`, "RESET tidemark.internal")
	w.exec(w.app, `GRANT SELECT ON payments TO "Monitor"`)
	w.exec(w.admin, "SET ROLE keeper", "CREATE INDEX ON s.payments (id)", "RESET ROLE", `ALTER ROLE "Monitor" RENAME TO watcher`)
	w.ship()
	w.expect(w.reader, "SELECT has_table_privilege('watcher', 's.payments', 'SELECT')", "true")
	w.expect(w.reader, "SELECT string_agg(rolname, ' ' ORDER BY rolname) FROM pg_authid JOIN tidemark.local_roles ON role = oid WHERE NOT rolcanlogin", "keeper watcher")
}

func TestALocalRoleMayChangeTheSchemaByTheRightsOfItsGroups(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE payments (id int)")
	w.exec(w.admin, "SET tidemark.internal = on", `CREATE ROLE dba LOGIN CREATEROLE IN ROLE app`, `INSERT INTO tidemark.local_roles VALUES ('dba')`, "RESET tidemark.internal")
	w.exec(w.admin, "SET ROLE dba", "ALTER TABLE s.payments ADD note text", "CREATE ROLE clerk", "RESET ROLE")
	w.ship()
	w.expect(w.reader, "SELECT count(note) FROM s.payments", "0")
	w.expect(w.reader, "SELECT count(*) FROM pg_roles WHERE rolname IN ('dba', 'clerk') AND NOT rolcanlogin", "2")
}

func TestALocalRoleThatIsInUseOnTheStandbyIsOnlyLentItsRights(t *testing.T) {
	const rights = `
		SELECT (SELECT string_agg(concat_ws(' ', rolname, rolsuper, rolinherit, rolcreaterole), ', ' ORDER BY rolname) FROM pg_authid WHERE rolname <> 'clerk') ||
		       (SELECT string_agg(concat_ws(' ', roleid::regrole, member::regrole, admin_option), ', ' ORDER BY roleid, member)
		        FROM pg_auth_members WHERE 'clerk' NOT IN (member::regrole::text, roleid::regrole::text))`
	// From 16 on, a role's creator becomes its member.
	const clerks = `SELECT array_agg((member::regrole, grantor::regrole, admin_option)) FROM pg_auth_members WHERE roleid = 'clerk'::regrole`
	for name, role := range map[string]struct{ primary, standby string }{
		"a login":            {"CREATE ROLE dba LOGIN CREATEROLE IN ROLE app", "CREATE ROLE dba LOGIN"},
		"one with NOINHERIT": {"CREATE ROLE dba LOGIN CREATEROLE IN ROLE app", "CREATE ROLE dba LOGIN NOINHERIT IN ROLE app"},
		"a group of logins":  {"CREATE ROLE dba CREATEROLE IN ROLE app", "CREATE ROLE dba; CREATE ROLE alice LOGIN IN ROLE dba"},
	} {
		t.Run(name, func(t *testing.T) {
			w := startSchemaTwins(t)
			w.replicates("CREATE TABLE payments (id int); GRANT SELECT, INSERT ON payments TO PUBLIC")
			w.exec(w.admin, "SET tidemark.internal = on", role.primary, w.since(16, "GRANT app TO dba WITH ADMIN OPTION"),
				"INSERT INTO tidemark.local_roles VALUES ('dba')", "RESET tidemark.internal")
			w.exec(w.applier, role.standby, "INSERT INTO tidemark.local_roles VALUES ('dba')")
			before := w.text(w.reader, rights)

			// Without the owner's rights, the REVOKE would do nothing and give only a warning.
			w.exec(w.admin, "SET ROLE dba", "REVOKE INSERT ON s.payments FROM PUBLIC", "ALTER TABLE s.payments ADD note text", "CREATE ROLE clerk IN ROLE app", "RESET ROLE")
			w.ship()
			w.expect(w.reader, "SELECT count(note) FROM s.payments", "0")
			w.expect(w.reader, "SELECT has_table_privilege('public', 's.payments', 'INSERT')", "false")
			w.expect(w.reader, "SELECT pg_has_role('clerk', 'app', 'MEMBER')", "true")
			w.expect(w.reader, clerks, w.text(w.admin, clerks))
			w.expect(w.reader, rights, before)
		})
	}
}

func TestALoanOfRightsLeavesTheMembershipsThatTheStatementGrants(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE ROLE clerk", "SET tidemark.internal = on", "CREATE ROLE dba LOGIN; GRANT app TO dba WITH ADMIN OPTION",
		"INSERT INTO tidemark.local_roles VALUES ('dba')", "RESET tidemark.internal")
	w.exec(w.applier, "CREATE ROLE dba LOGIN", "INSERT INTO tidemark.local_roles VALUES ('dba')")
	w.exec(w.admin, "SET ROLE dba", "GRANT app TO clerk", "RESET ROLE")
	w.ship()
	w.expect(w.reader, "SELECT string_agg(member::regrole::text, ' ') FROM pg_auth_members WHERE roleid = 'app'::regrole", "clerk")
}

func TestALocalRoleGrantsAsTheSameGrantorOnBothSides(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE payments (id int)")
	w.exec(w.admin, "CREATE ROLE deputy; CREATE ROLE owner; CREATE ROLE owners IN ROLE owner; CREATE ROLE clerk",
		"ALTER TABLE s.payments OWNER TO owner", "GRANT USAGE ON SCHEMA s TO PUBLIC",
		"GRANT ALL ON s.payments TO deputy WITH GRANT OPTION", "GRANT SELECT, INSERT ON s.payments TO clerk")
	w.ship()
	const listed = "INSERT INTO tidemark.local_roles VALUES ('chief'), ('dba')"
	w.exec(w.admin, "SET tidemark.internal = on", "CREATE ROLE chief SUPERUSER; CREATE ROLE dba IN ROLE owners, deputy", listed, "RESET tidemark.internal")
	w.exec(w.applier, "CREATE ROLE chief LOGIN CREATEROLE; CREATE ROLE dba LOGIN", listed)
	const privileges = "SELECT relacl FROM pg_class WHERE relname = 'payments'"

	// A superuser acts as the owner.
	w.exec(w.admin, "SET ROLE chief", "/* first */ REVOKE INSERT ON s.payments FROM clerk", "GRANT UPDATE ON s.payments TO clerk", "GRANT chief TO clerk", "RESET ROLE")
	w.ship()
	w.expect(w.reader, privileges, w.text(w.admin, privileges))
	w.expect(w.reader, "SELECT rolsuper FROM pg_roles WHERE rolname = 'chief'", "false")

	// A grant option on another table raises no doubt.
	w.exec(w.admin, "CREATE TABLE s.refunds (id int)", "ALTER TABLE s.refunds OWNER TO owner", "SET ROLE dba", "GRANT DELETE ON s.refunds TO clerk", "RESET ROLE")
	w.ship()
	w.expect(w.reader, "SELECT has_table_privilege('clerk', 's.refunds', 'DELETE')", "true")

	// Either group could be the grantor, so the standby waits for the operator.
	w.exec(w.admin, "SET ROLE dba", "GRANT DELETE ON s.payments TO clerk", "RESET ROLE")
	w.read()
	if err := w.prepare(); err == nil || !strings.Contains(err.Error(), "as which of its groups") {
		t.Fatalf("the standby gave %v", err)
	}
	w.exec(w.applier, "GRANT owners, deputy TO dba")
	w.ship()
	w.expect(w.reader, privileges, w.text(w.admin, privileges))
}

func TestAReplayedDropTakesNoValuesOfTheStandbysOwn(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE DOMAIN amount AS numeric")
	w.exec(w.applier, "CREATE SCHEMA scratch; CREATE TABLE scratch.filings (id int, amount s.amount); INSERT INTO scratch.filings VALUES (1, 10)",
		"CREATE VIEW scratch.report AS SELECT NULL::s.amount")
	w.exec(w.app, "DROP DOMAIN amount")
	w.read()
	if err := w.prepare(); err == nil || !strings.Contains(err.Error(), "scratch.filings") {
		t.Fatalf("the standby gave %v", err)
	}
	w.exec(w.applier, "ALTER TABLE scratch.filings ALTER amount TYPE numeric")
	w.ship()
	w.expect(w.reader, "SELECT amount FROM scratch.filings", "10")
}

func TestAReplayedDropTakesNoRowsOfALocalMaterializedView(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE payments (id int)")
	w.exec(w.applier, "CREATE SCHEMA scratch; CREATE MATERIALIZED VIEW scratch.year_end AS SELECT count(*) FROM s.payments")
	w.exec(w.app, "DROP TABLE payments")
	w.read()
	if err := w.prepare(); err == nil || !strings.Contains(err.Error(), "scratch.year_end") {
		t.Fatalf("the standby gave %v", err)
	}
	w.exec(w.applier, "DROP MATERIALIZED VIEW scratch.year_end")
	w.ship()
}

// History keeps the replacement, so a restore depends on this too.
func TestAReplacementKeepsTheLocalRolesOfItsStatement(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE payments (id int)")
	w.exec(w.admin, "SET tidemark.internal = on", "CREATE ROLE dba IN ROLE app", "INSERT INTO tidemark.local_roles VALUES ('dba')", "RESET tidemark.internal")
	w.exec(w.admin, "SET ROLE dba", "COMMENT ON TABLE s.payments IS 'first'", "RESET ROLE")
	w.read()
	w.exec(w.applier, `INSERT INTO tidemark.failed_changes (id, commit_ts, role, statements, replacement)
		VALUES ('failed', 1, 'dba', '{}', ARRAY['COMMENT ON TABLE s.payments IS ''second'''])`)
	if _, err := w.applier.Exec(t.Context(), "SELECT tidemark.apply_replacement($1, $2, 0, $3, 'failed')", w.term, w.u+1, w.pending[0].Schema); err != nil {
		t.Fatal(schemaErrorText(err))
	}
	w.expect(w.reader, "SELECT obj_description('s.payments'::regclass, 'pg_class')", "second")
}

// A restore makes the roles that the record in history lists, and its target has no others.
func TestAReplacementListsTheStandbysOwnRolesThatItNames(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE payments (id int)")
	w.exec(w.admin, "COMMENT ON TABLE s.payments IS 'first'")
	w.read()
	w.exec(w.applier, "CREATE ROLE fixer LOGIN IN ROLE app", "CREATE ROLE watcher", "INSERT INTO tidemark.local_roles VALUES ('fixer'), ('watcher')",
		`INSERT INTO tidemark.failed_changes (id, commit_ts, role, statements, replaced_as, replacement)
		 VALUES ('failed', 1, 'app', '{}', 'fixer', ARRAY['GRANT SELECT ON s.payments TO watcher'])`)
	if _, err := w.applier.Exec(t.Context(), "SELECT tidemark.apply_replacement($1, $2, 0, $3, 'failed')", w.term, w.u+1, w.pending[0].Schema); err != nil {
		t.Fatal(schemaErrorText(err))
	}
	for _, role := range []string{"fixer", "watcher"} {
		w.expect(w.applier, `SELECT count(*) FROM tidemark.history WHERE table_id = 0 AND position('"name": "`+role+`"' IN delta) > 0`, "1")
	}
}
