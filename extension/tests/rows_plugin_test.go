package extension_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func rowsStartDecoding(t *testing.T, settings ...string) *rowsServer {
	s := rowsStart(t, "primary", settings...)
	s.run(`SET tidemark_program.session = on`) // or its statements would be logged as an operator's
	s.define(`CREATE TABLE t (id int PRIMARY KEY, v text)`)
	s.run(`SELECT pg_create_logical_replication_slot('slot', 'tidemark')`)
	return s
}

// rowsTranscript shows records, apart from marks.
func rowsTranscript(records []change.Record) string {
	show := func(image change.Image) string {
		var columns []string
		for id, text := range image.Columns() {
			columns = append(columns, fmt.Sprintf("%d=%s", id, text))
		}
		return strings.Join(columns, ",")
	}
	var words []string
	for _, r := range records {
		switch r.Kind {
		case change.KindBegin:
			words = append(words, "B")
		case change.KindRow:
			words = append(words, fmt.Sprintf("(%s>%s)", show(r.Row.Old), show(r.Row.New)))
		case change.KindSetval:
			words = append(words, fmt.Sprintf("setval(%d,%t)", r.Value, r.Called))
		case change.KindSchema:
			words = append(words, "S"+string(r.Schema))
		}
	}
	return strings.Join(words, " ")
}

func (s *rowsServer) expectRecords(want string) []change.Record {
	s.t.Helper()
	records := s.records()
	if got := rowsTranscript(records); got != want {
		s.t.Fatalf("records\n got: %s\nwant: %s", got, want)
	}
	return slices.DeleteFunc(records, func(r change.Record) bool { return r.Kind == change.KindMark })
}

func TestRowsPluginStampsAndSkips(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.run(`CREATE SCHEMA excluded; CREATE TABLE excluded.t AS SELECT 1; SELECT pg_current_xact_id()`)
	app := s.as("postgres")
	app.run(`INSERT INTO t VALUES (1, 'a'); INSERT INTO excluded.t VALUES (2); UPDATE t SET v = NULL; DELETE FROM t`)
	records := s.expectRecords("B (>1=1,2=a) (1=1,2=a>1=1) (1=1>)")
	app.expect(fmt.Sprint(int64(records[0].Commit.Timestamp)), `SELECT tidemark.last_commit_ts()`)

	app.run(`BEGIN; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'tidemark:n1:a'`)
	s.expectRecords("")
	decided := rowsValue[int64](app, `SELECT tidemark.clock() + 1`)
	app.run(fmt.Sprintf(`COMMIT PREPARED 'tidemark:n1:a@%d'`, decided))
	part := s.expectRecords("B (>1=2)")[0].Commit
	if int64(part.Timestamp) != decided {
		t.Fatalf("the prepared transaction has the timestamp %d, not %d", part.Timestamp, decided)
	}
	if own := records[0].Commit.Home; own != (change.Home{Known: true}) || part.Home != (change.Home{Known: true, Node: "n1"}) {
		t.Fatalf("the node's own commit has the home %v, and the part %v", own, part.Home)
	}
}

func TestRowsPluginUsesTheColumnsOfTheTime(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.run(`CREATE TABLE late (a int); INSERT INTO late VALUES (1); INSERT INTO t VALUES (1, 'a')`)
	s.run(`INSERT INTO late VALUES (2); SELECT tidemark.track('late'); INSERT INTO late VALUES (3);
		ALTER TABLE t DROP v, ADD w int DEFAULT 7; SELECT tidemark.track('t'); UPDATE t SET id = 2`)
	s.run(`BEGIN; SAVEPOINT s; ALTER TABLE t ADD x int; SELECT tidemark.track('t'); ROLLBACK TO s; DELETE FROM t; COMMIT`)
	s.run(`DROP TABLE t, late; DELETE FROM tidemark.tables`)
	s.expectRecords("B (>1=1,2=a) B (>1=3) (1=1,3=7>1=2,3=7) B (1=2,3=7>)")
}

const rowsPeekSQL = `SELECT data FROM pg_logical_slot_peek_binary_changes('slot', NULL, NULL)`

func TestRowsPluginHaltsRatherThanGuess(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	skip := func() { s.run(`SELECT pg_replication_slot_advance('slot', pg_current_wal_flush_lsn())`) }
	start := rowsValue[string](s.rowsConn, `SELECT confirmed_flush_lsn::text FROM pg_replication_slots`)
	const from = `SELECT FROM pg_logical_slot_peek_binary_changes('slot', NULL, NULL, $1, $2)`
	s.run(from, "from", start)
	s.refuses("0A000", from, "format", "2")

	s.run(`INSERT INTO t VALUES (1, 'a'); ALTER TABLE t REPLICA IDENTITY DEFAULT; DELETE FROM t`)
	s.refuses("TM004", rowsPeekSQL)
	skip()
	s.refuses("TM003", from, "from", start)

	s.run(`ALTER TABLE t ADD unseen int; INSERT INTO t VALUES (1, 'a', 1)`)
	s.refuses("TM004", rowsPeekSQL)
	s.run(`SELECT tidemark.track('t')`)
	skip()
	s.run(`CHECKPOINT`)

	// A commit made without the extension has no timestamp.
	for _, libraries := range []string{"", "tidemark"} {
		s.Crash()
		pgtest.Must(t, s.Configure(fmt.Sprintf("shared_preload_libraries = '%s'", libraries)))
		s.Boot()
		if libraries == "" {
			s.Server.Exec(`INSERT INTO t VALUES (2)`)
		}
	}
	s.rowsConn = s.internal()
	skipped := s.refuses("TM004", rowsPeekSQL)
	if !strings.Contains(skipped.Message, "no timestamp") {
		t.Fatal(skipped)
	}
}

// Without the extension a TRUNCATE logs none of its rows, so it is the only trace that they have gone.
func TestRowsPluginHaltsAtATruncateWithoutTheExtension(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.run(`INSERT INTO t VALUES (1, 'a')`)
	for _, libraries := range []string{"", "tidemark"} {
		s.Crash()
		pgtest.Must(t, s.Configure(fmt.Sprintf("shared_preload_libraries = '%s'", libraries)))
		s.Boot()
		if libraries == "" {
			s.Server.Exec(`TRUNCATE t`)
		}
	}
	s.internal().refuses("TM004", rowsPeekSQL)
}

// rowsStream reads the slot as an agent does. The channel closes when the stream ends.
func rowsStream(ctx context.Context, s *rowsServer) <-chan []change.Record {
	t := s.t
	conn, err := pgconn.Connect(ctx, s.Conninfo("postgres")+" replication=database timezone=Asia/Tokyo")
	pgtest.Must(t, err)
	pgtest.Must(t, pglogrepl.StartReplication(ctx, conn, "slot", 0, pglogrepl.StartReplicationOptions{PluginArgs: []string{"format '1'"}}))
	messages := make(chan []change.Record)
	go func() {
		defer close(messages)
		defer conn.Close(context.Background())
		for {
			message, err := conn.ReceiveMessage(ctx)
			data, ok := message.(*pgproto3.CopyData)
			if err != nil || !ok {
				return
			}
			if data.Data[0] != pglogrepl.XLogDataByteID {
				_ = pglogrepl.SendStandbyStatusUpdate(ctx, conn, pglogrepl.StandbyStatusUpdate{})
				continue
			}
			var records []change.Record
			if err := change.EachRecord(slices.Clone(data.Data[25:]), func(r *change.Record) error {
				records = append(records, *r)
				return nil
			}); err != nil {
				return
			}
			select {
			case messages <- records:
			case <-ctx.Done():
				return
			}
		}
	}()
	return messages
}

func TestRowsPluginSendsLargeWholeMessages(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t, "logical_decoding_work_mem = 64kB")
	s.define(`CREATE TABLE zoned (r tstzrange)`)
	s.run(`INSERT INTO t SELECT i, repeat('x', 100) FROM generate_series(1, 20000) i`)
	s.run(`INSERT INTO zoned VALUES ('[2024-01-01 00:00+00,)')`)

	rows, withRows := 0, 0
	var last change.Record
	for records := range rowsStream(t.Context(), s) {
		size, before := 0, rows
		for i, r := range records {
			size += len(r.Raw)
			if r.Kind == change.KindRow {
				rows, last = rows+1, r
			}
			if r.Kind == change.KindMark && i != len(records)-1 {
				t.Fatal("a message goes on after a mark")
			}
		}
		if ended := records[len(records)-1].Kind == change.KindMark; size > 257<<10 || !ended && size < 256<<10 {
			t.Fatalf("a message has %d bytes, and ends in a mark: %t", size, ended)
		}
		if rows > before {
			withRows++
		}
		if rows == 20001 {
			break
		}
	}
	if got := rowsTranscript([]change.Record{last}); withRows < 8 || got != `(>1=["2024-01-01 00:00:00+00",))` {
		t.Fatalf("%d rows came in %d messages, the last being %s", rows, withRows, got)
	}
}

func TestRowsPluginHoldsMarksForTheReplica(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t, "wal_sender_timeout = 0") // as an agent sets it
	setReplica := func(name string) {
		s.run(fmt.Sprintf(`ALTER SYSTEM SET synchronous_standby_names = '%s'`, name))
		s.run(`SELECT pg_reload_conf()`)
		// The sender goes by what the checkpointer has heard, and that reads its configuration before it starts a checkpoint.
		s.run(`CHECKPOINT`)
		now := rowsValue[string](s.rowsConn, `SELECT tidemark.clock()::text`)
		pgtest.Eventually(t, "a mark is logged under the new setting", func() bool {
			return rowsValue[bool](s.rowsConn, `SELECT resolved > `+now+` FROM tidemark.state()`)
		})
	}
	// Without the replica the clock's ceiling cannot rise. If marks had reached it already, the sender would have none to hold.
	s.run(`BEGIN; SET LOCAL tidemark.internal = on; UPDATE tidemark.clock_ceiling SET ceiling = ceiling + 3600e6; COMMIT`)
	pgtest.Eventually(t, "the ceiling is far ahead", func() bool {
		return rowsValue[bool](s.rowsConn, `SELECT ceiling > clock + 1800e6 FROM tidemark.state()`)
	})
	senderWaits := func() bool {
		return rowsValue[bool](s.rowsConn, `SELECT count(*) = 1 FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event = 'Extension'`)
	}
	var newest atomic.Uint64
	messages, ended := rowsStream(t.Context(), s), make(chan struct{})
	go func() {
		defer close(ended)
		for records := range messages {
			newest.Store(uint64(records[len(records)-1].Mark.LSN))
		}
	}()
	pgtest.Eventually(t, "a mark arrives", func() bool { return newest.Load() != 0 })

	setReplica("absent")
	pgtest.Eventually(t, "the sender waits", senderWaits)
	unreplicated := rowsValue[uint64](s.rowsConn, `SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint`)
	s.run(`SELECT pg_sleep(0.3)`)
	if newest.Load() >= unreplicated {
		t.Fatal("a mark was sent that the replica lacks")
	}
	sleeps := func() int64 {
		return rowsValue[int64](s.rowsConn, `SELECT substring(pg_read_file('/proc/' || pid || '/status') FROM '\nvoluntary_ctxt_switches:\s*(\d+)')::bigint
			FROM pg_stat_activity WHERE backend_type = 'walsender'`)
	}
	before := sleeps()
	pgtest.Eventually(t, "the sender sleeps while it waits", func() bool { return sleeps() > before+300 })
	setReplica("")
	pgtest.Eventually(t, "marks flow again", func() bool { return newest.Load() > unreplicated })

	setReplica("absent")
	pgtest.Eventually(t, "the sender waits", senderWaits)
	pgtest.Must(t, s.Install.Run("pg_ctl", "stop", "-D", s.Dir, "-m", "fast", "--no-wait"))
	pgtest.Eventually(t, "the server has shut down", func() bool {
		_, err := os.Stat(filepath.Join(s.Dir, "postmaster.pid"))
		return err != nil
	})
	<-ended
}

func TestACommittedSetvalIsInTheLog(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t, "tidemark.stall_timeout = 2min")
	s.define(`CREATE SEQUENCE numbers; CREATE SEQUENCE untouched; CREATE PROCEDURE pass(bigint) LANGUAGE sql AS 'SELECT'`)
	s.Exec(fmt.Sprintf(commitGrant, 1, 600_000))
	app := s.as("postgres")
	pgtest.Eventually(t, "the server takes writes", func() bool { return app.try(`SELECT nextval('numbers')`) == nil })
	app.run(`CREATE TEMP SEQUENCE scratch`)
	s.records()
	for _, c := range [][2]string{
		{`SELECT nextval('numbers'), setval('scratch', 3)`, ""},
		{`SELECT setval('numbers', 7), setval('numbers', 100, false), nextval('numbers')`, "setval(100,false)"},
		{`BEGIN; INSERT INTO t VALUES (1); SAVEPOINT a; SELECT setval('numbers', 5); ROLLBACK TO a; COMMIT`, "B (>1=1) setval(5,true)"},
		{`BEGIN; SELECT setval('numbers', 6); ROLLBACK`, ""},
		{`CALL pass(setval('numbers', 9))`, "setval(9,true)"},
	} {
		app.run(c[0])
		for _, r := range s.expectRecords(c[1]) {
			if r.Kind == change.KindSetval && (int64(r.Table) != s.id("numbers") || r.Commit.Timestamp == 0) {
				t.Errorf("%s has logged %+v", c[0], r)
			}
		}
	}
}
