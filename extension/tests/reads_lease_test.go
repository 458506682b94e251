package extension_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const readsTables = `INSERT INTO t VALUES (1); CREATE VIEW v AS TABLE t; CREATE MATERIALIZED VIEW m AS TABLE t; GRANT SELECT ON v, m TO app;
	CREATE FUNCTION paid() RETURNS bigint PARALLEL SAFE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'`

// readsLease lets a server be read for some time, or for ever if that is 0. The time runs from the call, though the lease is given only after a delay.
func readsLease(t *testing.T, agent *pgx.Conn, as history.Standing, length, delay time.Duration, mustReach fleet.Timestamp) {
	var until int64
	if length != 0 {
		pgtest.Must(t, agent.QueryRow(t.Context(), `SELECT tidemark.monotonic() + $1`, length.Microseconds()).Scan(&until))
	}
	time.Sleep(delay)
	_, err := agent.Exec(t.Context(), `SELECT tidemark.admit_readers($1, $2), tidemark.limit_readers($3)`, int64(mustReach), bool(as), until)
	pgtest.Must(t, err)
}

func TestALeaderOfThePrimaryIsReadOnlyUnderItsLease(t *testing.T) {
	s, admin, app := commitPrimary(t)
	s.Exec(readsTables)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{local}')`)
	s.Exec(`CREATE SCHEMA local; CREATE TABLE local.t (); GRANT USAGE ON SCHEMA local TO app; GRANT SELECT ON local.t TO app`)
	dump := s.Connect("app")
	commitExpect(t, dump, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`, "1")
	commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "")

	reads := map[string]string{
		`TABLE t`: "1", `TABLE v`: "1", `TABLE m`: "1", `COPY t TO STDOUT`: "", `SELECT last_value FROM q`: "1", `SELECT last_value IS NULL FROM pg_sequences`: "t",
		`SELECT paid()`: "1", `SELECT pg_export_snapshot() <> ''`: "t", `BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; COMMIT`: "1",
		`SELECT set_config(name, 'on', false) FROM pg_settings WHERE name IN ('force_parallel_mode', 'debug_parallel_query'); SELECT paid()`: "1",
	}
	for read, want := range reads {
		commitExpect(t, s.Connect("app"), read, "25006")
		commitExpect(t, s.Connect("app"), commitInspect, "", read, want)
	}
	commitExpect(t, s.Connect("postgres"), `TABLE t`, "25006")
	commitExpect(t, s.Connect("app"), `BEGIN; SAVEPOINT s`, "", `SET TRANSACTION SNAPSHOT 'x'`, "25001", `ROLLBACK TO s; TABLE t`, "25006")
	exporter := s.Connect("postgres")
	commitExpect(t, exporter, commitInspect, "", `BEGIN ISOLATION LEVEL REPEATABLE READ`, "")
	commitExpect(t, s.Connect("app"), `BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '`+commitAsk(t, exporter, `SELECT pg_export_snapshot()`)+`'; TABLE t`, "25006")
	subscriber, err := pgx.Connect(t.Context(), s.Conninfo("postgres")+" replication=database")
	pgtest.Must(t, err)
	defer subscriber.Close(t.Context())
	commitExpect(t, subscriber, `COPY t TO STDOUT`, "25006")
	commitExpect(t, app, `SELECT count(*) > 0 FROM pg_stat_activity`, "t", `SELECT count(*) FROM local.t`, "0", `CREATE TEMP TABLE mine AS SELECT 2; TABLE mine`, "2")
	// Its snapshot was current when it was taken.
	commitExpect(t, dump, `TABLE t`, "1", `COMMIT`, "", `TABLE t`, "25006")

	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	for read, want := range reads {
		commitExpect(t, s.Connect("app"), read, want)
	}
	commitExpect(t, subscriber, `COPY t TO STDOUT`, "")
}

func TestStaleReadsInTheConfigurationDoNotCountOnALeader(t *testing.T) {
	s, admin, app := commitPrimary(t, "tidemark.stale_reads = on")
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.pins SET follows_ledger = true`)
	commitExpect(t, commitReplica(t, s, admin).Connect("app"), `SELECT count(*) FROM t`, "0")
	commitExpect(t, admin, `SELECT tidemark.void_lease(false)`, "")
	commitExpect(t, app, `SELECT count(*) FROM t`, "25006", commitInspect, "", `SELECT count(*) FROM t`, "0")
}

// The server has forgotten which of its commits a second machine has heard of, and may have an old disk.
func TestAPrimaryThatHasRestartedAnswersNoRetryBeforeItsFirstLease(t *testing.T) {
	s, _, _ := commitPrimary(t)
	s.Exec(readsTables)
	s.Crash()
	s.Boot()
	commitExpect(t, s.Connect("app"), `SELECT paid()`, "25006", `TABLE t`, "25006")
	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	commitExpect(t, s.Connect("app"), `SELECT paid()`, "1")
}

// The other side opens after the drain, and does not wait for the end of this one's lease.
func TestADrainEndsReadsUnderTheLease(t *testing.T) {
	s, admin, app := commitPrimary(t)
	s.Exec(readsTables)
	commitExpect(t, admin, `SELECT tidemark.seal_epoch(1)`, "")
	commitExpect(t, app, `TABLE t`, "1")
	commitExpect(t, admin, `SELECT tidemark.drain(1) > 0`, "t")
	commitExpect(t, app, `SELECT paid()`, "25006", `SET statement_timeout = 200`, "", `TABLE t`, "57014", `RESET statement_timeout`, "")
	s.Exec(fmt.Sprintf(commitGrant, 2, 600_000)) // as after an aborted switchover
	commitExpect(t, app, `TABLE t`, "1")
}

func TestAServerThatHasLostItsEnrolmentIsNotRead(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE TABLE t AS SELECT 1 AS a; DROP EXTENSION tidemark`)
	admin := s.Connect("postgres")
	commitExpect(t, admin, `TABLE t`, "1", `ALTER SYSTEM SET tidemark.require_enrolment = on`, "", `SELECT pg_reload_conf()`, "t")
	pgtest.Eventually(t, "it is fenced", func() bool { return commitAsk(t, admin, `DELETE FROM t WHERE false`) == "25006" })
	commitExpect(t, admin, `TABLE t`, "25006")
	commitExpect(t, s.Connect("postgres"), commitInspect, "", `TABLE t`, "1")

	// The target of a restore may be in that state too, and is there to be read.
	s.Exec(`SET tidemark.internal = on; CREATE EXTENSION tidemark`)
	s.Exec(`SET tidemark.internal = on; INSERT INTO tidemark.restore (point, marker, node, shard, plan, stage) VALUES (1, '{}', 'n0', '', '{}', 'done')`)
	commitExpect(t, admin, `TABLE t`, "25006")
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.restore SET finished = now()`)
	commitExpect(t, admin, `TABLE t`, "1", `DELETE FROM t`, "25006")
}

func TestAReplicaOfThePrimaryIsReadOnlyUnderItsAgentsLease(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	s.Exec(readsTables)
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.pins SET follows_ledger = true`)
	replica := commitReplica(t, s, admin)
	agent := replica.Connect("postgres")
	lease := func(length time.Duration, mustReach fleet.Timestamp) {
		readsLease(t, agent, history.AsReplica, length, 0, mustReach)
	}
	vouched, err := strconv.ParseInt(commitAsk(t, agent, `SELECT vouched FROM tidemark.clock_ceiling`), 10, 64)
	pgtest.Must(t, err)
	app, dump := replica.Connect("app"), replica.Connect("app")

	commitExpect(t, app, `TABLE t`, "40001", commitInspect, "", `TABLE t`, "1", `RESET tidemark.stale_reads`, "")
	lease(time.Hour, fleet.Timestamp(vouched))
	commitExpect(t, app, `TABLE t`, "1")
	commitExpect(t, dump, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`, "1")
	imports := `BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '` + commitAsk(t, dump, `SELECT pg_export_snapshot()`) + `'`
	worker := replica.Connect("app")
	commitExpect(t, worker, imports, "")

	lease(time.Hour, history.Unreachable)
	commitExpect(t, app, `SET statement_timeout = 200`, "", `TABLE t`, "57014")
	commitExpect(t, dump, `TABLE t`, "1")
	commitExpect(t, worker, `TABLE t`, "1")
	commitExpect(t, replica.Connect("app"), imports, "", `TABLE t`, "40001")
	lease(time.Microsecond, fleet.Timestamp(vouched))
	commitExpect(t, app, `TABLE t`, "57014")
}

// readsAnswerUntil plays the partner until a client has its answer.
func readsAnswerUntil(t *testing.T, peer *pgx.Conn, answer chan string) {
	t.Helper()
	var note hearingNote
	pgtest.Eventually(t, "the client has its answer", func() bool {
		note = hearingCall(t, peer, hearingSecret, note.Question, 0)
		return len(answer) > 0
	})
}

// The server may have been frozen with its clocks, or been replaced before the end of its lease.
func TestNoReadOnALeaderIsAnsweredBeforeThePartnerHasSaidThatItLeads(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	s.Exec(readsTables)
	s.Exec(`CREATE UNIQUE INDEX ON t (a)`)
	commitReplica(t, s, admin)
	peer := hearingPeer(s)
	reads := []struct{ sql, want, refusal string }{
		{`TABLE t`, "1", "25006"},
		{`COPY t TO STDOUT`, "", "25006"},
		{`SELECT paid()`, "1", "25006"},
		{`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 2; TABLE t`, "1", "25006"},
		{`SELECT tidemark.promise() > 0`, "t", "25006"},
		{`INSERT INTO t VALUES (1)`, "23505", "cut off"},
	}
	for _, read := range reads {
		for _, deposed := range []bool{false, true} {
			hearingGrant(t, admin, "p", hearingSecret)
			reader := s.Connect("postgres")
			answer := frozenSend(t, reader, read.sql)
			frozenAwaitWait(t, admin, reader, "Extension", answer)
			if deposed {
				s.Exec(`SELECT tidemark.void_lease(false)`)
				hearingExpect(t, answer, read.refusal)
				continue
			}
			readsAnswerUntil(t, peer, answer)
			hearingExpect(t, answer, read.want)
		}
	}
}

// A subscription's first copy is read by a WAL sender.
func TestAWALSenderReadsNoTableBeforeThePartnerHasSaidThatItLeads(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	s.Exec(readsTables)
	peer := hearingPeer(s)
	for _, want := range []string{"1", "25006"} {
		hearingGrant(t, admin, "p", hearingSecret)
		subscriber, err := pgx.Connect(t.Context(), s.Conninfo("postgres")+" replication=database")
		pgtest.Must(t, err)
		t.Cleanup(func() { subscriber.Close(context.Background()) })
		answer := frozenSend(t, subscriber, `COPY t TO STDOUT; TABLE t`)
		frozenAwaitWait(t, admin, subscriber, "Extension", answer)
		if want == "1" {
			readsAnswerUntil(t, peer, answer)
		} else {
			s.Exec(`SELECT tidemark.void_lease(false)`)
		}
		hearingExpect(t, answer, want)
	}
}

func TestASnapshotThatNoPartnerHasVouchedForIsReadOnlyAfterADrain(t *testing.T) {
	s, admin, _ := commitPrimary(t)
	s.Exec(readsTables)
	hearingGrant(t, admin, "p", hearingSecret)
	deposed, drained, peer := s.Connect("app"), s.Connect("app"), hearingPeer(s)
	// After this no commit is unheard.
	first := frozenSend(t, drained, `TABLE t`)
	readsAnswerUntil(t, peer, first)
	hearingExpect(t, first, "1")
	for _, reader := range []*pgx.Conn{deposed, drained} {
		commitExpect(t, reader, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 2`, "2")
	}
	commitExpect(t, admin, `SELECT tidemark.seal_epoch(1)`, "", `SELECT tidemark.void_lease(false)`, "")
	commitExpect(t, deposed, `SAVEPOINT s; TABLE t`, "25006", `ROLLBACK TO s`, "", `TABLE t`, "25006")
	commitExpect(t, admin, `SELECT tidemark.drain(1) > 0`, "t")
	commitExpect(t, drained, `TABLE t`, "1")
}

// readsAgent answers a replica's readers as its agent does, until the test ends.
func readsAgent(t *testing.T, replica *pgtest.Server, leader *pgx.Conn) {
	conn, done := replica.Connect("postgres"), make(chan struct{})
	go func() {
		defer close(done)
		_ = history.AnswerReaders(t.Context(), conn, func(ctx context.Context) (answer history.Answer, err error) {
			err = leader.QueryRow(ctx, `SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint`).Scan(&answer.LogEnd)
			return answer, err
		})
	}()
	t.Cleanup(func() { <-done })
}

func TestAReadOnAReplicaHasEveryCommitFromBeforeIt(t *testing.T) {
	s, admin, app := commitPrimary(t, "hot_standby_feedback = on")
	s.Exec(readsTables)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{local}')`)
	s.Exec(`CREATE SCHEMA local; CREATE TABLE local.t AS SELECT; CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'`)
	s.Exec(`SET tidemark.internal = on; UPDATE tidemark.pins SET follows_ledger = true`)
	replica := commitReplica(t, s, admin)
	readsAgent(t, replica, s.Connect("postgres"))
	operator, rows := replica.Connect("postgres"), 1
	for _, read := range []string{
		`SELECT count(*) FROM t`, `SELECT paid()`, `SELECT total()`, `SELECT total() FROM local.t`,
		`SELECT cardinality(xpath('//a', table_to_xml('t', false, false, '')))`,
		`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t`,
	} {
		commitExpect(t, operator, `SELECT pg_wal_replay_pause()`, "")
		commitAwait(t, operator, `pg_get_wal_replay_pause_state() = 'paused'`)
		commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
		rows++
		reader := replica.Connect("postgres")
		answer := frozenSend(t, reader, read)
		frozenAwaitWait(t, operator, reader, "Extension", answer)
		commitExpect(t, operator, `SELECT pg_wal_replay_resume()`, "")
		got := <-answer
		// This one waits only briefly, since its function might read nothing that is replicated.
		if got != fmt.Sprint(rows) && !(got == "40001" && strings.Contains(read, "local.t")) {
			t.Errorf("%s: got %s of %d rows", read, got, rows)
		}
	}

	// A snapshot that has passed may be read with for as long as it lasts.
	cursor, dump := replica.Connect("app"), replica.Connect("app")
	commitExpect(t, cursor, `BEGIN; DECLARE c CURSOR FOR SELECT total() FROM t; FETCH c`, fmt.Sprint(rows))
	commitExpect(t, dump, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t`, fmt.Sprint(rows))
	imports := `BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '` + commitAsk(t, dump, `SELECT pg_export_snapshot()`) + `'`
	commitExpect(t, app, `INSERT INTO t VALUES (1)`, "")
	commitExpect(t, replica.Connect("app"), `SELECT count(*) FROM t`, fmt.Sprint(rows+1), `SELECT last_value IS NULL FROM pg_sequences`, "t")
	commitExpect(t, cursor, `FETCH c`, fmt.Sprint(rows), `SELECT count(*) FROM t`, fmt.Sprint(rows+1))
	commitExpect(t, dump, `SELECT count(*) FROM t`, fmt.Sprint(rows))
	commitExpect(t, replica.Connect("app"), imports, "", `SELECT count(*) FROM t`, fmt.Sprint(rows))
	commitAwait(t, operator, `bool_and(backend_xmin IS NULL) FROM pg_stat_activity WHERE query LIKE 'SELECT tidemark.await_readers%'`)
}

func TestAReplicaFromBeforeItsNodesFirstLeaseIsNotRead(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.WaiveAsTheGuideDoes()
	s.Exec(`CREATE TABLE t AS SELECT 1 AS a; DROP EXTENSION tidemark`)
	replica := commitReplica(t, s, s.Connect("postgres"))
	s.Crash()
	const read = `SET statement_timeout = 200; TABLE t`
	commitExpect(t, replica.Connect("postgres"), `TABLE t`, "1")

	// The waiver ends, and a disk that has it comes back.
	settings := filepath.Join(replica.Dir, "postgresql.auto.conf")
	old, err := os.ReadFile(settings)
	pgtest.Must(t, err)
	replica.Exec(`ALTER SYSTEM SET tidemark.require_enrolment = on`)
	replica.Crash()
	pgtest.Must(t, os.WriteFile(settings, old, 0o600))
	replica.Boot()
	admin := replica.Connect("postgres")
	commitExpect(t, admin, read, "57014", commitInspect, "", `TABLE t`, "1")
	commitExpect(t, admin, `ALTER SYSTEM SET tidemark.require_enrolment = off`, "")
	commitExpect(t, replica.Connect("postgres"), `TABLE t`, "1")
}
