package extension_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startLargeTwins gives twins on which every table counts as large.
func startLargeTwins(t *testing.T) *schemaTwins {
	w := startSchemaTwins(t)
	w.exec(w.admin, "ALTER ROLE app SET tidemark.small_table_size = 0")
	w.app = w.primary.Connect("app")
	return w
}

func TestRemovingALargeTablesRowsLogsTheStatementAlone(t *testing.T) {
	w := startLargeTwins(t)
	const idOfT = "SELECT id FROM tidemark.tables WHERE relid = 's.t'::regclass"
	w.replicates("CREATE TABLE t (id int PRIMARY KEY, note text)", "INSERT INTO t SELECT n, repeat(md5(n::text), 2000) FROM generate_series(1, 20) n",
		"CREATE TABLE child (id int REFERENCES t)", "INSERT INTO child VALUES (1)",
		"CREATE TABLE p (id int) PARTITION BY LIST (id)", "CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)",
		"CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2)", "INSERT INTO p VALUES (1), (2)",
		"CREATE SCHEMA gone", "CREATE TABLE gone.t AS SELECT 1 AS id", "CREATE TABLE u AS SELECT 1 AS id")
	first := w.text(w.admin, idOfT)

	w.logs("TRUNCATE t CASCADE", 1, 0)
	w.replicates("INSERT INTO t VALUES (1, 'again')")
	if w.text(w.admin, idOfT) == first {
		t.Fatal("the table kept its id")
	}
	w.logs("BEGIN; INSERT INTO t VALUES (2); TRUNCATE t, child; INSERT INTO t VALUES (2); TRUNCATE t, child; INSERT INTO t VALUES (3); COMMIT", 2, 3)
	w.logs("BEGIN; SAVEPOINT s; TRUNCATE t, child; ROLLBACK TO s; UPDATE t SET note = 'kept'; COMMIT", 0, 1)
	for _, sql := range []string{"DROP TABLE p1", "TRUNCATE p", "DROP SCHEMA gone CASCADE", "ALTER TABLE u SET UNLOGGED"} {
		w.logs(sql, 1, 0)
	}
	w.replicates("DROP TABLE u")
	w.expect(w.reader, "SELECT string_agg(t::text, ' ') FROM s.t", "(3,kept)")
	w.logs("DROP OWNED BY app", 1, 0)
	w.replicates()
}

func TestARewriteOfALargeTableSendsOnlyItsNewRows(t *testing.T) {
	w := startLargeTwins(t)
	w.replicates("CREATE TABLE p (id int PRIMARY KEY, spare int, cents int CHECK (cents >= 0), at timestamp, note text) PARTITION BY HASH (id)",
		"CREATE TABLE p0 PARTITION OF p FOR VALUES WITH (MODULUS 2, REMAINDER 0)", "CREATE TABLE p1 PARTITION OF p FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
		"CREATE INDEX ON p (cents)", "ALTER TABLE p DROP spare", `INSERT INTO p SELECT n, n, '2026-01-01',
			(SELECT string_agg(md5(i::text || n), '') FROM generate_series(1, n * 1000) i) FROM generate_series(1, 10) n`)
	for _, c := range []struct {
		sql    string
		rows   int
		copies int // of the table in the WAL
	}{
		{"ALTER TABLE p ALTER cents TYPE bigint", 0, 1},
		{"VACUUM FULL p", 0, 1},
		{"ALTER TABLE p ALTER cents TYPE numeric(14, 2) USING cents * random()", 10, 1},
		{"ALTER TABLE p ADD chance float8 DEFAULT random(), ADD fixed int DEFAULT 7", 10, 1},
		{"BEGIN; SAVEPOINT s; ALTER TABLE p ALTER fixed TYPE text USING 'x'; ROLLBACK TO s; ALTER TABLE p ALTER fixed TYPE text USING 'y'; COMMIT", 10, 2},
		{"SET TimeZone = 'UTC'; ALTER TABLE p ALTER at TYPE timestamptz", 10, 1},
		{"ALTER TABLE p ADD number serial", 10, 2},
	} {
		w.read()
		start := w.text(w.admin, "pg_current_wal_insert_lsn()")
		w.exec(w.app, c.sql)
		// The notes take 1.7 MB, and all else far less.
		w.expect(w.admin, fmt.Sprintf("round((pg_current_wal_insert_lsn() - '%s') / 1.9e6)", start), fmt.Sprint(c.copies))
		if _, rows := w.read(); rows != c.rows {
			t.Fatalf("%s logged %d rows, not %d", c.sql, rows, c.rows)
		}
		w.replicates("UPDATE p SET cents = cents + 1")
	}
}

func TestOnlyThePrimaryKeyOfALoadedGenerationHoldsUpItsBatch(t *testing.T) {
	w := startLargeTwins(t)
	w.replicates("CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, n int UNIQUE)", "INSERT INTO t SELECT n, n FROM generate_series(1, 1000) n")
	const ofT = " FROM tidemark.tables WHERE relid = 's.t'::regclass"
	w.exec(w.applier, "ALTER SYSTEM SET tidemark.inline_scan_limit = 0", "SELECT pg_reload_conf()")
	pgtest.Eventually(t, "the limit is in force", func() bool { return w.text(w.applier, "current_setting('tidemark.inline_scan_limit')") == "0" })
	w.exec(w.applier, "BEGIN", "SELECT tidemark.suspend_indexes(id)"+ofT, "SELECT tidemark.resume_indexes(id)"+ofT, "COMMIT")
	w.expect(w.reader, "SELECT string_agg(index::text, ' ') FROM tidemark.index_builds", "s.t_n_key")
	w.replicates("UPDATE t SET n = -n")
}

func TestTruncateDoesNotWaitForAnotherMigration(t *testing.T) {
	w := startLargeTwins(t)
	w.replicates("CREATE TYPE mood AS ENUM ('ok')", "CREATE TABLE t AS SELECT 'ok'::mood")
	other := w.primary.Connect("app")
	w.exec(other, "BEGIN", "CREATE TABLE slow ()")
	w.exec(w.app, "SET lock_timeout = '20s'", "TRUNCATE t")
	w.exec(other, "ALTER TYPE mood RENAME TO temper", "COMMIT")
	w.replicates()
}

func TestADiscardedTablesPastStaysReadable(t *testing.T) {
	w := startLargeTwins(t)
	w.replicates("CREATE TYPE mood AS ENUM ('ok', 'sad')", "CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
		"CREATE TABLE p (id positive PRIMARY KEY, spare int, m mood, note text) PARTITION BY RANGE (id)",
		"CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (1) TO (10)", "CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (10) TO (20)",
		"ALTER TABLE p DROP spare")
	const summary = "SELECT string_agg(concat_ws(' ', id, m, md5(note)), ', ' ORDER BY id) FROM "
	was := map[int64]string{}
	for _, sql := range []string{
		"INSERT INTO p SELECT n, 'ok', (SELECT string_agg(md5(i::text || n), '') FROM generate_series(1, 400) i) FROM generate_series(8, 11) n",
		"UPDATE p SET m = 'sad' WHERE id IN (9, 10)",
		"TRUNCATE p1; INSERT INTO p VALUES (8, 'sad', 'new')",
		"ALTER DOMAIN positive ADD CHECK (VALUE <> 9); ALTER TYPE mood ADD VALUE 'new'",
		"TRUNCATE p; INSERT INTO p VALUES (1); TRUNCATE p; INSERT INTO p VALUES (2)",
	} {
		d := w.replicates(sql)
		was[d] = w.text(w.app, summary+"p")
	}
	w.exec(w.applier, "VACUUM FULL")
	first := slices.Min(slices.Collect(maps.Keys(was)))
	for d, want := range was {
		w.expect(w.reader, fmt.Sprintf(summary+"tidemark.at(NULL::s.p, %d)", d), want)
	}
	w.expect(w.reader, fmt.Sprintf("SELECT m FROM tidemark.at(NULL::s.p1, %d) WHERE id = 9", first), "ok")

	w.replicates("ALTER TABLE p RENAME note TO remark")
	w.expect(w.reader, fmt.Sprintf("SELECT count(remark) FROM tidemark.at(NULL::s.p, %d)", first), "4")
	w.replicates("DROP TABLE p", "DROP DOMAIN positive")
	rowsAt := func(d int64) string {
		return fmt.Sprintf(summary+"tidemark.rows_at('s.p', %d) r, jsonb_to_record(r) t (id int, m text, note text)", d)
	}
	for d, want := range was {
		w.expect(w.reader, rowsAt(d), want)
	}

	// The stored values would now print as the new label.
	w.replicates("ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'")
	w.fails(w.reader, rowsAt(first), "55000")
	w.expect(w.reader, countSetAside, "0")
}

const countSetAside = "SELECT count(*) FROM pg_class WHERE relname ~ '^aside_[0-9]+$'"

func TestFilesThatWereSetAsideGoWithHistoryAndComeBackWithARollback(t *testing.T) {
	w := startLargeTwins(t)
	w.replicates("CREATE TABLE t (id int PRIMARY KEY, note text)", "INSERT INTO t VALUES (1, repeat('x', 1000000))")
	w.exec(w.app, "TRUNCATE t")
	w.read()
	pgtest.Must(t, w.prepare())
	w.exec(w.applier, "ROLLBACK PREPARED 'batch'")
	w.expect(w.reader, "SELECT length(note) FROM s.t WHERE id = 1", "1000000")

	d := w.replicates()
	w.exec(w.applier, "SELECT tidemark.prune_discarded_tables()")
	w.expect(w.reader, countSetAside, "1")
	w.exec(w.applier, fmt.Sprintf("DELETE FROM tidemark.batches WHERE u < %d", d), "SELECT tidemark.prune_discarded_tables()")
	w.expect(w.reader, countSetAside, "0")
	w.expect(w.reader, "SELECT count(*) FROM tidemark.discarded_tables", "0")
	w.replicates("INSERT INTO t VALUES (1, repeat('y', 1000000))")
}

// The locks of thousands would fill the table that the whole server shares.
func TestFilesThatWereSetAsideGoAHundredAtATime(t *testing.T) {
	w := startLargeTwins(t)
	w.replicates("CREATE TABLE t (id int)")
	d := w.replicates(strings.Repeat("INSERT INTO t VALUES (1); TRUNCATE t;", 105))
	w.exec(w.applier, fmt.Sprintf("DELETE FROM tidemark.batches WHERE u < %d", d))
	for _, left := range []string{"5", "0"} {
		w.exec(w.applier, "SELECT tidemark.prune_discarded_tables()")
		w.expect(w.reader, countSetAside, left)
	}
}

func TestThePastOfADiscardedTableIsRefusedIfItsFilesCannotBeKept(t *testing.T) {
	w := startLargeTwins(t)
	before := w.replicates("CREATE TYPE pair AS (a int, b int)", "CREATE TABLE parent (p pair)", "CREATE TABLE t () INHERITS (parent)",
		"INSERT INTO t VALUES ('(1, 2)')")
	w.replicates("UPDATE t SET p = (3, 4)")
	w.replicates("TRUNCATE t")
	for _, source := range []string{"at(NULL::s.t", "at(NULL::s.parent", "rows_at('s.t'"} {
		w.fails(w.reader, fmt.Sprintf("SELECT * FROM tidemark.%s, %d)", source, before), "55000")
	}
}
