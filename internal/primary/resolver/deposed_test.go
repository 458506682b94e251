package resolver_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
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

func TestAFormerPrimaryDoesNotAskAReplacedLeader(t *testing.T) {
	p := startPair(t)
	ticket := p.prepare()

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
	p.decide(ticket)

	conn, err := database.Connect(t.Context(), p.cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	admitted := func(context.Context, fleet.NodeName) (resolver.Home, error) {
		return resolver.Home{Leader: store.Leader{Server: "n1-b", Timeline: 2, Term: 1}}, nil
	}
	successor.Crash()
	if err := resolver.FinishDeposed(t.Context(), conn, p.cluster, bothMembers, admitted, false, slog.Default()); !problem.Has(err, problem.Unreachable) {
		t.Fatalf("with only the replaced leader to ask, got %v", err)
	}
	successor.Boot()
	pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, p.cluster, bothMembers, noRecord, false, slog.Default()))
	p.expectRowsOnBoth("1")
}

func TestAFormerPrimaryWaitsForACommitThatItsHomeHasOnlyLogged(t *testing.T) {
	p := startPair(t)
	ticket := p.prepare()
	admin, app := p.home.Connect("postgres"), p.home.Connect("app")
	setReplica := func(name string) {
		p.lastValue(admin, `ALTER SYSTEM SET synchronous_standby_names = '%s'`, name)
		p.lastValue(admin, `SELECT pg_reload_conf()`)
	}
	waiting := func(role string) bool {
		return p.lastValue(admin, `SELECT count(*) FROM pg_stat_activity WHERE %s AND wait_event IN ('SyncRep', 'transactionid')`, role) == "1"
	}
	// A ceiling far ahead lets the commit reach its own wait for the replica.
	p.home.Exec(`SET tidemark.internal = on; UPDATE tidemark.clock_ceiling SET ceiling = ceiling + 600e6`)
	pgtest.Eventually(t, "the ceiling is ahead", func() bool { return p.lastValue(admin, `SELECT ceiling > clock + 300e6 FROM tidemark.state()`) == "t" })
	probe := p.home.Connect("intruder")
	var running sync.WaitGroup
	t.Cleanup(running.Wait) // before the connections are closed
	setReplica("absent")
	running.Go(func() {
		for t.Context().Err() == nil && probe.PgConn().Exec(t.Context(), `DELETE FROM t WHERE false`).Close() == nil {
		}
	})
	pgtest.Eventually(t, "commits wait for the replica", func() bool { return waiting(`usename = 'intruder'`) })
	running.Go(func() {
		app.PgConn().Exec(t.Context(), fmt.Sprintf(`BEGIN; INSERT INTO t VALUES (1); SELECT tidemark.decide('%s', '%s'); COMMIT`, gid, ticket)).Close()
	})
	pgtest.Eventually(t, "the home's commit waits", func() bool { return waiting(`usename = 'app'`) })
	p.local.Exec(`SELECT tidemark.void_lease(false)`)
	p.home.Exec(`SELECT tidemark.void_lease(false)`)

	conn, err := database.Connect(t.Context(), p.cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	done := make(chan error, 1)
	running.Go(func() {
		defer database.Close(conn)
		done <- resolver.FinishDeposed(t.Context(), conn, p.cluster, bothMembers, noRecord, false, slog.Default())
	})
	pgtest.Eventually(t, "the home is asked", func() bool { return len(done) > 0 || waiting(`query LIKE '%peer_settle%'`) })
	setReplica("")
	pgtest.Must(t, <-done)
	pgtest.Eventually(t, "the home's commit ends", func() bool { return !waiting(`usename = 'app'`) })
	p.expectRowsOnBoth("1")
}

func TestAFormerPrimaryNotesARefusalThatItsHomeCannotVouchFor(t *testing.T) {
	const stepDown = `SELECT tidemark.take_side('standby', 2);`
	for name, c := range map[string]struct{ home, want string }{
		"still the primary": {`SELECT tidemark.void_lease(false)`, "0"},
		"rejoined":          {stepDown + `INSERT INTO tidemark.reigns (reign, base_u) VALUES (2, 1)`, "0"},
		"an old disk":       {stepDown + `INSERT INTO tidemark.reigns (reign, base_u, incomplete) VALUES (2, 1, true)`, "1"},
		"a new disk":        {stepDown, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPair(t)
			p.prepare()
			p.home.Exec(`SET tidemark.internal = on; ` + c.home)
			vouch(t, p.cluster)
			conn, err := database.Connect(t.Context(), p.cluster.Nodes[0].Servers[0], "test")
			pgtest.Must(t, err)
			defer database.Close(conn)
			if c.want != "0" {
				p.expectRefusalToGuess(conn, bothMembers)
			}
			pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, p.cluster, bothMembers, noRecord, c.want != "0", slog.Default()))
			p.expectRowsOnBoth("0")
			if got := p.lastValue(conn, `SELECT guessed_in FROM tidemark.node`); got != c.want {
				t.Errorf("it has noted reign %s, want %s", got, c.want)
			}
		})
	}
}

func TestADiscardStillFollowsACommitThatTheHomeShows(t *testing.T) {
	p := startPair(t)
	p.decide(p.prepare())
	// The home can settle nothing, as if its replica were down.
	p.home.Exec(`SET tidemark.internal = on; ALTER TABLE tidemark.decisions ADD CHECK (false) NOT VALID`)
	conn, err := database.Connect(t.Context(), p.cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	if err := resolver.FinishDeposed(t.Context(), conn, p.cluster, bothMembers, noRecord, false, slog.Default()); !problem.Has(err, problem.Unreachable) {
		t.Fatalf("without a discard, got %v", err)
	}
	pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, p.cluster, bothMembers, noRecord, true, slog.Default()))
	p.expectRowsOnBoth("1")
	if guessed, err := resolver.HasGuessed(t.Context(), conn); !guessed || err != nil {
		t.Errorf("a commit that the home's replica may lack does not count as a guess: %v", err)
	}
}

// expectRefusalToGuess checks that without consent the part stays prepared, and the node may still go on with its commits.
func (p *pair) expectRefusalToGuess(conn *pgx.Conn, role fleet.Role) {
	p.t.Helper()
	err := resolver.FinishDeposed(p.t.Context(), conn, p.cluster, role, noRecord, false, slog.Default())
	if !errors.Is(err, resolver.ErrNeedsGuess) || p.lastValue(conn, `SELECT count(*) = 1 AND max(guessed_in) = 0 FROM pg_prepared_xacts, tidemark.node`) != "t" {
		p.t.Fatalf("without consent, the part did not stay prepared: %v", err)
	}
}

// The home's disk still says that it is a primary's, as one does that nobody has checked yet.
func TestAPartDoesNotWaitForAHomeWhoseAgentAsksTheOperator(t *testing.T) {
	p := startPair(t)
	p.prepare()
	p.home.Exec(`SET tidemark.internal = on; SELECT tidemark.void_lease(false)`)
	conn, err := database.Connect(t.Context(), p.cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	asks := func(context.Context, fleet.NodeName) (resolver.Home, error) { return resolver.Home{Asks: true}, nil }
	err = resolver.FinishDeposed(t.Context(), conn, p.cluster, bothMembers, asks, false, slog.Default())
	if !errors.Is(err, resolver.ErrNeedsGuess) || p.lastValue(conn, `SELECT count(*) FROM pg_prepared_xacts`) != "1" {
		t.Fatalf("the operator was not asked: %v", err)
	}
	vouch(t, p.cluster) // it may ask for the sake of a part of its own
	pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, p.cluster, bothMembers, asks, false, slog.Default()))
	p.expectRowsOnBoth("0")
}

// vouch does what the home's agent does once it has checked its disk.
func vouch(t *testing.T, cluster config.Cluster) {
	conn, err := database.Connect(t.Context(), cluster.Nodes[1].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	pgtest.Must(t, resolver.VouchForDecisions(t.Context(), conn))
}

func TestAPartStaysPreparedUntilItsHomeCanTell(t *testing.T) {
	p := startPair(t)
	p.prepare()
	vouch(t, p.cluster) // that does not outlast the restart, in which the disk may have been changed
	p.home.Crash()
	p.home.Boot()
	conn, err := database.Connect(t.Context(), p.cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	unlisted := config.Cluster{Name: p.cluster.Name, Nodes: p.cluster.Nodes[:1]}
	for name, c := range map[string]struct {
		cluster config.Cluster
		role    fleet.Role
	}{
		"a disk that nobody has checked":           {p.cluster, bothMembers},
		"a member that is not configured":          {unlisted, bothMembers},
		"an unconfigured node that it has dropped": {unlisted, fleet.Role{Nodes: []fleet.NodeName{"n0"}, Dropped: []fleet.NodeName{"n1"}}},
	} {
		err := resolver.FinishDeposed(t.Context(), conn, c.cluster, c.role, noRecord, false, slog.Default())
		if !problem.Has(err, problem.Unreachable) || p.lastValue(conn, `SELECT count(*) FROM pg_prepared_xacts`) != "1" {
			t.Fatalf("with %s, the part did not stay prepared: %v", name, err)
		}
	}
	vouch(t, p.cluster)
	pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, p.cluster, bothMembers, noRecord, false, slog.Default()))
	p.expectRowsOnBoth("0")
	if guessed, err := resolver.HasGuessed(t.Context(), conn); guessed || err != nil {
		t.Errorf("the refusal of a home that was vouched for counts as a guess: %v", err)
	}
}

func TestTheRefusalOfADroppedHomeIsAGuess(t *testing.T) {
	p := startPair(t)
	p.prepare()
	p.home.Exec(`SELECT tidemark.void_lease(false)`)
	conn, err := database.Connect(t.Context(), p.cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	role := fleet.Role{Nodes: []fleet.NodeName{"n0"}, Dropped: []fleet.NodeName{"n1"}}
	p.expectRefusalToGuess(conn, role)
	pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, p.cluster, role, noRecord, true, slog.Default()))
	p.expectRowsOnBoth("0")
	if guessed, err := resolver.HasGuessed(t.Context(), conn); !guessed || err != nil {
		t.Errorf("a disk that nobody has checked was believed: %v", err)
	}
}

func TestAPartWhoseHomeWasRetiredInTheOrdinaryWayNeedsNoGuess(t *testing.T) {
	p := startPair(t)
	p.prepare()
	p.home.Exec(`SELECT tidemark.void_lease(false)`)
	conn, err := database.Connect(t.Context(), p.cluster.Nodes[0].Servers[0], "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	pgtest.Must(t, resolver.FinishDeposed(t.Context(), conn, p.cluster, bothMembers.Retire("n1"), noRecord, false, slog.Default()))
	p.expectRowsOnBoth("0")
	if guessed, err := resolver.HasGuessed(t.Context(), conn); guessed || err != nil {
		t.Errorf("the rollback counts as a guess: %v", err)
	}
}
