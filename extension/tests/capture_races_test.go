package extension_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A delete that has sorted or hashed its rows holds no pin on their pages. So a reader may be pruning a page, which moves its
// rows, just when an old row is wanted from it. Each round starts such a delete and such a reader at the same moment.
func TestCaptureOfADeleteWaitsForItsPageToBePruned(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary", "autovacuum = off")
	s.define(`CREATE TABLE t (id int, word text)`)
	s.run(`SELECT pg_create_logical_replication_slot('slot', 'tidemark')`)
	reader, deleter := s.as("postgres"), s.as("postgres")
	deleter.run(`SET enable_hashjoin = off; SET enable_nestloop = off; SET work_mem = '64MB'`)

	for round := range 40 {
		s.run(`INSERT INTO t SELECT i, repeat(md5(i::text), 1 + i % 3) FROM generate_series(1, 6000) i`)
		// The reader's snapshot keeps these rows from being pruned until the delete has read the table.
		reader.run(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_advisory_lock(1)`)
		s.run(`DELETE FROM t WHERE id % 10 = 0`)
		done := make(chan error)
		go func() {
			done <- deleter.try(`DELETE FROM t USING (SELECT md5(i::text) k FROM generate_series(1, 6000) i) q
				WHERE md5(id::text) = k AND CASE WHEN k || id > '' THEN (SELECT pg_advisory_xact_lock(1) IS NOT NULL) END`)
		}()
		pgtest.Eventually(t, "the delete has sorted its rows", func() bool {
			return rowsValue[bool](s.rowsConn, `SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)`)
		})
		reader.run(`COMMIT; SELECT pg_advisory_unlock(1); SELECT count(*) FROM t`)
		pgtest.Must(t, <-done)

		held := map[string]bool{}
		for _, r := range s.records() {
			if r.Kind == change.KindRow && r.Row.New != nil {
				held[string(r.Row.New)] = true
			} else if r.Kind == change.KindRow {
				if !held[string(r.Row.Old)] {
					t.Fatalf("round %d: the log has a delete of %.200q, which the table did not hold", round, []byte(r.Row.Old))
				}
				delete(held, string(r.Row.Old))
			}
		}
		s.expect(fmt.Sprint(len(held)), `SELECT count(*) FROM t`)
		s.run(`VACUUM t`)
	}
}
