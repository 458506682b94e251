package initcopy_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestSeveralWorkersKeepTheOrderOfATableWhoseIndexRestsOnIt(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE SCHEMA shard_1;
		CREATE TABLE shard_1.ranged AS SELECT i, repeat('x', 400) AS filler FROM generate_series(1, 40000) i;
		CREATE TABLE shard_1.clustered AS TABLE shard_1.ranged;
		CREATE TABLE shard_1.plain AS TABLE shard_1.ranged;
		CREATE INDEX ON shard_1.ranged USING brin (i);
		CREATE INDEX by_i ON shard_1.clustered (i);
		ALTER TABLE shard_1.clustered CLUSTER ON by_i`)
	w.config.Agent.CopyWorkers = 4
	pgtest.Must(t, w.run(1<<30))
	for _, table := range []string{"ranged", "clustered"} {
		var rows, misplaced int
		pgtest.Must(t, w.admin.QueryRow(t.Context(), `
			SELECT count(*), count(*) FILTER (WHERE i <> place) FROM (SELECT i, row_number() OVER (ORDER BY ctid) AS place FROM shard_1.`+table+`) t`).
			Scan(&rows, &misplaced))
		if rows != 40000 || misplaced > 0 {
			t.Errorf("%s has %d rows, and %d are not in their place", table, rows, misplaced)
		}
	}
}
