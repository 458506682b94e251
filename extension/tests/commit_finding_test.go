package extension_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestARetryWaitsForACommitThatHadALooserBound(t *testing.T) {
	s := startLossServer(t)
	for id, first := range []string{`off`, `'1h'`} {
		commitAwait(t, s.admin, `clock > boot_ceiling FROM tidemark.state()`)
		s.tell(0)
		pay, insert := fmt.Sprintf(`SELECT pay(%d)`, id), fmt.Sprintf(`INSERT INTO k VALUES (%d)`, id)
		commitExpect(t, s.session(`SET tidemark.max_loss = `+first), pay, "", pay, "")
		s.unanswered(noLoss, pay)
		s.unanswered(noLoss, insert)
		s.unanswered(noLoss, `DO $$BEGIN PERFORM set_config('tidemark.max_loss', 'off', true); COMMIT; PERFORM FROM k; END$$`)
		s.tell(0)
		commitExpect(t, s.session(noLoss), pay, "", insert, "23505")
	}
}

// A leader that has been replaced can be told its successor's watermark.
func TestOnlyALeaderWithALeaseConfirmsAFinding(t *testing.T) {
	s := startLossServer(t)
	app, open := s.session(noLoss), s.session(noLoss)
	commitExpect(t, s.session(anyLoss), `SELECT pay(1)`, "")
	commitExpect(t, open, `BEGIN; SELECT pay(1)`, "")
	commitExpect(t, s.admin, `SELECT tidemark.void_lease(false)`, "")
	s.tell(0)
	commitExpect(t, app, commitInspect, "", `SELECT pay(1)`, "25006", `BEGIN READ ONLY; SELECT pay(1); COMMIT`, "")
	commitExpect(t, s.session(anyLoss), `SELECT pay(1)`, "25006", commitInspect, "", `SELECT pay(1)`, "")
	s.Exec(`SELECT tidemark.take_side('standby', 2)`)
	commitExpect(t, open, `COMMIT`, "25006")
}

func TestAReplicaOfThePrimaryConfirmsNoFinding(t *testing.T) {
	s := startLossServer(t)
	commitExpect(t, s.session(anyLoss), `SELECT pay(1)`, "")
	commitExpect(t, commitReplica(t, s.Server, s.admin).Connect("app"), `SELECT pay(1)`, "", noLoss, "",
		`SELECT pay(1)`, "25006", `DO $$BEGIN PERFORM FROM k; END$$`, "25006",
		`BEGIN READ ONLY; SELECT pay(1); COMMIT`, "", `SELECT count(*) FROM k`, "1")
}

func TestTheStandbyConfirmsOnlyWhatIsInASyncPoint(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE k (a int PRIMARY KEY); CREATE FUNCTION paid() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN count(*) FROM k; END$$`)
	s.publish(1_000_000)
	app := s.Connect("postgres")
	commitExpect(t, app, noLoss, "", `SELECT paid()`, "0")
	s.run(`INSERT INTO tidemark.reigns (reign, base_u, todo) VALUES (1, 1000000, 'ask')`)
	commitExpect(t, app, commitInspect, "", `SELECT paid()`, "25006", `SELECT count(*) FROM k`, "0", `RESET tidemark.stale_reads`, "")
	s.run(`UPDATE tidemark.reigns SET todo = NULL`)
	s.run(`INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn) VALUES (2000000, '0/0', 2000000, '0/0')`)
	commitExpect(t, app, `SELECT paid()`, "25006", `SET tidemark.max_loss = '1s'`, "", `SELECT paid()`, "0")
}

func TestAReadOnTheStandbyCountsForAFunctionThatIsCalledAfterIt(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE k (a int PRIMARY KEY); CREATE FUNCTION say(n bigint) RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN n; END$$`)
	s.publish(1_000_000)
	app := s.Connect("postgres")
	const within, later = `SELECT say(count(*)) FROM k`, `SELECT count(*) FROM k; SELECT say(0)`
	commitExpect(t, app, noLoss, "", within, "0", later, "0")
	s.run(`INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn) VALUES (2000000, '0/0', 2000000, '0/0')`)
	commitExpect(t, app, within, "25006", later, "25006", `SELECT count(*) FROM k`, "0", `SELECT say(0)`, "0")
}

func TestNoRetryFindsACommitThatTheReplicaLacks(t *testing.T) {
	s := startLossServer(t)
	replica := commitReplica(t, s.Server, s.admin)
	// Without the replica the clock soon reaches its ceiling, and the first attempt then waits before it commits.
	for commitAsk(t, s.admin, `SELECT count(*) FROM k`) == "0" {
		first := s.session(anyLoss + `; ` + payment)
		pid := first.PgConn().PID()
		replica.Crash()
		answer := commitStart(t, first, `SELECT pay(1)`)
		commitAwait(t, s.admin, fmt.Sprintf(`wait_event ~ '^(SyncRep|Extension|Tidemark(?!Pace))' FROM pg_stat_activity WHERE pid = %d`, pid))
		commitExpect(t, s.admin, fmt.Sprintf(`SELECT pg_cancel_backend(%d)`, pid), "t")
		if <-answer != "cut off" {
			replica.Boot()
		}
	}
	commitExpect(t, s.session(anyLoss), `SELECT pay(1)`, "25006", `TABLE k`, "25006", commitInspect, "", `TABLE k`, "1", `INSERT INTO k VALUES (1)`, "cut off")
	app := s.session(anyLoss)
	replica.Boot()
	pgtest.Eventually(t, "the replica has the commit", func() bool { return commitAsk(t, app, `SELECT pay(1)`) == "" })
	commitExpect(t, app, `INSERT INTO k VALUES (1)`, "23505")

	// After a restart nothing says which commits the replica has.
	replica.Crash()
	s.Crash()
	s.Boot()
	app = s.session(anyLoss)
	commitExpect(t, app, `SELECT pay(1)`, "25006")
	replica.Boot()
	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	pgtest.Eventually(t, "the retry succeeds", func() bool { return commitAsk(t, app, `SELECT pay(1)`) == "" })
}

func TestSetvalIsAWriteWhateverElseItsTransactionDoes(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE UNLOGGED SEQUENCE unlogged; GRANT ALL ON unlogged TO app`)
	commitExpect(t, s.session(noLoss), `CREATE TEMP TABLE block AS SELECT setval('q', 5000)`, "TM001",
		`CREATE TEMP TABLE block AS SELECT nextval('q') FROM generate_series(1, 100)`, "TM001",
		`SELECT setval('unlogged', 5000)`, "TM001",
		`CREATE TEMP SEQUENCE mine; SELECT setval('mine', 5)`, "5")
}

func TestTheTimeoutOfATransactionOrAFunctionEndsItsWait(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`ALTER FUNCTION careful SET tidemark.max_loss_timeout = 1`)
	for _, sql := range []string{`BEGIN; ` + payment + `; SET LOCAL tidemark.max_loss_timeout = 1; COMMIT`, `SELECT careful()`} {
		// On a slow machine the watermark is too old by the commit.
		for got := "TM001"; got != "cut off"; {
			app := s.session(noLoss)
			s.tell(0)
			call := callOnWire(t, app, simpleQuery(sql)...)
			pgtest.Eventually(t, "the wait ends", func() bool { return len(call.answer) > 0 })
			if got = <-call.answer; got != "cut off" && got != "TM001" {
				t.Fatalf("%s: got %q", sql, got)
			}
		}
	}
}

func TestAProcedureThatRollsBackStillWaitsForWhatItFound(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE TABLE late (a int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED); GRANT ALL ON late TO app`)
	commitAwait(t, s.admin, `clock > boot_ceiling FROM tidemark.state()`)
	s.tell(0)
	commitExpect(t, s.session(anyLoss), `INSERT INTO k VALUES (1); INSERT INTO late VALUES (1)`, "")
	const insert = `DO $$BEGIN INSERT INTO k VALUES (1); EXCEPTION WHEN unique_violation THEN ROLLBACK; `
	retries := map[string]string{
		insert + `END$$`:        "",
		insert + `RAISE; END$$`: "23505",
		`DO $$BEGIN INSERT INTO late VALUES (1); COMMIT; END$$`:    "23505",
		`DO $$BEGIN PERFORM FROM k; RAISE unique_violation; END$$`: "23505",
	}
	for retry := range retries {
		s.unanswered(noLoss, retry)
	}
	s.unanswered(anyLoss, `DO $$BEGIN SET LOCAL tidemark.max_loss = 0; INSERT INTO k VALUES (1) ON CONFLICT DO NOTHING; ROLLBACK; END$$`)
	commitExpect(t, s.session(noLoss+`; SET tidemark.max_loss_timeout = 1`),
		`DO $$BEGIN CREATE TEMP TABLE mine (a int UNIQUE); INSERT INTO mine VALUES (1), (1); END$$`, "23505")
	s.tell(0)
	for retry, want := range retries {
		commitExpect(t, s.session(noLoss), retry, want)
	}
}

func TestARetrysOwnErrorWaitsForWhatItFound(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`CREATE FUNCTION pay_once() RETURNS void LANGUAGE plpgsql SET tidemark.max_loss = 0
		AS $$BEGIN INSERT INTO k VALUES (1); EXCEPTION WHEN unique_violation THEN RAISE 'paid before'; END$$`)
	commitAwait(t, s.admin, `clock > boot_ceiling FROM tidemark.state()`)
	s.tell(0)
	commitExpect(t, s.session(anyLoss), `SELECT pay(1)`, "")
	retries := map[string]string{
		`SELECT pay_once()`: "P0001",
		`DO $$BEGIN PERFORM FROM k; RAISE 'paid before' USING ERRCODE = '55000'; END$$`: "55000",
		`DO $$BEGIN ASSERT NOT EXISTS (TABLE k); END$$`:                                 "P0004",
		`INSERT INTO t SELECT 1 / (1 - count(*)) FROM k`:                                "22012",
		`DO $$BEGIN IF EXISTS (TABLE k) THEN PERFORM FROM paid_before; END IF; END$$`:   "42P01",
	}
	for retry := range retries {
		s.unanswered(noLoss, retry)
	}
	s.unanswered(anyLoss, `SELECT pay_once()`)
	// These tell of no row, or come from a plain read, or from a session without the setting.
	commitExpect(t, s.session(noLoss+`; SET tidemark.max_loss_timeout = 1`), `TABLE missing`, "42P01", `SELECT 1 / (1 - count(*)) FROM k`, "22012")
	commitExpect(t, s.session(anyLoss), `DO $$BEGIN PERFORM FROM k; RAISE 'paid before'; END$$`, "P0001")
	s.tell(0)
	for retry, want := range retries {
		commitExpect(t, s.session(noLoss), retry, want)
	}
}

func TestANoticeWaitsForWhatItsTransactionHasFound(t *testing.T) {
	s := startLossServer(t)
	commitAwait(t, s.admin, `clock > boot_ceiling FROM tidemark.state()`)
	s.tell(0)
	commitExpect(t, s.session(anyLoss), `SELECT pay(1)`, "")
	call := callOnWire(t, s.session(noLoss+`; SET tidemark.max_loss_timeout = 1`), simpleQuery(`DO $$BEGIN PERFORM FROM k; RAISE NOTICE 'paid before'; END$$`)...)
	// On a slow machine the watermark has stopped by then, and a warning takes the notice's place.
	if got := <-call.answer; got != "cut off" && got != "25006 TM001" {
		t.Errorf("the client was told %q", got)
	}
	s.tell(0)
	callOnWire(t, s.session(noLoss), simpleQuery(`DO $$BEGIN PERFORM FROM k; RAISE NOTICE 'paid before'; END$$`)...).expect(t, "00000")
}

func TestAnErrorUnderASavepointGivesUpItsLocksOnceTheWatermarkHasStopped(t *testing.T) {
	s := startLossServer(t)
	commitAwait(t, s.admin, `clock > boot_ceiling FROM tidemark.state()`)
	s.tell(0)
	other, app := s.session(anyLoss), s.session(noLoss)
	commitExpect(t, other, `INSERT INTO k VALUES (1), (2)`, "")
	commitExpect(t, app, `BEGIN; DELETE FROM k WHERE a = 1; SAVEPOINT s`, "")
	answer := commitStart(t, app, `INSERT INTO k VALUES (2)`)
	commitExpect(t, other, fmt.Sprintf(`SET lock_timeout = %d`, pgtest.Patience.Milliseconds()), "", `DELETE FROM k WHERE a = 1 RETURNING a`, "1")
	if t.Failed() {
		s.tell(0)
	}
	if got := <-answer; got != "cut off" {
		t.Errorf("the error's client got %q", got)
	}
}

func TestARetriedMigrationIsNotToldEarlyOfItsFirstAttempt(t *testing.T) {
	s := startLossServer(t)
	s.Exec(`GRANT CREATE ON SCHEMA public TO app`)
	commitAwait(t, s.admin, `clock > boot_ceiling FROM tidemark.state()`)
	commitExpect(t, s.session(anyLoss), `CREATE TABLE old ()`, "")
	s.tell(0)
	retries := map[string]string{`CREATE TABLE archive ()`: "42P07", `DROP TABLE old`: "42P01"}
	for retry := range retries {
		commitExpect(t, s.session(anyLoss), retry, "")
		s.unanswered(noLoss, retry)
	}
	s.tell(0)
	for retry, want := range retries {
		commitExpect(t, s.session(noLoss), retry, want)
	}
}

func TestTheStandbyGivesAFunctionsErrorIfASyncPointVouchesForItsRows(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE k (a int PRIMARY KEY)`)
	s.publish(1_000_000)
	app := s.Connect("postgres")
	const fails = `DO $$BEGIN PERFORM FROM k; RAISE 'not paid'; END$$`
	commitExpect(t, app, noLoss, "", fails, "P0001", `DO $$BEGIN RAISE 'nothing was read'; END$$`, "P0001")
	// The setting may come into force only after the read.
	s.run(`CREATE FUNCTION complain(bigint) RETURNS int LANGUAGE plpgsql SET tidemark.max_loss = 0 AS $$BEGIN RAISE 'too few'; END$$`)
	commitExpect(t, s.Connect("postgres"), `SELECT complain(count(*)) FROM k`, "P0001")
	s.run(`INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn) VALUES (2000000, '0/0', 2000000, '0/0')`)
	commitExpect(t, app, `SET tidemark.max_loss = '1s'`, "", fails, "P0001", noLoss, "", fails, "cut off")
}
