package extension_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// commitIsNamed asks whether the decision of tidemark:n0:a names the part that is prepared on the same server, and no other.
const commitIsNamed = `SELECT parts = ARRAY[number] FROM tidemark.decisions, tidemark.prepared_part(gid) WHERE gid = 'tidemark:n0:a'`

func commitTickets(gid string, epoch int64) []string {
	return []string{pgserver.MadeUpTicket(gid, epoch, 1)}
}

// commitDecide gives a statement that makes a transaction the home of one that has no other part.
func commitDecide(gid string) string {
	return fmt.Sprintf(`SELECT tidemark.decide('%s', '%s')`, gid, commitTickets(gid, 0)[0])
}

func commitPrepare(gid string) string {
	return `BEGIN; PREPARE TRANSACTION '` + gid + `'; SELECT tidemark.ticket()`
}

func TestAConnectionHasATicketOnlyForThePartThatItLastPrepared(t *testing.T) {
	s, _, app := commitPrimary(t)
	const ask = `SELECT tidemark.ticket()`
	commitExpect(t, app, ask, "55000")
	first := commitAsk(t, app, commitPrepare("tidemark:n0:a"))
	commitExpect(t, s.Connect("app"), ask, "55000")
	commitExpect(t, app, `BEGIN; `+ask, first, `ROLLBACK`, "",
		commitPrepare("tidemark:n0:a"), "42710", ask, "55000", `ROLLBACK PREPARED 'tidemark:n0:a'`, "")
	if second := commitAsk(t, app, commitPrepare("tidemark:n0:a")); second == first || !strings.HasPrefix(second, fmt.Sprintf("t1:n0@%.4x:1:", sha256.Sum256([]byte(commitAsk(t, s.Connect("postgres"), `SELECT deployment FROM tidemark.node`))))) {
		t.Errorf("the ticket %q was followed by %q", first, second)
	}
	commitExpect(t, app, `BEGIN; SELECT 1 / 0`, "22012", `PREPARE TRANSACTION 'tidemark:n0:b'`, "25P02", `ROLLBACK`, "", ask, "55000")
	commitAsk(t, app, commitPrepare("tidemark:n0:b"))
	commitExpect(t, app, `ROLLBACK PREPARED 'tidemark:n0:b'`, "", ask, "55000")
}

func TestTheHomeCommitsNothingOnWhatIsNotATicketOfItsTransaction(t *testing.T) {
	_, admin, app := commitPrimary(t)
	const gid = "tidemark:n0:a"
	earlier := commitAsk(t, app, commitPrepare(gid))
	commitExpect(t, app, `ROLLBACK PREPARED '`+gid+`'`, "")
	ticket, others := commitAsk(t, app, commitPrepare(gid)), commitAsk(t, app, commitPrepare("tidemark:n0:b"))
	wrong := map[string]string{
		`tidemark.clock()`: "0A000", `1, 1`: "0A000", `'1799051496000123'`: "0A000",
		`NULL::text`: "22004", `'` + ticket + `', NULL`: "22004", `VARIADIC '{}'::text[]`: "22004",
		`''`: "22023", `'t1:'`: "22023", `'` + others + `'`: "22023", `'` + ticket + ` '`: "22023", `'t2` + ticket[2:] + `'`: "22023",
		`'` + ticket + `', '` + others + `'`: "22023", `'` + ticket + `', '` + ticket + `'`: "22023", `'` + ticket + `', '` + earlier + `'`: "22023",
		`'` + pgserver.MadeUpTicket(gid, 2, 1) + `'`: "25006", `'` + pgserver.MadeUpTicket(gid, 1, 4102444800000000) + `'`: "22008",
	}
	for i := range ticket {
		wrong[`'`+ticket[:i]+`'`] = "22023"
		wrong[`'`+ticket[:i]+string(ticket[i]^1)+ticket[i+1:]+`'`] = "22023"
	}
	decide := func(arguments string) string { return `SELECT tidemark.decide('` + gid + `', ` + arguments + `); ` }
	for arguments, code := range wrong {
		commitExpect(t, app, `BEGIN; INSERT INTO t VALUES (1); `+decide(arguments)+`COMMIT`, code, `COMMIT`, "")
	}
	_, err := app.PgConn().ExecParams(t.Context(), `SELECT tidemark.decide($1, $2)`, [][]byte{[]byte(gid), []byte("1799051496000123")}, nil, nil, nil).Close()
	if hint := database.ServerError(err).Hint; !strings.Contains(hint, "tidemark.ticket()") {
		t.Errorf("a clock with no type gave %v, and the hint %q", err, hint)
	}
	commitExpect(t, admin, `SELECT (SELECT count(*) FROM t) + count(*) FROM tidemark.decisions`, "0")

	// None of that has used the identifier up. A second call may repeat a ticket, and one that is rolled back leaves none.
	commitExpect(t, app, `BEGIN; SAVEPOINT s; `+decide(`'`+earlier+`'`)+`ROLLBACK TO s; `+decide(`'`+ticket+`'`)+decide(`'`+ticket+`'`)+`COMMIT`, "")
	commitExpect(t, admin, commitIsNamed, "t")
}

func TestATicketDecidesOnlyOnceEvenAfterItsDecisionIsDropped(t *testing.T) {
	s, admin, app := commitPrimary(t)
	decide := fmt.Sprintf(`BEGIN; INSERT INTO t VALUES (1); SELECT tidemark.decide('tidemark:n0:a', '%s'); COMMIT; SELECT tidemark.last_commit_ts()`,
		commitAsk(t, app, commitPrepare("tidemark:n0:a")))
	ts := commitAsk(t, app, decide)
	commitExpect(t, app, `COMMIT PREPARED 'tidemark:n0:a@`+ts+`'`, "", decide, "40001")

	early := s.Connect("app")
	commitExpect(t, early, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t`, "1")
	commitExpect(t, admin, `SELECT tidemark.forget_decisions(`+ts+`); SELECT count(*) FROM tidemark.decisions`, "0")
	commitExpect(t, early, decide, "40001")
	s.Crash()
	s.Boot()
	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	commitExpect(t, s.Connect("app"), decide, "40001", `SELECT count(*) FROM t`, "1")
}

func TestASpentTicketIsRefusedWhileFurtherDecisionsAreDropped(t *testing.T) {
	s, admin, app := commitPrimary(t)
	decide := fmt.Sprintf(`BEGIN; SELECT tidemark.decide('tidemark:n0:a', '%s'); COMMIT; SELECT tidemark.last_commit_ts()`,
		commitAsk(t, app, commitPrepare("tidemark:n0:a")))
	ts := commitAsk(t, app, decide)
	commitExpect(t, app, `COMMIT PREPARED 'tidemark:n0:a@`+ts+`'`, "")
	commitExpect(t, admin, `SELECT tidemark.forget_decisions(`+ts+`)`, "", `SET tidemark.internal = on`, "",
		`ALTER TABLE tidemark.forgotten SET (autovacuum_enabled = off)`, "")
	// Dead rows put the row's new version far ahead of its old one, so that the update can commit while a scan is between the two.
	for round := range 20 {
		commitExpect(t, admin, `TRUNCATE tidemark.forgotten; INSERT INTO tidemark.forgotten SELECT 0 FROM generate_series(2, 226 * 300);
			INSERT INTO tidemark.forgotten VALUES (`+ts+`); DELETE FROM tidemark.forgotten WHERE ctid < '(1,0)'`, "",
			`VACUUM (INDEX_CLEANUP on) tidemark.forgotten`, "", `DELETE FROM tidemark.forgotten WHERE ctid < '(299,0)'`, "")
		agent := s.Connect("postgres")
		commitExpect(t, agent, `BEGIN; SET LOCAL tidemark.internal = on; DELETE FROM tidemark.forgotten WHERE through = 0; SELECT tidemark.forget_decisions(`+ts+` + 1)`, "")
		answer := app.PgConn().Exec(t.Context(), decide)
		time.Sleep(time.Duration(round) * 50 * time.Microsecond)
		commitExpect(t, agent, `COMMIT`, "")
		if err := answer.Close(); database.ServerError(err).Code != "40001" {
			t.Fatalf("in round %d a spent ticket gave %v", round, err)
		}
	}
}

// Two deployments may well name their nodes alike, and be in the same epoch. The part's agent asks only its own deployment's home,
// and would roll back what the other one has committed.
func TestTheHomeRefusesATicketOfAnotherDeployment(t *testing.T) {
	_, admin, app := commitPrimary(t)
	other := pgtest.Start(t)
	other.Exec(`SELECT tidemark.enrol('another', 'east', 'n1', 'primary', 1, 'shard_*', '{}')`)
	other.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
	const gid = "tidemark:n0:a"
	ticket := commitAsk(t, other.Connect("postgres"), commitPrepare(gid))
	commitExpect(t, app, `BEGIN; INSERT INTO t VALUES (1); SELECT tidemark.decide('`+gid+`', '`+ticket+`'); COMMIT`, "22023", `COMMIT`, "")
	commitExpect(t, admin, `SELECT (SELECT count(*) FROM t) + count(*) FROM tidemark.decisions`, "0")
}

// The call of decide stands for the home's half of that leg, such as a debit, and is rolled back with it.
func TestATicketIsRolledBackWithTheSavepointThatAddedIt(t *testing.T) {
	_, admin, app := commitPrimary(t)
	const gid = "tidemark:n0:a"
	own := `SELECT tidemark.decide('` + gid + `', '` + commitAsk(t, app, commitPrepare(gid)) + `'); `
	other := commitDecide(gid) + `; `
	commitExpect(t, app, `BEGIN; SAVEPOINT a; `+own+`RELEASE a;
		SAVEPOINT b; SAVEPOINT c; `+other+own+`RELEASE c; ROLLBACK TO b;
		DO $$BEGIN `+strings.Replace(other, "SELECT", "PERFORM", 1)+`RAISE check_violation; EXCEPTION WHEN check_violation THEN END$$; COMMIT`, "")
	commitExpect(t, admin, commitIsNamed, "t")
}

// A copy of the configuration, as for staging, gives another deployment the same name. Each has its own identity in etcd.
func TestTheHomeRefusesATicketOfAnotherDeploymentOfItsName(t *testing.T) {
	home, admin, app := commitPrimary(t)
	pin := func(s *pgtest.Server, identity string) {
		s.Exec(`SELECT tidemark.pin_role($1, 1, 1, 1, 0, '{}')`, identity)
		s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	}
	pin(home, "ours")
	for _, c := range []struct{ identity, want, rows string }{{"theirs", "22023", "0"}, {"ours", "", "1"}} {
		other := pgtest.Start(t)
		other.Exec(`SELECT tidemark.enrol('d', 'east', 'n1', 'primary', 1, 'shard_*', '{}')`)
		pin(other, c.identity)
		const gid = "tidemark:n0:a"
		ticket := commitAsk(t, other.Connect("postgres"), commitPrepare(gid))
		commitExpect(t, app, `INSERT INTO t VALUES (1); SELECT '' FROM tidemark.decide('`+gid+`', '`+ticket+`')`, c.want)
		commitExpect(t, admin, `SELECT count(*) FROM t`, c.rows)
	}
}
