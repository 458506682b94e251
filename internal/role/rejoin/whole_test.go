package rejoin

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The report is that of the handoffs which began the reigns 2 to 4.
func TestAReportIsWholeOnlyByRecordsThatLeaveNoReignOut(t *testing.T) {
	_, conn := startNode(t)
	ctx := t.Context()
	run := func(sql string) {
		t.Helper()
		_, err := conn.Exec(ctx, sql)
		pgtest.Must(t, err)
	}
	expect := func(want bool, when string) {
		t.Helper()
		if whole, err := listedAll(ctx, conn, 2, 4); err != nil || whole != want {
			t.Errorf("%s, whole is %t: %v", when, whole, err)
		}
	}
	run(`SELECT tidemark.enrol('d', 'west', 'n0', 'standby', 4, 'shard_*', '{}')`)
	expect(false, "with a new disk")
	run(`INSERT INTO tidemark.reigns (reign, base_u, pin) VALUES (2, 1, '0/1'), (4, 1, NULL)`)
	expect(false, "with no doubt, and no record either")
	pgtest.Must(t, recordListed(ctx, conn, 3))
	expect(false, "with nothing for the reign before its promotion")
	run(`INSERT INTO tidemark.listings VALUES (1, 1)`)
	expect(true, "with every reign")
	run(`UPDATE tidemark.reigns SET todo = 'rewind' WHERE reign = 4`)
	expect(false, "before its scan has ended")
	run(`UPDATE tidemark.reigns SET todo = NULL, incomplete = true WHERE reign = 4`)
	expect(false, "after a scan that has found more")
}
