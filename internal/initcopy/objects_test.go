package initcopy_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// mustAgree asks both twins a question that has one value for its answer.
func (w *twins) mustAgree(sql string) {
	w.t.Helper()
	var want string
	conn := w.connect(w.server("east", w.primary))
	pgtest.Must(w.t, conn.QueryRow(w.t.Context(), `SELECT (`+sql+`)::text`).Scan(&want))
	if got := w.ask(sql); got != want {
		w.t.Errorf("the standby has %s, and the primary %s", got, want)
	}
}

func (w *twins) onStandby(sql string) {
	w.t.Helper()
	_, err := w.admin.Exec(w.t.Context(), sql)
	pgtest.Must(w.t, err)
}

func (w *twins) recopy() {
	w.t.Helper()
	pgtest.Must(w.t, initcopy.Request(w.t.Context(), w.admin, 1))
	w.finish()
}

func TestEveryKindOfObjectIsCopiedAndCopiedAgain(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{
		"materialized views": `
			CREATE TABLE t AS SELECT n, n % 3 AS kind FROM generate_series(1, 100) n;
			CREATE MATERIALIZED VIEW bare AS SELECT n FROM t;
			CREATE MATERIALIZED VIEW totals WITH (fillfactor = 50) AS SELECT kind, sum(n) FROM t GROUP BY kind;
			CREATE UNIQUE INDEX ON totals (kind);
			CREATE VIEW above AS SELECT sum FROM totals`,
		"unlogged tables and views on information_schema": `
			CREATE UNLOGGED TABLE leader (id serial PRIMARY KEY, name text);
			CREATE VIEW names AS SELECT table_name FROM information_schema.tables`,
		"access methods": `
			CREATE ACCESS METHOD heap2 TYPE TABLE HANDLER heap_tableam_handler;
			CREATE TABLE a USING heap2 AS SELECT 1 n; CREATE TABLE b (); CREATE MATERIALIZED VIEW c USING heap2 AS SELECT 1`,
		"parents that disagree": `
			CREATE TABLE a (n int DEFAULT 1, body text COMPRESSION pglz, id serial);
			CREATE TABLE b (n int DEFAULT 1, body text COMPRESSION pglz);
			CREATE TABLE c (id int);
			CREATE TABLE child () INHERITS (a, b, c);
			ALTER TABLE ONLY b ALTER n SET DEFAULT 2, ALTER body SET STORAGE EXTERNAL, ALTER body SET COMPRESSION lz4;
			CREATE SEQUENCE zzz; ALTER TABLE ONLY c ALTER id SET DEFAULT nextval('zzz'); ALTER SEQUENCE zzz OWNED BY c.id;
			ALTER TABLE a ADD later text;
			INSERT INTO child (body) VALUES ('x')`,
		"extensions with their versions and owners": `
			CREATE ROLE app; CREATE ROLE former_admin SUPERUSER; GRANT CREATE ON DATABASE postgres TO app;
			SET ROLE app; CREATE EXTENSION citext VERSION '1.4' SCHEMA public;
			SET ROLE former_admin; CREATE EXTENSION pg_buffercache SCHEMA public;
			RESET ROLE; ALTER ROLE former_admin NOSUPERUSER; REVOKE CREATE ON DATABASE postgres FROM app`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startTwins(t, sql)
			for _, run := range []func(){w.finish, w.recopy} {
				run()
				w.mustBeEqual()
				w.mustAgree(`SELECT array_agg((extname, extversion, extowner::regrole) ORDER BY extname) FROM pg_extension`)
				w.mustAgree(`SELECT (count(*) FILTER (WHERE proowner <> 10), (SELECT count(*) FROM pg_roles WHERE has_database_privilege(oid, 'postgres', 'CREATE')))
					FROM pg_proc`)
			}
		})
	}
}

// Nothing follows the primary between the two copies, as if the stream were down.
func TestWhatThePrimaryGaveUpDoesNotSurviveACopy(t *testing.T) {
	pgtest.Needs(t, "adminpack")
	t.Parallel()
	w := startTwins(t, `
		CREATE ROLE leaver LOGIN PASSWORD 'known'; CREATE ROLE old_admin SUPERUSER LOGIN; CREATE ROLE demoted SUPERUSER;
		CREATE ROLE readers; CREATE ROLE app LOGIN PASSWORD 'old' IN ROLE readers, pg_read_all_data;
		COMMENT ON ROLE readers IS 'old'; GRANT readers TO pg_monitor;
		ALTER ROLE app SET work_mem = '1GB'; ALTER ROLE app IN DATABASE postgres SET jit = off;
		ALTER DATABASE postgres SET lock_timeout = '1h'; ALTER ROLE ALL SET geqo = off;
		GRANT CREATE ON DATABASE postgres TO app, leaver; GRANT SET ON PARAMETER log_statement TO app, leaver;
		GRANT EXECUTE ON FUNCTION pg_read_file(text) TO app, leaver; GRANT SELECT (rolpassword) ON pg_authid TO app;
		ALTER DEFAULT PRIVILEGES FOR ROLE leaver GRANT SELECT ON TABLES TO app;
		CREATE EXTENSION adminpack; CREATE CAST (uuid AS xml) WITH INOUT;
		CREATE FOREIGN DATA WRAPPER nowhere; CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (host 'old');
		CREATE USER MAPPING FOR app SERVER far OPTIONS (password 'old'); CREATE USER MAPPING FOR leaver SERVER far`)
	w.finish()
	w.primary.Exec(`
		DROP OWNED BY leaver; DROP ROLE leaver, old_admin; ALTER ROLE demoted NOSUPERUSER;
		ALTER ROLE app PASSWORD NULL; REVOKE readers, pg_read_all_data FROM app; REVOKE readers FROM pg_monitor;
		COMMENT ON ROLE readers IS NULL; COMMENT ON ROLE app IS 'new'; COMMENT ON DATABASE postgres IS 'new';
		ALTER ROLE app RESET ALL; ALTER ROLE app IN DATABASE postgres RESET ALL; ALTER DATABASE postgres RESET ALL; ALTER ROLE ALL RESET ALL;
		REVOKE CREATE ON DATABASE postgres FROM app; REVOKE SET ON PARAMETER log_statement FROM app; GRANT SET ON PARAMETER log_lock_waits TO app;
		REVOKE EXECUTE ON FUNCTION pg_read_file(text) FROM app; REVOKE SELECT ON pg_authid FROM app;
		DROP EXTENSION adminpack; DROP CAST (uuid AS xml);
		ALTER SERVER far OPTIONS (SET host 'new'); ALTER USER MAPPING FOR app SERVER far OPTIONS (SET password 'new')`)
	w.recopy()
	w.mustBeEqual()
	w.mustAgree(`SELECT (has_database_privilege('app', 'postgres', 'CREATE'), shobj_description(oid, 'pg_database'),
		(SELECT count(*) FROM pg_db_role_setting)) FROM pg_database WHERE datname = 'postgres'`)
}

func TestWhatWasAddedToAnExtensionsTableIsCopied(t *testing.T) {
	t.Parallel()
	pgtest.Needs(t, "postgis")
	w := startTwins(t, `
		CREATE EXTENSION postgis SCHEMA public; CREATE ROLE mapper;
		ALTER TABLE spatial_ref_sys OWNER TO mapper; ALTER FUNCTION postgis_version OWNER TO mapper;
		INSERT INTO spatial_ref_sys (srid, auth_name, proj4text) VALUES (990001, 'ours', '+proj=merc +datum=WGS84 +units=km');
		CREATE UNIQUE INDEX by_authority ON spatial_ref_sys (auth_name, auth_srid);
		CREATE TRIGGER same BEFORE UPDATE ON spatial_ref_sys FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		ALTER TABLE spatial_ref_sys DISABLE TRIGGER same;
		CREATE TABLE a (name text, number int, FOREIGN KEY (name, number) REFERENCES spatial_ref_sys (auth_name, auth_srid),
			place geometry(Point, 4326), surveyed geography(Point, 4269));
		INSERT INTO a VALUES ('EPSG', 4326, ST_Point(1, 2, 4326), ST_Point(1, 2, 4269));
		CREATE INDEX ON a USING gist (ST_Transform(place, 990001));
		CREATE EXTENSION postgis_topology`)
	w.finish()
	w.mustBeEqual()
	w.mustAgree(`SELECT (relowner::regrole, (SELECT proowner::regrole FROM pg_proc WHERE proname = 'postgis_version'),
		(SELECT count(*) FROM pg_index WHERE indrelid = c.oid), (SELECT tgenabled FROM pg_trigger WHERE tgname = 'same'),
		(SELECT array_agg(setconfig::text) FROM pg_db_role_setting)) FROM pg_class c WHERE relname = 'spatial_ref_sys'`)

	conn := w.primary.Connect(pgserver.Superuser)
	for _, sql := range []string{
		`ALTER TABLE spatial_ref_sys ADD note text`, `ALTER TABLE spatial_ref_sys RENAME srtext TO wkt`,
		`ALTER EXTENSION postgis ADD TABLE a`, `ALTER EXTENSION postgis DROP TABLE spatial_ref_sys`,
		`CREATE OR REPLACE FUNCTION postgis_version() RETURNS text RETURN 'patched'`, `ALTER FUNCTION postgis_version SECURITY DEFINER`,
		`ALTER FUNCTION postgis_version RENAME TO gis_version`, `ALTER FUNCTION postgis_version SET SCHEMA topology`, `ALTER TYPE box2d RENAME TO flat_box`,
		`CREATE OR REPLACE VIEW geometry_columns AS TABLE geometry_columns`, `ALTER VIEW geometry_columns RENAME TO shapes`,
	} {
		if _, err := conn.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), "cannot replicate a change to the objects of extension") {
			t.Errorf("%s, which no copy could reproduce, gave %v", sql, err)
		}
	}
}

func TestAServersOwnRolesSurviveACopy(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.primary.Exec(`CREATE ROLE replicator LOGIN REPLICATION PASSWORD 'east'; CREATE ROLE app LOGIN; CREATE ROLE hoarder LOGIN PASSWORD 'known'`)
	w.standby.Exec(`
		CREATE ROLE replicator LOGIN REPLICATION; CREATE ROLE app LOGIN;
		CREATE ROLE monitor LOGIN IN ROLE pg_monitor; ALTER ROLE monitor SET jit = off; GRANT EXECUTE ON FUNCTION pg_ls_dir(text) TO monitor`)
	w.enrol()
	w.finish()
	w.onStandby(`
		CREATE SCHEMA "Local" AUTHORIZATION hoarder; CREATE TABLE "Local".kept (); GRANT hoarder TO monitor;
		CREATE ROLE listed LOGIN; INSERT INTO tidemark.local_roles VALUES ('listed')`)
	w.primary.Exec(`DROP ROLE app, hoarder`)
	w.recopy()
	const want = `{"(hoarder,f,t)","(listed,t,t)","(monitor,t,t)","(postgres,t,t)","(replicator,t,t)"}`
	if got := w.ask(`SELECT array_agg((rolname, rolcanlogin, rolpassword IS NULL) ORDER BY rolname) FROM pg_authid WHERE rolname !~ '^pg_'`); got != want {
		t.Errorf("the standby's roles are %s", got)
	}
	if got := w.ask(`pg_has_role('monitor', 'pg_monitor', 'MEMBER'), has_function_privilege('monitor', 'pg_ls_dir(text)', 'EXECUTE'),
		(SELECT count(*) FROM pg_db_role_setting WHERE setconfig <> '{session_preload_libraries=tidemark}'), pg_has_role('monitor', 'hoarder', 'MEMBER'), to_regclass('"Local".kept') IS NOT NULL`); got != "(t,t,1,f,t)" {
		t.Errorf("the monitoring role is left with %s", got)
	}
}

func TestACopyDropsOnlyRolesThatWereThePrimarys(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE copied LOGIN; CREATE ROLE readers; CREATE ROLE app`)
	w.finish()
	w.onStandby(`
		CREATE ROLE unlisted LOGIN CREATEDB PASSWORD 'its own' IN ROLE readers, pg_monitor ROLE app; COMMENT ON ROLE unlisted IS 'ours';
		ALTER ROLE unlisted SET jit = off; GRANT EXECUTE ON FUNCTION pg_ls_dir(text) TO unlisted; CREATE ROLE bare LOGIN`)
	w.primary.Exec(`DROP ROLE copied`)
	for range 2 { // the first copy must not take them for the primary's
		w.recopy()
		if got := w.ask(`SELECT array_agg((rolname, rolcanlogin) ORDER BY rolname) FROM pg_authid WHERE oid >= 16384`); got != `{"(app,f)","(bare,f)","(readers,f)","(unlisted,f)"}` {
			t.Fatalf("the standby's roles are %s", got)
		}
		if got := w.ask(`SELECT (rolcreatedb, EXISTS (SELECT FROM pg_auth_members WHERE r.oid IN (roleid, member)), rolpassword IS NOT NULL, shobj_description(oid, 'pg_authid'),
			has_function_privilege(oid, 'pg_ls_dir(text)', 'EXECUTE'), (SELECT setconfig FROM pg_db_role_setting WHERE setrole = r.oid))
			FROM pg_authid r WHERE rolname = 'unlisted'`); got != "(f,f,t,ours,t,{jit=off})" {
			t.Errorf("the role is left with %s", got)
		}
	}
}

func TestAFailedCopyLetsGoOfItsSnapshot(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE SCHEMA "Local"; CREATE DOMAIN "Local".missing AS int; CREATE TABLE t AS SELECT 1 n`)
	// Neither init nor a statement would be allowed to leave such a table.
	w.primary.Exec(`BEGIN; SET LOCAL tidemark.internal = on; CREATE TABLE needy (n "Local".missing); COMMIT`)
	if err := w.run(1 << 30); !problem.Has(err, schema.DumpFailed) || !strings.Contains(err.Error(), "needy") {
		t.Fatalf("the copy gave %v", err)
	}
	w.awaitNoSnapshot()
	w.primary.Exec(`DROP TABLE needy`)
	w.finish()
	w.mustBeEqual()
}

func TestACopyThatIsAskedForAgainTakesANewSnapshot(t *testing.T) {
	t.Parallel()
	w := startTwins(t, twoTables)
	w.interrupt(2)
	w.primary.Exec(`CREATE TABLE later ()`)
	w.recopy()
	w.mustBeEqual()
}

func TestATwinThatHangsDoesNotKeepTheSnapshot(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE t AS SELECT (SELECT string_agg(sha512((n * 100 + i)::text::bytea), '') FROM generate_series(1, 20) i) FROM generate_series(1, 100000) n`)
	w.service.SetIdleTimeout(3 * time.Second)
	w.callsLeft.Store(1 << 30)
	client := wire.NewSeedClient(w.link)
	plan, err := initcopy.OpenPlan(t.Context(), client)
	pgtest.Must(t, err)
	for table, pages := range plan.Pages {
		// The rows are far more than the link's buffers hold, and nobody takes them.
		_, err := client.Read(t.Context(), &wire.SeedRead{Handle: plan.Handle, Pieces: []*wire.CopyPiece{{Table: table, Pages: pages}}})
		pgtest.Must(t, err)
	}
	w.awaitNoSnapshot()
}

func (w *twins) awaitNoSnapshot() {
	t := w.t
	watcher := w.primary.Connect(pgserver.Superuser)
	pgtest.Eventually(t, "the primary lets go of the snapshot", func() (gone bool) {
		pgtest.Must(t, watcher.QueryRow(t.Context(),
			`SELECT count(*) = 0 FROM pg_stat_activity WHERE application_name LIKE 'tidemark copy%'`).Scan(&gone))
		return gone
	})
}

func TestADumpsOpenFormHasNoSecretAndStillRuns(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE FOREIGN DATA WRAPPER nowhere OPTIONS (a 'hush'); CREATE SERVER far FOREIGN DATA WRAPPER nowhere OPTIONS (dsn 'key=hush');
		CREATE USER MAPPING FOR postgres SERVER far OPTIONS ("api token" 'hush');
		CREATE USER MAPPING FOR PUBLIC SERVER far OPTIONS (password E'it''s,\n    hush', "user" 'hush', password_required 'true');
		CREATE FOREIGN TABLE f (i int OPTIONS (b 'hush')) SERVER far OPTIONS (c 'hush');
		CREATE FUNCTION signed() RETURNS int LANGUAGE sql SET app.key = 'hush' SET work_mem = '7MB' RETURN 1`)
	east := w.server("east", w.primary)
	dump, err := schema.Describe(t.Context(), east)
	pgtest.Must(t, err)
	open, err := schema.OpenForms(t.Context(), w.connect(east), dump.Steps)
	pgtest.Must(t, err)
	for _, sql := range open {
		if strings.Contains(sql, "hush") {
			t.Errorf("a secret is left in %s", sql)
		}
		w.onStandby(sql)
	}
	const want = `{password=<sealed>,password_required=<sealed>,user=<sealed>} {work_mem=7MB}`
	if got := w.ask(`SELECT umoptions::text || ' ' || proconfig::text FROM pg_user_mapping, pg_proc WHERE umuser = 0 AND proname = 'signed'`); got != want {
		t.Errorf("the open form gives %s", got)
	}
}

// The scripts of pgq and pg_repack create such schemas, and PostgreSQL drops one only together with its extension.
func TestASchemaThatBelongsToAnExtensionDoesNotStopACopy(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE a AS SELECT 1 i`)
	w.finish()
	w.onStandby(`CREATE EXTENSION citext SCHEMA pg_catalog; CREATE SCHEMA owned; ALTER EXTENSION citext ADD SCHEMA owned; CREATE VIEW owned.added AS SELECT`)
	w.recopy()
	w.mustBeEqual()
	w.mustAgree(`SELECT to_regnamespace('owned') IS NULL`)
}

func TestACopyKeepsWhatPgDumpLeavesOut(t *testing.T) {
	pgtest.Needs(t, "address_standardizer_data_us")
	t.Parallel()
	w := startTwins(t, `
		CREATE EXTENSION dict_int SCHEMA public; ALTER TEXT SEARCH DICTIONARY intdict (MAXLEN = 4);
		CREATE ROLE reader;
		CREATE EXTENSION address_standardizer_data_us SCHEMA public;
		ALTER TABLE us_lex ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE POLICY few ON us_lex AS RESTRICTIVE FOR UPDATE TO reader USING (id < 5) WITH CHECK (id > 0); CREATE POLICY every ON us_lex USING (true);
		CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int REFERENCES a, later int);
		ALTER TABLE b DISABLE TRIGGER ALL; ALTER TABLE b ADD FOREIGN KEY (later) REFERENCES a`)
	w.finish()
	w.mustAgree(`SELECT ts_lexize('public.intdict', '12345678')`)
	w.mustAgree(`SELECT (relrowsecurity, relforcerowsecurity) FROM pg_class WHERE relname = 'us_lex'`)
	w.mustAgree(`SELECT ARRAY(SELECT p::text FROM pg_policies p ORDER BY 1)`)
	w.mustAgree(`SELECT ARRAY(SELECT (conname, tgfoid, tgenabled)::text FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint ORDER BY 1)`)

	conn := w.primary.Connect(pgserver.Superuser)
	for _, sql := range []string{
		`ALTER TEXT SEARCH CONFIGURATION english DROP MAPPING FOR email`, `ALTER TEXT SEARCH DICTIONARY english_stem (StopWords)`,
		`CREATE FUNCTION pg_catalog.fee(int) RETURNS int RETURN $1`, `ALTER FUNCTION pg_catalog.abs(int) COST 5`,
		`CREATE DOMAIN public.cents AS int; ALTER DOMAIN public.cents SET SCHEMA pg_catalog`,
		`CREATE RULE quiet AS ON DELETE TO us_lex DO INSTEAD NOTHING`,
	} {
		if _, err := conn.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), "cannot replicate a change to") {
			t.Errorf("%s, which no copy could reproduce, gave %v", sql, err)
		}
	}
}

func TestACopyKeepsWhatWasDoneToPgCatalogBeforeEnrolment(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE ROLE clerk;
		CREATE FUNCTION pg_catalog.fee(int) RETURNS int IMMUTABLE RETURN $1 / 100; ALTER FUNCTION fee OWNER TO clerk; REVOKE ALL ON FUNCTION fee FROM PUBLIC;
		ALTER TEXT SEARCH CONFIGURATION english DROP MAPPING FOR email;
		ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR word, tag WITH german_stem, simple;
		ALTER TEXT SEARCH DICTIONARY english_stem (StopWords); ALTER TEXT SEARCH DICTIONARY simple (StopWords = russian);
		CREATE TABLE t (cents int, charge int DEFAULT fee(500))`)
	for _, copy := range []func(){w.finish, w.recopy} {
		copy()
		w.mustAgree(`SELECT (fee(700), proowner::regrole, proacl) FROM pg_proc WHERE proname = 'fee'`)
		w.mustAgree(`SELECT ARRAY(SELECT (dictname, dictinitoption)::text FROM pg_ts_dict ORDER BY 1)`)
		w.mustAgree(`SELECT ARRAY(SELECT m::text FROM pg_ts_config_map m ORDER BY 1)`)
	}
}
