package extension_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// frozenPrimary gives a primary with a lease of ten minutes, and a function that puts its wall clock at an offset. To the
// server, a step ahead is just what a pause is during which its monotonic clock stood still.
func frozenPrimary(t *testing.T) (s *pgtest.Server, setClock func(time.Duration)) {
	s, _, _ = commitPrimary(t)
	setClock = s.FakeWallClock()
	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	return s, setClock
}

// frozenSend sends statements without waiting for their answer. The connection is not free until that has been received.
func frozenSend(t *testing.T, conn *pgx.Conn, sql string) chan string {
	answer := make(chan string, 1)
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		answer <- commitAsk(t, conn, sql)
	}()
	return answer
}

// frozenAwaitWait returns once a session is in a wait of this kind, and fails if it has its answer before that. "Extension" stands
// for the library's waits with a name of their own too.
func frozenAwaitWait(t *testing.T, admin, conn *pgx.Conn, event string, answer chan string) {
	t.Helper()
	waits := fmt.Sprintf(`SELECT '%s' IN (wait_event, regexp_replace(wait_event, '^Tidemark(?!Pace).*', 'Extension')) FROM pg_stat_activity WHERE pid = %d`, event, conn.PgConn().PID())
	pgtest.Eventually(t, waits, func() bool { return len(answer) > 0 || commitAsk(t, admin, waits) == "t" })
	if len(answer) > 0 {
		t.Fatalf("the server did not wait, and answered %q", <-answer)
	}
}

func TestALeaseThatHasEndedByTheWallClockWaitsForARenewal(t *testing.T) {
	s, setClock := frozenPrimary(t)
	admin := s.Connect("postgres")
	var offset time.Duration
	for _, write := range []struct{ before, sql string }{
		{``, `INSERT INTO t VALUES (1)`},
		{``, `SELECT '' FROM nextval('q')`},
		{`BEGIN; INSERT INTO t VALUES (1)`, `COMMIT`},
		{`BEGIN; INSERT INTO t VALUES (1)`, `PREPARE TRANSACTION 'tidemark:n0:a'`},
		{``, `ROLLBACK PREPARED 'tidemark:n0:a'`},
	} {
		// The first time the server has been deposed, and its lease ends. The second time its clock was only set wrong.
		for _, outcome := range []struct{ sql, want string }{
			{`SELECT tidemark.void_lease(false)`, "25006"},
			{fmt.Sprintf(commitGrant, 1, 600_000), ""},
		} {
			s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
			app := s.Connect("app")
			commitExpect(t, app, write.before, "")
			token := commitAsk(t, admin, `SELECT tidemark.begin_lease()`)
			offset += time.Hour
			setClock(offset)
			// What etcd allowed before the pause proves nothing.
			commitExpect(t, admin, `SELECT tidemark.grant_lease(`+token+`, 1, 600000, 20000)`, "t")
			answer := frozenSend(t, app, write.sql)
			frozenAwaitWait(t, admin, app, "Extension", answer)
			s.Exec(outcome.sql)
			if got := <-answer; got != outcome.want {
				t.Errorf("%s, and then %s: got %q, want %q", write.sql, outcome.sql, got, outcome.want)
			}
		}
	}

	// A step back holds up nothing, and the next lease does not keep the end that the wrong clock gave.
	app := s.Connect("app")
	setClock(0)
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	const vouches = `SELECT (tidemark.lease_facts() -> 'lease_wall_ms')::bigint > 0`
	commitExpect(t, admin, `SET tidemark.internal = on`, "", vouches, "t")
	setClock(time.Hour)
	commitExpect(t, admin, vouches, "f")
	commitExpect(t, app, `SET statement_timeout = 100`, "", `INSERT INTO t VALUES (1)`, "57014")
}

func TestACommitThatWasFrozenOnItsWayWaitsForARenewal(t *testing.T) {
	for name, outcome := range map[string]struct{ sql, want string }{
		"deposed":     {`SELECT tidemark.void_lease(false)`, "cut off"},
		"terminated":  {`SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'`, "cut off"},
		"wrong clock": {fmt.Sprintf(commitGrant, 1, 600_000), ""},
	} {
		t.Run(name, func(t *testing.T) {
			s, setClock := frozenPrimary(t)
			admin, app := s.Connect("postgres"), s.Connect("app")
			// A ceiling far ahead lets the commit reach its own wait for the replica, which never comes.
			s.Exec(`SET tidemark.internal = on; UPDATE tidemark.clock_ceiling SET ceiling = ceiling + 600e6`)
			commitAwait(t, admin, `ceiling > clock + 300e6 FROM tidemark.state()`)
			commitExpect(t, admin, `ALTER SYSTEM SET synchronous_standby_names = 'absent'`, "", `SELECT pg_reload_conf()`, "t")
			// The setting takes effect a moment later, so the first writes may get their answer.
			answer := frozenSend(t, app, `INSERT INTO t VALUES (1)`)
			pgtest.Eventually(t, "a commit waits for the replica", func() bool {
				select {
				case <-answer:
					answer = frozenSend(t, app, `INSERT INTO t VALUES (1)`)
				default:
				}
				return commitAsk(t, admin, `SELECT wait_event FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'SyncRep'`) != ""
			})
			setClock(time.Hour)
			commitExpect(t, admin, `ALTER SYSTEM SET synchronous_standby_names = ''`, "", `SELECT pg_reload_conf()`, "t")
			frozenAwaitWait(t, admin, app, "Extension", answer)
			s.Exec(outcome.sql)
			if got := <-answer; got != outcome.want {
				t.Errorf("got %q, want %q", got, outcome.want)
			}
		})
	}
}

// chrony slows every clock but the raw one, and a suspension stops the raw one alone.
func TestALeaseEndsByWhicheverMonotonicClockIsFirst(t *testing.T) {
	s, _, _ := commitPrimary(t)
	setClocks := s.FakeClocks()
	app := s.Connect("app")
	var slewed, raw time.Duration
	for _, ahead := range []*time.Duration{&raw, &slewed} {
		s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
		commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
		*ahead += 10 * time.Minute
		setClocks(0, slewed, raw)
		commitExpect(t, app, `INSERT INTO t VALUES (1)`, "25006")
		commitExpect(t, s.Connect("postgres"), `SELECT lease_ms FROM tidemark.state()`, "0")
	}
}
