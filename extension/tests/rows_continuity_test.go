package extension_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A slot that was copied to a replica lacks the snapshot at its restart position. Here the file is taken away instead.
func TestRowsPluginRefusesASlotWithoutItsSnapshot(t *testing.T) {
	t.Parallel()
	for name, keepLater := range map[string]bool{"no snapshots": false, "only later snapshots": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := rowsStartDecoding(t)
			const advance = `CHECKPOINT; SELECT pg_replication_slot_advance('slot', pg_current_wal_flush_lsn())`
			const restart = `SELECT restart_lsn::text FROM pg_replication_slots`

			// Two transactions take turns, so that no record of running transactions is ever empty.
			sessions, turn := []rowsConn{s.as("postgres"), s.as("postgres")}, 0
			sessions[0].run(`BEGIN; SELECT pg_current_xact_id()`)
			relay := func() {
				sessions[(turn+1)%2].run(`BEGIN; SELECT pg_current_xact_id()`)
				sessions[turn%2].run(`COMMIT`)
				turn++
			}
			s.run(`CHECKPOINT`)
			busySince := rowsValue[string](s.rowsConn, `SELECT pg_current_wal_flush_lsn()::text`)
			pgtest.Eventually(t, "the slot restarts among running transactions", func() bool {
				relay()
				sessions[turn%2].run(`SELECT pg_logical_emit_message(true, 'other', '')`)
				s.run(advance)
				return rowsValue[bool](s.rowsConn, `SELECT restart_lsn > $1::text::pg_lsn FROM pg_replication_slots`, busySince)
			})

			// This one is under way when the next snapshot is saved.
			sessions[turn%2].run(`INSERT INTO t VALUES (1, 'a')`)
			s.run(`CHECKPOINT`)
			sessions[turn%2].run(`INSERT INTO t VALUES (2, 'b'); COMMIT`)
			s.run(`CHECKPOINT`)
			s.as("postgres").run(`INSERT INTO t VALUES (3, 'c')`)
			rowsValue[[]byte](s.rowsConn, rowsPeekSQL) // saves the later snapshots

			var high, low uint32
			lsn := rowsValue[string](s.rowsConn, restart)
			_, err := fmt.Sscanf(lsn, "%X/%X", &high, &low)
			pgtest.Must(t, err)
			needed := filepath.Join(s.Dir, "pg_logical", "snapshots", fmt.Sprintf("%X-%X.snap", high, low))
			content, err := os.ReadFile(needed)
			pgtest.Must(t, err)
			lost := []string{needed}
			if !keepLater {
				lost, _ = filepath.Glob(filepath.Join(filepath.Dir(needed), "*.snap"))
			}
			for _, path := range lost {
				pgtest.Must(t, os.Remove(path))
			}

			// PostgreSQL may be lucky, and find a consistent point before the confirmed position. It must not give less.
			const whole = "B (>1=1,2=a) (>1=2,2=b) B (>1=3,2=c)"
			if s.try(rowsPeekSQL) != nil {
				s.refuses("TM003", rowsPeekSQL)
				s.run(`SELECT tidemark.keep_slot_snapshot($1::text::pg_lsn, $2)`, lsn, content)
			} else {
				t.Log("the slot was readable without its snapshot")
			}
			s.expectRecords(whole)
		})
	}
}

// Patroni's strict mode uses "*" while it has no replica, and then names one.
func TestRowsPluginGivesUpTheReplicasPlace(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.run(`ALTER SYSTEM SET synchronous_standby_names = '*'`)
	s.run(`SELECT pg_reload_conf()`)
	pgtest.Eventually(t, "the setting is in force", func() bool {
		return rowsValue[string](s.as("postgres"), `SHOW synchronous_standby_names`) == "*"
	})
	messages := rowsStream(t.Context(), s)
	go func() {
		for range messages {
		}
	}()
	pgtest.Eventually(t, "the sender waits, and not for itself", func() bool {
		return rowsValue[bool](s.rowsConn, `SELECT count(*) = 1 FROM pg_stat_replication JOIN pg_stat_activity USING (pid)
			WHERE wait_event = 'Extension' AND sync_priority = 0`)
	})
}
