package rejoin

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A database without an encoding stores such an escape in a json value, and refuses to look into that value.
func TestNoLostValueKeepsARejoinFromJudgingTheSubscriptions(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), pgtest.Start(t, "tidemark.database = plain")
	server.Exec(`CREATE DATABASE plain ENCODING SQL_ASCII LOCALE 'C' TEMPLATE template0`)
	conn, err := database.Connect(ctx, config.Server{Name: "east-n0", Conninfo: server.Conninfo("postgres") + " dbname=plain"}, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	for _, sql := range []string{
		`CREATE EXTENSION IF NOT EXISTS tidemark`,
		`SELECT tidemark.enrol('d', 'east', 'n0', 'standby', 2, 'shard_*', '{}')`,
		`CREATE TABLE public.t ()`,
		`CREATE SUBSCRIPTION shop CONNECTION 'host=127.0.0.1 port=1' PUBLICATION nothing WITH (connect = false, slot_name = NONE)`,
		`INSERT INTO pg_subscription_rel SELECT oid, 'public.t'::regclass, 'r' FROM pg_subscription`,
		`INSERT INTO tidemark.lost_writes VALUES (2, 1, 1, 1, 1, '{"op":"insert","schema":"public","table":"t","after":{"note":"\u2028"}}')`,
	} {
		_, err := conn.Exec(ctx, sql)
		pgtest.Must(t, err)
	}
	f := &follower{conn: conn, role: fleet.Role{Reign: 2}}
	f.term, err = history.TakeTerm(ctx, conn)
	pgtest.Must(t, err)
	pgtest.Must(t, f.disableSubscriptions(ctx, progress{stage: stageRewind}))
}
