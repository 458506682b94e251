package database_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheServerEndsASilentSessionThatKeepsAStatementWaiting(t *testing.T) {
	t.Parallel()
	const limit = 50 * time.Millisecond
	s := pgtest.Start(t)
	s.Exec(`CREATE TABLE public.t (n int); CREATE TABLE public.other (n int)`)
	server := config.Server{Name: "a", Conninfo: s.Conninfo(pgserver.Superuser)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*pgtest.Patience)
	defer cancel()
	begin := func(purpose, sql string) *pgx.Conn {
		conn, err := database.Connect(ctx, server, purpose)
		pgtest.Must(t, err)
		t.Cleanup(func() { database.Close(conn) })
		_, err = conn.Exec(ctx, `BEGIN ISOLATION LEVEL REPEATABLE READ; `+sql)
		pgtest.Must(t, err)
		return conn
	}
	// sendOnly never reads the answer, like a process that is frozen.
	sendOnly := func(conn *pgx.Conn, sql string) {
		conn.PgConn().Frontend().SendQuery(&pgproto3.Query{String: sql})
		pgtest.Must(t, conn.PgConn().Frontend().Flush())
	}
	admin := s.Connect(pgserver.Superuser)
	await := func(what, sql string) {
		pgtest.Eventually(t, what, func() (done bool) {
			pgtest.Must(t, admin.QueryRow(ctx, sql).Scan(&done))
			return done
		})
	}
	run := func(sql string) {
		_, err := admin.Exec(ctx, sql)
		pgtest.Must(t, err)
	}
	stop, err := database.EndSilentSessions(ctx, server, limit)
	pgtest.Must(t, err)

	// Those in the way are ended, whether they are idle or stuck in sending. One that keeps nobody waiting is not.
	bystander := begin("verify", `LOCK public.other IN ACCESS SHARE MODE`)
	for _, purpose := range []string{"copy dump", "copy shield", "verify", "verify dump"} {
		begin(purpose, `LOCK public.t IN ACCESS SHARE MODE`)
	}
	sendOnly(begin("copy reader", `LOCK public.t IN ACCESS SHARE MODE`), `SELECT generate_series(1, 1000000000)`)
	run(`BEGIN; LOCK public.t; COMMIT`)
	pgtest.Must(t, bystander.Ping(ctx))
	database.Close(bystander)

	// So is one for which no statement waits as long as the limit.
	begin("verify", `LOCK public.t IN ACCESS SHARE MODE`)
	pgtest.Eventually(t, "an impatient statement gets its lock", func() bool {
		_, err := admin.Exec(ctx, `DO $$ BEGIN SET LOCAL lock_timeout = 40; LOCK public.t; END $$`)
		return err == nil
	})

	// A concurrent build waits for a snapshot.
	begin("copy snapshot", `SELECT`)
	run(`CREATE INDEX CONCURRENTLY ON public.t (n)`)

	// A session that is at work is not ended, nor is the shield of its copy, nor a session of another kind.
	sendOnly(begin("copy reader", `LOCK public.t IN ACCESS SHARE MODE`), `SELECT pg_sleep(1000)`)
	await("the reader is at work", `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'tidemark copy reader' AND wait_event = 'PgSleep')`)
	for _, purpose := range []string{"copy shield", "apply", "verify"} {
		begin(purpose, `LOCK public.t IN ACCESS SHARE MODE`)
	}
	sendOnly(begin("test", `SELECT`), `LOCK public.t`)
	await("only the silent one is ended", `
		SELECT array_agg(application_name ORDER BY application_name) IS NOT DISTINCT FROM '{tidemark apply, tidemark copy reader, tidemark copy shield}'
		FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE relation = 'public.t'::regclass AND granted`)

	stop()
	await("the watch has ended", `SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'tidemark lock watch')`)
}
