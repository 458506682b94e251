package extension_test

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestSchemaObjectsOfEveryKind(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(
		"CREATE SCHEMA shard_1 CREATE TABLE inner_table (id serial PRIMARY KEY) CREATE VIEW inner_view AS SELECT * FROM inner_table",
		"CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE pair AS (a int, b text); CREATE TYPE span AS RANGE (subtype = int)",
		"CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE SEQUENCE tickets START 7; CREATE COLLATION plain FROM \"C\"",
		`CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, m mood, p pair, n positive UNIQUE, note text,
			twice bigint GENERATED ALWAYS AS (n * 2) STORED, CHECK (n < 1000))`,
		"CREATE TABLE child (t bigint REFERENCES t ON DELETE CASCADE, LIKE shard_1.inner_table INCLUDING ALL)",
		"CREATE FUNCTION shout() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.note := NEW.note || '!'; RETURN NEW; END$$",
		"CREATE TRIGGER shout BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION shout(); ALTER TABLE t ENABLE ALWAYS TRIGGER shout",
		"CREATE FUNCTION one() RETURNS int BEGIN ATOMIC SELECT 2; SELECT 1; END; CREATE PROCEDURE nothing() LANGUAGE sql AS ''",
		"INSERT INTO t (m, p, n, note) SELECT 'sad', (i, 'x')::pair, i, 'héllo' FROM generate_series(1, 20) i; INSERT INTO child VALUES (1)",
		"CREATE INDEX ON t (lower(note)); CREATE VIEW v AS SELECT id FROM t; CREATE STATISTICS stats ON m, n FROM t",
		"CREATE MATERIALIZED VIEW mv AS SELECT id FROM t; CREATE UNIQUE INDEX ON mv (id)", "REFRESH MATERIALIZED VIEW CONCURRENTLY mv",
		"CREATE POLICY mine ON t TO SESSION_USER USING (note = session_user); ALTER TABLE t ENABLE ROW LEVEL SECURITY",
		"CREATE RULE quiet AS ON INSERT TO v DO INSTEAD (SELECT 1; SELECT 2)",
		"COMMENT ON COLUMN t.note IS 'naïve'; GRANT SELECT (id) ON t TO PUBLIC; GRANT USAGE ON TYPE mood TO SESSION_USER",
		"ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO PUBLIC; GRANT ALL ON ALL SEQUENCES IN SCHEMA s TO PUBLIC",
		"REVOKE ALL ON FUNCTION one FROM PUBLIC; CREATE EXTENSION citext; CLUSTER t USING t_pkey",
	)
	w.replicates(
		"ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME note TO remark; ALTER INDEX t_pkey RENAME TO u_pkey",
		"ALTER TYPE mood RENAME TO temper; ALTER TYPE pair SET SCHEMA shard_1; ALTER SEQUENCE tickets RENAME TO numbers",
		"ALTER SCHEMA shard_1 RENAME TO shard_2; ALTER TABLE child SET SCHEMA shard_2; DELETE FROM u WHERE id < 5",
		"ALTER TABLE u REPLICA IDENTITY NOTHING; UPDATE u SET remark = 'still logged in full'",
	)
	w.replicates("DROP SCHEMA shard_2 CASCADE", "DROP SCHEMA s CASCADE")
}

func TestSchemaChangesInsideOtherStatements(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(
		"CREATE TABLE a (i int); INSERT INTO a VALUES (1); ALTER TABLE a ADD j int; INSERT INTO a VALUES (2, 2) -- to the end",
		`DO $$BEGIN FOR n IN 1..3 LOOP EXECUTE format('CREATE TABLE t%s (i int); INSERT INTO t%1$s VALUES (%1$s)', n); END LOOP;
			BEGIN DROP TABLE a; RAISE 'undone'; EXCEPTION WHEN raise_exception THEN ALTER TABLE a ADD k int DEFAULT 3; END;
			COMMIT; DROP TABLE t2; ROLLBACK; END$$`,
		"CREATE FUNCTION grow() RETURNS int LANGUAGE sql AS 'ALTER TABLE t1 ADD x int DEFAULT 1; UPDATE t1 SET i = 5; SELECT 1'",
		"CREATE TABLE made AS SELECT grow()",
		"BEGIN; SAVEPOINT p; TRUNCATE a; CREATE TABLE gone (); ROLLBACK TO p; ALTER TABLE a DROP j; COMMIT",
		"BEGIN; CREATE TABLE brief (i int); INSERT INTO brief VALUES (1); TRUNCATE brief; INSERT INTO brief VALUES (2); DROP TABLE brief; COMMIT",
	)
}

func TestSchemaChangeKeepsItsMeaning(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(
		"SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Tokyo'; SET standard_conforming_strings = off; SET work_mem = '7MB'; SET my.tenant = 'x'",
		`CREATE TABLE t (d date DEFAULT '01/02/2030', z timestamptz DEFAULT '2030-01-01 00:00', b text DEFAULT 'a\tb', frozen timestamptz DEFAULT 'now')`,
		"INSERT INTO t DEFAULT VALUES; ALTER TABLE t ADD tenant text DEFAULT current_setting('my.tenant')",
		"CREATE FUNCTION f() RETURNS int LANGUAGE sql SET work_mem FROM CURRENT AS 'SELECT 1'",
		"CREATE TABLE p (at timestamptz) PARTITION BY RANGE (at); CREATE TABLE p2 (at timestamptz)",
		"CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (MINVALUE) TO (clock_timestamp())",
		"ALTER TABLE p ATTACH PARTITION p2 FOR VALUES FROM (now() + (1 + random()) * interval '1 day') TO (MAXVALUE)",
	)
}

func TestSchemaCreateTableAsRunsOnce(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(
		"CREATE TEMP TABLE source AS SELECT random() AS r, 'x' COLLATE \"POSIX\" AS c, 1.5::numeric(4, 2) AS n FROM generate_series(1, 50)",
		"CREATE TABLE a (renamed) WITH (fillfactor = 70, toast.autovacuum_enabled = false) AS SELECT * FROM source",
		"SELECT random() INTO b FROM source",
		"PREPARE q AS SELECT random(), $1::int", "CREATE TABLE c AS EXECUTE q(1)",
		"PREPARE makes AS SELECT random() INTO d", "EXECUTE makes",
		"EXPLAIN ANALYZE CREATE TABLE e AS SELECT random()",
		"CREATE TABLE f AS WITH moved AS (DELETE FROM a WHERE renamed < 0.5 RETURNING *) SELECT * FROM moved",
		"CREATE TABLE g AS SELECT 1 WITH NO DATA; CREATE TABLE IF NOT EXISTS g AS SELECT 2; CREATE TABLE h AS SELECT",
	)
}

func TestSchemaLocalObjectsStayLocal(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (i int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TYPE mood AS ENUM ('sad')")
	for _, sql := range []string{
		"CREATE TEMP TABLE t (LIKE t INCLUDING ALL); INSERT INTO t VALUES (5); CREATE INDEX ON t (i); ALTER TABLE t ADD j serial",
		"CREATE VIEW v AS SELECT * FROM t; GRANT SELECT ON t TO PUBLIC; COMMENT ON TABLE t IS 'x'; TRUNCATE t; DROP TABLE t CASCADE",
		"CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1; ALTER FUNCTION pg_temp.f STABLE; DROP FUNCTION pg_temp.f",
		"CREATE TABLE scratch.x (i int REFERENCES t, m mood); CREATE UNLOGGED TABLE scratch.y (); CREATE VIEW scratch.v AS TABLE t",
		"CREATE TYPE scratch.e AS ENUM (); ALTER TYPE scratch.e ADD VALUE 'a'; ALTER TYPE scratch.e RENAME TO f",
		"CREATE POLICY p ON scratch.x USING (true); ALTER POLICY p ON scratch.x USING (false); CREATE RULE r AS ON INSERT TO scratch.y DO NOTHING",
		"GRANT ALL ON SCHEMA scratch TO PUBLIC; ALTER DEFAULT PRIVILEGES IN SCHEMA scratch GRANT ALL ON TABLES TO PUBLIC",
		"CREATE EXTENSION hstore SCHEMA scratch; DROP EXTENSION hstore",
		"SET search_path = scratch; CREATE TABLE z (); CREATE SEQUENCE q; ALTER SEQUENCE q RESTART; RESET search_path",
		"DROP TABLE IF EXISTS absent; CREATE TABLE IF NOT EXISTS t (); CREATE SCHEMA IF NOT EXISTS s; ALTER TABLE t ADD IF NOT EXISTS i int DEFAULT 1",
		"VACUUM FULL t", "REINDEX TABLE CONCURRENTLY t", "ANALYZE t", "CREATE PUBLICATION p; ALTER PUBLICATION p RENAME TO q; DROP PUBLICATION q",
	} {
		w.logs(sql, 0, 0)
	}
	w.replicates("DROP TYPE mood CASCADE; DROP TABLE t CASCADE")
}

func TestSchemaRefusals(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (i int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE p (i int) PARTITION BY LIST (i)",
		"CREATE TEMP TABLE tmp (i int); CREATE TABLE scratch.x (i int PRIMARY KEY); INSERT INTO scratch.x VALUES (1); CREATE TYPE scratch.e AS ENUM ()",
		"CREATE FUNCTION scratch.f() RETURNS int RETURN 1",
		"CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN DELETE FROM t; RETURN NULL; END$$",
		"CREATE TRIGGER meddle BEFORE TRUNCATE ON t EXECUTE FUNCTION meddle()")
	for _, sql := range []string{
		"SELECT lo_create(0)", "SELECT lo_from_bytea(0, 'x')",
		"DROP TABLE tmp, t", "GRANT SELECT ON t, scratch.x TO PUBLIC", "CREATE TABLE u (LIKE tmp)",
		"CREATE TABLE u (e scratch.e)", "CREATE VIEW u AS TABLE scratch.x", "ALTER TABLE t ADD FOREIGN KEY (i) REFERENCES scratch.x",
		"ALTER TABLE t ALTER i SET DEFAULT scratch.f()", "ALTER TABLE t INHERIT scratch.x", "CREATE FUNCTION g(scratch.x.i%TYPE) RETURNS int RETURN 1",
		"ALTER TABLE t SET SCHEMA scratch", "ALTER TABLE scratch.x SET SCHEMA s", "ALTER TYPE scratch.e SET SCHEMA s", "ALTER SCHEMA scratch RENAME TO open",
		"CREATE TABLE scratch.part PARTITION OF p DEFAULT", "ALTER TABLE p ATTACH PARTITION scratch.x DEFAULT",
		"TRUNCATE t",
	} {
		w.refuses(w.app, sql)
	}
	w.replicates()
}

func TestSchemaEventTriggers(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE TABLE public.audit (tag text); GRANT ALL ON public.audit TO app;
		CREATE FUNCTION public.on_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$DECLARE made text; BEGIN
			INSERT INTO public.audit VALUES (tg_tag);
			FOR made IN SELECT object_identity FROM pg_event_trigger_ddl_commands() WHERE command_tag = 'CREATE TABLE' LOOP
				EXECUTE format('ALTER TABLE %s ADD made_at timestamptz DEFAULT clock_timestamp(); GRANT SELECT ON %1$s TO PUBLIC', made);
			END LOOP; END$$;
		CREATE EVENT TRIGGER on_ddl ON ddl_command_end EXECUTE FUNCTION public.on_ddl()`)
	w.refuses(w.admin, "ALTER EVENT TRIGGER on_ddl ENABLE ALWAYS")
	w.replicates("CREATE TABLE t (i serial PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TEMP TABLE tmp (); ALTER TABLE t ADD j int DEFAULT 1",
		"CREATE TABLE IF NOT EXISTS t ()", "CREATE INDEX CONCURRENTLY ON t (j)", "DROP INDEX CONCURRENTLY t_j_idx")
}

func TestSchemaPgbenchInitialises(t *testing.T) {
	w := startSchemaTwins(t)
	for _, flags := range [][]string{{"--foreign-keys"}, {"--partitions=3", "--init-steps=dtpv"}} {
		args := append(flags, "--initialize", "--quiet", w.primary.Conninfo("app"))
		if out, err := exec.Command(filepath.Join(w.primary.Install.BinDir, "pgbench"), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		w.replicates()
	}
}

func TestSchemaRarerStatements(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "SET search_path = s")
	for _, sql := range []string{
		"CREATE TABLE t (id int NOT NULL, r int4range, g int GENERATED ALWAYS AS (id + 1) STORED, EXCLUDE USING gist (r WITH &&))",
		"INSERT INTO t VALUES (1, '[1,2)'); CREATE UNIQUE INDEX k ON t (id); ALTER TABLE t ADD PRIMARY KEY USING INDEX k",
		"ALTER TABLE t ALTER g DROP EXPRESSION, ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 5), SET (fillfactor = 50)",
		"INSERT INTO t DEFAULT VALUES; ALTER TABLE t ALTER id DROP IDENTITY; CREATE SEQUENCE q OWNED BY t.id; ALTER INDEX k SET (fillfactor = 60)",
		"CREATE EXTENSION citext VERSION '1.4'; CREATE TABLE c AS SELECT 'X'::citext; ALTER EXTENSION citext UPDATE; ALTER EXTENSION citext SET SCHEMA public",
		"CREATE EXTENSION earthdistance CASCADE; COMMENT ON EXTENSION cube IS 'x'; DROP EXTENSION citext CASCADE",
		"CREATE EXTENSION postgres_fdw; CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw; CREATE FOREIGN TABLE f (i int) SERVER far",
		"ALTER FOREIGN TABLE f ADD j int DEFAULT 1; GRANT USAGE ON FOREIGN SERVER far TO app; GRANT USAGE ON LANGUAGE plpgsql TO app",
		"CREATE USER MAPPING FOR app SERVER far OPTIONS (password 'x'); DROP SERVER far CASCADE",
		"CREATE AGGREGATE total (int) (sfunc = int4pl, stype = int); CREATE OPERATOR === (function = int4pl, leftarg = int, rightarg = int)",
		"CREATE TEXT SEARCH CONFIGURATION words (COPY = english); ALTER TEXT SEARCH CONFIGURATION words DROP MAPPING FOR email",
		"CREATE DOMAIN d AS int; ALTER TABLE t ADD d d; ALTER DOMAIN d ADD CHECK (VALUE > 0); ALTER DOMAIN d SET DEFAULT 1; ALTER DOMAIN d OWNER TO app",
		"CREATE CAST (t AS int) WITH INOUT; COMMENT ON CAST (t AS int) IS 'x'; DROP CAST (t AS int); COMMENT ON ROLE app IS 'x'",
		"COMMENT ON CONSTRAINT k ON t IS 'x'; COMMENT ON DOMAIN d IS 'x'; GRANT ALL ON DOMAIN d TO app; GRANT ALL ON ALL ROUTINES IN SCHEMA s TO app",
		"DROP FUNCTION IF EXISTS nowhere.f(nothing); DROP TRIGGER IF EXISTS x ON nothing; DROP CAST IF EXISTS (nothing AS int); DROP TYPE IF EXISTS nowhere.x",
		"DROP POLICY IF EXISTS x ON nowhere.t; ALTER TABLE IF EXISTS nowhere.t ADD i int; ALTER TABLE IF EXISTS nothing SET SCHEMA public; DROP SCHEMA IF EXISTS x",
		"CREATE VIEW v AS SELECT id FROM t; CREATE OR REPLACE VIEW v AS SELECT id, r FROM t; ALTER VIEW v RENAME r TO range; ALTER VIEW v OWNER TO app",
		"CREATE TABLE p (i int) PARTITION BY LIST (i); CREATE TABLE p1 PARTITION OF p DEFAULT; CREATE INDEX pi ON ONLY p (i)",
		"CREATE INDEX CONCURRENTLY p1i ON p1 (i)", "ALTER INDEX pi ATTACH PARTITION p1i",
		"CREATE TYPE pair AS (i int); ALTER TABLE p DETACH PARTITION p1; ALTER TABLE p1 OF pair; ALTER TYPE pair RENAME ATTRIBUTE i TO j CASCADE",
		w.before(16, `CREATE TABLE becomes (i int, big text); CREATE RULE "_RETURN" AS ON SELECT TO becomes DO INSTEAD SELECT 1 AS i, ''::text AS big`),
		"CREATE TEMP TABLE brief () ON COMMIT DROP; ALTER TABLE t OWNER TO app; DISCARD TEMP; ALTER DATABASE postgres SET work_mem = '5MB'",
	} {
		w.exec(w.admin, sql)
		w.ship()
	}
	w.exec(w.admin, "RESET search_path")
	w.compare()
	w.exec(w.admin, "DROP OWNED BY app CASCADE")
	w.replicates()
}

// All the statements of one message are parsed before the first runs, and a function keeps what it has parsed.
func TestSchemaStatementIsReadAsThePrimaryReadIt(t *testing.T) {
	w := startSchemaTwins(t)
	const on, off = "SET standard_conforming_strings = on;", "SET standard_conforming_strings = off;"
	w.replicates("CREATE TABLE ledger (amount bigint, memo text); INSERT INTO ledger VALUES (100)",
		off, on+`ALTER TABLE ledger ALTER memo SET DEFAULT 'x\', ALTER amount TYPE bigint USING amount * 7 --'`)
	w.replicates(off + `CREATE TABLE files (path text DEFAULT 'C:\new\table', dir text DEFAULT 'C:\'); CREATE TABLE wide (t text DEFAULT U&'a');
		CREATE MATERIALIZED VIEW paths AS SELECT 'a\tb'::text`)
	w.replicates(`SET backslash_quote = off; COMMENT ON TABLE files IS 'it\'s'`, "RESET ALL")

	w.replicates(`CREATE FUNCTION make() RETURNS void LANGUAGE plpgsql AS $$BEGIN
		CREATE MATERIALIZED VIEW IF NOT EXISTS noon AS SELECT timestamptz '2030-01-01 12:00'; END$$`)
	w.exec(w.app, "SELECT make()", "DROP MATERIALIZED VIEW noon", "SET TimeZone = 'Asia/Tokyo'")
	if _, err := w.app.Exec(t.Context(), "SELECT make()"); err != nil { // unless PostgreSQL has analysed it again
		w.refuses(w.app, "SELECT make()")
	}
	w.replicates()
}

func TestSchemaSettingFromCurrentHasThePrimarysValue(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `SET log_min_duration_statement = '2s'; SELECT set_config('search_path', 's,"A b"', false); SET session_preload_libraries = 'a', 'b c'`,
		`CREATE FUNCTION f() RETURNS void LANGUAGE sql SET session_replication_role FROM CURRENT SET search_path FROM CURRENT AS ''`,
		"ALTER FUNCTION f SET check_function_bodies FROM CURRENT SET session_preload_libraries FROM CURRENT",
		"ALTER ROLE app SET log_min_duration_statement FROM CURRENT", "ALTER DATABASE postgres SET log_min_duration_statement FROM CURRENT")
	w.ship()
	const settings = `SELECT ARRAY(SELECT proconfig::text FROM pg_proc WHERE proname = 'f' UNION ALL SELECT setconfig::text FROM pg_db_role_setting ORDER BY 1)`
	w.expect(w.reader, settings, w.text(w.admin, settings))
}
