package migrate_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// A large statement is spread over the standby's connections, but only where its rows cannot meet on a unique value.
func TestBulkStatementsOnTablesWithSeveralUniqueIndexes(t *testing.T) {
	f := start(t)
	primary, standby := f.Leaders(f.primary)[0], f.Leaders(f.standby)[0]
	pgtest.Must(t, trial.Exec(t.Context(), primary.Conninfo, `CREATE SCHEMA shard_1; SET search_path = shard_1;
		CREATE TABLE orders (id int PRIMARY KEY, code text UNIQUE, email text, open bool, n int, pad text);
		CREATE UNIQUE INDEX ON orders (lower(email)) WHERE open;
		CREATE TABLE seats (id int PRIMARY KEY DEFERRABLE, pad text);
		CREATE TABLE events (kind int, pad text)`))
	f.catchUp()
	for _, step := range []struct {
		sql    string
		spread bool
	}{
		{`INSERT INTO orders SELECT i, 'c' || i, 'E' || i % 3000, i <= 3000, 0, repeat('x', 100) FROM generate_series(1, 6000) i`, true},
		{`UPDATE orders SET n = n + 1`, true},
		{`UPDATE orders SET open = false WHERE open; UPDATE orders SET open = true WHERE id > 3000`, false},
		{`UPDATE orders SET code = '-' || code; UPDATE orders SET code = 'c' || 6001 - id`, false},
		{`DELETE FROM orders WHERE id <= 3000; INSERT INTO orders SELECT -i, 'c' || 3000 + i, '', false, 0, repeat('y', 100) FROM generate_series(1, 3000) i`, false},
		{`DELETE FROM orders WHERE id <> 6000`, true},
		{`INSERT INTO seats SELECT i, repeat('x', 100) FROM generate_series(1, 6000) i`, true},
		{`UPDATE seats SET id = id + 1`, false},
		{`INSERT INTO events SELECT i % 2, repeat('x', 100) FROM generate_series(1, 6000) i`, true},
		{`UPDATE events SET kind = 1 - kind + 2`, false},
	} {
		before, err := trial.Ask[int64](t.Context(), primary.Conninfo, `SELECT tidemark.clock()`)
		pgtest.Must(t, err)
		pgtest.Must(t, trial.Exec(t.Context(), primary.Conninfo, `SET search_path = shard_1; `+step.sql))
		f.catchUp()
		pieces, err := trial.Ask[int64](t.Context(), standby.AdminConninfo,
			`SELECT max(pieces) FROM (SELECT count(*) AS pieces FROM tidemark.history WHERE u > $1 GROUP BY u, step) s`, before)
		pgtest.Must(t, err)
		if (pieces > 1) != step.spread {
			t.Errorf("%s was applied in %d pieces", step.sql, pieces)
		}
	}
	f.compare()
}

// Row by row, each of these would leave a dead copy of the table for the next to wade through.
func TestRewritesLeaveNoDeadRowsOnTheStandby(t *testing.T) {
	f := start(t)
	primary, standby := f.Leaders(f.primary)[0], f.Leaders(f.standby)[0]
	pgtest.Must(t, trial.Exec(t.Context(), primary.Conninfo, `CREATE SCHEMA shard_1; SET search_path = shard_1;
		CREATE TABLE small (id int PRIMARY KEY, kind int); CREATE INDEX ON small (kind);
		INSERT INTO small SELECT i, i % 7 FROM generate_series(1, 3000) i;
		CREATE TABLE large (id int PRIMARY KEY, pad text); -- of several chunks
		INSERT INTO large SELECT i, repeat('x', 1000) FROM generate_series(1, 20000) i`))
	f.catchUp()
	for _, step := range [][2]string{
		{"small", `ALTER TABLE small ADD flag int DEFAULT 5`},
		{"small", `UPDATE small SET kind = 0 WHERE id < 10; ALTER TABLE small DROP flag`},
		{"small", `ALTER TABLE small ADD a float8 DEFAULT random(); DELETE FROM small WHERE id < 10; ALTER TABLE small DROP a, ADD b int DEFAULT 1`},
		{"large", `ALTER TABLE large ADD flag int DEFAULT 5`},
	} {
		pgtest.Must(t, trial.Exec(t.Context(), primary.Conninfo, `SET search_path = shard_1; `+step[1]))
		f.catchUp()
		unused, err := trial.Ask[int64](t.Context(), standby.AdminConninfo,
			`SELECT pg_relation_size('shard_1.`+step[0]+`') / 8192 - count(DISTINCT (ctid::text::point)[0]) FROM shard_1.`+step[0])
		pgtest.Must(t, err)
		if unused > 0 {
			t.Errorf("%s left %d pages with no live row", step[1], unused)
		}
	}
	f.compare()
}
