package resolver_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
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
		s.Exec(`CREATE TABLE t (a text); CREATE ROLE app; CREATE ROLE intruder; GRANT ALL ON t TO app`)
		s.Exec(`SELECT tidemark.enrol('d', 'east', $1, 'primary', 1, 'shard_*', '{}')`, name)
		s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: name, Servers: []config.Server{{Conninfo: s.Conninfo("postgres")}}})
		return s
	}
	local, home := start("n0"), start("n1")
	local.Exec(`BEGIN; INSERT INTO t VALUES ('undecided'); PREPARE TRANSACTION 'tidemark:n1:it''s'`)
	local.Exec(`BEGIN; INSERT INTO t VALUES ('decided'); PREPARE TRANSACTION 'tidemark:n1:a'`)
	for _, name := range []string{"forged", "own"} {
		local.Exec(`SET ROLE app; BEGIN; INSERT INTO t VALUES ('` + name + `'); PREPARE TRANSACTION 'tidemark:n1:` + name + `'`)
	}
	conn := local.Connect("postgres")
	var clock int64
	pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT tidemark.clock()`).Scan(&clock))
	home.Exec(`SELECT tidemark.decide('tidemark:n1:a', $1)`, clock)
	home.Exec(fmt.Sprintf(`SET ROLE app; SELECT tidemark.decide('tidemark:n1:own', %d)`, clock))
	home.Exec(fmt.Sprintf(`SET ROLE intruder; SELECT tidemark.decide('tidemark:n1:forged', %d)`, clock))

	done := make(chan error)
	t.Cleanup(func() { <-done })
	go func() {
		done <- resolver.Run(t.Context(), resolver.Env{Server: cluster.Nodes[0].Servers[0], Cluster: cluster, Log: slog.Default(),
			Published: func(context.Context) (fleet.Timestamp, error) { return 0, nil }})
	}()
	pgtest.Eventually(t, "only the forged one is prepared", func() (none bool) {
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT count(*) = 0 FROM pg_prepared_xacts WHERE gid <> 'tidemark:n1:forged'`).Scan(&none))
		return none
	})
	rows, _ := conn.Query(t.Context(), `SELECT a FROM t UNION ALL SELECT gid FROM pg_prepared_xacts ORDER BY 1`)
	if got, err := pgx.CollectRows(rows, pgx.RowTo[string]); !slices.Equal(got, []string{"decided", "own", "tidemark:n1:forged"}) {
		t.Errorf("committed, or still prepared: %q (%v)", got, err)
	}
}
