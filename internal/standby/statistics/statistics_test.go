package statistics

import (
	"log/slog"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestWhatAutovacuumLeavesOutIsAnalyzedOnceAndGivesWayToASchemaChange(t *testing.T) {
	pg := pgtest.Start(t, "autovacuum = off")
	pg.Exec(`SELECT tidemark.enrol('d', 'c', 'n', 'standby', 1, 'shard_*', '{}')`)
	conn, server := pg.Connect(pgserver.Superuser), config.Server{Name: "a", Conninfo: pg.Conninfo(pgserver.Superuser)}
	run := func(sql string) {
		t.Helper()
		_, err := conn.Exec(t.Context(), sql)
		pgtest.Must(t, err)
	}
	holds := func(condition string) (is bool) {
		t.Helper()
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT `+condition).Scan(&is))
		return is
	}
	var keeper Keeper
	round := func() bool {
		_, complete, err := keeper.round(t.Context(), server, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Error(err)
		}
		return complete
	}
	run(`SET tidemark.internal = on`)
	run(`CREATE TABLE t AS SELECT i AS a, i % 7 AS b FROM generate_series(1, 100) i; CREATE TABLE u AS TABLE t; CREATE TABLE v AS TABLE t;
		CREATE TABLE parent (a int) PARTITION BY RANGE (a); CREATE TABLE part PARTITION OF parent DEFAULT; INSERT INTO part SELECT a FROM t;
		CREATE FOREIGN DATA WRAPPER none; CREATE SERVER nowhere FOREIGN DATA WRAPPER none; CREATE TABLE mixed (a int) PARTITION BY LIST (a);
		CREATE TABLE near PARTITION OF mixed DEFAULT; INSERT INTO near VALUES (1); CREATE FOREIGN TABLE far PARTITION OF mixed FOR VALUES IN (0) SERVER nowhere;
		ANALYZE t, u, v, part, near;
		CREATE INDEX sums ON t ((a + b)); CREATE STATISTICS pairs ON a, b FROM u; CREATE INDEX no_rows ON v ((a + b)) WHERE a < 0`)
	round()
	for _, condition := range []string{
		`EXISTS (SELECT FROM pg_stats WHERE tablename = 'sums')`, `EXISTS (SELECT FROM pg_stats_ext WHERE statistics_name = 'pairs')`,
		`EXISTS (SELECT FROM pg_stats WHERE tablename = 'parent')`, `NOT EXISTS (SELECT FROM pg_stats WHERE tablename = 'mixed')`,
	} {
		if !holds(condition) {
			t.Errorf("after a round, not %s", condition)
		}
	}

	run(`INSERT INTO part TABLE part; ANALYZE part; DELETE FROM pg_statistic WHERE starelid = 'v'::regclass`)
	round()
	if !holds(`reltuples = 200 FROM pg_class WHERE relname = 'parent'`) || holds(`EXISTS (SELECT FROM pg_stats WHERE tablename = 'v')`) {
		t.Error("a parent that has grown was not analyzed again, or a table was for an index that cannot have statistics")
	}

	run(`CREATE TABLE by_a_job WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 1000) AS a; CREATE TABLE by_autovacuum AS TABLE by_a_job;
		DELETE FROM by_a_job WHERE a > 1; DELETE FROM by_autovacuum WHERE a > 1; SELECT pg_stat_force_next_flush()`)
	pgtest.Eventually(t, "the dead rows are counted", func() bool { return holds(`pg_stat_get_dead_tuples('by_a_job'::regclass) > 0`) })
	round()
	round()
	if !holds(`pg_stat_get_vacuum_count('by_a_job'::regclass) = 1 AND pg_stat_get_vacuum_count('by_autovacuum'::regclass) = 0`) {
		t.Error("a table with autovacuum off was not vacuumed just once, or another was")
	}

	// This ANALYZE would not end by itself.
	run(`CREATE FUNCTION slow(a int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			WHILE current_setting('application_name') = 'tidemark statistics' LOOP PERFORM pg_sleep(0.01); END LOOP; RETURN a; END $$;
		CREATE INDEX ON t (slow(a))`)
	completed := make(chan bool)
	go func() { completed <- round() }()
	pgtest.Eventually(t, "the table is being analyzed", func() bool { return holds(`EXISTS (SELECT FROM pg_stat_progress_analyze)`) })
	run(`ALTER TABLE t ADD c int`)
	if <-completed {
		t.Error("an ANALYZE that gave way is taken to be done")
	}
}
