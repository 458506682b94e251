package extension_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// pacedSession is an application's, and hears for whom its statements have slept.
type pacedSession struct {
	*pgx.Conn
	t       *testing.T
	sleptOn map[string]bool
}

func connectPaced(t *testing.T, server *pgtest.Server) *pacedSession {
	s := &pacedSession{t: t, sleptOn: map[string]bool{}}
	config, err := pgx.ParseConfig(server.Conninfo("app") + " client_min_messages=debug1")
	pgtest.Must(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if _, follower, found := strings.Cut(notice.Message, " ms for "); found {
			s.sleptOn[follower] = true
		}
	}
	s.Conn, err = pgx.ConnectConfig(t.Context(), config)
	pgtest.Must(t, err)
	t.Cleanup(func() { database.Close(s.Conn) })
	return s
}

// run gives the followers for which a statement slept. A COPY is given the rows of wideRows(40000).
func (s *pacedSession) run(sql string) string {
	s.t.Helper()
	clear(s.sleptOn)
	var err error
	if strings.HasPrefix(sql, "COPY") {
		_, err = s.PgConn().CopyFrom(s.t.Context(), strings.NewReader(strings.Repeat("1\t"+strings.Repeat("x", 1000)+"\n", 40000)), sql)
	} else {
		_, err = s.Exec(s.t.Context(), sql)
	}
	if err != nil {
		s.t.Fatalf("%s: %v", sql, err)
	}
	return strings.Join(slices.Sorted(maps.Keys(s.sleptOn)), ", ")
}

func (s *pacedSession) expect(sql, followers string) {
	s.t.Helper()
	if got := s.run(sql); got != followers {
		s.t.Errorf("%s slept for %q, and should have for %q", sql, got, followers)
	}
}

// wideRows gives rows of a kilobyte.
func wideRows(count int) string {
	return fmt.Sprintf(`SELECT i, repeat('x', 1000) FROM generate_series(1, %d) i`, count)
}

// keepReporting plays a twin that says the same again and again, until it is stopped.
func (w *schemaTwins) keepReporting(backlog string) (stop func()) {
	conn, sql := w.primary.Connect(pgserver.Superuser), `SELECT tidemark.note_backlog(`+backlog+`)`
	w.exec(conn, sql)
	ctx, cancel := context.WithCancel(w.t.Context())
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			_, _ = conn.Exec(context.WithoutCancel(ctx), sql)
		}
	})
	stop = func() {
		cancel()
		reporter.Wait()
	}
	w.t.Cleanup(stop)
	return stop
}

func TestEveryKindOfBulkWriteSleepsForASlowDecoder(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE TABLE t (n int, pad text)`, `INSERT INTO t `+wideRows(40000))
	stream, err := pgconn.Connect(t.Context(), w.primary.Conninfo(pgserver.Superuser)+" replication=database")
	pgtest.Must(t, err)
	stream.Frontend().Send(&pgproto3.Query{String: `START_REPLICATION SLOT twin LOGICAL 0/0 (pieces_after '0')`})
	pgtest.Must(t, stream.Frontend().Flush())
	reading, stall := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	reader.Go(func() {
		for reading.Err() == nil {
			message, _ := stream.ReceiveMessage(reading)
			if data, ok := message.(*pgproto3.CopyData); ok {
				time.Sleep(time.Duration(len(data.Data)) * 80) // 12 MB a second
			}
		}
	})
	defer stream.Close(t.Context())
	defer reader.Wait()
	defer stall()

	s := connectPaced(t, w.primary)
	for _, sql := range []string{
		`INSERT INTO t ` + wideRows(40000),
		`DELETE FROM t`,
		`EXPLAIN ANALYZE UPDATE t SET n = 0`,
		`MERGE INTO t USING (SELECT) AS one ON true WHEN MATCHED THEN DELETE`,
		`WITH gone AS (DELETE FROM t) SELECT`,
		`COPY t FROM STDIN`,
		`COPY t FROM STDIN WHERE n > 0`,
		`DO $$ BEGIN FOR i IN 1 .. 40000 LOOP INSERT INTO t VALUES (i, repeat('x', 1000)); END LOOP; END $$`,
		`CREATE TABLE made AS ` + wideRows(40000),
	} {
		// On a busy machine the decoder can seem stalled for a whole statement, or the statement be no faster.
		pgtest.Eventually(t, sql+" sleeps for the decoder", func() bool {
			s.run(`BEGIN`)
			defer s.run(`ROLLBACK`)
			return s.run(sql) == "the decoder"
		})
	}
	s.expect(`COPY t FROM STDIN WHERE n > 1`, "")
	w.expect(w.app, `SELECT count(*) FROM t`, "40000")

	t.Log("a decoder that has stalled is not waited for")
	stall()
	pgtest.Eventually(t, "a statement does not sleep", func() bool { return s.run(`BEGIN; DELETE FROM t; ROLLBACK`) == "" })
}

func TestALargeStatementEndsOnceTheTwinHasLittleOfItLeft(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE TABLE t (n int, pad text); CREATE TABLE hot (n int); INSERT INTO hot VALUES (1)`)
	s := connectPaced(t, w.primary)
	large := `INSERT INTO t ` + wideRows(8000)
	// The twin never finishes, so each sleep here ends by its bound.
	inTransaction := func(backlog string, steps func()) {
		s.run(`BEGIN; UPDATE hot SET n = 2`)
		defer w.keepReporting(strings.ReplaceAll(backlog, "XID", w.text(s.Conn, `pg_current_xact_id()::xid`)))()
		steps()
		s.expect(`COMMIT`, "")
	}
	const applying = `false, '{XID}', '{}'`
	inTransaction(applying, func() {
		s.expect(`INSERT INTO t `+wideRows(1000), "")
		s.expect(large, "early apply")
		s.expect(`COPY t FROM STDIN`, "early apply")
		s.expect(`SET LOCAL tidemark.pace = off; `+large, "")
	})
	inTransaction(`true, '{}', '{}'`, func() { s.expect(large, "the twin's backlog") })
	inTransaction(`false, '{3}', '{}'`, func() { s.expect(large, "") })

	t.Log("another session waits for a row, or for the table")
	for _, sql := range []string{`UPDATE hot SET n = 3`, `BEGIN; LOCK hot; COMMIT`} {
		var waiter <-chan error
		inTransaction(applying, func() {
			waiter = w.startBlocked(w.app, sql)
			s.expect(large, "")
		})
		pgtest.Must(t, <-waiter)
	}

	t.Log("half of the statement's time has gone")
	inTransaction(applying, func() {
		s.run(`SET LOCAL statement_timeout = '8s'`)
		s.expect(large+` WHERE i > 1 OR pg_sleep(4) IS NULL`, "")
	})

	t.Log("the twin has fallen silent")
	w.exec(w.admin, `SELECT tidemark.note_backlog(true, '{}', '{}')`)
	pgtest.Eventually(t, "a statement does not sleep", func() bool { return s.run(large) == "" })
}

func TestASleepHasAWaitEventAndCanBeCancelled(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE TABLE t (n int, pad text)`)
	w.keepReporting(`true, '{}', '{}'`)
	result := make(chan error, 1)
	go func() {
		_, err := w.app.Exec(t.Context(), `DO $$ BEGIN LOOP INSERT INTO t `+wideRows(8000)+`; ROLLBACK; END LOOP; END $$`)
		result <- err
	}()
	pgtest.Eventually(t, "it is seen asleep", func() bool {
		return w.text(w.admin, `SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'TidemarkPace'`) == "true"
	})
	if err := <-result; database.ServerError(err).Code != "57014" {
		t.Errorf("it gave %v", err)
	}
}

func TestAStatementSleepsForTheReplicaUntilThatSeemsStalled(t *testing.T) {
	server, admin, app := commitPrimary(t)
	commitExpect(t, admin, `CREATE TABLE wide (n int, pad text); GRANT ALL ON wide TO app`, "")
	replica := commitReplica(t, server, admin)
	commitAlter(t, admin, app, "tidemark.stall_timeout", "10min")
	s := connectPaced(t, server)
	s.run(`BEGIN; INSERT INTO wide VALUES (0)`)
	replica.Crash()
	s.expect(`INSERT INTO wide `+wideRows(60000), "the replica")
	s.expect(`INSERT INTO wide `+wideRows(20000), "")
}

func TestARunOfSchemaChangesSleepsBeforeItsLocks(t *testing.T) {
	w := startSchemaTwins(t)
	s := connectPaced(t, w.primary)
	w.keepReporting(`true, '{}', '{}'`)
	s.expect(`CREATE TEMP TABLE own1 ()`, "")
	s.expect(`CREATE TEMP TABLE own2 ()`, "")
	s.expect(`CREATE TABLE t1 (n int)`, "")
	s.expect(`INSERT INTO t1 VALUES (1)`, "")
	s.expect(`CREATE TABLE t2 ()`, "the twin's backlog")
	s.expect(`BEGIN; UPDATE t1 SET n = 2; CREATE TABLE t3 (); CREATE TABLE t4 (); COMMIT`, "")
	s.expect(`SET tidemark.pace = off; CREATE TABLE t5 ()`, "")
	w.replicates()
}

func TestCopyNeedsNoRightToOurSchema(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE TABLE t (n int, pad text)`)
	for _, what := range []string{`FUNCTION tidemark.pace`, `SCHEMA tidemark`} {
		w.exec(w.admin, `SET tidemark.internal = on; REVOKE ALL ON `+what+` FROM PUBLIC`)
		connectPaced(t, w.primary).expect(`COPY t FROM STDIN`, "")
	}
}
