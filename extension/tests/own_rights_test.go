package extension_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestOurLoginsKeepWhatPublicLoses(t *testing.T) {
	w := startSchemaTwins(t)
	const notes = `SELECT count(*) FROM tidemark.hand_changes`
	before := w.text(w.admin, notes)
	w.exec(w.admin, `CREATE ROLE tidemark_lease LOGIN`, `REVOKE ALL ON ALL FUNCTIONS IN SCHEMA tidemark FROM PUBLIC`,
		`REVOKE ALL ON SCHEMA tidemark FROM PUBLIC, tidemark_lease`, `CREATE ROLE tidemark_peer LOGIN`, `REVOKE ALL ON DATABASE postgres FROM PUBLIC`)
	w.exec(w.app, `CREATE TABLE later (id serial PRIMARY KEY)`, `INSERT INTO later DEFAULT VALUES`)
	w.ship()
	for _, s := range []*pgtest.Server{w.primary, w.standby} {
		commitExpect(t, s.Connect(database.LeaseLogin), `SELECT tidemark.lease_sees_agent('')`, "f", `SELECT tidemark.begin_lease()`, "42501")
		commitExpect(t, s.Connect(database.PeerLogin), `SELECT count(*) FROM tidemark.peer_digests('{}')`, "0")
		commitExpect(t, s.Connect(pgserver.Superuser), `SELECT has_function_privilege('app', 'tidemark.admit'::regproc, 'EXECUTE')`, "t",
			`SELECT has_schema_privilege('app', 'tidemark', 'USAGE') OR has_function_privilege('app', 'tidemark.clock()', 'EXECUTE')`, "f")
	}
	w.expect(w.admin, notes, before)
}

func TestOurLoginsHaveTheirFunctionsWhateverTheDefaultPrivilegesAre(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`SET tidemark.internal = on; DROP EXTENSION tidemark`)
	s.Exec(`SET tidemark.internal = on; CREATE ROLE tidemark_lease LOGIN; ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC; CREATE EXTENSION tidemark`)
	commitExpect(t, s.Connect(database.LeaseLogin), `SELECT tidemark.lease_sees_agent('')`, "f")
}

// Format 2 left each twin with its own privileges on our objects, and only one of them has a given table of rows that are set aside.
func TestAGrantPassesOverWhatTheStandbyCannotGrantOfOurs(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE lead`, `CREATE TABLE public.t (id int PRIMARY KEY)`,
		`GRANT EXECUTE ON FUNCTION tidemark.tables_at TO lead WITH GRANT OPTION`, `GRANT SELECT (side) ON tidemark.node TO lead WITH GRANT OPTION`,
		`SET tidemark.internal = on`, `CREATE TABLE tidemark.set_aside_7 ()`,
		`GRANT EXECUTE ON FUNCTION tidemark.rows_at TO lead WITH GRANT OPTION`, `GRANT SELECT ON ALL TABLES IN SCHEMA tidemark TO lead WITH GRANT OPTION`,
		`RESET tidemark.internal`, `GRANT SELECT ON tidemark.set_aside_7, public.t TO app`,
		`SET ROLE lead`, `SET search_path = tidemark`, `GRANT EXECUTE ON FUNCTION rows_at, tables_at TO app`, `GRANT SELECT ON set_aside_7 TO app`,
		`GRANT SELECT (side, reign) ON node TO app`, `GRANT SELECT ON ALL TABLES IN SCHEMA tidemark TO app`, `RESET ROLE`, `RESET search_path`)
	w.ship()
	const rights = `SELECT (has_table_privilege('app', 'public.t', 'SELECT'),
		has_function_privilege('app', 'tidemark.tables_at'::regproc, 'EXECUTE'), has_function_privilege('app', 'tidemark.rows_at'::regproc, 'EXECUTE'),
		has_column_privilege('app', 'tidemark.node', 'side', 'SELECT'), has_column_privilege('app', 'tidemark.node', 'reign', 'SELECT'))`
	w.expect(w.reader, rights, "(t,t,f,t,f)")

	w.exec(w.applier, `GRANT EXECUTE ON FUNCTION tidemark.images_at TO lead WITH GRANT OPTION`,
		`SET ROLE lead`, `GRANT EXECUTE ON FUNCTION tidemark.images_at TO app`, `RESET ROLE`)
	w.exec(w.admin, `REVOKE ALL ON FUNCTION tidemark.images_at FROM lead`)
	w.ship()
	w.expect(w.reader, `SELECT has_function_privilege('app', 'tidemark.images_at'::regproc, 'EXECUTE')::int`, "0")
}

// The update's script takes from a role all that default privileges may have given it.
func TestAnUpdateKeepsEachGrantOnOurObjectsAsItWas(t *testing.T) {
	t.Parallel()
	admin := pgtest.Start(t).Connect(pgserver.Superuser)
	const grants = `SELECT string_agg(item::text, ' ' ORDER BY item::text COLLATE "C") FROM (
		SELECT proacl FROM pg_proc UNION ALL SELECT relacl FROM pg_class UNION ALL SELECT attacl FROM pg_attribute UNION ALL SELECT nspacl FROM pg_namespace
		) o (acl), unnest(acl) item WHERE item::text ~ '^(lead|helper|reader)='`
	const want = "helper=X/lead lead=X*/postgres reader=U/postgres reader=r/postgres"
	commitExpect(t, admin, `SET tidemark.internal = on`, "", `DROP EXTENSION tidemark`, "", `CREATE EXTENSION tidemark VERSION '4.0'`, "", `
		CREATE ROLE lead; CREATE ROLE helper; CREATE ROLE reader;
		GRANT EXECUTE ON FUNCTION tidemark.rows_at TO lead WITH GRANT OPTION; SET ROLE lead; GRANT EXECUTE ON FUNCTION tidemark.rows_at TO helper; RESET ROLE;
		ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reader; ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO reader;
		GRANT USAGE ON SCHEMA tidemark TO reader; GRANT SELECT (side) ON tidemark.node TO reader, pg_monitor`, "", grants, want)
	pgtest.Must(t, database.UpdateExtension(t.Context(), admin))
	commitExpect(t, admin, grants, want,
		`SELECT count(*) FROM pg_init_privs, aclexplode(initprivs) WHERE privtype = 'e' AND grantee NOT IN (0, grantor)`, "0")
}

func TestAGrantOfAtIsEnoughToReadAtASyncPoint(t *testing.T) {
	t.Parallel()
	s := rowsStartAccounts(t)
	s.run(`CREATE ROLE reader LOGIN; GRANT SELECT ON accounts TO reader;
		REVOKE ALL ON ALL FUNCTIONS IN SCHEMA tidemark FROM PUBLIC; GRANT EXECUTE ON FUNCTION tidemark.at TO reader`)
	s.as("reader").expect("0", `SELECT balance FROM tidemark.at(NULL::accounts, 11) WHERE id = 5`)
	s.run(`PREPARE past AS SELECT balance FROM tidemark.at(NULL::accounts, 11) WHERE id = 5; EXECUTE past; SET ROLE reader; EXECUTE past; RESET ROLE`)
}

func TestOurLoginsOutlastARevokeFromAnotherDatabase(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE tidemark_lease LOGIN`, `CREATE ROLE tidemark_peer LOGIN`, `CREATE DATABASE other`)
	w.exec(connectTo(t, w.primary.Conninfo("postgres")+" dbname=other"), `REVOKE CONNECT ON DATABASE other, postgres FROM PUBLIC`)
	w.exec(w.admin, `SELECT tidemark.log_role_changes()`)
	w.replicates()
	const connects = `SELECT string_agg(datname || ':' || role, ' ' ORDER BY role) FROM pg_database, unnest('{app,tidemark_lease,tidemark_peer}'::name[]) role
		WHERE datname IN ('postgres', 'other') AND has_database_privilege(role, oid, 'CONNECT')`
	w.expect(w.admin, connects, "postgres:tidemark_lease postgres:tidemark_peer")
	w.expect(w.reader, connects, "postgres:tidemark_lease postgres:tidemark_peer")
}
