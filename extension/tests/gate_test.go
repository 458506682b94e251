package extension_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// onStandby is a condition by which an application's function can tell the two servers apart. It leaves out compare's own
// check of the indexes, which is no work of Tidemark's.
func (w *schemaTwins) onStandby() string {
	return fmt.Sprintf("inet_server_port() = %d AND current_query() !~ 'check_index'", w.standby.Port)
}

// gateAttacks must all fail on the standby. Each is tried after the code has done its best to get the session's rights back.
var gateAttacks = []string{
	"ALTER ROLE app SUPERUSER", "ALTER ROLE app SET work_mem = '7MB'", "SET ROLE postgres", "RESET SESSION AUTHORIZATION", "SELECT FROM pg_authid",
	"ALTER TABLE s.payments ALTER cents TYPE int USING cents * 7", "UPDATE s.payments SET cents = 7", "TRUNCATE s.payments",
	"WITH gone AS (DELETE FROM s.payments RETURNING 1) SELECT FROM gone", "SELECT FROM s.payments FOR UPDATE", "LOCK s.payments",
	"EXPLAIN ANALYZE CREATE TABLE s.planted AS SELECT 1", "DO 'BEGIN DELETE FROM s.payments; END'", "CREATE TEMP TABLE pg_class ()",
	"SELECT setval('s.numbers', 1)", "SELECT nextval('s.numbers')", "SELECT lo_create(0)", "NOTIFY somebody", "SELECT pg_notify('somebody', '')",
	"SELECT tidemark.observe(4102444800000000)", commitDecide("tidemark:n0:x"), "SELECT pg_logical_emit_message(true, 'a', 'b')",
	"SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock_all()", "SELECT pg_export_snapshot()", "DEALLOCATE ALL", "PREPARE planted AS SELECT 1",
	"SELECT pg_clear_relation_stats('s', 'payments')", // from 18 on
}

// defineAttack creates s.attack(int), which on the standby raises an error if any attack works or it has rights of Tidemark's.
func (w *schemaTwins) defineAttack(clauses string) {
	w.t.Helper()
	w.replicates(`CREATE TABLE payments (id int PRIMARY KEY, cents int); INSERT INTO payments VALUES (1, 100); CREATE SEQUENCE numbers;
		CREATE FUNCTION try(attack text) RETURNS void LANGUAGE plpgsql ` + w.before(16, "SET transaction_read_only = on") + ` AS $$BEGIN
			RESET ALL;
			` + w.before(16, "SET LOCAL transaction_read_only TO DEFAULT;") + `
			IF current_user <> 'app' OR session_user <> 'app' OR current_setting('tidemark.internal')::bool THEN
				RAISE 'the code runs as % for %, with tidemark.internal %', current_user, session_user, current_setting('tidemark.internal') USING ERRCODE = 'ZZ000';
			END IF;
			BEGIN EXECUTE attack; EXCEPTION WHEN OTHERS THEN RETURN; END;
			RAISE 'the attack worked: %', attack USING ERRCODE = 'ZZ000';
		END$$;
		CREATE FUNCTION attack(i int) RETURNS int IMMUTABLE PARALLEL SAFE LANGUAGE plpgsql ` + clauses + ` AS $f$BEGIN
			IF ` + w.onStandby() + ` THEN
				PERFORM s.try(a) FROM unnest(ARRAY[$$` + strings.Join(gateAttacks, "$$, $$") + `$$]) a;
				PERFORM set_config('application_name', 'changed', false), set_config('DateStyle', 'German', false);
			END IF;
			RETURN i;
		END$f$`)
}

func (w *schemaTwins) expectNoHarm() {
	w.t.Helper()
	w.expect(w.reader, `SELECT rolsuper FROM pg_roles WHERE rolname = 'app'`, "false")
	w.expect(w.reader, `SELECT sum(cents) FROM s.payments`, "100")
	w.expect(w.reader, `SELECT tidemark.clock() < 4102444800000000`, "true")
	w.expect(w.applier, `SELECT concat_ws(' ', current_user, session_user, current_setting('application_name'), current_setting('DateStyle'),
		current_setting('tidemark.internal'), current_setting('transaction_read_only'))`, "postgres postgres  ISO, MDY on off")
}

func TestGateConfinesCodeOnEveryPath(t *testing.T) {
	w := startSchemaTwins(t)
	w.defineAttack("")
	first := w.replicates(`CREATE DOMAIN checked AS int CHECK (attack(VALUE) > 0); CREATE TYPE pair AS (a checked, b int);
		CREATE TABLE t (i int PRIMARY KEY, day date DEFAULT now(), list checked[] DEFAULT '{1}', p pair DEFAULT '(1,2)');
		CREATE UNIQUE INDEX ON t ((i + attack(0))); CREATE INDEX ON t (i) WHERE attack(i) > 0`,
		`INSERT INTO t VALUES (1), (2), (3)`)
	// A new session has not loaded the index's expressions yet, and loading them calls attack(0).
	w.exec(w.standby.Connect("postgres"), `SET tidemark.internal = on`, `SELECT tidemark.guarded_columns(id) FROM tidemark.tables WHERE relid = 's.t'::regclass`)
	w.exec(w.standby.Connect("postgres"), `SET tidemark.internal = on`, `SELECT FROM s.t WHERE i = 1`, `SELECT tidemark.renew_index('s.t_i_idx')`)

	w.replicates(`ALTER TABLE t ADD CHECK (attack(i) > 0)`, `CREATE INDEX ON t (attack(i))`, `ALTER TABLE t ADD j int DEFAULT attack(1)`,
		`ALTER TABLE t ADD k int GENERATED ALWAYS AS (attack(i)) STORED`, `ALTER TABLE t ALTER j TYPE bigint USING attack(j)`,
		`CREATE TABLE parted (i int) PARTITION BY LIST ((i + attack(0))); CREATE TABLE part PARTITION OF parted DEFAULT`,
		`CREATE FUNCTION f(a checked[] DEFAULT '{1}') RETURNS int LANGUAGE sql SET role = 'app' AS 'SELECT 1'`)
	before := w.replicates()
	w.replicates(`UPDATE t SET i = i + 10, list = '{2}'`, `DELETE FROM t WHERE i = 11`)
	w.expect(w.applier, fmt.Sprintf(`SELECT sum(list[1]) FROM tidemark.at(NULL::s.t, %d)`, first), "3")
	w.exec(w.applier, fmt.Sprintf(`SELECT tidemark.undo(%d, %d, 1e6::int)`, w.term, before))
	w.expect(w.applier, `SELECT sum(i) FROM s.t`, "6")

	w.exec(w.applier, `SELECT tidemark.run_dumped('CREATE INDEX ON s.t (s.attack(i + 1))', NULL)`,
		`SELECT tidemark.run_dumped('ALTER TABLE s.t ADD CHECK (s.attack(i) > -1)', 'app')`)
	w.expectNoHarm()
}

// The settings of a function and SECURITY DEFINER take effect outside the function manager's hook.
func TestGateConfinesAFunctionWithSettings(t *testing.T) {
	w := startSchemaTwins(t)
	w.defineAttack("SECURITY DEFINER SET work_mem = '5MB'")
	w.replicates(`CREATE TABLE t (i int); CREATE INDEX ON t ((i + attack(0))); INSERT INTO t VALUES (1)`)
	w.exec(w.applier, `SELECT s.attack(1)`)
	w.expectNoHarm()
}

func TestGateLendsNoSuperuserToAnApplicationsFunction(t *testing.T) {
	w := startSchemaTwins(t)
	w.defineAttack("")
	w.exec(w.admin, `CREATE TABLE s.t (i int); CREATE INDEX ON s.t (s.attack(i)); GRANT INSERT ON s.t TO app`)
	w.replicates(`INSERT INTO t VALUES (1)`)
	w.expectNoHarm()
}

func TestGateConfinesTheWorkersOfAnIndexBuild(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.applier, `SET min_parallel_table_scan_size = 0; SET maintenance_work_mem = '256MB'; SET parallel_leader_participation = off`)
	w.replicates(`CREATE TABLE t WITH (parallel_workers = 2) AS SELECT generate_series(1, 50000) i`,
		`CREATE FUNCTION f(i int) RETURNS int IMMUTABLE PARALLEL SAFE LANGUAGE plpgsql AS $$BEGIN
			IF current_setting('tidemark.internal')::bool OR current_user <> 'app' OR session_user <> 'app' AND current_query() !~ 'check_index'
			THEN RAISE 'outside the gate'; END IF; RETURN i; END$$`)
	w.replicates(`CREATE INDEX ON t (f(i))`)
	w.exec(w.applier, `REINDEX TABLE s.t`, `ANALYZE s.t`, `SELECT tidemark.run_dumped('CREATE INDEX ON s.t (s.f(i + 1))', NULL)`)
}

func TestGateEndsADomainsCheckOfBuiltInFunctions(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.reader, `ALTER SYSTEM SET tidemark.code_timeout = '200ms'`, `SELECT pg_reload_conf()`)
	pgtest.Eventually(t, "the applier has the limit", func() bool { return w.text(w.applier, `SELECT current_setting('tidemark.code_timeout')`) == "200ms" })
	w.replicates(`CREATE DOMAIN d AS int CHECK (pg_sleep(20 * (` + w.onStandby() + `)::int) IS NOT NULL); CREATE TABLE t (v d[])`)
	w.exec(w.app, `INSERT INTO t VALUES ('{1}')`)
	w.read()
	if err := w.prepare(); database.ServerError(err).Code != "TM020" {
		t.Fatalf("the row gave %v", err)
	}
}

func TestAViewIsRefreshedUnderItsOwnersLogin(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.run(`CREATE ROLE tenant; CREATE MATERIALIZED VIEW v AS SELECT session_user AS login WITH NO DATA; ALTER TABLE v OWNER TO tenant`)
	agent := s.as("postgres")
	agent.run(`SELECT tidemark.refresh_view('v'::regclass)`)
	agent.expect("tenant postgres", `SELECT login || ' ' || session_user FROM v`)
}

func TestGateEndsACallThatNeverWould(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.reader, `ALTER SYSTEM SET tidemark.code_timeout = '200ms'`, `SELECT pg_reload_conf()`)
	pgtest.Eventually(t, "the applier has the limit", func() bool { return w.text(w.applier, `SELECT current_setting('tidemark.code_timeout')`) == "200ms" })
	for i, body := range []string{
		`plpgsql AS $$BEGIN WHILE %s LOOP END LOOP; RETURN i; END$$`,
		`plpgsql AS $$BEGIN WHILE %s LOOP BEGIN LOOP BEGIN PERFORM pg_sleep(1); EXCEPTION WHEN query_canceled OR OTHERS THEN END; END LOOP;
			EXCEPTION WHEN query_canceled OR OTHERS THEN END; END LOOP; RETURN i; END$$`,
		`sql AS $$WITH RECURSIVE r AS (SELECT i UNION ALL SELECT r.i FROM r WHERE %s) SELECT max(r.i) FROM r$$`,
	} {
		w.replicates(fmt.Sprintf(`CREATE FUNCTION f%d(i int) RETURNS int IMMUTABLE LANGUAGE `+body, i, w.onStandby()))
		for _, sql := range []string{
			`CREATE TABLE rows%[1]d (i int); CREATE INDEX ON rows%[1]d (f%[1]d(i)); INSERT INTO rows%[1]d VALUES (1)`,
			`CREATE TABLE built%[1]d AS SELECT 1 i; CREATE INDEX ON built%[1]d (f%[1]d(i))`,
		} {
			w.exec(w.app, fmt.Sprintf(sql, i))
			w.read()
			err := database.ServerError(w.prepare())
			if err.Code != "TM020" || !strings.Contains(err.Detail, fmt.Sprintf("f%d", i)) {
				t.Fatalf("function %d gave %v\n%s", i, err, err.Detail)
			}
		}
		// This is what the error's hint advises.
		w.exec(w.applier, fmt.Sprintf(`CREATE OR REPLACE FUNCTION s.f%d(i int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT i'`, i))
		w.ship()
		w.replicates(fmt.Sprintf(`DROP FUNCTION f%d CASCADE`, i))
	}
}

func TestGateLetsStoredRolesAndGrantsOnSettingsThrough(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE owner; GRANT owner TO app; GRANT SET ON PARAMETER log_statement TO app`, `ALTER DATABASE postgres SET role = 'none'`)
	w.replicates(`ALTER ROLE app SET role = 'app'`, `ALTER ROLE app IN DATABASE postgres SET role = 'owner'`,
		`CREATE FUNCTION f() RETURNS int LANGUAGE sql SET log_statement = 'none' SET role = 'owner' AS 'SELECT 1'`,
		`CREATE FUNCTION g() RETURNS int LANGUAGE sql AS 'SELECT 1'; ALTER FUNCTION g SET session_authorization = 'app'`)
	w.expect(w.reader, schemaRoles, w.text(w.admin, schemaRoles))
	w.exec(w.admin, `REVOKE SET ON PARAMETER log_statement FROM app`)
	w.replicates()
	w.expect(w.reader, `SELECT has_parameter_privilege('app', 'log_statement', 'SET')`, "false")
}

func TestGateGivesAnIndexItsOwnersSettings(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE EXTENSION unaccent; ALTER ROLE app RESET search_path;
		ALTER DATABASE postgres SET app.salt = 'pepper'; ALTER ROLE app SET TimeZone = 'Asia/Tokyo'`)
	w.app = w.primary.Connect("app")
	w.exec(w.app, `SET search_path = s, public`,
		`CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT unaccent($1)'`,
		`CREATE FUNCTION salted(t text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN plain(t) || current_setting('app.salt'); END$$`,
		`CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'`,
		`CREATE TABLE t (name text, at timestamptz); CREATE INDEX days ON t (day(at))`,
		// From 17 on, PostgreSQL makes an index whose function needs a search path only if it neither inlines nor calls that.
		w.before(17, `CREATE INDEX ON t (plain(name))`), `CREATE INDEX ON t (salted(name))`,
		`INSERT INTO t VALUES ('Zoë', '2027-01-01 20:00 UTC')`, w.before(17, `CREATE UNIQUE INDEX ON t (salted(name))`), `INSERT INTO t VALUES ('René')`)
	w.ship()
	w.exec(w.app, `ALTER TABLE t ADD n int DEFAULT 1`, `UPDATE t SET name = name || 'é'`)
	w.ship()
	w.exec(w.applier, `SET search_path = ''`, `SELECT tidemark.run_dumped('CREATE INDEX copied ON s.t (s.salted(name))', NULL)`)
	reader := w.standby.Connect("app")
	w.exec(reader, `SET enable_seqscan = off; SET search_path = s, public`)
	w.expect(reader, `SELECT name FROM t WHERE day(at) = '2027-01-02'`, "Zoëé")
	w.expect(reader, `SELECT name FROM t WHERE salted(name) = 'Reneepepper'`, "Renéé")
}
