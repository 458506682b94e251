package resolver_test

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/primary/resolver"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const gid = "tidemark:n1:payment"

// pair is a participant, n0, and a home, n1. The login app may take the role tenant_n0 on the first, and tenant_n1 on the second.
type pair struct {
	t           *testing.T
	cluster     config.Cluster
	local, home *pgtest.Server
}

func startPair(t *testing.T) *pair {
	t.Parallel()
	p := &pair{t: t}
	start := func(name fleet.NodeName) *pgtest.Server {
		s := pgtest.Start(t, "tidemark.stall_timeout = 20min")
		s.Exec(fmt.Sprintf(`CREATE TABLE t (a int); GRANT ALL ON t TO PUBLIC;
			CREATE ROLE tenant_%[1]s; CREATE ROLE app LOGIN IN ROLE tenant_%[1]s; CREATE ROLE intruder LOGIN`, name))
		s.Exec(`SELECT tidemark.enrol('d', 'east', $1, 'primary', 1, 'shard_*', '{}')`, name)
		s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
		server := config.Server{Name: fleet.ServerName(name + "-a"), Conninfo: s.Conninfo("postgres")}
		p.cluster.Nodes = append(p.cluster.Nodes, config.Node{Name: name, Servers: []config.Server{server}})
		return s
	}
	p.local = start("n0")
	p.home = start("n1")
	return p
}

// lastValue gives the last value that the statements return, or the SQLSTATE of their error.
func (p *pair) lastValue(conn *pgx.Conn, format string, args ...any) (answer string) {
	results, err := conn.PgConn().Exec(p.t.Context(), fmt.Sprintf(format, args...)).ReadAll()
	if code := database.ServerError(err).Code; code != "" {
		return code
	}
	pgtest.Must(p.t, err)
	for _, result := range results {
		for _, row := range result.Rows {
			answer = string(row[0])
		}
	}
	return answer
}

func (p *pair) prepare() (ticket string) {
	return p.lastValue(p.local.Connect("app"),
		`BEGIN; SET LOCAL ROLE tenant_n0; INSERT INTO t VALUES (1); PREPARE TRANSACTION '%s'; SELECT tidemark.ticket()`, gid)
}

func (p *pair) decide(ticket string) (timestamp string) {
	return p.lastValue(p.home.Connect("app"),
		`BEGIN; SET LOCAL ROLE tenant_n1; INSERT INTO t VALUES (1); SELECT tidemark.decide('%s', '%s'); COMMIT; SELECT tidemark.last_commit_ts()`, gid, ticket)
}

// start runs a resolver for the participant until stop is called.
func (p *pair) start(run func(context.Context, resolver.Env) error) (stop func()) {
	ctx, cancel := context.WithCancel(p.t.Context())
	done := make(chan error)
	members := []fleet.NodeName{"n0", "n1"}
	go func() {
		done <- run(ctx, resolver.Env{Server: p.cluster.Nodes[0].Servers[0], Cluster: p.cluster, Log: slog.Default(), Members: members,
			Published: func(context.Context) (fleet.Timestamp, error) { return 0, nil }})
	}()
	return func() {
		cancel()
		<-done
	}
}

// resolve runs a resolver for the participant until nothing is prepared.
func (p *pair) resolve(run func(context.Context, resolver.Env) error) {
	defer p.start(run)()
	conn := p.local.Connect("postgres")
	pgtest.Eventually(p.t, "nothing is prepared", func() bool { return p.lastValue(conn, `SELECT count(*) FROM pg_prepared_xacts`) == "0" })
}

func (p *pair) expectRowsOnBoth(want string) {
	p.t.Helper()
	part := p.lastValue(p.local.Connect("postgres"), `SET tidemark.stale_reads = on; SELECT count(*) FROM t`)
	home := p.lastValue(p.home.Connect("postgres"), `SET tidemark.stale_reads = on; SELECT count(*) FROM t`)
	if part != want || home != want {
		p.t.Errorf("the participant has %s rows and the home %s, want %s on both", part, home, want)
	}
}

func TestALoginMayTakeAnotherRoleOnEachNode(t *testing.T) {
	p := startPair(t)
	p.decide(p.prepare())
	p.resolve(resolver.Run)
	p.expectRowsOnBoth("1")
}

func TestAStrangersDecisionRefusesTheClientForGood(t *testing.T) {
	p := startPair(t)
	ticket := p.prepare()
	p.lastValue(p.home.Connect("intruder"), `SELECT tidemark.decide('%s', '%s')`, gid, pgserver.MadeUpTicket(gid, 1, 1))
	p.resolve(resolver.Run)
	p.home.Exec(`SELECT tidemark.forget_decisions(tidemark.clock())`)
	if got := p.decide(ticket); got != "40001" {
		t.Errorf("the client's home answered %s", got)
	}
	p.expectRowsOnBoth("0")
}

func TestAnIdentifierThatIsUsedAgainCommitsNothing(t *testing.T) {
	p := startPair(t)
	p.lastValue(p.local.Connect("postgres"), `COMMIT PREPARED '%s@%s'`, gid, p.decide(p.prepare()))
	if got := p.decide(p.prepare()); got != "40001" {
		t.Errorf("the second time, the home answered %s", got)
	}
	p.resolve(resolver.Run)
	p.expectRowsOnBoth("1")
}

func TestTheHomeMayBeDecidedUnderAnotherLogin(t *testing.T) {
	p := startPair(t)
	p.lastValue(p.home.Connect("intruder"), `INSERT INTO t VALUES (1); SELECT tidemark.decide('%s', '%s')`, gid, p.prepare())
	p.resolve(resolver.Run)
	p.expectRowsOnBoth("1")
}

func TestAnotherAgentOfTheNodeFinishesWhatIsLeftPrepared(t *testing.T) {
	p := startPair(t)
	p.decide(p.prepare())
	p.resolve(resolver.BackUp)
	p.expectRowsOnBoth("1")
}

// restart crashes a server, which then knows only what it has stored.
func (p *pair) restart(s *pgtest.Server) {
	s.Crash()
	s.Boot()
	s.Exec(`SELECT tidemark.set_time(tidemark.monotonic(), (extract(epoch FROM clock_timestamp()) * 1e6)::bigint)`)
	s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
}

func TestAPartWhoseClockIsAheadOfItsHomesIsCommittedAtItsHomesTimestampThoughServersRestart(t *testing.T) {
	p := startPair(t)
	p.local.Exec(`SELECT tidemark.advance_clock(tidemark.clock() + 900000)`)
	ticket := p.prepare()
	p.restart(p.local)
	decided := p.decide(ticket)
	if got := p.lastValue(p.local.Connect("postgres"), `SELECT floor < %s FROM tidemark.prepared_part('%s')`, decided, gid); got != "t" {
		t.Errorf("the home answered %s, which is not above the part", decided)
	}
	p.restart(p.home)
	p.restart(p.local)
	p.resolve(resolver.Run)
	p.expectRowsOnBoth("1")
}

func TestAnIdentifierThatIsUsedAgainCommitsNothingThoughServersRestart(t *testing.T) {
	p := startPair(t)
	p.lastValue(p.local.Connect("postgres"), `COMMIT PREPARED '%s@%s'`, gid, p.decide(p.prepare()))
	p.prepare()
	p.restart(p.home)
	p.restart(p.local)
	p.resolve(resolver.Run)
	p.expectRowsOnBoth("1")
}

// The rival's other part was on a third node. The client of the part here never reaches the home.
func TestAPartIsRolledBackIfARivalHasCommittedItsIdentifier(t *testing.T) {
	for _, when := range []string{"before", "after"} {
		t.Run(when+" the PREPARE", func(t *testing.T) {
			p := startPair(t)
			home := p.home.Connect("app")
			rival := func() {
				now, err := strconv.ParseInt(p.lastValue(home, `SELECT tidemark.clock()`), 10, 64)
				pgtest.Must(t, err)
				if got := p.lastValue(home, `SELECT tidemark.decide('%s', '%s')`, gid, pgserver.MadeUpTicket(gid, 1, now)); got != "" {
					t.Fatalf("the rival got %s", got)
				}
			}
			if when == "before" {
				rival()
			}
			p.prepare()
			if when == "after" {
				rival()
			}
			p.restart(p.home)
			p.restart(p.local)
			p.resolve(resolver.Run)
			p.expectRowsOnBoth("0")
		})
	}
}
