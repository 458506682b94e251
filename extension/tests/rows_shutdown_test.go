package extension_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// PostgreSQL does not shut down until each reader has acknowledged all of the log. An agent stops reading when its twin
// is away, and turns the sender's timeout off for that reason.
func TestRowsNoReaderHoldsUpAShutdown(t *testing.T) {
	t.Parallel()
	neverRead := func(s *rowsServer) {
		conn, err := pgconn.Connect(s.t.Context(), s.Conninfo("postgres")+" replication=database")
		pgtest.Must(s.t, err)
		s.t.Cleanup(func() { conn.Conn().Close() })
		pgtest.Must(s.t, pglogrepl.StartReplication(s.t.Context(), conn, "slot", 0, pglogrepl.StartReplicationOptions{}))
	}
	for name, read := range map[string]func(*rowsServer){
		"silent": neverRead,
		"with a full socket": func(s *rowsServer) {
			neverRead(s)
			pgtest.Eventually(s.t, "the sender cannot write", func() bool {
				s.run(`INSERT INTO t SELECT coalesce(max(id), 0) + 1, repeat('x', 4000000) FROM t`)
				return rowsValue[bool](s.rowsConn, `SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'WalSenderWriteData'`)
			})
			s.run(`INSERT INTO t SELECT -i, repeat('x', 4000000) FROM generate_series(1, 10) i`)
		},
		"that answers and acknowledges nothing": func(s *rowsServer) {
			messages := rowsStream(s.t.Context(), s)
			<-messages
			go func() {
				for range messages {
				}
			}()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := rowsStartDecoding(t, "wal_sender_timeout = 0")
			read(s)
			pgtest.Must(t, s.Install.Run("pg_ctl", "stop", "-D", s.Dir, "-m", "fast", "--no-wait"))
			pgtest.Eventually(t, "the server has shut down", func() bool {
				_, err := os.Stat(filepath.Join(s.Dir, "postmaster.pid"))
				return err != nil
			})
		})
	}
}

// A smart shutdown lets open sessions go on writing, and a reader that was cut off could not come back.
func TestRowsFlowDuringASmartShutdown(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.run(`RESET application_name`) // a smart shutdown ends Tidemark's own sessions
	messages := rowsStream(t.Context(), s)
	<-messages
	pgtest.Must(t, s.Install.Run("pg_ctl", "stop", "-D", s.Dir, "-m", "smart", "--no-wait"))
	s.run(`SELECT pg_sleep(5); INSERT INTO t VALUES (1)`) // longer than a fast shutdown gives a reader
	for records := range messages {
		if rowsTranscript(records) != "" {
			return
		}
	}
	t.Fatal("the stream ended while a session could still write")
}
