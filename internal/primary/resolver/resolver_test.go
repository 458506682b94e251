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
	"github.com/tidemark-db/tidemark/lab/pgserver"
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
	conn := local.Connect("app")
	prepare := func(name, gid string) (ticket string) {
		_, err := conn.Exec(t.Context(), fmt.Sprintf(`BEGIN; INSERT INTO t VALUES ('%s'); PREPARE TRANSACTION '%s'`, name, gid))
		pgtest.Must(t, err)
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT tidemark.ticket()`).Scan(&ticket))
		return ticket
	}
	decide := func(login, gid string, tickets ...string) {
		_, err := home.Connect(login).Exec(t.Context(), `SELECT tidemark.decide($1, VARIADIC $2::text[])`, gid, tickets)
		pgtest.Must(t, err)
	}
	prepare("undecided", `tidemark:n1:it''s a \`)
	prepare("stray", "tidemark:nosuch:x")
	for name, decider := range map[string]string{"superuser!": "postgres", "own!": "app", "member!": "service"} {
		gid := "tidemark:n1:" + name
		decide(decider, gid, pgserver.MadeUpTicket(gid, 1, 1), prepare(name, gid))
	}
	prepare("forged", "tidemark:n1:forged")
	decide("intruder", "tidemark:n1:forged", pgserver.MadeUpTicket("tidemark:n1:forged", 1, 1))
	decide("postgres", "tidemark:n1:early", pgserver.MadeUpTicket("tidemark:n1:early", 1, 1))
	prepare("early", "tidemark:n1:early")
	return cluster, local, home
}

var bothMembers = fleet.Role{Nodes: []fleet.NodeName{"n0", "n1"}}

func noRecord(context.Context, fleet.NodeName) (resolver.Home, error) { return resolver.Home{}, nil }

func expectOutcomes(t *testing.T, local *pgtest.Server) {
	conn := local.Connect("postgres")
	pgtest.Eventually(t, "nothing is prepared", func() (none bool) {
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT count(*) = 0 FROM pg_prepared_xacts`).Scan(&none))
		return none
	})
	_, err := conn.Exec(t.Context(), `SET tidemark.stale_reads = on`)
	pgtest.Must(t, err)
	rows, _ := conn.Query(t.Context(), `SELECT a FROM t ORDER BY 1`)
	if got, err := pgx.CollectRows(rows, pgx.RowTo[string]); !slices.Equal(got, []string{"member!", "own!", "superuser!"}) {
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
	vouch(t, cluster)
	conn, err := database.Connect(t.Context(), cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, cluster, bothMembers, noRecord, false, slog.Default()))
	expectOutcomes(t, local)
}

func TestAHomeCannotMoveTheClockOfAnotherNode(t *testing.T) {
	cluster, local, home := abandon(t)
	const day = "86400e6::bigint"
	home.Exec(`UPDATE tidemark.decisions SET ts = ts + ` + day + ` WHERE gid = 'tidemark:n1:own!'`)
	conn, err := database.Connect(t.Context(), cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	if err := resolver.FinishDeposed(t.Context(), conn, cluster, bothMembers, noRecord, false, slog.Default()); !problem.Has(err, problem.Refused) {
		t.Errorf("a decision that is a day ahead gave %v", err)
	}
	var ahead bool
	pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT tidemark.clock() > tidemark.agreed_time() + 3600e6`).Scan(&ahead))
	if ahead {
		t.Fatal("the clock has followed it")
	}

	local.Exec(`SELECT tidemark.advance_clock(tidemark.clock() + ` + day + `)`) // the operator levels the fleet
	pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, cluster, bothMembers, noRecord, false, slog.Default()))
	expectOutcomes(t, local)
}
