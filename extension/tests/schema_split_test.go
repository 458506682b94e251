package extension_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Replay takes some parts out of an ALTER TABLE, and runs them afterwards.
func TestAStatementThatIsSplitGivesItsTableAwayLast(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE payments; CREATE ROLE migrator NOINHERIT IN ROLE payments; GRANT ALL ON SCHEMA s TO payments, migrator`,
		`SET LOCAL ROLE migrator; SET LOCAL tidemark.small_table_size = 0; CREATE TABLE s.parent ();
		CREATE TABLE s.a AS SELECT 1 AS id; ALTER TABLE s.a ADD currency text DEFAULT 'EUR', OWNER TO payments;
		CREATE TABLE s.b (id int CHECK (id > 0)); ALTER TABLE s.b ALTER id TYPE bigint, INHERIT s.parent, OWNER TO payments`)
	w.replicates()
}

func TestAColumnIsReplacedInAFamilyWithADefaultThatLooksUpARow(t *testing.T) {
	w := startSchemaTwins(t)
	// The standby runs the statement on emptied tables, as a restore does.
	w.replicates(`CREATE TABLE t (id int, currency text); CREATE TABLE heir () INHERITS (t); CREATE TABLE own (currency text DEFAULT 'CHF') INHERITS (t);
		INSERT INTO heir VALUES (1); INSERT INTO own VALUES (2);
		CREATE FUNCTION usual() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN ASSERT NOT (` + w.onStandby() + `); RETURN 'EUR'; END$$`)
	w.replicates("ALTER TABLE t DROP currency, ADD currency text DEFAULT usual()")
}

func TestANewColumnsCheckIsMergedWithoutValidatingAgain(t *testing.T) {
	w := startSchemaTwins(t)
	check := fmt.Sprintf("CONSTRAINT running CHECK (price > 0 AND ends > 0 AND inet_server_port() <> %d)", w.standby.Port)
	w.replicates("CREATE TABLE offers (price numeric(8, 2)); CREATE TABLE flash (ends int, " + check + ") INHERITS (offers); INSERT INTO flash VALUES (5, 1)")
	w.replicates("ALTER TABLE offers ALTER price TYPE numeric(12, 2), ADD ends int " + check)
	w.replicates("ALTER TABLE offers ALTER price TYPE numeric(14, 2), ADD IF NOT EXISTS ends int " + check)
}

func TestADefaultsSettingIsNotLeftToAParallelWorker(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t AS SELECT 1 AS id;
		CREATE FUNCTION setting(name text) RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$BEGIN RETURN current_setting('app.' || name); END$$;
		CREATE FUNCTION regions() RETURNS SETOF text LANGUAGE plpgsql STABLE AS $$BEGIN RETURN QUERY SELECT s.setting('region'); END$$;
		CREATE FUNCTION region() RETURNS text LANGUAGE sql STABLE AS $$SELECT max(r) FROM s.regions() r$$`)
	w.exec(w.app, `SET app.region = 'emea'; SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query')`)
	w.replicates(`DO 'BEGIN ALTER TABLE t ADD note text; ALTER TABLE t ADD region text DEFAULT s.region(); END'`)
	w.expect(w.reader, `SELECT count(*) FROM s.t WHERE region = 'emea'`, "1")
	w.exec(w.app, "CREATE UNLOGGED TABLE u (); ALTER TABLE u ADD region text DEFAULT s.region()")
	w.replicates()
}

func TestAPrimaryKeyWithoutAConstraintIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.refuses(w.app, "CREATE TABLE methods (LIKE pg_am INCLUDING INDEXES)")
	w.replicates("CREATE TABLE methods (LIKE pg_am INCLUDING ALL EXCLUDING INDEXES, PRIMARY KEY (oid))")
}

// A copy leaves dropped columns out, but they still count towards PostgreSQL's limit on the server that it was taken from.
func TestAColumnIsRefusedForWhichTheTwinMayHaveNoRoom(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (id int)")
	w.exec(w.admin, "SET LOCAL tidemark.internal = on; UPDATE tidemark.tables SET last_column_id = 1599")
	w.replicates("ALTER TABLE t ADD name text")
	w.fails(w.app, "ALTER TABLE t ADD mail text", "54011")

	// Columns that were dropped before the table had an identity count too.
	w.replicates("CREATE UNLOGGED TABLE u (id int, a int, b int); ALTER TABLE u DROP a, DROP b; ALTER TABLE u SET LOGGED")
	w.expect(w.admin, "SELECT last_column_id FROM tidemark.tables WHERE relid = 's.u'::regclass", "3")
}

func TestACreatorGainsNothingFromARoleThatOnlyTheStandbyHas(t *testing.T) {
	pgtest.Since(t, 16)
	w := startSchemaTwins(t)
	w.exec(w.applier, "CREATE ROLE ops IN ROLE pg_read_server_files; CREATE ROLE keeper; CREATE SCHEMA scratch AUTHORIZATION keeper; CREATE ROLE keeper_local")
	w.exec(w.admin, "ALTER ROLE app CREATEROLE")
	w.replicates("SET createrole_self_grant = 'set, inherit'; CREATE ROLE ops; CREATE ROLE keeper")
	w.expect(w.reader, `SELECT (pg_has_role('app', 'ops', 'USAGE'), pg_has_role('app', 'pg_read_server_files', 'MEMBER'),
		has_schema_privilege('app', 'scratch', 'USAGE'), pg_has_role('ops_local', 'pg_read_server_files', 'USAGE'))`, "(t,f,f,t)")
}

func TestAValueThatIsOlderThanItsTypeStopsNothing(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TYPE wrapped AS (b bytea)")
	// Only the versions of PostgreSQL that cannot read such a value refuse it.
	_, err := w.app.Exec(t.Context(), `DO $$DECLARE v wrapped := ROW('abc'); BEGIN
		COMMIT; ALTER TYPE wrapped ALTER ATTRIBUTE b TYPE text; CREATE TABLE kept (c wrapped); COMMIT; INSERT INTO kept VALUES (v); END$$`)
	w.replicates()
	w.expect(w.reader, "SELECT count(c) = 1 FROM s.kept", fmt.Sprint(err == nil))
}
