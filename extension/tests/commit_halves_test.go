package extension_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestALoginFinishesWhatItPreparedUnderAnotherRole(t *testing.T) {
	s, _, app := commitPrimary(t)
	s.Exec(`CREATE ROLE tenant; GRANT tenant TO app; GRANT ALL ON t TO tenant; CREATE ROLE stranger LOGIN`)
	const work = `BEGIN; SET LOCAL ROLE tenant; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'tidemark:n0:a'`
	commitExpect(t, app, work, "", `ROLLBACK PREPARED 'tidemark:n0:a'`, "", `SELECT current_user`, "app", work, "")

	s.Crash()
	s.Boot()
	s.Exec(commitLongLease)
	app = s.Connect("app")
	finish := `COMMIT PREPARED 'tidemark:n0:a@` + commitAsk(t, app, `SELECT tidemark.clock() + 1`) + `'`
	commitExpect(t, s.Connect("stranger"), finish, "42501", `ROLLBACK PREPARED 'tidemark:n0:a'`, "42501")
	commitExpect(t, app, `COMMIT PREPARED 'tidemark:n0:a@1'`, "22023", `SELECT current_user`, "app",
		finish, "", `SELECT current_user || count(*) FROM t`, "app1")
}

const commitLongLease = `SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`

func TestPrepareFailsIfThereIsNothingToPrepare(t *testing.T) {
	_, _, app := commitPrimary(t)
	const prepare = `PREPARE TRANSACTION 'tidemark:n0:a'; SELECT tidemark.clock()`
	commitExpect(t, app,
		`BEGIN; INSERT INTO t VALUES (1); SELECT 1 / 0`, "22012", prepare, "25P02", `ROLLBACK`, "",
		`BEGIN; INSERT INTO t VALUES (1); SAVEPOINT s; SELECT 1 / 0`, "22012", prepare, "25P02", `ROLLBACK`, "",
		prepare, "25P01", `PREPARE TRANSACTION 'tidemark:n0:a'`, "25P01",
		`SELECT count(*) FROM pg_prepared_xacts`, "0",
		`BEGIN; COMMIT AND CHAIN`, "", `PREPARE TRANSACTION 'tidemark:n0:read'`, "",
		`INSERT INTO t VALUES (1); PREPARE TRANSACTION 'tidemark:n0:implicit'`, "",
		`SELECT count(*) FROM pg_prepared_xacts`, "2")
}

func TestTheLastStepOfATransferNeverSaysToTryAgain(t *testing.T) {
	s, admin, app := commitPrimary(t)
	replica := commitReplica(t, s, admin)
	clock := commitAsk(t, app, `BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'tidemark:n0:a'; SELECT tidemark.clock() + 1`)
	finish := `COMMIT PREPARED 'tidemark:n0:a@` + clock + `'`
	commitExpect(t, replica.Connect("app"), finish, "55000")
	s.Exec(`SELECT tidemark.void_lease(false)`)
	commitExpect(t, app, finish, "55000", commitInspect, "", `SELECT count(*) FROM t`, "0")
	commitExpect(t, admin, `SET tidemark.internal = on`, "", finish, "")
	commitExpect(t, app, finish, "55000", `SELECT count(*) FROM t`, "1")
}

func TestACommitNeverAnswersWithAnEarlierOnesTimestamp(t *testing.T) {
	s, _, app := commitPrimary(t)
	s.Exec(`CREATE UNIQUE INDEX ON t (a)`)
	const end = `; COMMIT; SELECT tidemark.last_commit_ts()`
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
	first := commitNumber(t, s.Connect("app"), `BEGIN; INSERT INTO t VALUES (2)`+end)
	if retry := commitNumber(t, app, `BEGIN; INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING`+end); retry < first {
		t.Errorf("the retry of a write at %d was given %d", first, retry)
	}
	commitExpect(t, app, `BEGIN; SELECT a FROM t WHERE a = 2`+end, "",
		`INSERT INTO t VALUES (3)`, "", `BEGIN; INSERT INTO t VALUES (3)`, "23505", end, "")
}

func TestPrepareRefusesAnIdentifierThatAgentsCouldNotRead(t *testing.T) {
	for encoding, unique := range map[string]string{"LATIN1": strings.Repeat(`\xe9`, 150), "SQL_ASCII": `\xe9`, "WIN1252": `\x81`} {
		t.Run(encoding, func(t *testing.T) {
			t.Parallel()
			s := pgtest.New(t)
			pgtest.Must(t, s.Init("-E", encoding))
			pgtest.Must(t, s.Configure(s.Install.Settings...))
			pgtest.Must(t, s.Configure("shared_buffers = 32MB"))
			s.Boot()
			s.Exec(`CREATE EXTENSION tidemark`)
			conn := s.Connect("postgres")
			commitAsk(t, conn, `BEGIN; PREPARE TRANSACTION E'tidemark:n0:`+unique+`'`)
			commitExpect(t, conn, `BEGIN; PREPARE TRANSACTION 'tidemark:n0:plain'`, "", `SELECT count(*) FROM pg_prepared_xacts`, "1")
		})
	}
}

func TestARetryInAutocommitNeverAnswersWithAnEarlierCommitsTimestamp(t *testing.T) {
	s, _, app := commitPrimary(t)
	const body = `$$ BEGIN IF NOT EXISTS (SELECT FROM t WHERE a = 0) THEN INSERT INTO t VALUES (0); END IF; END $$`
	s.Exec(`CREATE UNIQUE INDEX ON t (a);
		CREATE PROCEDURE pay() LANGUAGE plpgsql AS ` + body + `;
		CREATE FUNCTION paid() RETURNS void LANGUAGE plpgsql AS ` + body + `;
		CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'`)
	const known = `SELECT tidemark.last_commit_ts() IS NOT NULL`
	commitExpect(t, app, `CALL pay()`, "", `SELECT tidemark.clock() > total()`, "t", known, "t")
	for retry, answer := range map[string]string{
		`CALL pay()`: "", `DO ` + body: "", `SELECT paid()`: "", `SELECT * FROM paid()`: "", `INSERT INTO t VALUES (0)`: "23505",
	} {
		commitExpect(t, app, `UPDATE t SET a = a`, "", known, "t", retry, answer)
		if commitAsk(t, app, known) != "f" {
			t.Errorf("%s left the timestamp of the commit before it", retry)
		}
	}
}

func TestAHomeAnswersWithoutALeaseOnlyWhileItResumes(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	const resolve = `SELECT tidemark.resolve('tidemark:n0:a')`
	commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "", resolve, "25006", `SET tidemark.internal = on`, "",
		`INSERT INTO tidemark.resuming VALUES (tidemark.incarnation(), tidemark.monotonic())`, "", resolve, "25006",
		`UPDATE tidemark.resuming SET until = until + 3600e6`, "", resolve, "")
	s.Crash()
	s.Boot()
	commitExpect(t, s.Connect("postgres"), resolve, "25006")
}
