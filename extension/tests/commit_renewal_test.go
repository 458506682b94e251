package extension_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const (
	renewalSetting = "tidemark.commit_awaits_renewal = on"
	renewalWanted  = `SELECT tidemark.await_commit(0, 0)`
)

// renewalSend returns once the statement waits for a renewal, and fails if it has its answer before that.
func renewalSend(t *testing.T, admin, conn *pgx.Conn, sql string) chan string {
	t.Helper()
	answer := frozenSend(t, conn, sql)
	pgtest.Eventually(t, "a commit wants a renewal", func() bool { return len(answer) > 0 || commitAsk(t, admin, renewalWanted) == "t" })
	if len(answer) > 0 {
		t.Fatalf("%s: the server did not wait, and answered %q", sql, <-answer)
	}
	return answer
}

// To a server that was frozen with all its clocks, nothing has happened but that no renewal comes.
func TestNoWriteIsAcknowledgedBeforeARenewalThatBeganAfterIt(t *testing.T) {
	s, admin, _ := commitPrimary(t, renewalSetting)
	grant := fmt.Sprintf(commitGrant, 1, 600_000)
	for outcome, want := range map[string]string{`SELECT tidemark.void_lease(false)`: "cut off", grant: ""} {
		for _, write := range []string{
			`INSERT INTO t VALUES (1)`,
			`DELETE FROM t WHERE false`,
			`SELECT '' FROM nextval('q')`,
			`BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'tidemark:n0:a'`,
			`ROLLBACK PREPARED 'tidemark:n0:a'`,
		} {
			s.Exec(grant)
			token := commitAsk(t, admin, `SELECT tidemark.begin_lease()`)
			app := s.Connect("app")
			pid := app.PgConn().PID()
			answer := renewalSend(t, admin, app, write)
			// What etcd allowed before the commit proves nothing.
			commitExpect(t, admin, `SELECT tidemark.grant_lease(`+token+`, 1, 600000, 20000)`, "t", renewalWanted, "t")
			s.Exec(outcome)
			if got := <-answer; got != want {
				t.Errorf("%s, and then %s: got %q, want %q", write, outcome, got, want)
			}
			// A backend that has cut its client off may still hold the prepared transaction.
			commitAwait(t, admin, fmt.Sprintf(`NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = %d AND state <> 'idle')`, pid))
		}
	}
}

func TestWhatEndsTheWaitForARenewalAndWhatDoesNot(t *testing.T) {
	s, admin, app := commitPrimary(t, renewalSetting)
	grant := fmt.Sprintf(commitGrant, 1, 600_000)
	expect := func(answer chan string, want string) {
		t.Helper()
		if got := <-answer; got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}

	// Reads, temporary tables and our own sessions do not wait.
	commitExpect(t, app, `SELECT count(*) FROM t`, "0", `CREATE TEMP TABLE x (a int); INSERT INTO x VALUES (1)`, "")
	s.Exec(`SET tidemark.internal = on; INSERT INTO t VALUES (1)`)
	commitExpect(t, admin, renewalWanted, "f")

	// A commit that has locked what the renewal reads does not hold it up.
	answer := renewalSend(t, admin, s.Connect("postgres"), `BEGIN; LOCK tidemark.pins; INSERT INTO t VALUES (1); COMMIT`)
	s.Exec(grant)
	expect(answer, "")

	// A cancel brings no reply, and the end of the backend brings none that could be taken for an outcome.
	pid := app.PgConn().PID()
	answer = renewalSend(t, admin, app, `INSERT INTO t VALUES (1)`)
	s.Exec(`SELECT pg_cancel_backend($1)`, pid)
	s.Exec(`SELECT pg_terminate_backend($1)`, pid)
	expect(answer, "cut off")
	s.Exec(grant)

	// A switchover waits for the reply, which a renewal of the sealed epoch brings.
	answer = renewalSend(t, admin, s.Connect("app"), `INSERT INTO t VALUES (1)`)
	commitExpect(t, admin, `SELECT tidemark.drain(1) IS NULL`, "t")
	s.Exec(grant)
	expect(answer, "")
	commitAwait(t, admin, `tidemark.drain(1) IS NOT NULL`)

	// A server that steps down does not wait for the rest of its lease.
	s.Exec(fmt.Sprintf(commitGrant, 2, 600_000))
	answer = renewalSend(t, admin, s.Connect("app"), `INSERT INTO t VALUES (1)`)
	s.Exec(`SELECT tidemark.take_side('standby', 3)`)
	expect(answer, "cut off")
}
