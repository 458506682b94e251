package extension_test

import (
	"fmt"
	"strconv"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const commitGrant = `SELECT tidemark.grant_lease(tidemark.begin_lease(), %d, %d, 20000)`

// commitInspect lets a session see what a server holds, whether or not that may be shown to an application.
const commitInspect = `SET tidemark.stale_reads = on`

// commitPrimary gives a primary with a long lease, a superuser's session that inspects it, and an application's. Some tests hold a commit
// up on purpose, so a commit waits as long as a test does, unless the settings say otherwise.
func commitPrimary(t *testing.T, settings ...string) (s *pgtest.Server, admin, app *pgx.Conn) {
	t.Parallel()
	s = pgtest.Start(t, append([]string{"tidemark.stall_timeout = 2min"}, settings...)...)
	s.Exec(`CREATE ROLE app LOGIN; CREATE TABLE t (a int); CREATE SEQUENCE q; GRANT ALL ON t, q TO app`)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	admin = s.Connect("postgres")
	commitExpect(t, admin, commitInspect, "")
	return s, admin, s.Connect("app")
}

// commitAsk gives the last value that the statements return, or the SQLSTATE, or "cut off".
func commitAsk(t *testing.T, conn *pgx.Conn, sql string) (answer string) {
	results, err := conn.PgConn().Exec(t.Context(), sql).ReadAll()
	if code := database.ServerError(err).Code; code != "" {
		return code
	} else if err != nil {
		return "cut off"
	}
	for _, result := range results {
		for _, row := range result.Rows {
			answer = string(row[0])
		}
	}
	return answer
}

// commitExpect takes pairs of statements and answers.
func commitExpect(t *testing.T, conn *pgx.Conn, script ...string) {
	t.Helper()
	for ; len(script) > 0; script = script[2:] {
		if got := commitAsk(t, conn, script[0]); got != script[1] {
			t.Errorf("%s: got %q, want %q", script[0], got, script[1])
		}
	}
}

func commitAwait(t *testing.T, conn *pgx.Conn, condition string) {
	t.Helper()
	pgtest.Eventually(t, condition, func() bool { return commitAsk(t, conn, "SELECT "+condition) == "t" })
}

func TestFenceRefusesEveryKindOfWrite(t *testing.T) {
	s, admin, app := commitPrimary(t)
	open := s.Connect("app")
	commitExpect(t, open, `BEGIN; INSERT INTO t VALUES (1)`, "")
	s.Exec(`SELECT tidemark.take_side('primary', 1)`)
	commitExpect(t, open, `COMMIT`, "25006")
	for _, conn := range []*pgx.Conn{admin, app} {
		for _, write := range []string{
			`INSERT INTO t VALUES (1)`, `SELECT nextval('q')`, `SELECT setval('q', 5)`, `NOTIFY c`, `SELECT pg_notify('c', '')`,
			`TRUNCATE t`, `EXPLAIN ANALYZE CREATE TABLE u AS SELECT 1`, `SET TRANSACTION READ WRITE; DELETE FROM t`,
			`DO $$ DECLARE x bigint; BEGIN COMMIT; x := nextval('q'); END $$`, `ROLLBACK PREPARED 'tidemark:n0:a'`,
		} {
			commitExpect(t, conn, write, "25006")
		}
		commitExpect(t, conn, `CREATE TEMP TABLE x (a serial PRIMARY KEY); INSERT INTO x DEFAULT VALUES`, "",
			`DROP TABLE x`, "", `VACUUM ANALYZE t`, "", `SHOW transaction_read_only`, "on")
	}
	if got := s.Connect("app").PgConn().ParameterStatus("in_hot_standby"); got != "on" {
		t.Errorf("a driver that never asks would take a fenced server for writable: it reports %q", got)
	}
	s.Exec(`SET tidemark.internal = on; ALTER ROLE app SET tidemark.announce_fence = off`)
	failoverTool := s.Connect("app")
	commitExpect(t, failoverTool, `INSERT INTO t VALUES (1)`, "25006")
	if got := failoverTool.PgConn().ParameterStatus("default_transaction_read_only"); got != "off" {
		t.Errorf("Patroni would not rewind from a fenced server: it reports %q", got)
	}
	commitExpect(t, app, `SET tidemark.internal = on`, "42501", `SELECT tidemark.begin_lease()`, "42501",
		`SELECT name FROM tidemark.node`, "42501", `SELECT tidemark.observe(tidemark.clock() + 3600e6::bigint)`, "22008")
	commitExpect(t, admin, fmt.Sprintf(commitGrant, 2, 600_000), "t", fmt.Sprintf(commitGrant, 1, 600_000), "f")
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "", `SET tidemark.epoch = 1`, "", `INSERT INTO t VALUES (1)`, "25006")
}

func TestCommitThatIsNotSafeGetsNoReply(t *testing.T) {
	const waiting = `FROM pg_stat_activity WHERE usename = 'app' AND wait_event = 'SyncRep'`
	for name, end := range map[string]string{"commit": `COMMIT`, "prepare": `PREPARE TRANSACTION 'tidemark:n0:a'`} {
		for _, fault := range []string{"cancelled", "paused past the lease"} {
			t.Run(name+" "+fault, func(t *testing.T) {
				s, admin, app := commitPrimary(t)
				// A ceiling far ahead lets the commit reach its own wait for the replica, which never comes.
				s.Exec(`SET tidemark.internal = on; UPDATE tidemark.clock_ceiling SET ceiling = ceiling + 600e6`)
				commitAwait(t, admin, `ceiling > clock + 300e6 FROM tidemark.state()`)
				replicas := func(names string) {
					commitExpect(t, admin, `ALTER SYSTEM SET synchronous_standby_names = '`+names+`'`, "", `SELECT pg_reload_conf()`, "t")
				}
				replicas("absent")
				// The setting takes effect a moment later. From then on a commit waits, until its connection is gone.
				probe := s.Connect("postgres")
				probing := make(chan struct{})
				t.Cleanup(func() { <-probing })
				go func() {
					defer close(probing)
					for commitAsk(t, probe, `INSERT INTO t VALUES (0)`) == "" {
					}
				}()
				commitAwait(t, admin, `EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'postgres' AND wait_event = 'SyncRep')`)
				answer := make(chan string, 1)
				pid := int(app.PgConn().PID())
				go func() {
					answer <- commitAsk(t, app, `SET synchronous_commit = off; BEGIN; INSERT INTO t VALUES (1); `+end)
				}()
				commitAwait(t, admin, `EXISTS (SELECT `+waiting+`)`)
				if fault == "cancelled" {
					commitExpect(t, admin, `SELECT pg_cancel_backend(pid) `+waiting, "t")
				} else {
					pgtest.Must(t, syscall.Kill(pid, syscall.SIGSTOP))
					replicas("")
					commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "")
					pgtest.Must(t, syscall.Kill(pid, syscall.SIGCONT))
				}
				if got := <-answer; got != "cut off" {
					t.Errorf("the client got %q", got)
				}
				// A backend that crashed would have closed the connection too.
				commitExpectLog(t, s, map[bool]string{true: "replica was cancelled", false: "lease ran out"}[fault == "cancelled"])
			})
		}
	}
}

func TestCommitStateSurvivesACrash(t *testing.T) {
	s, admin, app := commitPrimary(t)
	commitAsk(t, admin, `SELECT tidemark.advance_clock(tidemark.clock() + 3600e6::bigint)`)
	early := commitAsk(t, app, `SELECT tidemark.clock()`)
	commitExpect(t, app, `BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'foreign'`, "0A000")
	prepared := commitAsk(t, app, `BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'tidemark:n0:a'; SELECT tidemark.ticket()`)
	ts := commitAsk(t, app, `BEGIN; SELECT tidemark.decide('tidemark:n0:a', '`+prepared+`'); COMMIT; SELECT tidemark.last_commit_ts()`)
	commitExpect(t, admin, `SELECT tidemark.resolve('tidemark:n0:late')`, "")
	commitExpect(t, app, commitDecide("tidemark:n0:late"), "40001")
	commitAwait(t, admin, `clock > `+ts+` + 200000 FROM tidemark.state()`)
	commitExpect(t, admin, `SELECT resolved < `+ts+` FROM tidemark.state()`, "t", `SELECT tidemark.drain(1)`, "")
	token := commitAsk(t, admin, `SELECT tidemark.begin_lease()`)
	if _, err := strconv.ParseInt(token, 10, 64); err != nil {
		t.Fatal(err)
	}

	s.Crash()
	s.Boot()
	admin, app = s.Connect("postgres"), s.Connect("app")
	commitExpect(t, admin, `SELECT tidemark.clock() > `+ts, "t", `SELECT tidemark.resolve('tidemark:n0:a')`, "25006",
		`SELECT tidemark.grant_lease(`+token+`, 1, 600000, 20000)`, "f", fmt.Sprintf(commitGrant, 1, 600_000), "t",
		commitIsNamed, "t", `SELECT tidemark.resolve('tidemark:n0:a')`, ts, `SELECT resolved FROM tidemark.state()`, "0")
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "25006", `COMMIT PREPARED 'tidemark:n0:a'`, "22023",
		`COMMIT PREPARED 'tidemark:n0:a@`+early+`'`, "22023", `COMMIT PREPARED 'tidemark:n0:a@`+ts+`'`, "")
	commitExpect(t, admin, `SELECT tidemark.drain(1) > `+ts, "t")
	commitAwait(t, admin, `resolved > `+ts+` FROM tidemark.state()`)
}

func TestWritesWaitBetweenTheEpochsOfAnAbortedSwitchover(t *testing.T) {
	s, admin, app := commitPrimary(t, "tidemark.order_delay = 0")
	waiting := func(conn *pgx.Conn, sql string) *wireCall {
		call := callOnWire(t, conn, simpleQuery(sql)...)
		waits := fmt.Sprintf(`SELECT wait_event ~ '^(Extension|Tidemark(?!Pace))' FROM pg_stat_activity WHERE pid = %d`, conn.PgConn().PID())
		pgtest.Eventually(t, "the write waits", func() bool { return len(call.answer) > 0 || commitAsk(t, admin, waits) == "t" })
		return call
	}
	commitExpect(t, app, `BEGIN; `+payment, "")
	commitExpect(t, admin, `SET tidemark.internal = on`, "", `SELECT tidemark.lease_end(1)`, "")
	open, fresh := waiting(app, `COMMIT`), waiting(s.Connect("app"), `INSERT INTO t VALUES (nextval('q'))`)
	stale := waiting(s.Connect("app"), `SET tidemark.epoch = 1; `+payment)
	commitExpect(t, admin, `SELECT count(*) FROM t`, "0", fmt.Sprintf(commitGrant, 2, 600_000), "t")
	open.expect(t, "")
	fresh.expect(t, "")
	stale.expect(t, "25006")

	for _, end := range []string{`seal_epoch(2)`, `void_lease(false)`} {
		commitExpect(t, admin, `SELECT tidemark.lease_end(tidemark.current_epoch())`, "")
		write := waiting(app, payment)
		commitExpect(t, admin, `SELECT tidemark.`+end, "")
		write.expect(t, "25006")
		commitExpect(t, admin, fmt.Sprintf(commitGrant, 3, 600_000), "t")
	}
}
