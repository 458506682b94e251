package extension_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const (
	hearingSecret = 77
	// hearingEnd is where a lease of hearingGrant ends on the partner's clock, which shows 0 at its start.
	hearingEnd = 600_000_000
)

// hearingGrant gives a lease as an agent does. A secret of 0 names no partner. A commit waits for the partner as long as a test does.
func hearingGrant(t *testing.T, admin *pgx.Conn, partner string, secret int64) {
	t.Helper()
	token := commitAsk(t, admin, `SELECT tidemark.begin_lease()`)
	commitExpect(t, admin, fmt.Sprintf(`SELECT serial > 0 FROM tidemark.listen(%s, '%s', %d, 0, 600000)`, token, partner, secret), "t",
		`SELECT tidemark.grant_lease(`+token+`, 1, 600000, 20000)`, "t")
}

type hearingNote struct{ Question, Reign, Life, Through, Signature int64 }

// hearingCall answers a question as a partner would, and gives the next note. That is zero for a caller who is not the partner.
func hearingCall(t *testing.T, peer *pgx.Conn, secret, question, clock int64) (note hearingNote) {
	t.Helper()
	var text []byte
	pgtest.Must(t, peer.QueryRow(t.Context(), `SELECT tidemark.peer_hear($1, $2, $3)`, secret, question, clock).Scan(&text))
	if text != nil {
		_, err := binary.Decode(text, binary.BigEndian, &note)
		pgtest.Must(t, err)
	}
	return note
}

func hearingPeer(s *pgtest.Server) *pgx.Conn {
	s.Exec(`SET tidemark.internal = on; CREATE ROLE tidemark_peer LOGIN`)
	return s.Connect("tidemark_peer")
}

// hearingNext waits for a question after the last.
func hearingNext(t *testing.T, peer *pgx.Conn, last hearingNote) (note hearingNote) {
	t.Helper()
	pgtest.Eventually(t, "a commit asks the partner", func() bool {
		note = hearingCall(t, peer, hearingSecret, 0, 0)
		return note.Question > last.Question
	})
	return note
}

func hearingExpect(t *testing.T, answer chan string, want string) {
	t.Helper()
	if got := <-answer; got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

var hearingWrites = []string{
	`INSERT INTO t VALUES (1)`,
	`DELETE FROM t WHERE false`,
	`SELECT '' FROM nextval('q')`,
	`SELECT '' FROM nextval('q')`, // this one logs nothing
	`BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'tidemark:n0:a'`,
	`ROLLBACK PREPARED 'tidemark:n0:a'`,
}

func TestNoWriteIsAcknowledgedBeforeThePartnerHasAnsweredInTime(t *testing.T) {
	s, admin, app := commitPrimary(t)
	hearingExpectWaitsForPartner(t, s, admin, app)
}

func hearingExpectWaitsForPartner(t *testing.T, s *pgtest.Server, admin, app *pgx.Conn) {
	peer := hearingPeer(s)
	var note hearingNote
	for _, write := range hearingWrites {
		hearingGrant(t, admin, "p", hearingSecret)
		answer := frozenSend(t, app, write)
		earlier := note
		note = hearingNext(t, peer, earlier)
		// Neither an earlier question, nor one that was never asked, nor another machine's answer, nor a clock beyond the lease will do.
		hearingCall(t, peer, hearingSecret, earlier.Question, 0)
		hearingCall(t, peer, hearingSecret, note.Question+1, 0)
		if got := hearingCall(t, peer, hearingSecret+1, note.Question, 0); got != (hearingNote{}) {
			t.Errorf("a stranger was given %+v", got)
		}
		hearingCall(t, peer, hearingSecret, note.Question, hearingEnd)
		frozenAwaitWait(t, admin, app, "Extension", answer)
		hearingCall(t, peer, hearingSecret, note.Question, hearingEnd-1)
		hearingExpect(t, answer, "")
	}
	// Stale reads, temporary tables and our own sessions do not wait.
	commitExpect(t, admin, `SELECT count(*) FROM t`, "1")
	commitExpect(t, app, `CREATE TEMP TABLE x (a int); INSERT INTO x VALUES (1)`, "")
	s.Exec(`SET tidemark.internal = on; INSERT INTO t VALUES (1)`)
}

// A commit is visible while its reply is held, and after its client has been cut off.
func TestARetryIsToldOfNoCommitThatThePartnerHasNotHeardOf(t *testing.T) {
	s, admin, retry := commitPrimary(t)
	s.Exec(`CREATE UNIQUE INDEX ON t (a); CREATE FUNCTION paid() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(a) FROM t); END'`)
	peer := hearingPeer(s)
	var note hearingNote
	key := 0
	for _, cutOff := range []bool{false, true} {
		for _, byFunction := range []bool{false, true} {
			key++
			pay := fmt.Sprintf(`INSERT INTO t VALUES (%d)`, key)
			look, want := pay, "23505"
			if byFunction {
				look, want = `SELECT paid()`, fmt.Sprint(key)
			}
			hearingGrant(t, admin, "p", hearingSecret)
			app := s.Connect("app")
			first, firstWant := frozenSend(t, app, pay), ""
			// Questions may also come before the commit.
			for note = hearingNext(t, peer, note); commitAsk(t, admin, `SELECT count(*) FROM t`) != fmt.Sprint(key); note = hearingNext(t, peer, note) {
				hearingCall(t, peer, hearingSecret, note.Question, 0)
			}
			if cutOff {
				commitExpect(t, admin, fmt.Sprintf(`SELECT pg_terminate_backend(%d, 60000)`, app.PgConn().PID()), "t")
				firstWant = "cut off"
			}
			second := frozenSend(t, retry, look)
			frozenAwaitWait(t, admin, retry, "Extension", second)
			pgtest.Eventually(t, "both are answered once the partner has heard", func() bool {
				note = hearingCall(t, peer, hearingSecret, note.Question, 0)
				return len(first) > 0 && len(second) > 0
			})
			hearingExpect(t, first, firstWant)
			hearingExpect(t, second, want)
		}
	}
}

// Whatever a message is, it may show a commit. A result within a transaction that has written holds only if that commits.
func TestNoAnswerShowsACommitWhoseReplyIsHeld(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	peer := hearingPeer(s)
	var note hearingNote
	for key, c := range []struct{ look, want string }{
		{`TABLE t`, ""},
		{`BEGIN; TABLE t`, ""},
		{`BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM t WHERE false`, ""},
		{`COPY t TO STDOUT`, ""},
		{`SELECT repeat('more than a buffer', 10000) FROM t`, ""},
		{`SELECT 1 / (a - a) FROM t`, "22012"},
		{`DO $$BEGIN PERFORM FROM t; RAISE 'paid before'; END$$`, "P0001"},
		{`DO $$BEGIN PERFORM FROM t; PERFORM FROM paid_before; END$$`, "42P01"},
		{`DO $$BEGIN PERFORM FROM t; RAISE NOTICE 'paid before'; END$$`, "00000"},
		{`DO $$BEGIN DELETE FROM t WHERE false; ROLLBACK; RAISE WARNING 'paid before'; END$$`, "01000"},
		{`BEGIN; DELETE FROM t WHERE false; DO $$BEGIN RAISE NOTICE 'paid before'; END$$`, "00000"},
		{`CREATE TABLE t ()`, "42P07"},
	} {
		hearingGrant(t, admin, "p", hearingSecret)
		app, retry := s.Connect("app"), s.Connect("postgres")
		first := frozenSend(t, app, fmt.Sprintf(`INSERT INTO t VALUES (%d)`, key))
		// Questions may also come before the commit.
		for note = hearingNext(t, peer, note); commitAsk(t, admin, `SELECT count(*) FROM t`) != fmt.Sprint(key+1); note = hearingNext(t, peer, note) {
			hearingCall(t, peer, hearingSecret, note.Question, 0)
		}
		commitExpect(t, s.Connect("app"), `SELECT count(*) > 0 FROM pg_stat_activity`, "t", `SET statement_timeout = 100`, "", `TABLE t`, "57014")

		second := callOnWire(t, retry, simpleQuery(c.look)...)
		frozenAwaitWait(t, admin, retry, "Extension", second.answer)
		if second.told.Load() != 0 {
			t.Errorf("%s: the client was told something before the partner had heard", c.look)
		}
		pgtest.Eventually(t, "both are answered once the partner has heard", func() bool {
			note = hearingCall(t, peer, hearingSecret, note.Question, 0)
			return len(first) > 0 && len(second.answer) > 0
		})
		hearingExpect(t, first, "")
		if got := <-second.answer; got != c.want {
			t.Errorf("%s: got %q, want %q", c.look, got, c.want)
		}
	}
}

func TestAServerThatItsPartnerKnowsToBeLateRefusesNewWrites(t *testing.T) {
	s, admin, app := commitPrimary(t)
	peer := hearingPeer(s)
	for outcome, want := range map[string]string{`SELECT tidemark.void_lease(false)`: "25006", fmt.Sprintf(commitGrant, 1, 600_000): ""} {
		hearingGrant(t, admin, "p", hearingSecret)
		hearingCall(t, peer, hearingSecret, 0, hearingEnd)
		answer := frozenSend(t, app, `INSERT INTO t VALUES (1)`)
		frozenAwaitWait(t, admin, app, "Extension", answer)
		s.Exec(outcome)
		hearingExpect(t, answer, want)
	}
	commitExpect(t, admin, `SELECT count(*) FROM t`, "1")
}

func TestWithNoPartnerARenewalHearsOfTheCommitOrNobodyDoes(t *testing.T) {
	s, admin, app := commitPrimary(t)
	hearingGrant(t, admin, "", 0)
	before := commitAsk(t, admin, `SELECT pg_current_wal_insert_lsn() - '0/0'`)
	early := commitAsk(t, admin, `SELECT tidemark.begin_lease()`)
	commitAsk(t, admin, `SELECT tidemark.listen(`+early+`, 'gone', 1, 0, 50)`)
	answer := renewalSend(t, admin, app, `INSERT INTO t VALUES (1)`)
	token := commitAsk(t, admin, `SELECT tidemark.begin_lease()`)
	// etcd gets the commit's position, and the name of every partner that a token under way may bring.
	commitExpect(t, admin, `SELECT through > `+before+` AND partners = '{gone,next}' FROM tidemark.listen(`+token+`, 'next', 2, 0, 50)`, "t",
		`SELECT tidemark.grant_lease(`+early+`, 1, 600000, 20000)`, "t", renewalWanted, "t",
		`SELECT tidemark.grant_lease(`+token+`, 1, 600000, 20000)`, "t", `SELECT partner FROM tidemark.hearing()`, "next")
	hearingExpect(t, answer, "")

	// That partner is silent too, and no renewal comes. The commit is cut off, and a later write is told that it has failed.
	answer = renewalSend(t, admin, app, `INSERT INTO t VALUES (2)`)
	commitAwait(t, admin, fmt.Sprintf(`clock_timestamp() > query_start + '1.5 s' FROM pg_stat_activity WHERE pid = %d`, app.PgConn().PID()))
	late := s.Connect("app")
	refusal := frozenSend(t, late, `INSERT INTO t VALUES (3)`)
	frozenAwaitWait(t, admin, app, "TidemarkRenewal", answer)
	frozenAwaitWait(t, admin, late, "TidemarkLease", refusal)
	s.Exec(`SELECT tidemark.void_lease(false)`)
	hearingExpect(t, answer, "cut off")
	hearingExpect(t, refusal, "25006")
}

// A failover tool may promote, rewind or replace a replica before anybody has asked what it had.
func TestAReplicaDoesNotStandInForThePartner(t *testing.T) {
	s, admin, app := commitPrimary(t)
	commitReplica(t, s, admin)
	hearingExpectWaitsForPartner(t, s, admin, app)
}

func TestADiskKnowsWhereALifeEndedAndWhichNotesAreItsOwn(t *testing.T) {
	s, admin, app := commitPrimary(t)
	peer := hearingPeer(s)
	commitAwait(t, admin, `life = tidemark.incarnation() FROM tidemark.clock_ceiling`)
	hearingGrant(t, admin, "p", hearingSecret)
	commitExpect(t, admin, `CHECKPOINT`, "")
	// The commit begins a segment of the log, so that taking that segment away loses it.
	commitAsk(t, admin, `SELECT pg_switch_wal()`)
	answer := frozenSend(t, app, `INSERT INTO t VALUES (1)`)
	note := hearingNext(t, peer, hearingNote{})
	hearingCall(t, peer, hearingSecret, note.Question, 0)
	hearingExpect(t, answer, "")
	segment := filepath.Join("pg_wal", commitAsk(t, admin, `SELECT pg_walfile_name(pg_current_wal_flush_lsn())`))
	s.Crash()
	whole := filepath.Join(t.TempDir(), "whole")
	pgtest.Must(t, exec.Command("cp", "-a", s.Dir, whole).Run())

	expect := func(reaches string) {
		t.Helper()
		s.Boot()
		admin := s.Connect("postgres")
		signed := `SELECT tidemark.lease_signed(%d, %d, %d, %d)`
		commitExpect(t, admin, `SET tidemark.internal = on`, "",
			fmt.Sprintf(`SELECT ended_at >= %d FROM tidemark.lease_life_end('%d')`, note.Through, note.Life), reaches,
			`SELECT count(*) FROM tidemark.lease_life_end('1')`, "0",
			fmt.Sprintf(signed, note.Reign, note.Life, note.Through, note.Signature), "t",
			fmt.Sprintf(signed, note.Reign, note.Life, note.Through+1, note.Signature), "f",
			fmt.Sprintf(signed, note.Reign, note.Life+1, note.Through, note.Signature), "f",
			fmt.Sprintf(signed, note.Reign+1, note.Life, note.Through, note.Signature), "f")
		// By its next start the log has grown past the position.
		commitAwait(t, admin, `life = tidemark.incarnation() FROM tidemark.clock_ceiling`)
		commitAsk(t, admin, `SELECT pg_switch_wal()`)
		commitExpect(t, admin, `CHECKPOINT`, "")
		s.Crash()
	}
	pgtest.Must(t, os.Remove(filepath.Join(s.Dir, segment)))
	expect("f")
	expect("f")
	restore := func() {
		pgtest.Must(t, os.RemoveAll(s.Dir))
		pgtest.Must(t, exec.Command("cp", "-a", whole, s.Dir).Run())
	}
	restore()
	expect("t")

	// A start in single-user mode notes no life, and what it logs takes the place of the lost commit.
	recoverAlone := func() {
		for range 2 { // With archiving, each shutdown begins a new segment, and the old ones are kept.
			pgtest.Must(t, s.Install.Run("postgres", "--single", "-D", s.Dir, "-c", "archive_mode=on", "-c", "archive_command=false", "template1"))
		}
	}
	restore()
	pgtest.Must(t, os.Remove(filepath.Join(s.Dir, segment)))
	recoverAlone()
	expect("f")
	restore()
	recoverAlone()
	expect("t")
}

// To a server that was paused with its clocks, another machine's has leapt ahead.
func TestAServerDoubtsItsClockOnceAListenersHasLeaptAhead(t *testing.T) {
	s, admin, app := commitPrimary(t)
	const ask, say = `SELECT tidemark.clock_compared(false)`, `SELECT tidemark.clock_compared(true)`
	peer := hearingPeer(s)
	hearingGrant(t, admin, "p", hearingSecret)
	commitExpect(t, admin, ask, "f", say, "t")
	for range 3 {
		hearingCall(t, peer, hearingSecret, 0, 0)
	}
	commitExpect(t, admin, ask, "t")
	hearingCall(t, peer, hearingSecret, 0, hearingEnd-1)
	// The first word is that of a session which knew nothing of the doubt.
	commitExpect(t, admin, say, "f", say, "t")

	// The same goes for a node with a replica, also when that has to connect anew.
	commitReplica(t, s, admin)
	hearingGrant(t, admin, "p", hearingSecret)
	commitExpect(t, admin, `SELECT bool_and(pg_terminate_backend(pid)) FROM pg_stat_replication WHERE sync_state = 'sync'`, "t")
	answer := frozenSend(t, app, `INSERT INTO t VALUES (1)`)
	hearingCall(t, peer, hearingSecret, hearingNext(t, peer, hearingNote{}).Question, 0)
	hearingExpect(t, answer, "")
	commitExpect(t, admin, ask, "t")
	hearingCall(t, peer, hearingSecret, 0, hearingEnd-1)
	commitExpect(t, admin, ask, "f")
}

// A long pause ends the partner's connection. Its clock has leapt by then, but it comes back under another secret.
func TestAServerDoubtsItsClockWhenItsPartnerChanges(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	const ask, say = `SELECT tidemark.clock_compared(false)`, `SELECT tidemark.clock_compared(true)`
	hearingGrant(t, admin, "p", hearingSecret)
	commitExpect(t, admin, ask, "f", say, "t")
	for _, secret := range []int64{hearingSecret + 1, 0, hearingSecret} {
		hearingGrant(t, admin, "p", secret)
		commitExpect(t, admin, ask, "f", say, "t")
		hearingGrant(t, admin, "p", secret)
		commitExpect(t, admin, ask, "t")
	}
	// The new partner's very first reading is compared, with the one that came with the lease.
	peer := hearingPeer(s)
	hearingCall(t, peer, hearingSecret, 0, 0)
	hearingCall(t, peer, hearingSecret, 0, hearingEnd-1)
	commitExpect(t, admin, ask, "f")
}

// Its server would change partner for nothing.
func TestACommitThatIsHeldUpDoesNotBlameItsPartner(t *testing.T) {
	s, admin, app := commitPrimary(t)
	peer := hearingPeer(s)
	token := commitAsk(t, admin, `SELECT tidemark.begin_lease()`)
	commitExpect(t, admin, fmt.Sprintf(`SELECT serial > 0 FROM tidemark.listen(%s, 'p', %d, 0, 5000)`, token, hearingSecret), "t",
		`SELECT tidemark.grant_lease(`+token+`, 1, 600000, 20000)`, "t")
	answer := frozenSend(t, app, `INSERT INTO t VALUES (1)`)
	frozenAwaitWait(t, admin, app, "TidemarkLatePartner", answer)
	pid := int(app.PgConn().PID())
	session := fmt.Sprintf(` FROM pg_stat_activity WHERE pid = %d`, pid)
	thaw := func() { _ = syscall.Kill(pid, syscall.SIGCONT) }
	t.Cleanup(thaw)
	pgtest.Eventually(t, "the commit is frozen in its sleep", func() bool {
		thaw()
		pgtest.Must(t, syscall.Kill(pid, syscall.SIGSTOP))
		return commitAsk(t, admin, `SELECT wait_event = 'TidemarkLatePartner'`+session+` AND pg_sleep(0.05) IS NOT NULL`) == "t" &&
			commitAsk(t, admin, `SELECT wait_event = 'TidemarkLatePartner'`+session) == "t"
	})
	commitAwait(t, admin, `clock_timestamp() > query_start + '5.1 s'`+session)
	thaw()
	commitExpect(t, admin, `SELECT tidemark.await_commit(200, 0)`, "f", `SELECT unheard FROM tidemark.hearing()`, "f")
	hearingCall(t, peer, hearingSecret, hearingNext(t, peer, hearingNote{}).Question, 0)
	hearingExpect(t, answer, "")
}
