package extension_test

import "testing"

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
