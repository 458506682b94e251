package resolver_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/primary/resolver"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// abandon leaves prepared transactions of every kind on node n0. Those that should commit insert a name that ends in "!".
func abandon(t *testing.T) (cluster config.Cluster, local, home *pgtest.Server) {
	t.Parallel()
	start := func(name fleet.NodeName) *pgtest.Server {
		s := pgtest.Start(t)
		s.Exec(`CREATE TABLE t (a text); CREATE ROLE app LOGIN; CREATE ROLE intruder LOGIN; CREATE ROLE service LOGIN IN ROLE app; GRANT ALL ON t TO app`)
		s.Exec(`SELECT tidemark.enrol('d', 'east', $1, 'primary', 1, 'shard_*', '{}')`, name)
		s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: name, Servers: []config.Server{{Conninfo: s.Conninfo("postgres")}}})
		return s
	}
	local, home = start("n0"), start("n1")
	prepare := func(name, gid string) {
		local.Exec(fmt.Sprintf(`SET ROLE app; BEGIN; INSERT INTO t VALUES ('%s'); PREPARE TRANSACTION '%s'`, name, gid))
	}
	conn := local.Connect("postgres")
	clock := func() (now int64) {
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT tidemark.clock()`).Scan(&now))
		return now
	}
	prepare("undecided", `tidemark:n1:it''s a \`)
	prepare("stray", "tidemark:nosuch:x")
	for name, decider := range map[string]string{"superuser!": "postgres", "own!": "app", "member!": "service"} {
		prepare(name, "tidemark:n1:"+name)
		_, err := home.Connect(decider).Exec(t.Context(), `SELECT tidemark.decide($1, $2)`, "tidemark:n1:"+name, clock())
		pgtest.Must(t, err)
	}
	prepare("forged", "tidemark:n1:forged:login=app")
	_, refusal := home.Connect("intruder").Exec(t.Context(), `SELECT tidemark.decide('tidemark:n1:forged:login=app', $1)`, clock())
	if database.ServerError(refusal).Code != "42501" {
		t.Errorf("a stranger's decision gave %v", refusal)
	}
	var early int64
	decider := home.Connect("postgres")
	_, err := decider.Exec(t.Context(), `SET ROLE app; SELECT tidemark.decide('tidemark:n1:early', 1)`)
	pgtest.Must(t, err)
	pgtest.Must(t, decider.QueryRow(t.Context(), `SELECT tidemark.last_commit_ts()`).Scan(&early))
	local.Exec(`SELECT tidemark.observe($1)`, early)
	prepare("early!", "tidemark:n1:early")
	return cluster, local, home
}

func noRecord(context.Context, fleet.NodeName) (store.Leader, error) { return store.Leader{}, nil }

func expectOutcomes(t *testing.T, local *pgtest.Server) {
	conn := local.Connect("postgres")
	pgtest.Eventually(t, "nothing is prepared", func() (none bool) {
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT count(*) = 0 FROM pg_prepared_xacts`).Scan(&none))
		return none
	})
	rows, _ := conn.Query(t.Context(), `SELECT a FROM t ORDER BY 1`)
	if got, err := pgx.CollectRows(rows, pgx.RowTo[string]); !slices.Equal(got, []string{"early!", "member!", "own!", "superuser!"}) {
		t.Errorf("committed: %q (%v)", got, err)
	}
}

func TestAbandonedTransactionsEndAsTheirHomeDecided(t *testing.T) {
	cluster, local, _ := abandon(t)
	// The owner of a database can set these for the agent's sessions too.
	local.Exec(`ALTER DATABASE postgres SET standard_conforming_strings = off; ALTER DATABASE postgres SET role = app`)
	members := []fleet.NodeName{"n0", "n1"}
	done := make(chan error)
	t.Cleanup(func() { <-done })
	go func() {
		done <- resolver.Run(t.Context(), resolver.Env{Server: cluster.Nodes[0].Servers[0], Cluster: cluster, Log: slog.Default(),
			Members: members, CurrentMembers: func(context.Context) ([]fleet.NodeName, error) { return members, nil },
			Published: func(context.Context) (fleet.Timestamp, error) { return 0, nil }})
	}()
	expectOutcomes(t, local)
}

func TestAFormerPrimaryEndsThemLikewise(t *testing.T) {
	cluster, local, home := abandon(t)
	local.Exec(`SELECT tidemark.void_lease(false)`)
	home.Exec(`SELECT tidemark.void_lease(false)`)
	conn, err := database.Connect(t.Context(), cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, cluster, noRecord, false, slog.Default()))
	expectOutcomes(t, local)
}

func TestAHomeCannotMoveTheClockOfAnotherNode(t *testing.T) {
	cluster, local, home := abandon(t)
	const day = "86400e6::bigint"
	home.Exec(`UPDATE tidemark.decisions SET ts = ts + ` + day + ` WHERE gid = 'tidemark:n1:own!'`)
	conn, err := database.Connect(t.Context(), cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	if err := resolver.FinishDeposed(t.Context(), conn, cluster, noRecord, false, slog.Default()); !problem.Has(err, problem.Refused) {
		t.Errorf("a decision that is a day ahead gave %v", err)
	}
	var ahead bool
	pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT tidemark.clock() > tidemark.agreed_time() + 3600e6`).Scan(&ahead))
	if ahead {
		t.Fatal("the clock has followed it")
	}

	local.Exec(`SELECT tidemark.advance_clock(tidemark.clock() + ` + day + `)`) // the operator levels the fleet
	pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, cluster, noRecord, false, slog.Default()))
	expectOutcomes(t, local)
}
