package extension_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const commitImpatient = "tidemark.stall_timeout = 500ms"

// commitAwaitRefusal writes until that fails with SQLSTATE 25006 and this cause. A write that hangs fails the test.
func commitAwaitRefusal(t *testing.T, conn *pgx.Conn, write, cause string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), pgtest.Patience)
	defer cancel()
	var refusal string
	for !strings.Contains(refusal, cause) {
		_, err := conn.Exec(ctx, write)
		if err != nil && database.ServerError(err).Code != "25006" {
			t.Fatalf("%s: got %v after %q, want a refusal that says %q", write, err, refusal, cause)
		}
		refusal = database.ServerError(err).Message
	}
}

func commitAwaitWrites(t *testing.T, conn *pgx.Conn) {
	t.Helper()
	pgtest.Eventually(t, "writes resume", func() bool { return commitAsk(t, conn, `INSERT INTO t VALUES (1)`) == "" })
}

// commitFreeze stops a worker at a moment when it holds no lock.
func commitFreeze(t *testing.T, admin *pgx.Conn, worker, condition string) (pid int, thaw func()) {
	t.Helper()
	from := ` FROM pg_stat_activity WHERE backend_type = 'tidemark ` + worker + `'`
	commitAwait(t, admin, `true`+from)
	pid, err := strconv.Atoi(commitAsk(t, admin, `SELECT pid`+from))
	pgtest.Must(t, err)
	thaw = func() { _ = syscall.Kill(pid, syscall.SIGCONT) }
	t.Cleanup(thaw)
	pgtest.Eventually(t, "the worker is frozen in its sleep", func() bool {
		thaw()
		commitAwait(t, admin, condition+from)
		pgtest.Must(t, syscall.Kill(pid, syscall.SIGSTOP))
		return commitAsk(t, admin, `SELECT `+condition+from) == "t"
	})
	return pid, thaw
}

func TestAFailedKeeperRefusesWritesAndSaysWhy(t *testing.T) {
	s, admin, app := commitPrimary(t, commitImpatient)
	expectStall := func(cause string) {
		t.Helper()
		commitAwaitRefusal(t, app, `INSERT INTO t VALUES (1)`, cause)
		commitAwait(t, admin, `strpos(tidemark.write_stall(), '`+cause+`') > 0`)
		commitExpect(t, admin, `SELECT writable FROM tidemark.state()`, "f")
		commitExpect(t, app, `SELECT count(*) >= 0 FROM t`, "t")
	}

	holder := s.Connect("postgres")
	commitExpect(t, holder, `BEGIN; LOCK tidemark.clock_ceiling`, "")
	expectStall(fmt.Sprintf("waits for a lock that process %d holds", holder.PgConn().PID()))
	commitExpect(t, holder, `ROLLBACK`, "")
	commitAwaitWrites(t, app)

	// The cure is a write too.
	s.Exec(`SET tidemark.internal = on; ALTER TABLE tidemark.clock_ceiling ADD CONSTRAINT spoilt CHECK (false) NOT VALID`)
	expectStall(`violates check constraint "spoilt"`)
	s.Exec(`SET tidemark.internal = on; ALTER TABLE tidemark.clock_ceiling DROP CONSTRAINT spoilt`)
	commitAwaitWrites(t, app)

	pid, thaw := commitFreeze(t, admin, "keeper", `wait_event = 'Extension'`)
	expectStall(fmt.Sprintf("(process %d) makes no progress", pid))
	thaw()
	commitAwaitWrites(t, app)
	commitExpect(t, admin, `SELECT tidemark.write_stall() IS NULL`, "t")

	commitExpect(t, holder, commitHold, "")
	commitAwaitRefusal(t, app, commitDecide("tidemark:n0:locked"), "a lock on tidemark.decisions")
}

func TestAHungMarkerStopsNoWriteAndIsNamed(t *testing.T) {
	_, admin, app := commitPrimary(t)
	pid, thaw := commitFreeze(t, admin, "marker", `wait_event = 'Extension'`)
	commitAwait(t, admin, fmt.Sprintf(`strpos(tidemark.mark_stall(), '"tidemark marker" (process %d)') > 0`, pid))
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
	thaw()
	commitAwait(t, admin, `tidemark.mark_stall() IS NULL`)
}

// PostgreSQL takes a prepared transaction's locks again before any worker starts.
func TestAKeeperThatCannotLoadTheNodeLetsReadsAndItsCureThrough(t *testing.T) {
	s, _, _ := commitPrimary(t, commitImpatient)
	s.Exec(`SET tidemark.internal = on; BEGIN; LOCK tidemark.node; PREPARE TRANSACTION 'tidemark:n0:forgotten'`)
	s.Crash()
	s.Boot()
	admin, app := s.Connect("postgres"), s.Connect("app")
	commitAwaitRefusal(t, app, `INSERT INTO t VALUES (1)`, "waits for a lock that a prepared transaction holds")
	commitExpect(t, app, `SELECT count(*) FROM t`, "0", `SELECT nextval('q')`, "25006")
	commitExpect(t, admin, `SET tidemark.internal = on`, "", `ROLLBACK PREPARED 'tidemark:n0:forgotten'`, "")
	commitAwait(t, admin, `enrolled FROM tidemark.state()`)
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "25006")
	commitExpect(t, admin, fmt.Sprintf(commitGrant, 1, 600_000), "t")
	commitAwaitWrites(t, app)
}

func TestWorkersStartWhateverTheSettings(t *testing.T) {
	s, admin, app := commitPrimary(t, "max_worker_processes = 1")
	s.Exec(`ALTER DATABASE postgres OWNER TO app`)
	commitExpect(t, app, `ALTER DATABASE postgres SET role = app`, "", `ALTER DATABASE postgres SET default_transaction_read_only = on`, "",
		`ALTER DATABASE postgres SET statement_timeout = 1`, "", `ALTER DATABASE postgres SET tidemark.epoch = 9`, "")
	commitExpect(t, admin, `SELECT count(pg_terminate_backend(pid, 120000)) FROM pg_stat_activity WHERE backend_type = 'tidemark keeper'`, "1")
	ceiling := commitAsk(t, admin, `SELECT ceiling FROM tidemark.state()`)
	commitAwait(t, admin, `resolved > `+ceiling+` FROM tidemark.state()`)
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
}

func TestOnlyASuperuserChangesOrLocksOurTables(t *testing.T) {
	s, _, app := commitPrimary(t)
	s.Exec(`SET tidemark.internal = on; GRANT pg_write_all_data, pg_read_all_data TO app; GRANT ALL ON ALL TABLES IN SCHEMA tidemark TO app`)
	for _, attack := range []string{
		`DELETE FROM tidemark.clock_ceiling`, `UPDATE tidemark.pins SET highest_epoch = 99`, `TRUNCATE tidemark.clock_ceiling`,
		`INSERT INTO tidemark.decisions VALUES ('tidemark:n0:a', 1)`, `SELECT FROM tidemark.clock_ceiling FOR UPDATE`,
		`BEGIN; LOCK tidemark.clock_ceiling`, `BEGIN; CREATE TEMP VIEW v AS TABLE tidemark.clock_ceiling; LOCK v`,
	} {
		commitExpect(t, app, attack, "42501", `ROLLBACK`, "")
	}
}

func TestAnApplicationGainsNothingByPreparingForTheExtension(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	admin := s.Connect("postgres")
	const rights = `
		SELECT (SELECT count(*) FROM pg_proc WHERE pronamespace = 'tidemark'::regnamespace AND has_function_privilege('app', oid, 'EXECUTE'))
		    || ' ' || has_schema_privilege('app', 'tidemark', 'CREATE') || ' ' || has_schema_privilege('app', 'tidemark', 'USAGE') || ' '
		    || (SELECT string_agg(relname || ':' || p, ' ' ORDER BY relname, p) FROM pg_class, unnest('{SELECT,UPDATE,TRIGGER}'::text[]) p
		         WHERE relnamespace = 'tidemark'::regnamespace AND relkind IN ('r', 'v') AND has_table_privilege('app', oid, p))`
	usual := commitAsk(t, admin, `CREATE ROLE app; `+rights)
	commitExpect(t, admin, `DROP EXTENSION tidemark; ALTER SCHEMA tidemark OWNER TO app`, "", `CREATE EXTENSION tidemark`, "42501",
		`DROP SCHEMA tidemark; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app, PUBLIC;
		 ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO app; ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO app, PUBLIC`, "",
		`CREATE EXTENSION tidemark`, "", rights, usual)
}

func TestAPublicationOfAllTablesLeavesOursOut(t *testing.T) {
	s, admin, app := commitPrimary(t)
	s.Exec(`CREATE PUBLICATION p FOR ALL TABLES`)
	s.Exec(`VACUUM FULL tidemark.history, tidemark.node, tidemark.clock_ceiling`)
	commitExpect(t, app, `SELECT string_agg(schemaname || '.' || tablename, ' ') FROM pg_publication_tables`, "public.t")
	commitExpect(t, admin, `SELECT true FROM pg_create_logical_replication_slot('everything', 'test_decoding')`, "t")
	ceiling := commitAsk(t, admin, `SELECT ceiling FROM tidemark.state()`)
	commitAwait(t, admin, `ceiling > `+ceiling+` FROM tidemark.state()`)

	// A build with assertions ends pgoutput at the origin in which our timestamps travel.
	var subscriber *pgtest.Server
	if commitAsk(t, admin, `SHOW debug_assertions`) == "off" {
		subscriber = commitPlainServer(t)
		subscriber.Exec(`CREATE TABLE t (a int)`)
		subscriber.Exec(`CREATE SUBSCRIPTION s CONNECTION '` + s.Conninfo("postgres") + `' PUBLICATION p`)
		commitAwait(t, subscriber.Connect("postgres"), `bool_and(srsubstate = 'r') FROM pg_subscription_rel`)
	}
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.node SET apply_term = 5;
		INSERT INTO tidemark.history SELECT 1, 1, 1, string_agg(sha256(n::text::bytea), '') FROM generate_series(1, 1000) n`)
	s.Exec(`SET tidemark.internal = on; DELETE FROM tidemark.history`)
	commitExpect(t, app, `INSERT INTO t VALUES (7); `+commitDecide("tidemark:n0:a"), "")
	commitExpect(t, admin, `SELECT string_agg(encode(data, 'escape'), ' ') FROM pg_logical_slot_peek_binary_changes('everything', NULL, NULL) WHERE data LIKE 'table %'`,
		"table public.t: INSERT: a[integer]:7")
	if subscriber != nil {
		commitAwait(t, subscriber.Connect("postgres"), `max(a) = 7 FROM t`)
	}
}

func TestAStarAmongTheReplicasCostsNoLease(t *testing.T) {
	s, admin, app := commitPrimary(t)
	commitReplica(t, s, admin)
	commitExpect(t, admin, `ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'`, "", `SELECT pg_reload_conf()`, "t")
	commitAwait(t, admin, `current_setting('synchronous_standby_names') = 'ANY 1 (*)'`)
	commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "", fmt.Sprintf(commitGrant, 1, 600_000), "t")
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
}

func TestACommitThatHoldsTheCeilingsRowDoesNotWaitForTheKeeper(t *testing.T) {
	s, admin, app := commitPrimary(t, "tidemark.stall_timeout = 10min")
	agent := s.Connect("postgres")
	commitExpect(t, agent, `SET tidemark.internal = on; BEGIN; SELECT tidemark.note_lease('etcd')`, "")
	commitAwait(t, admin, `tidemark.running_time() > ceiling FROM tidemark.state()`)
	commit := callOnWire(t, agent, simpleQuery(`COMMIT`)...)
	pgtest.Eventually(t, "the commit ends", func() bool { return len(commit.answer) > 0 })
	commit.expect(t, "")
	commitExpect(t, app, payment, "")
}
