package resolver_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/resolver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAbandonedTransactionsEndAsTheirHomeDecided(t *testing.T) {
	t.Parallel()
	var cluster config.Cluster
	start := func(name fleet.NodeName) *pgtest.Server {
		s := pgtest.Start(t)
		s.Exec(`CREATE TABLE t (a text)`)
		s.Exec(`SELECT tidemark.enrol('d', 'east', $1, 'primary', 1, 'shard_*', '{}')`, name)
		s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: name, Servers: []config.Server{{Conninfo: s.Conninfo("postgres")}}})
		return s
	}
	local, home := start("n0"), start("n1")
	local.Exec(`BEGIN; INSERT INTO t VALUES ('undecided'); PREPARE TRANSACTION 'tidemark:n1:it''s'`)
	local.Exec(`BEGIN; INSERT INTO t VALUES ('decided'); PREPARE TRANSACTION 'tidemark:n1:a'`)
	conn := local.Connect("postgres")
	var clock int64
	pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT tidemark.clock()`).Scan(&clock))
	home.Exec(`SELECT tidemark.decide('tidemark:n1:a', $1)`, clock)

	done := make(chan error)
	t.Cleanup(func() { <-done })
	go func() {
		done <- resolver.Run(t.Context(), resolver.Env{Server: cluster.Nodes[0].Servers[0], Cluster: cluster, Log: slog.Default(),
			Published: func(context.Context) (fleet.Timestamp, error) { return 0, nil }})
	}()
	pgtest.Eventually(t, "nothing is prepared", func() (none bool) {
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT count(*) = 0 FROM pg_prepared_xacts`).Scan(&none))
		return none
	})
	rows, _ := conn.Query(t.Context(), `SELECT a FROM t`)
	if got, err := pgx.CollectExactlyOneRow(rows, pgx.RowTo[string]); got != "decided" {
		t.Errorf("committed %q: %v", got, err)
	}
}
