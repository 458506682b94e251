package extension_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestSetvalDoesNotPassTheFence(t *testing.T) {
	s, admin, app := commitPrimary(t)
	s.Exec(`CREATE FUNCTION scratch() RETURNS int LANGUAGE plpgsql AS 'BEGIN CREATE TEMP TABLE x (); RETURN 7; END'`)
	commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "")
	const writable = `CASE WHEN set_config('transaction_read_only', NULL, true) IS NOT NULL THEN `
	refused := "25006"
	if s.Install.Major >= 16 {
		refused = "0A000" // PostgreSQL itself no longer resets that setting
	}
	commitExpect(t, app, `SELECT setval('q', `+writable+`7 END)`, refused, `SELECT setval('q', scratch())`, "25006",
		commitInspect, "", `SELECT is_called FROM q`, "f", `BEGIN; SELECT `+writable+`nextval('q') END`, refused, `ROLLBACK`, "")
}

func TestNextvalInAStatementThatOutlivesTheSealFails(t *testing.T) {
	s, admin, app := commitPrimary(t)
	// The first call logs the next 32 values, so the later ones need no xid and no commit.
	commitExpect(t, app, `SELECT nextval('q')`, "1")
	for i, statement := range []string{
		`SELECT nextval('q') FROM pg_advisory_xact_lock(1)`,
		`BEGIN; SELECT nextval('q') FROM pg_advisory_xact_lock(1)`,
		`BEGIN; DO $$ DECLARE x text; BEGIN x := pg_advisory_xact_lock(1)::text || nextval('q'); END $$`,
	} {
		epoch := i + 1
		commitExpect(t, admin, fmt.Sprintf(commitGrant, epoch, 600_000), "t", `SELECT pg_advisory_lock(1)`, "")
		answer := make(chan string, 1)
		go func() { answer <- commitAsk(t, app, statement) }()
		commitAwait(t, admin, `EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'advisory')`)
		s.Exec(`SELECT tidemark.drain($1)`, epoch)
		commitExpect(t, admin, `SELECT pg_advisory_unlock(1)`, "t")
		if got := <-answer; got != "25006" {
			t.Errorf("%s: got %q after the seal", statement, got)
		}
		commitExpect(t, app, `ROLLBACK`, "")
	}
}

func TestAWriteThatChangesNothingWaitsForTheReplica(t *testing.T) {
	s, admin, app := commitPrimary(t)
	s.Exec(`CREATE TABLE payments (id int PRIMARY KEY); GRANT ALL ON payments TO app`)
	replica := commitReplica(t, s, admin)
	// A ceiling far ahead lets the commit reach its own wait for the replica.
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.clock_ceiling SET ceiling = ceiling + 600e6`)
	commitAwait(t, admin, `ceiling > clock + 300e6 FROM tidemark.state()`)
	replica.Crash()

	const pay, waiting = `INSERT INTO payments VALUES (1) ON CONFLICT DO NOTHING`, `FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'SyncRep'`
	answer := make(chan string, 1)
	go func() { answer <- commitAsk(t, app, pay) }()
	commitAwait(t, admin, `pg_cancel_backend(pid) `+waiting)
	if got := <-answer; got != "cut off" {
		t.Fatalf("the first attempt got %q", got)
	}
	commitAwait(t, admin, `count(*) = 1 FROM payments`)

	retry := s.Connect("app")
	go func() { answer <- commitAsk(t, retry, pay) }()
	pgtest.Eventually(t, "the retry waits or is answered", func() bool {
		return len(answer) > 0 || commitAsk(t, admin, `SELECT true `+waiting) == "t"
	})
	if len(answer) > 0 {
		t.Fatalf("the retry got %q while the replica lacked its row", <-answer)
	}
	replica.Boot()
	if got := <-answer; got != "" {
		t.Errorf("with the replica back, the retry got %q", got)
	}
}

func TestAnOpenWriterIsToldOfTheFenceWhenItsServerStepsDown(t *testing.T) {
	s, admin, app := commitPrimary(t)
	commitExpect(t, app, `BEGIN; INSERT INTO t VALUES (1)`, "")
	s.Exec(`SELECT tidemark.take_side('standby', 2)`)
	commitAwait(t, admin, `NOT EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'app')`)
	commitExpect(t, app, `COMMIT`, "25006")
	commitExpect(t, admin, `SELECT count(*) FROM t`, "0")
}

func TestOrderDelayOrdersCommitsOnNodesWhoseClocksDiffer(t *testing.T) {
	s, admin, first := commitPrimary(t)
	other := pgtest.Start(t)
	other.Exec(`CREATE TABLE t (a int)`)
	second := other.Connect("postgres")
	const commit = `BEGIN; INSERT INTO t VALUES (1); COMMIT; SELECT tidemark.last_commit_ts()`
	commitAsk(t, admin, `SELECT tidemark.advance_clock(tidemark.clock() + 500000)`)
	commitExpect(t, first, `SET tidemark.order_delay = '600ms'`, "")
	if earlier, later := commitAsk(t, first, commit), commitAsk(t, second, commit); len(earlier) != len(later) || earlier >= later {
		t.Errorf("a commit at %s was followed by one at %s", earlier, later)
	}

	// The locks are free while the reply is held.
	done, watcher := make(chan struct{}), s.Connect("postgres")
	go func() {
		defer close(done)
		for commitAsk(t, first, `INSERT INTO t VALUES (1)`) == "" {
		}
	}()
	commitAwait(t, watcher, `pg_terminate_backend(pid) FROM (SELECT pid FROM pg_stat_activity a WHERE usename = 'app' AND wait_event ~ '^(Extension|Tidemark(?!Pace))'
		AND NOT EXISTS (SELECT FROM pg_locks WHERE pid = a.pid) OFFSET 0) held`)
	<-done
}
