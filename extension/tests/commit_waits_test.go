package extension_test

import (
	"os"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// commitGiveUp ends a wait that should have ended by itself.
const commitGiveUp = `SET statement_timeout = '1min'`

// commitStart sends statements, and gives their answer later. The test waits for that before it closes the connection.
func commitStart(t *testing.T, conn *pgx.Conn, sql string) <-chan string {
	answer := make(chan string, 1)
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		answer <- commitAsk(t, conn, sql)
	}()
	return answer
}

func TestNoRoleCanQueueForALockOnOurTables(t *testing.T) {
	s, _, app := commitPrimary(t)
	s.Exec(`GRANT CREATE ON SCHEMA public TO app`)
	commitExpect(t, s.Connect("app"), `BEGIN; PREPARE p AS DELETE FROM tidemark.clock_ceiling;
		DO $$BEGIN PERFORM nextval('tidemark.tables_pkey'); EXCEPTION WHEN OTHERS THEN END$$`, "")
	commitExpect(t, app, commitGiveUp, "")
	for _, attack := range []string{
		`CREATE RULE r AS ON INSERT TO tidemark.clock_ceiling DO NOTHING`,
		`CREATE RULE r AS ON INSERT TO tidemark.tables_pkey DO NOTHING`,
		`CREATE TABLE mine (c bigint REFERENCES tidemark.clock_ceiling (ceiling))`,
		`DO $$BEGIN CREATE TABLE mine PARTITION OF tidemark.clock_ceiling DEFAULT; END$$`,
	} {
		if got := commitAsk(t, app, attack); got != "42501" {
			t.Fatalf("%s: got %q", attack, got)
		}
	}
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
}

func TestNoRoleCanHoldALockOnOurTables(t *testing.T) {
	s, admin, app := commitPrimary(t)
	s.Exec(`GRANT CREATE ON SCHEMA public TO app`)
	// A rule's action is parsed with its table locked, and before any check of rights.
	const stall = ` DO ALSO SELECT '{1}'::pg_temp.slow[]`
	commitExpect(t, app, `CREATE TABLE clock_ceiling (); CREATE DOMAIN pg_temp.slow AS int CHECK (pg_sleep(60) IS NULL)`, "",
		`CREATE RULE r AS ON INSERT TO tidemark.clock_ceiling`+stall, "42501",
		`SET search_path = public, tidemark`, "")

	// This name means the role's own table when the statement begins, and ours once that has been dropped.
	commitExpect(t, admin, `BEGIN; DROP TABLE public.clock_ceiling`, "")
	answer := commitStart(t, app, `CREATE RULE r AS ON INSERT TO clock_ceiling`+stall)
	commitAwait(t, s.Connect("postgres"), `EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'app' AND wait_event_type = 'Lock')`)
	commitExpect(t, admin, `COMMIT`, "")
	// It is ended, or turned away while it waits for the keeper. Nothing may let it sleep until the check fails.
	if got := <-answer; got != "57P01" && got != "42501" && got != "cut off" {
		t.Errorf("the statement gave %q", got)
	}
}

func TestAWriteWaitsForOurRegistryOnlySoLong(t *testing.T) {
	s, admin, _ := commitPrimary(t, "tidemark.stall_timeout = 200ms")
	for lock, cause := range map[string]string{
		`LOCK tidemark.tables`: "a lock on tidemark.tables",
		`ALTER INDEX tidemark.tables_relid_key SET TABLESPACE pg_default`: "a lock on tidemark.tables_relid_key",
	} {
		app := s.Connect("app")
		commitExpect(t, admin, `SET tidemark.internal = on; BEGIN; `+lock, "")
		commitAwaitRefusal(t, app, `INSERT INTO t VALUES (1)`, cause)
		commitExpect(t, admin, `ROLLBACK`, "")
		commitAwaitWrites(t, app)
	}
}

func TestAWriteWaitsForAnAbandonedTransactionOnlySoLong(t *testing.T) {
	s, admin, app := commitPrimary(t)
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "", `BEGIN; UPDATE t SET a = 2; PREPARE TRANSACTION 'tidemark:n1:abandoned'`, "")
	commitExpect(t, admin, `ALTER SYSTEM SET tidemark.stall_timeout = '200ms'`, "", `SELECT pg_reload_conf()`, "t")
	commitAwaitRefusal(t, s.Connect("app"), `UPDATE t SET a = 3`, "a prepared transaction holds a lock")
}

func TestALockedTemporaryTableHoldsNoMarkBack(t *testing.T) {
	s, admin, app := commitPrimary(t)
	oid := commitAsk(t, app, `CREATE TEMP TABLE scratch (n int) ON COMMIT DELETE ROWS; SELECT 'scratch'::regclass::oid`)
	holder := s.Connect("app")
	commitExpect(t, holder, `BEGIN; DO $$BEGIN PERFORM nextval(`+oid+`); EXCEPTION WHEN OTHERS THEN END$$`, "") // the lock outlives the error
	commitExpect(t, app, commitGiveUp, "", `BEGIN; INSERT INTO scratch VALUES (1); PREPARE TRANSACTION 'tidemark:n0:a'`, "0A000")

	answer := commitStart(t, app, `SET statement_timeout = 0; INSERT INTO scratch VALUES (1); INSERT INTO t VALUES (1)`)
	commitAwait(t, admin, `EXISTS (SELECT FROM pg_locks WHERE relation = `+oid+` AND NOT granted)`)
	commitAwait(t, admin, `resolved > `+commitAsk(t, admin, `SELECT tidemark.clock()`)+` FROM tidemark.state()`)
	commitExpect(t, holder, `ROLLBACK`, "")
	if got := <-answer; got != "" {
		t.Fatalf("the commit gave %q", got)
	}
	commitExpect(t, app, `SELECT count(*) FROM scratch`, "0", `SELECT count(*) FROM t`, "1",
		`CREATE TEMP TABLE gone () ON COMMIT DROP`, "", `TABLE gone`, "42P01")
}

// PostgreSQL asserts that no two commits wait for the replica at one position.
func TestWritesThatChangeNothingWaitAtPositionsOfTheirOwn(t *testing.T) {
	s, admin, app := commitPrimary(t)
	replica := commitReplica(t, s, admin)
	commitExpect(t, admin, `CREATE EXTENSION pg_walinspect`, "")
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.clock_ceiling SET ceiling = ceiling + 600e6`)
	commitAwait(t, admin, `ceiling > clock + 300e6 FROM tidemark.state()`)
	replica.Crash()
	from := commitAsk(t, admin, `SELECT pg_current_wal_flush_lsn()`)

	const waiters = `(SELECT count(*) FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'SyncRep')`
	answers := []<-chan string{commitStart(t, app, `INSERT INTO t VALUES (1)`)}
	commitAwait(t, admin, waiters+` = 1`)
	for range 2 {
		answers = append(answers, commitStart(t, s.Connect("app"), `DELETE FROM t WHERE false`))
	}
	commitAwait(t, admin, waiters+` = 3`)
	commitExpect(t, admin, `SELECT count(*) FROM pg_get_wal_records_info('`+from+`', pg_current_wal_flush_lsn()) WHERE record_type = 'NOOP'`, "2")
	replica.Boot()
	for _, answer := range answers {
		if got := <-answer; got != "" {
			t.Errorf("a write got %q", got)
		}
	}
}

// PostgreSQL binds no parameters in a failed transaction, but a portal can be older than the failure.
func TestACommitWithParametersIsRefusedInAFailedSavepoint(t *testing.T) {
	_, _, app := commitPrimary(t)
	exchange := func(messages ...pgproto3.FrontendMessage) (code string) {
		frontend := app.PgConn().Frontend()
		for _, message := range messages {
			frontend.Send(message)
		}
		frontend.Send(&pgproto3.Sync{})
		pgtest.Must(t, frontend.Flush())
		for {
			reply, err := app.PgConn().ReceiveMessage(t.Context())
			pgtest.Must(t, err)
			switch reply := reply.(type) {
			case *pgproto3.ErrorResponse:
				code = reply.Code
			case *pgproto3.ReadyForQuery:
				return code
			}
		}
	}
	commitExpect(t, app, `BEGIN; INSERT INTO t VALUES (1)`, "")
	exchange(&pgproto3.Parse{Name: "end", Query: `COMMIT`, ParameterOIDs: []uint32{pgtype.Int8OID, pgtype.TextOID, pgtype.Int8OID}},
		&pgproto3.Bind{DestinationPortal: "end", PreparedStatement: "end", Parameters: [][]byte{[]byte("0"), []byte("tidemark:n0:a"), []byte("1")}})
	commitExpect(t, app, `SAVEPOINT s; SELECT 1 / 0`, "22012")
	if code := exchange(&pgproto3.Execute{Portal: "end"}); code != "25P02" {
		t.Errorf("the commit gave %q", code)
	}
	commitExpect(t, app, `ROLLBACK`, "", `SELECT count(*) FROM t`, "0")
}

// PostgreSQL removes that file at a start, and whenever a shared catalog is vacuumed or analysed. Only a login that succeeds writes it again.
func TestOtherMachinesLogInWithoutTheFileThatCachesTheSharedCatalogs(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	s.Exec(`CREATE ROLE tidemark_peer LOGIN; CREATE ROLE tidemark_lease LOGIN`)
	cache := commitAsk(t, admin, `SELECT current_setting('data_directory') || '/global/pg_internal.init'`)
	for _, login := range []string{database.PeerLogin, database.LeaseLogin} {
		pgtest.Must(t, os.RemoveAll(cache))
		s.Connect(login)
	}
}

func TestTheDatabasesConnectionLimitKeepsNoOtherMachineOut(t *testing.T) {
	s, _, _ := commitPrimary(t)
	s.Exec(`CREATE ROLE tidemark_peer LOGIN; CREATE ROLE tidemark_lease LOGIN; ALTER DATABASE postgres CONNECTION LIMIT 1`)
	for _, login := range []string{database.PeerLogin, database.LeaseLogin} {
		// A change to the catalogs while it logs in can make one attempt fail.
		pgtest.Eventually(t, login+" is let in", func() bool {
			conn, err := pgx.Connect(t.Context(), s.Conninfo(login))
			return err == nil && conn.Close(t.Context()) == nil
		})
	}
	if _, err := pgx.Connect(t.Context(), s.Conninfo("app")); database.ServerError(err).Code != "53300" {
		t.Errorf("an application got %v", err)
	}
}
