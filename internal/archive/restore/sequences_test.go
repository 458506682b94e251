package restore_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// The sequences are sampled when the backlog is shipped, by which time one is gone and the other has started again.
func TestARestoredSequenceIsBeyondItsRowsThoughItWasDroppedOrRestartedInABacklog(t *testing.T) {
	s := startSite(t, rig.Options{}, `CREATE TABLE shard_0000.dropped (id serial)`, `CREATE TABLE shard_0000.restarted (id serial)`)
	s.archived()
	pgtest.Must(t, s.Kill(t.Context(), "agent:east-n0"))
	s.write(`INSERT INTO shard_0000.dropped SELECT FROM generate_series(1, 500)`, `INSERT INTO shard_0000.restarted SELECT FROM generate_series(1, 500)`)
	leader := s.Leaders("east")[0]
	filled := ask[int64](s, leader, `SELECT tidemark.clock()`)

	// The other node's stream ends between the inserts and the drop, so a sync point must fall between them.
	pgtest.Eventually(t, "the other node has received the time of the inserts", func() bool {
		var report struct {
			Nodes []struct{ Secured fleet.Timestamp }
		}
		s.try(&report, "status")
		return len(report.Nodes) == 2 && int64(report.Nodes[1].Secured) > filled
	})
	pgtest.Must(t, s.Kill(t.Context(), "agent:east-n1"))
	ended := ask[int64](s, s.Leaders("east")[1], `SELECT tidemark.clock()`)
	s.write(fmt.Sprintf(`SELECT tidemark.observe(%d)`, ended), `DROP TABLE shard_0000.dropped`, `TRUNCATE shard_0000.restarted RESTART IDENTITY`)
	pgtest.Must(t, s.Start(t.Context(), "agent:east-n0"))
	var point int64
	pgtest.Eventually(t, "a sync point has the inserts", func() bool {
		point = ask[int64](s, s.Leaders("west")[0], `SELECT coalesce(min(number), 0) FROM tidemark.sync_points WHERE u >= $1`, filled)
		return point != 0
	})
	pgtest.Must(t, s.Start(t.Context(), "agent:east-n1"))
	s.archived()

	s.run(nil, "restore --point", point, s.into())
	// Only the library can replay a raise of the transaction ids, and a restored server may be started without it.
	const raiseIsCheckpointed = `SELECT split_part(next_xid, ':', 1)::bigint = txid_current() >> 32 AND txid_current() >> 32 > 0 FROM pg_control_checkpoint()`
	if !ask[bool](s, s.target(), raiseIsCheckpointed) {
		t.Error("the restore made no checkpoint after it had raised the transaction ids")
	}
	for _, table := range []string{"shard_0000.dropped", "shard_0000.restarted"} {
		rows := ask[int64](s, s.target(), `SELECT count(*) FROM `+table)
		if next := ask[int64](s, s.target(), `SELECT nextval('`+table+`_id_seq')`); rows != 500 || next != 501 {
			t.Errorf("%s has %d rows, and its sequence goes on at %d", table, rows, next)
		}
	}
}
