package extension_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// These tests cover what PostgreSQL's own standby takes, and so Tidemark must too.

func TestSchemaUnloggedRelationsExistOnBothSides(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(
		"CREATE TABLE t (id serial PRIMARY KEY, note text); INSERT INTO t (note) VALUES ('a'), ('b')",
		"CREATE UNLOGGED TABLE leader (id serial PRIMARY KEY, t int REFERENCES t); INSERT INTO leader (t) VALUES (1)",
		"CREATE UNLOGGED SEQUENCE tickets; SELECT random() INTO UNLOGGED drawn; CREATE VIEW leaders AS TABLE leader",
		"ALTER TABLE leader ADD since timestamptz NOT NULL DEFAULT now(); CREATE INDEX ON leader (since); TRUNCATE drawn",
		"CREATE TABLE p (i int) PARTITION BY LIST (i); CREATE UNLOGGED TABLE p1 PARTITION OF p DEFAULT; INSERT INTO p VALUES (1)")
	w.expect(w.reader, "SELECT (SELECT count(*) FROM s.leader) + (SELECT count(*) FROM s.p)", "0")
	w.logs("UPDATE leader SET t = 2", 0, 0)
	w.exec(w.app, "ALTER TABLE p ADD PRIMARY KEY (i); CREATE UNLOGGED TABLE beside (i int REFERENCES p)")
	w.refuses(w.app, "ALTER TABLE t ADD FOREIGN KEY (id) REFERENCES p NOT VALID")

	w.replicates("ALTER TABLE leader SET LOGGED; ALTER SEQUENCE tickets SET LOGGED; UPDATE leader SET t = 1")
	w.expect(w.reader, "SELECT t FROM s.leader", "1")
	w.replicates("ALTER TABLE leader SET UNLOGGED; ALTER TABLE t SET UNLOGGED; ALTER SEQUENCE tickets SET UNLOGGED", "INSERT INTO t (note) VALUES ('c')")
	w.expect(w.reader, "SELECT count(*) FROM s.t", "0")
	w.replicates("ALTER TABLE t SET LOGGED; ALTER TABLE t SET LOGGED; ALTER TABLE leader SET UNLOGGED; DELETE FROM t WHERE id = 2",
		"BEGIN; ALTER TABLE t SET UNLOGGED, ADD n int DEFAULT 1; INSERT INTO t (note) VALUES ('d'); ALTER TABLE t SET LOGGED; COMMIT")
	w.expect(w.reader, "SELECT string_agg(note, '' ORDER BY note) FROM s.t", "acd")
	w.replicates("DROP TABLE leader, t, p, drawn CASCADE")
}

func TestSchemaObjectsMayUseTheInformationSchema(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(
		"CREATE VIEW my_columns AS SELECT table_name, column_name FROM information_schema.columns",
		"CREATE TABLE my_tables AS SELECT table_name FROM information_schema.tables; CREATE TABLE alike (LIKE information_schema.schemata)",
		"CREATE FUNCTION f(information_schema.tables.table_name%TYPE) RETURNS bigint RETURN (SELECT count(*) FROM information_schema.views)")
	w.exec(w.admin, "CREATE VIEW information_schema.homemade AS SELECT 1")
	w.refuses(w.admin, "CREATE VIEW s.v AS TABLE information_schema.homemade")
}

func TestSchemaUserMappingsReachTheStandby(t *testing.T) {
	const mappings = "SELECT string_agg(concat_ws(' ', usename, srvname, umoptions), ', ' ORDER BY usename) FROM pg_user_mappings"
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE EXTENSION postgres_fdw; CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw; GRANT USAGE ON FOREIGN SERVER far TO app",
		"CREATE USER MAPPING FOR PUBLIC SERVER far OPTIONS (user 'guest', password_required 'false')")
	w.exec(w.app, "CREATE USER MAPPING FOR CURRENT_USER SERVER far OPTIONS (user 'it''s me', password 'hunter2')",
		"CREATE USER MAPPING IF NOT EXISTS FOR app SERVER far OPTIONS (password 'hunter2')")
	w.replicates()
	w.expect(w.reader, mappings, w.text(w.admin, mappings))

	// A restore has the mapping without its password, and must still follow a change of that.
	w.exec(w.applier, "ALTER USER MAPPING FOR app SERVER far OPTIONS (DROP password)")
	w.exec(w.admin, "DROP USER MAPPING FOR PUBLIC SERVER far")
	w.replicates("ALTER USER MAPPING FOR app SERVER far OPTIONS (SET password 'hunter3')")
	w.expect(w.reader, mappings, w.text(w.admin, mappings))
	w.expect(w.reader, "SELECT count(*) FROM tidemark.history WHERE table_id = 0 AND encode(delta, 'escape') ~ 'hunter'", "0")
}

// After a refill on a new disk, one twin has a foreign server's secrets and the other has not.
func TestSchemaAForeignServersSecretCanBeSetWhicheverTwinHasIt(t *testing.T) {
	const options = "SELECT string_agg(o, ' ' ORDER BY o) FROM pg_foreign_server, unnest(srvoptions) o"
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE FOREIGN DATA WRAPPER nowhere", "CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (host 'a', pwd 'b', secret 'c')")
	w.replicates()
	for _, c := range []struct{ standby, primary string }{
		{"ADD token 'kept'", "ADD token 'new'"},
		{"DROP token", "SET token 'newer', SET host 'd'"},
		{"DROP pwd", "DROP pwd"},
		{"DROP secret", "DROP secret, ADD secret 'e', SET secret 'f', DROP token, ADD token 'g'"},
	} {
		w.exec(w.applier, "ALTER SERVER far OPTIONS ("+c.standby+")")
		w.exec(w.admin, "ALTER SERVER far OPTIONS ("+c.primary+")")
		w.replicates()
		w.expect(w.reader, options, w.text(w.admin, options))
	}
}

// The remote table is dropped before the standby replays the import, so the standby cannot have asked for it.
func TestSchemaImportedForeignTablesAreLoggedAsTheyWereMade(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE EXTENSION postgres_fdw; CREATE SCHEMA imported;
		CREATE TABLE scratch."Far away" (id int NOT NULL DEFAULT 7, "a name" varchar(9) COLLATE "C", twice int GENERATED ALWAYS AS (id * 2) STORED);
		CREATE TABLE scratch.bare (); CREATE TABLE scratch.unwanted (i int)`,
		fmt.Sprintf("CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'postgres')", w.primary.Port),
		"CREATE USER MAPPING FOR postgres SERVER far",
		"IMPORT FOREIGN SCHEMA scratch EXCEPT (unwanted) FROM SERVER far INTO imported OPTIONS (import_default 'true')",
		"IMPORT FOREIGN SCHEMA scratch LIMIT TO (nothing) FROM SERVER far INTO imported",
		"IMPORT FOREIGN SCHEMA imported LIMIT TO (bare) FROM SERVER far INTO s",
		`DROP TABLE scratch."Far away"`)
	w.replicates()
	w.expect(w.reader, "SELECT count(*) FROM pg_foreign_table", "3")
}

func TestSchemaPostGISIsInstalledAndUpdated(t *testing.T) {
	const settings = "SELECT setconfig FROM pg_db_role_setting WHERE setrole = 0"
	pgtest.Needs(t, "postgis_topology")
	w := startSchemaTwins(t)
	// As on an agent's connection.
	w.applier = connectTo(t, w.standby.Conninfo("postgres")+" search_path=pg_catalog tidemark.internal=on")
	w.exec(w.admin, "CREATE EXTENSION postgis_topology CASCADE", "SELECT topology.CreateTopology('roads', 4326)",
		"DELETE FROM spatial_ref_sys WHERE srid <> 4326; INSERT INTO spatial_ref_sys VALUES (990001, 'ours', 1, '', '')")
	w.replicates()
	w.expect(w.reader, settings, w.text(w.admin, settings))
	w.expect(w.applier, "SELECT reset_val || ' ' || setting FROM pg_settings WHERE name = 'search_path'", "pg_catalog pg_catalog")

	version := w.text(w.admin, "SELECT extversion FROM pg_extension WHERE extname = 'postgis'")
	w.exec(w.admin, "UPDATE pg_extension SET extversion = 'ANY' WHERE extname LIKE 'postgis%'",
		"ALTER EXTENSION postgis UPDATE; ALTER EXTENSION postgis_topology UPDATE", "UPDATE spatial_ref_sys SET auth_srid = 2 WHERE srid = 990001")
	w.replicates()
	w.expect(w.reader, "SELECT extversion FROM pg_extension WHERE extname = 'postgis'", version)
	w.expect(w.reader, "SELECT count(*) > 1000 FROM spatial_ref_sys", "true")
}

func TestSchemaExtensionUpdateThatWritesRowsAndUsesTemporaryTables(t *testing.T) {
	w := startSchemaTwins(t)
	w.installExtension("ledger", map[string]string{
		"1": "CREATE TABLE rates (code text PRIMARY KEY, rate float8); INSERT INTO rates VALUES ('EUR', random()); CREATE TABLE untouched (i int)",
		"1--2": `CREATE TEMP TABLE former AS TABLE rates; ALTER TABLE rates ADD noted timestamptz; DELETE FROM rates WHERE code = 'XXX';
				UPDATE rates SET rate = random(), noted = clock_timestamp(); ALTER TABLE rates ADD UNIQUE (rate), ADD n int DEFAULT 1;
				INSERT INTO rates SELECT code || '2', random() FROM former; DROP TABLE former;
				DO $$DECLARE c text; BEGIN FOR c IN SELECT code FROM rates LOOP EXECUTE format('CREATE VIEW %I AS SELECT', c); END LOOP; END$$`,
		"2--leaves": "CREATE TEMP TABLE forgotten ()",
		"2--names":  "CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1; DROP FUNCTION pg_temp.f",
	})
	w.exec(w.admin, "CREATE EXTENSION ledger VERSION '1' SCHEMA s", "INSERT INTO s.rates VALUES ('USD', 2), ('XXX', 3); INSERT INTO s.untouched VALUES (1)")
	w.replicates()
	w.exec(w.admin, "BEGIN; UPDATE s.rates SET rate = 4 WHERE code = 'USD'; ALTER EXTENSION ledger UPDATE TO '2'; DELETE FROM s.rates WHERE code = 'EUR2'; COMMIT")
	w.replicates()
	w.expect(w.reader, "SELECT string_agg(code, ' ' ORDER BY code) FROM s.rates", "EUR USD USD2 XXX2")
	w.refuses(w.admin, "ALTER EXTENSION ledger UPDATE TO leaves")
	w.refuses(w.admin, "ALTER EXTENSION ledger UPDATE TO names")

	// The standby does not run the script of an extension in an excluded schema, so what that writes travels as rows.
	w.installExtension("aside", map[string]string{"1": "CREATE TABLE own (); INSERT INTO s.untouched VALUES (2)", "1--2": "CREATE TABLE s.planted ()"})
	w.exec(w.admin, "CREATE EXTENSION aside VERSION '1' SCHEMA scratch", "INSERT INTO s.untouched VALUES (3)")
	w.refuses(w.admin, "ALTER EXTENSION aside UPDATE TO '2'")
	w.exec(w.admin, "DROP EXTENSION aside")
	w.replicates()
}

func TestSchemaTablespaceThatTheStandbyLacks(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "SET allow_in_place_tablespaces = on", "CREATE TABLESPACE cold LOCATION ''", "CREATE TABLESPACE fast LOCATION ''",
		"GRANT CREATE ON TABLESPACE cold, fast TO app")
	w.exec(w.applier, "SET allow_in_place_tablespaces = on", "CREATE TABLESPACE fast LOCATION ''", "GRANT CREATE ON TABLESPACE fast TO app")
	w.exec(w.app,
		"CREATE TABLE a (i int PRIMARY KEY USING INDEX TABLESPACE cold) TABLESPACE cold; CREATE INDEX ON a (i) TABLESPACE cold",
		"ALTER TABLE a ADD j int UNIQUE USING INDEX TABLESPACE cold, ADD UNIQUE (i, j) USING INDEX TABLESPACE cold",
		"CREATE TABLE b TABLESPACE cold AS SELECT 1 AS i; CREATE MATERIALIZED VIEW m TABLESPACE cold AS SELECT 1",
		"CREATE SCHEMA shard_1 CREATE TABLE c () TABLESPACE cold; ALTER TABLE b SET TABLESPACE fast; CREATE TABLE d (); ALTER TABLE d SET TABLESPACE cold",
		"SET default_tablespace = cold; CREATE TABLE e (); ALTER INDEX ALL IN TABLESPACE cold SET TABLESPACE pg_default")
	w.exec(w.admin, "CREATE TABLE s.p (i int) PARTITION BY LIST (i) TABLESPACE cold",
		"SET default_tablespace = pg_default; CREATE TABLE s.q (i int) PARTITION BY LIST (i) TABLESPACE cold",
		"SET default_tablespace = pg_global; CREATE TABLE s.p1 PARTITION OF s.p DEFAULT")
	w.ship()
	w.expect(w.reader, "SELECT string_agg(relname, ' ') FROM pg_class WHERE reltablespace <> 0 AND oid >= 16384", "b")
}

func connectTo(t *testing.T, conninfo string) *pgx.Conn {
	conn, err := pgx.Connect(t.Context(), conninfo)
	pgtest.Must(t, err)
	t.Cleanup(func() { conn.Close(t.Context()) })
	return conn
}

// installExtension gives both servers the files of an extension. The scripts are by version, or by "from--to".
func (w *schemaTwins) installExtension(name string, scripts map[string]string) {
	for _, server := range []*pgtest.Server{w.primary, w.standby} {
		base := filepath.Join(server.Install.ExtensionDir, name)
		pgtest.Must(w.t, os.WriteFile(base+".control", nil, 0o644))
		for version, script := range scripts {
			pgtest.Must(w.t, os.WriteFile(base+"--"+version+".sql", []byte(script), 0o644))
		}
	}
}
