package restore_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestEachNodeIsRestoredByItselfAndKeepsTheOrderThatAnIndexRestsOn(t *testing.T) {
	s := startSite(t, rig.Options{}, `CREATE TABLE shard_0000."Events" (id int, filler text)`, `CREATE INDEX ON shard_0000."Events" USING brin (id)`)
	pgtest.Must(t, s.load.Abort())
	s.write(`INSERT INTO shard_0000."Events" SELECT i, repeat('x', 200) FROM generate_series(1, 60000) i`)
	s.archived()
	s.run(nil, "recopy --yes --node n0") // which takes a base snapshot with the index and the rows
	pgtest.Eventually(t, "the copy has the rows", func() bool {
		rows, _ := trial.Ask[int](t.Context(), s.Leaders("west")[0].AdminConninfo,
			`SELECT count(*) FROM tidemark.copy_pieces p JOIN tidemark.tables t ON t.id = p.table_id WHERE relid::regclass::text ~ 'Events'`)
		return rows > 0
	})
	m := s.archived()

	into := s.into()
	s.fails(refused, "does not cover it", "restore --node n9 --point", m.Number, into)
	for _, node := range []string{"n0", "n1"} {
		var restored restore.Result
		if s.run(&restored, "restore --jobs 8 --node", node, "--point", m.Number, into); restored.Nodes != 1 || restored.NodesDoneBefore != 0 || restored.Checksum != m.Checksum {
			t.Fatalf("the restore of %s gave %+v", node, restored)
		}
	}
	const outOfOrder = `SELECT count(*) FROM (SELECT id - lag(id) OVER (ORDER BY ctid) AS step FROM shard_0000."Events") steps WHERE step <> 1`
	if jumps := ask[int](s, s.target(), outOfOrder); jumps != 0 {
		t.Errorf("%d rows do not follow the one before", jumps)
	}
}
