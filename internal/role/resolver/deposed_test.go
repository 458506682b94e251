package resolver_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/resolver"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAFormerPrimaryDoesNotAskAReplacedLeader(t *testing.T) {
	p := startPair(t)
	clock := p.prepare()

	successor := pgtest.New(t)
	pgtest.Must(t, successor.Install.MakeDir(successor.Dir))
	pgtest.Must(t, successor.Install.Run("pg_basebackup", "-d", p.home.Conninfo("postgres"), "-D", successor.Dir,
		"--checkpoint=fast", "--no-sync", "--write-recovery-conf"))
	successor.Boot()
	successor.Exec(`SELECT pg_promote(true, 120)`)
	successor.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
	home := &p.cluster.Nodes[1]
	home.Servers = append(home.Servers, config.Server{Name: "n1-b", Conninfo: successor.Conninfo("postgres")})
	p.home = successor
	p.decide(clock)

	conn, err := database.Connect(t.Context(), p.cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	admitted := func(context.Context, fleet.NodeName) (store.Leader, error) {
		return store.Leader{Server: "n1-b", Timeline: 2, Term: 1}, nil
	}
	successor.Crash()
	if err := resolver.FinishDeposed(t.Context(), conn, p.cluster, admitted, false, slog.Default()); !problem.Has(err, problem.Unreachable) {
		t.Fatalf("with only the replaced leader to ask, got %v", err)
	}
	successor.Boot()
	pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, p.cluster, noRecord, false, slog.Default()))
	p.expectRowsOnBoth("1")
}
