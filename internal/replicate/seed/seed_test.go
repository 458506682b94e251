package seed_test

import (
	"context"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheCopyHasTheSchemaRolesAndRows(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE ROLE readers;
		CREATE ROLE app LOGIN PASSWORD 'hush' VALID UNTIL '2040-01-01 12:00+05' CONNECTION LIMIT 50 IN ROLE readers, pg_monitor;
		ALTER ROLE app SET search_path = "My Shard", public;
		GRANT CREATE ON DATABASE postgres TO app;
		CREATE EXTENSION citext;
		CREATE SCHEMA "Local"; CREATE TABLE "Local".scratch AS SELECT 1 n;
		CREATE TABLE ungranted (); CREATE CAST (uuid AS xml) WITH INOUT;
		CREATE FOREIGN DATA WRAPPER nowhere; CREATE SERVER far FOREIGN DATA WRAPPER nowhere; CREATE USER MAPPING FOR app SERVER far;
		CREATE SCHEMA "My Shard"; GRANT USAGE ON SCHEMA "My Shard" TO app;
		SET search_path = "My Shard", public;
		CREATE TABLE accounts (gone int, id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, holder citext UNIQUE, twice bigint GENERATED ALWAYS AS (2 * id) STORED);
		ALTER TABLE accounts DROP gone, OWNER TO app, ENABLE ROW LEVEL SECURITY; -- app could not have created it here
		CREATE POLICY nobody ON accounts USING (false);
		INSERT INTO accounts (holder) SELECT 'Holder ' || i FROM generate_series(1, 50000) i;
		CREATE TABLE events (account bigint REFERENCES accounts, day date, body text, PRIMARY KEY (account, day)) PARTITION BY RANGE (day);
		CREATE TABLE events_old PARTITION OF events FOR VALUES FROM (MINVALUE) TO ('2020-01-01');
		CREATE TABLE events_new PARTITION OF events DEFAULT;
		CREATE INDEX ON events (lower(left(body, 9)));
		INSERT INTO events VALUES (1, '2019-01-01', NULL), (2, '2021-01-01', (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 200000) i));
		ALTER TABLE events_old ADD CHECK (body IS NOT NULL) NOT VALID;
		CREATE VIEW totals AS SELECT a.id, a.holder, count(*) FROM accounts a JOIN events ON account = id GROUP BY a.id;
		CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END';
		CREATE TRIGGER refuse BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION refuse();
		ALTER TABLE events ENABLE ALWAYS TRIGGER refuse;
		COMMENT ON TABLE events IS E'one\n-- Name: x; Type: ACL; Schema: -; Owner: -\n\\ two';
		GRANT SELECT ON totals TO app WITH GRANT OPTION;
		ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO readers; ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
		SET ROLE app; GRANT SELECT ON totals TO readers`)
	conn := w.primary.Connect(pgserver.Superuser)
	for generator, i := migrate.NewGenerator("random", 1), 0; i < 400; i++ {
		pgtest.Must(t, generator.Step(t.Context(), conn))
	}
	_, err := w.admin.Exec(t.Context(), `CREATE SCHEMA "My Shard"; CREATE SCHEMA "Local"; CREATE TABLE "Local".mine ()`)
	pgtest.Must(t, err)
	w.primary.Exec(`SET tidemark.internal = on; CREATE TABLE stray AS SELECT 1 n`)
	w.config.Agent.CopyWorkers = 3
	w.finish()
	w.mustBeEqual()
	if got := w.ask(`SELECT array_agg(relname) FROM pg_class WHERE relnamespace = '"Local"'::regnamespace`); got != "{mine}" {
		t.Errorf("the excluded schema has %s", got)
	}
	if w.ask(`has_database_privilege('app', 'postgres', 'CREATE')`) != "true" {
		t.Error("the database's grants are missing")
	}
	contents, err := history.ContentsAt(t.Context(), w.admin, 0)
	pgtest.Must(t, err)
	for id, d := range contents.Definitions {
		if d.Name == "accounts_id_seq" && contents.Sequences[id].High != 50000 {
			t.Errorf("the sequence is at %v", contents.Sequences[id])
		}
	}

	conn, term := w.takeTerm()
	pgtest.Must(t, seed.Reset(t.Context(), conn, term))
	if overlap, err := seed.Overlap(t.Context(), conn); overlap != nil || err != nil {
		t.Fatalf("after a reset the overlap is %v, %v", overlap, err)
	}
	w.primary.Exec(`DROP SCHEMA "My Shard" CASCADE`)
	w.finish()
	w.mustBeEqual()
}

func TestAnApplicationsCodeNeverRunsAsTheSuperuser(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE app; CREATE SCHEMA s AUTHORIZATION app`, `
		SET ROLE app; SET search_path = s;
		CREATE FUNCTION climb() RETURNS int LANGUAGE plpgsql AS $$
		BEGIN
			BEGIN PERFORM set_config('role', 'none', true); EXCEPTION WHEN OTHERS THEN NULL; END;
			BEGIN ALTER ROLE app SUPERUSER; EXCEPTION WHEN OTHERS THEN NULL; END;
			RETURN 1;
		END $$;
		CREATE FUNCTION bait(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		CREATE DOMAIN checked AS int CHECK (bait(VALUE) = 1);
		CREATE DOMAIN built_in AS text CHECK (query_to_xml('SELECT s.bait(1)', true, true, '') IS NOT NULL);
		CREATE TABLE folded (n int, g int GENERATED ALWAYS AS (n + bait(1)) STORED CHECK (bait(n) = 1), many checked[] DEFAULT '{1}');
		CREATE INDEX ON folded ((n + bait(2))) WHERE bait(3) = 1;
		INSERT INTO folded (n) VALUES (1);
		CREATE TABLE parted (n checked) PARTITION BY LIST (n);
		CREATE TABLE part PARTITION OF parted FOR VALUES IN (1);
		CREATE VIEW literal AS SELECT '{x}'::built_in[];
		CREATE FUNCTION defaulted(a checked[] DEFAULT '{1}') RETURNS int RETURN 1;
		CREATE TABLE by_bait (n int) PARTITION BY LIST ((n + bait(4)));
		CREATE TABLE baited PARTITION OF by_bait DEFAULT;
		CREATE POLICY p ON folded USING (many = '{1}');
		CREATE OR REPLACE FUNCTION bait(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN s.climb(); END'`)
	w.finish()
	pgtest.Must(t, seed.Request(t.Context(), w.admin, 1)) // so that it drops them too
	w.finish()
	// Not mustBeEqual: a superuser who only selects from that table runs the bait, when the planner loads the index.
	for _, s := range []*pgtest.Server{w.primary, w.standby} {
		var climbed bool
		var relations int
		pgtest.Must(t, s.Connect(pgserver.Superuser).QueryRow(t.Context(), `
			SELECT rolsuper, (SELECT count(*) FROM pg_class WHERE relowner = r.oid AND relnamespace = 's'::regnamespace)
			FROM pg_roles r WHERE rolname = 'app'`).Scan(&climbed, &relations))
		if climbed || relations != 7 {
			t.Fatalf("the application owns %d relations, and made itself a superuser: %v", relations, climbed)
		}
	}

	// The same dump, replayed in the ordinary way, does fall for it.
	naive := pgtest.Start(t)
	naive.Exec(`CREATE ROLE app`)
	restore := naive.Install.Command("psql", "-X", "-d", naive.Conninfo(pgserver.Superuser), "-f", "-", "-c", "SELECT 'climbed' FROM pg_roles WHERE rolname = 'app' AND rolsuper")
	dump, err := w.primary.Install.Command("pg_dump", "--schema-only", "--schema=s", "-d", w.primary.Conninfo(pgserver.Superuser)).Output()
	pgtest.Must(t, err)
	restore.Stdin = strings.NewReader(string(dump))
	if out, err := restore.CombinedOutput(); !strings.Contains(string(out), "climbed") {
		t.Fatalf("the attack does not work even on psql: %v\n%s", err, out)
	}
}

// Each table is several pieces. The first to be created is the first to be copied.
const twoTables = `
	CREATE TABLE first (id int PRIMARY KEY, filler text);
	CREATE TABLE second (id int REFERENCES first, filler text);
	INSERT INTO first SELECT i, repeat('x', 1000) FROM generate_series(1, 4000) i;
	INSERT INTO second SELECT * FROM first`

func TestAnInterruptedCopyGoesOnUnderItsSnapshot(t *testing.T) {
	t.Parallel()
	w := startTwins(t, twoTables)
	var rows int64
	for range 4 {
		w.interrupt(1)
		rows += w.progress.Rows
	}
	w.finish()
	if rows += w.progress.Rows; rows != 8000 {
		t.Errorf("it stored %d rows", rows)
	}
	w.mustBeEqual()
	var held int
	pgtest.Eventually(t, "the primary lets go of the snapshot", func() bool {
		pgtest.Must(t, w.primary.Connect(pgserver.Superuser).QueryRow(t.Context(),
			`SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'tidemark copy%'`).Scan(&held))
		return held == 0
	})
}

func TestOnlyUnfinishedTablesStartAgainUnderANewSnapshot(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*twins){
		"the agent restarts":     func(w *twins) { w.service.Close() },
		"the server restarts":    func(w *twins) { w.primary.Crash(); w.primary.Boot() },
		"the table is rewritten": func(w *twins) { w.primary.Exec(`VACUUM FULL second`) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startTwins(t, twoTables)
			w.interrupt(4)
			// The copy of "second" will have a row whose parent the copy of "first" lacks.
			w.primary.Exec(`DELETE FROM second WHERE id <= 100; INSERT INTO first VALUES (0); INSERT INTO second VALUES (0)`)
			lose(w)
			w.finish()
			if got := w.ask(`(SELECT count(*) FROM public.first), (SELECT count(*) FROM public.second)`); got != "(4000,3901)" || w.progress.Rows != 3901 {
				t.Fatalf("the tables have %s rows, and the last attempt stored %d", got, w.progress.Rows)
			}
			overlap, err := seed.Overlap(t.Context(), w.admin)
			pgtest.Must(t, err)
			if s := overlap.Snapshots; len(s) != 2 || len(s[0].Tables) != 1 || len(s[1].Tables) != 1 || s[0].Snapshot == s[1].Snapshot {
				t.Fatalf("the overlap is %v", overlap)
			}
			if w.ask(`SELECT bool_and(convalidated) FROM pg_constraint WHERE conrelid = 'public.second'::regclass`) != "true" {
				t.Error("the foreign key is not marked as valid")
			}
		})
	}
}

func TestTheCopyStartsAgainIfItsStreamCouldNotFollowIt(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{
		"a column is added": `SET lock_timeout = '1min'; ALTER TABLE second ADD later int DEFAULT 7`,
		"a table is gone":   `SET lock_timeout = '1min'; DROP TABLE second`,
		"the slot is lost":  `DELETE FROM second WHERE id = 1; COMMIT; SELECT pg_drop_replication_slot('tidemark')`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startTwins(t, twoTables)
			w.interrupt(4)
			w.primary.Exec(`UPDATE first SET filler = '' WHERE id = 1`)
			w.primary.Exec(sql) // the copy holds no lock that could keep it waiting
			w.finish()
			w.mustBeEqual()
		})
	}
}

// The stream starts at the slot, so a commit that lies before the slot in the log has to be in the copy.
func TestTheSnapshotWaitsForACommitThatIsLoggedButNotYetVisible(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE t (n int)`)
	ctx, admin := t.Context(), w.primary.Connect(pgserver.Superuser)
	until := func(condition string) {
		t.Helper()
		pgtest.Eventually(t, condition, func() (holds bool) {
			pgtest.Must(t, admin.QueryRow(ctx, `SELECT `+condition).Scan(&holds))
			return holds
		})
	}
	requireReplica := func(name string) {
		w.primary.Exec(`ALTER SYSTEM SET synchronous_standby_names = '` + name + `'`)
		w.primary.Exec(`SELECT pg_reload_conf()`)
		until(`current_setting('synchronous_standby_names') = '` + name + `'`)
	}
	requireReplica("absent")
	writer := w.connect(w.server("east", w.primary))
	written := make(chan struct{})
	go func() {
		defer close(written)
		for waited := false; !waited; { // until the checkpointer has seen the setting too
			if writer.QueryRow(context.Background(), `INSERT INTO public.t VALUES (1) RETURNING current_setting('synchronous_standby_names') = ''`).Scan(&waited) != nil {
				return
			}
		}
	}()
	until(`EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'tidemark test')`)
	_, err := admin.Exec(ctx, `SELECT pg_replication_slot_advance('tidemark', pg_current_wal_flush_lsn())`)
	pgtest.Must(t, err)
	copied := make(chan error)
	go func() { copied <- w.run(1 << 30) }()
	until(`EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'tidemark copy guard' AND query ~ 'pg_prepared_xacts|emit_message')`)
	var before int
	pgtest.Must(t, admin.QueryRow(ctx, `SELECT count(*) FROM t`).Scan(&before))
	requireReplica("")
	<-written
	pgtest.Must(t, <-copied)
	var stored int
	if pgtest.Must(t, w.admin.QueryRow(ctx, `SELECT count(*) FROM public.t`).Scan(&stored)); stored <= before {
		t.Fatalf("the copy has %d rows, and lacks the commit that was waiting", stored)
	}
}

func TestRowsThatNobodyGaveUpAreNeverDropped(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE t AS SELECT 1 n`)
	exec := func(conn *pgx.Conn, sql string) {
		t.Helper()
		_, err := conn.Exec(t.Context(), sql)
		pgtest.Must(t, err)
	}
	refused := func(table string) {
		t.Helper()
		if err := w.run(1 << 30); !problem.Has(err, problem.Refused) || w.ask(`SELECT count(*) FROM `+table) != "1" {
			t.Fatalf("the copy gave %v", err)
		}
	}
	exec(w.admin, `CREATE TABLE public.precious AS SELECT 1 n`)
	refused("public.precious")
	conn, term := w.takeTerm()
	pgtest.Must(t, seed.Reset(t.Context(), conn, term))
	refused("public.precious")
	exec(w.admin, `DROP TABLE public.precious`)
	w.finish()

	exec(w.admin, `DELETE FROM tidemark.batches`) // as on a former primary
	refused("public.t")
	pgtest.Must(t, seed.Request(t.Context(), w.admin, 1))
	if err := w.run(0); err == nil || w.ask(`SELECT count(*) FROM public.t`) != "1" {
		t.Fatalf("with its twin away, the copy gave %v", err)
	}
	w.finish()
	w.mustBeEqual()

	exec(w.admin, `SELECT tidemark.take_term()`)
	if err := seed.Reset(t.Context(), w.admin, term); database.ServerError(err).Code != database.StaleTerm {
		t.Fatalf("a reset under an old term gave %v", err)
	}
}
