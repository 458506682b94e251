package ship

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The server has no slot, so only its record of its starts can tell a mark that it has lost from one that it has.
func TestAForkIsToldFromAGapWithoutReadingTheLog(t *testing.T) {
	server := pgtest.Start(t)
	server.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'public', '{}')`)
	// newMark waits until the server has logged a mark, and gives the place in the log that it has then reached.
	newMark := func() (m fleet.Mark) {
		conn := server.Connect(pgserver.Superuser)
		pgtest.Eventually(t, "the server logs a mark since its start", func() bool {
			return conn.QueryRow(t.Context(), `
				SELECT resolved, (pg_current_wal_flush_lsn() - '0/0')::bigint FROM tidemark.state() JOIN tidemark.starts USING (incarnation)
				WHERE resolved > began`).Scan(&m.Resolved, &m.LSN) == nil
		})
		return m
	}
	kept := newMark()
	server.Crash()
	server.Boot()
	later := newMark()
	lost := fleet.Mark{Resolved: kept.Resolved, LSN: later.LSN} // from before the crash, at a place that was written after it

	conn := server.Connect(pgserver.Superuser)
	for mark, want := range map[fleet.Mark]problem.Code{kept: problem.StreamGap, later: problem.StreamGap, lost: Forked} {
		if _, err := new(Service).findLog(t.Context(), conn, fleet.Position{Anchor: mark}); !problem.Has(err, want) {
			t.Errorf("the mark %+v gave %v, and should give %s", mark, err, want)
		}
	}
}
