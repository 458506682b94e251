package extension_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const schemaDatabase = `SELECT concat_ws(' ', datdba::regrole, datacl, shobj_description(oid, 'pg_database'),
	(SELECT setconfig FROM pg_db_role_setting WHERE setdatabase = d.oid AND setrole = 0)) FROM pg_database d WHERE datname = 'postgres'`

func TestSchemaRolesAreChangedFromAnotherDatabase(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE DATABASE other TEMPLATE template0 ENCODING 'LATIN1'")
	elsewhere := connectTo(t, w.primary.Conninfo("postgres")+" dbname=other client_encoding=UTF8")
	agree := func() {
		t.Helper()
		w.replicates()
		w.expect(w.reader, schemaRoles, w.text(w.admin, schemaRoles))
		w.expect(w.reader, schemaDatabase, w.text(w.admin, schemaDatabase))
		w.expect(w.admin, "SELECT count(*) FROM pg_shseclabel", "0")
	}

	w.exec(elsewhere, "CREATE TEXT SEARCH CONFIGURATION words (COPY = english); SET default_text_search_config = words",
		"CREATE ROLE readers; CREATE USER zoe PASSWORD 'hunter2' IN ROLE readers; ALTER ROLE zoe SET work_mem = '9MB'",
		"BEGIN; CREATE ROLE never; ROLLBACK", "DO $$BEGIN CREATE ROLE brief PASSWORD 'hunter2'; DROP ROLE brief; END$$",
		"ALTER DATABASE postgres SET lock_timeout = '1h'; GRANT CREATE ON DATABASE other, postgres TO readers; COMMENT ON DATABASE postgres IS 'x'",
		"ALTER DATABASE other SET work_mem = '5MB'; ALTER ROLE zoe IN DATABASE other RESET ALL")
	w.expect(w.app, "SELECT count(*) FROM pg_shseclabel WHERE label ~ 'SCRAM|hunter2'", "0")

	// The notes outlive a transaction that took them and rolled back, and a crash.
	w.exec(w.admin, "BEGIN; SELECT tidemark.log_role_changes(); ROLLBACK")
	w.primary.Crash()
	w.primary.Boot()
	w.app, w.admin = w.primary.Connect("app"), w.primary.Connect("postgres")
	elsewhere = connectTo(t, w.primary.Conninfo("postgres")+" dbname=other client_encoding=UTF8")
	w.expect(w.admin, "SELECT tidemark.hold_roles()", "false")
	w.exec(w.admin, "SELECT tidemark.log_role_changes()")
	w.expect(w.admin, "SELECT tidemark.hold_roles()", "true")
	agree()
	w.expect(w.reader, "SELECT count(*) FROM tidemark.history WHERE table_id = 0 AND encode(delta, 'escape') ~ 'SCRAM|hunter2'", "0")

	// A migration that needs a new role logs it first, even under a snapshot from before it.
	w.exec(w.app, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	w.exec(elsewhere, "BEGIN; CREATE ROLE writers")
	_, granted := w.blocked("CREATE TABLE u (); GRANT ALL ON u TO writers")
	w.exec(elsewhere, "COMMIT")
	pgtest.Must(t, <-granted)
	w.exec(elsewhere, "CREATE ROLE auditors; ALTER DATABASE postgres OWNER TO writers")
	w.exec(w.app, "CREATE TABLE t (); GRANT SELECT ON t TO auditors; COMMIT")
	agree()

	w.refuses(elsewhere, "CREATE ROLE zoë")
	w.refuses(elsewhere, "ALTER ROLE auditors RENAME TO checkers")
	w.refuses(elsewhere, "REASSIGN OWNED BY writers TO postgres")
	w.exec(w.admin, "REASSIGN OWNED BY writers TO postgres; DROP OWNED BY writers")
	w.exec(elsewhere, "REASSIGN OWNED BY writers TO postgres; DROP OWNED BY writers; DROP ROLE writers")
	w.exec(w.admin, "SELECT tidemark.log_role_changes()")
	agree()

	// It is fenced as any write is.
	w.fails(connectTo(t, w.standby.Conninfo("postgres")+" dbname=template1"), "ALTER ROLE app PASSWORD 'lost'", "25006")
	w.refuses(elsewhere, "BEGIN; ALTER ROLE app PASSWORD 'lost'; PREPARE TRANSACTION 'later'")
	w.exec(elsewhere, "BEGIN; ALTER ROLE app PASSWORD 'lost'")
	w.exec(w.admin, "SELECT tidemark.drain(1)")
	w.fails(elsewhere, "COMMIT", "25006")
	w.exec(elsewhere, "CREATE TABLE unfenced ()")
	w.fails(elsewhere, "ALTER ROLE app PASSWORD 'lost'", "25006")
}

func TestSchemaRowWaitsForARoleFromAnotherDatabase(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE tenants (owner regrole, rights aclitem[])`)
	elsewhere := connectTo(t, w.primary.Conninfo("postgres")+" dbname=template1")
	w.exec(elsewhere, `CREATE ROLE first`, `BEGIN; SAVEPOINT s; CREATE ROLE second; COMMIT`, `ALTER ROLE first LOGIN`)

	// No agent logs the roles here. A row that names neither does not wait for one.
	w.exec(w.app, `INSERT INTO tenants VALUES ('app', '{=r/app}')`)
	w.fails(w.app, `INSERT INTO tenants VALUES ('first')`, "55P03")
	w.fails(w.app, `INSERT INTO tenants VALUES (NULL, '{second=r/app}')`, "55P03")
	w.exec(w.admin, `SELECT tidemark.log_role_changes()`)
	w.replicates(`INSERT INTO tenants VALUES ('first', '{second=r/app}')`)
}
