package database_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func connectInternal(t *testing.T, s *pgtest.Server) *pgx.Conn {
	t.Helper()
	conn, err := database.Connect(t.Context(), config.Server{Conninfo: s.Conninfo(pgserver.Superuser)}, "test")
	pgtest.Must(t, err)
	t.Cleanup(func() { database.Close(conn) })
	return conn
}

func TestAnEnrolledDatabaseRefusesWritesOnAServerThatLacksItsSettings(t *testing.T) {
	t.Parallel()
	s, ctx := pgtest.Start(t, "session_preload_libraries = 'auto_explain'"), t.Context()
	s.Exec(`CREATE ROLE app LOGIN; CREATE TABLE payments (id serial); INSERT INTO payments DEFAULT VALUES; GRANT ALL ON payments, payments_id_seq TO app`)
	pgtest.Must(t, database.PreloadInSessions(ctx, connectInternal(t, s), true))
	s.Exec(`INSERT INTO payments DEFAULT VALUES`)

	for _, lost := range []string{"tidemark.database = 'template1'", "shared_preload_libraries = ''"} {
		s.Stop()
		pgtest.Must(t, s.Configure(lost))
		s.Boot()
		app := s.Connect("app")
		_, _ = app.Exec(ctx, `SET tidemark.internal = on`) // which only the library would refuse
		for _, write := range []string{`INSERT INTO payments VALUES (0)`, `SELECT nextval('payments_id_seq')`, `SELECT lo_create(0)`,
			`SET TRANSACTION READ WRITE; DELETE FROM payments`, `DO $$ BEGIN COMMIT; DELETE FROM payments; END $$`, `COMMIT PREPARED 'p'`} {
			_, err := app.Exec(ctx, write)
			if refusal := database.ServerError(err); refusal.Code != "25006" || !strings.Contains(refusal.Hint, "shared_preload_libraries") {
				t.Errorf("with %s, %s gave %v", lost, write, err)
			}
		}
		// Its home has committed, and 25006 would have the client run the transaction again.
		if _, err := app.Exec(ctx, `COMMIT PREPARED 'tidemark:n0:a@5'`); database.ServerError(err).Code != "55000" {
			t.Errorf("with %s, the commit of a part gave %v", lost, err)
		}
		// Without their shared memory, these must not crash the server.
		for _, own := range []string{`SELECT tidemark.current_epoch()`, `SELECT pg_create_logical_replication_slot('s', 'tidemark', true)`} {
			if _, err := s.Connect(pgserver.Superuser).Exec(ctx, own); err != nil && database.ServerError(err).Code == "" {
				t.Fatalf("with %s, %s gave %v", lost, own, err)
			}
		}
		var rows int
		var explains bool
		pgtest.Must(t, app.QueryRow(ctx, `SELECT count(*), current_setting('auto_explain.log_analyze', true) IS NOT NULL FROM payments`).Scan(&rows, &explains))
		if rows != 2 || !explains {
			t.Errorf("with %s, a reader sees %d rows, and has the server's own preloaded library: %v", lost, rows, explains)
		}
		const parallel = `SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0; SET parallel_leader_participation = off`
		if _, err := app.Exec(ctx, parallel+`; SELECT * FROM payments`); err != nil {
			t.Errorf("with %s, a parallel query gave %v", lost, err)
		}
		if conn, err := pgx.Connect(ctx, s.Conninfo("app")+" target_session_attrs=read-write"); err == nil {
			conn.Close(ctx)
			t.Errorf("with %s, a driver takes the server for the primary", lost)
		}
	}

	pgtest.Must(t, database.PreloadInSessions(ctx, connectInternal(t, s), false))
	s.Exec(`INSERT INTO payments DEFAULT VALUES`)
}

func TestARolesOwnLibrariesDoNotHideTheFence(t *testing.T) {
	t.Parallel()
	s, ctx := pgtest.Start(t), t.Context()
	s.Exec(`CREATE DATABASE other`)
	s.Exec(`CREATE TABLE payments (); GRANT ALL ON payments TO PUBLIC; CREATE ROLE early LOGIN; CREATE ROLE late LOGIN; CREATE ROLE here LOGIN;
		ALTER ROLE early SET session_preload_libraries = '$libdir/auto_explain'`)
	admin := connectInternal(t, s)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{public}')`)
	pgtest.Must(t, database.PreloadInSessions(ctx, admin, true))
	s.Exec(`ALTER ROLE late SET session_preload_libraries = 'auto_explain'; ALTER ROLE here IN DATABASE postgres SET session_preload_libraries = ''`)

	for _, lost := range []string{"tidemark.database = 'template1'", "shared_preload_libraries = ''"} {
		s.Stop()
		pgtest.Must(t, s.Configure(lost))
		s.Boot()
		for _, role := range []string{"early", "late", "here"} {
			if _, err := s.Connect(role).Exec(ctx, `INSERT INTO payments DEFAULT VALUES`); database.ServerError(err).Code != "25006" {
				t.Errorf("with %s, a write of %q gave %v", lost, role, err)
			}
			other, err := pgx.Connect(ctx, s.Conninfo(role)+" dbname=other")
			pgtest.Must(t, err)
			if _, err := other.Exec(ctx, `SELECT lo_create(0)`); err != nil {
				t.Errorf("with %s, a write of %q in another database gave %v", lost, role, err)
			}
			other.Close(ctx)
		}
	}

	admin = connectInternal(t, s)
	pgtest.Must(t, database.PreloadInSessions(ctx, admin, false))
	var left string
	pgtest.Must(t, admin.QueryRow(ctx, `SELECT string_agg(setconfig[1], ' ' ORDER BY setrole) FROM pg_db_role_setting`).Scan(&left))
	if want := `session_preload_libraries="$libdir/auto_explain" session_preload_libraries=auto_explain`; left != want {
		t.Errorf("a removal leaves %s", left)
	}
}

func TestTheTargetOfARestoreTakesWritesUnlessItsEnrolmentWasAskedFor(t *testing.T) {
	t.Parallel()
	for setting, want := range map[string]string{"": "", "tidemark.require_enrolment = on": "25006"} {
		s := pgtest.New(t)
		pgtest.Must(t, s.Server.Init())
		pgtest.Must(t, s.Configure(append(s.Install.Settings, "shared_buffers = 16MB", setting)...))
		s.Boot()
		conn := connectInternal(t, s)
		_, err := conn.Exec(t.Context(), `CREATE EXTENSION tidemark`)
		pgtest.Must(t, err)
		pgtest.Must(t, database.MakeOrdinary(t.Context(), conn))
		if _, err := s.Connect(pgserver.Superuser).Exec(t.Context(), `CREATE TABLE t ()`); database.ServerError(err).Code != want {
			t.Errorf("with %q, a write gave %v", setting, err)
		}
	}
}

func TestEnrollingKeepsTheLibrariesOfAllRoles(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`ALTER ROLE ALL SET session_preload_libraries = auto_explain`)
	pgtest.Must(t, database.PreloadInSessions(t.Context(), connectInternal(t, s), true))
	var libraries string
	pgtest.Must(t, s.Connect(pgserver.Superuser).QueryRow(t.Context(), `SHOW session_preload_libraries`).Scan(&libraries))
	if libraries != "auto_explain, tidemark" {
		t.Errorf("a new session loads %s", libraries)
	}
}
