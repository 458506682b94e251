package extension_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// spareTwins plays the part that the agents have in building spares.
type spareTwins struct {
	*schemaTwins
	builder *pgx.Conn // on the standby
	migrant *pgx.Conn // runs the concurrent build
	holder  *pgx.Conn // keeps it from starting its scan

	number, table int64
	definition    string
	result        chan error
}

func startSpareTwins(t *testing.T) *spareTwins {
	w := &spareTwins{schemaTwins: startSchemaTwins(t), result: make(chan error, 1)}
	w.builder, w.migrant, w.holder = w.standby.Connect(pgserver.Superuser), w.primary.Connect("app"), w.primary.Connect("app")
	w.exec(w.builder, `SET tidemark.internal = on`)
	w.exec(w.migrant, `SET tidemark.small_table_size = 0`)
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY, n int, note varchar, tags int[]); INSERT INTO t SELECT i, i, i, ARRAY[i] FROM generate_series(1, 100) i;
		CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END'`)
	return w
}

func (w *spareTwins) until(conn *pgx.Conn, condition string) {
	w.t.Helper()
	for deadline := time.Now().Add(time.Minute); w.text(conn, condition) != "true"; time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.t.Fatalf("it never came true that %s", condition)
		}
	}
}

// begin starts a concurrent build, and hears of it.
func (w *spareTwins) begin(sql string) {
	w.t.Helper()
	w.exec(w.holder, `BEGIN; LOCK t IN ROW EXCLUSIVE MODE`)
	go func() {
		_, err := w.migrant.Exec(w.t.Context(), sql)
		w.result <- err
	}()
	w.until(w.admin, `EXISTS (SELECT FROM tidemark.ask_for_builds('{}'))`)
	pgtest.Must(w.t, w.admin.QueryRow(w.t.Context(), `SELECT * FROM tidemark.ask_for_builds('{}')`).Scan(&w.number, &w.table, &w.definition))
}

func (w *spareTwins) step() error {
	_, err := w.builder.Exec(w.t.Context(), `SELECT tidemark.advance_spare($1, $2, $3)`, w.number, w.table, w.definition)
	return err
}

func (w *spareTwins) steps(count int) {
	w.t.Helper()
	for range count {
		pgtest.Must(w.t, w.step())
	}
}

// end lets the build go on, and gives its result.
func (w *spareTwins) end() error {
	w.exec(w.admin, fmt.Sprintf(`SELECT tidemark.ask_for_builds('{%d}')`, w.number))
	w.exec(w.holder, `COMMIT`)
	return <-w.result
}

// finish ships the build of the index s.i, and checks whether that has the spare's file.
func (w *spareTwins) finish(adopts bool) {
	w.t.Helper()
	file := w.text(w.reader, `SELECT pg_relation_filenode(max(index)) FROM tidemark.spares()`)
	w.replicates()
	w.expect(w.reader, `pg_relation_filenode('s.i') = `+file, fmt.Sprint(adopts))
	pgtest.Must(w.t, migrate.CheckIndexes(w.t.Context(), w.applier))
	w.exec(w.builder, `SELECT tidemark.drop_retired_spare(index) FROM tidemark.spares()`)
	w.expect(w.reader, `SELECT count(*) FROM pg_index WHERE NOT indisvalid`, "0")
	w.replicates(`UPDATE t SET n = n + 1000, note = n`, `DROP INDEX i`)
}

func TestAConcurrentBuildAdoptsTheSpareThatWasBuiltMeanwhile(t *testing.T) {
	w := startSpareTwins(t)
	for _, sql := range []string{
		`CREATE INDEX CONCURRENTLY i ON t (n DESC, note COLLATE "C" text_pattern_ops) INCLUDE (id) WITH (fillfactor = 70)`,
		`CREATE UNIQUE INDEX CONCURRENTLY i ON t (n) NULLS NOT DISTINCT`,
		`CREATE INDEX CONCURRENTLY i ON t (trim(note), twice(n)) WHERE note NOT IN ('1', '2')`,
		`CREATE INDEX CONCURRENTLY i ON t USING gin (tags)`,
	} {
		w.begin(sql)
		for range 3 {
			w.steps(1)
			// The rows conflict for a while, and other schema changes go on.
			w.replicates(`UPDATE t SET n = 0 WHERE id % 3 = 0`, `CREATE TABLE IF NOT EXISTS copy (LIKE t INCLUDING ALL); ALTER TABLE copy SET (fillfactor = 90)`)
			w.replicates(`UPDATE t SET n = id`)
		}
		pgtest.Must(t, w.end())
		w.read()
		w.exec(w.reader, `BEGIN; TABLE s.t`) // no reader is waited for
		pgtest.Must(t, w.prepare())
		w.exec(w.applier, `ROLLBACK PREPARED 'batch'`)
		w.exec(w.reader, `COMMIT`)
		w.finish(true)
	}
}

func TestASnapshotFromBeforeASpareDoesNotUseItsFile(t *testing.T) {
	w := startSpareTwins(t)
	report := w.standby.Connect(pgserver.Superuser)
	w.exec(report, `SET tidemark.internal = on; SET enable_seqscan = off`, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	w.replicates(`DELETE FROM t WHERE id = 7`)
	w.begin(`CREATE INDEX CONCURRENTLY i ON t (n)`)
	w.steps(3)
	pgtest.Must(t, w.end())
	w.ship()
	w.expect(report, `SELECT id FROM s.t WHERE n = 7`, "7")
}

func TestAnIndexIsBuiltInItsBatchIfTheSpareCannotServe(t *testing.T) {
	w := startSpareTwins(t)

	t.Log("the spare has another definition")
	w.begin(`CREATE INDEX CONCURRENTLY i ON t (n DESC)`)
	w.definition = `CREATE INDEX i ON s.t (n)`
	w.steps(3)
	pgtest.Must(t, w.end())
	w.finish(false)

	t.Log("it refuses a row that is gone when the primary reads the table")
	w.begin(`CREATE INDEX CONCURRENTLY i ON t ((note::int))`)
	w.steps(3)
	w.replicates(`INSERT INTO t VALUES (0, 0, 'none')`)
	w.replicates(`DELETE FROM t WHERE id = 0`)
	pgtest.Must(t, w.end())
	w.finish(false)

	t.Log("its function is replaced")
	w.begin(`CREATE INDEX CONCURRENTLY i ON t (twice(n))`)
	w.steps(3)
	w.replicates(`CREATE OR REPLACE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN -2 * $1; END'`)
	pgtest.Must(t, w.end())
	w.finish(false)

	t.Log("its builder is still at work")
	w.replicates(`CREATE FUNCTION slow(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
		BEGIN PERFORM pg_sleep(60) WHERE current_setting('application_name') = 'slow'; RETURN $1; END $$`)
	w.exec(w.builder, `SET application_name = slow`)
	w.begin(`CREATE INDEX CONCURRENTLY i ON t (slow(n))`)
	w.steps(1)
	cancelled := make(chan error)
	go func() { cancelled <- w.step() }()
	w.until(w.reader, `EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')`)
	pgtest.Must(t, w.end())
	w.ship()
	if err := <-cancelled; database.ServerError(err).Code != "57014" {
		t.Fatalf("the builder's step gave %v", err)
	}
	w.finish(false)
}

func TestTheSpareOfAFailedBuildIsInNoStatementsWay(t *testing.T) {
	w := startSpareTwins(t)
	for _, sql := range []string{
		`ALTER TABLE t ALTER n TYPE bigint`,
		`CREATE TABLE parent (LIKE t) PARTITION BY LIST (id); CREATE INDEX ON parent (n); ALTER TABLE parent ATTACH PARTITION t DEFAULT`,
		`SET tidemark.small_table_size = 0; TRUNCATE t`,
		`ALTER TABLE parent DROP n`,
	} {
		w.begin(`CREATE INDEX CONCURRENTLY i ON t (n)`)
		w.steps(3)
		w.exec(w.admin, fmt.Sprintf(`SELECT pg_cancel_backend(%d)`, w.migrant.PgConn().PID()))
		if <-w.result == nil {
			t.Fatal("the build was not cancelled")
		}
		w.exec(w.holder, `COMMIT`)
		w.replicates(`DROP INDEX i`, sql)
	}
	w.exec(w.builder, `SELECT tidemark.drop_retired_spare(index) FROM tidemark.spares()`)
	w.expect(w.reader, `SELECT count(*) FROM pg_index WHERE NOT indisvalid`, "0")
}

func TestAPromotionRetiresSpares(t *testing.T) {
	w := startSpareTwins(t)
	w.begin(`CREATE INDEX CONCURRENTLY i ON t (n)`)
	w.steps(2)
	w.exec(w.applier, `SELECT tidemark.take_side('primary', 2)`)
	w.expect(w.reader, `SELECT is_retired FROM tidemark.spares()`, "true")
	if err := w.step(); database.ServerError(err).Code != "55000" {
		t.Errorf("a late step gave %v", err)
	}
	pgtest.Must(t, w.end())
}

func TestABuildWaitsForItsTwinButHoldsNothingBack(t *testing.T) {
	w := startSpareTwins(t)
	waits := fmt.Sprintf(`EXISTS (SELECT FROM tidemark.ask_for_builds('{}'), pg_stat_activity JOIN pg_stat_progress_create_index USING (pid)
		WHERE pid = %d AND wait_event = 'Extension' AND phase LIKE 'index validation%%' AND backend_xid IS NULL AND backend_xmin IS NULL)`, w.migrant.PgConn().PID())
	for i, release := range []func(){
		func() { w.exec(w.admin, fmt.Sprintf(`SELECT tidemark.ask_for_builds('{%d}')`, w.number)) },
		func() {}, // the twin falls silent
		func() { w.until(w.admin, `NOT EXISTS (SELECT FROM tidemark.ask_for_builds('{}'))`) }, // it never finishes
		func() { w.exec(w.app, `UPDATE t SET n = 0`, `BEGIN; LOCK t; COMMIT`) },               // writers would queue behind this
	} {
		w.begin(fmt.Sprintf(`CREATE INDEX CONCURRENTLY i%d ON t (n)`, i))
		w.exec(w.holder, `COMMIT`)
		w.until(w.admin, waits)
		release()
		pgtest.Must(t, <-w.result)
	}
	w.replicates()
}

func TestOnlyABodyWithAQueryMayReadATable(t *testing.T) {
	t.Parallel()
	conn := pgtest.Start(t).Connect(pgserver.Superuser)
	for body, want := range map[string]bool{
		`SELECT extract(year FROM t AT TIME ZONE 'UTC')`:                                 false,
		`BEGIN RETURN trim(both FROM substring((a) FROM 2)) IS NOT DISTINCT FROM b; END`: false,
		"SELECT 'from' -- taken from a table":                                            false,
		`SELECT DISTINCT FROM t`:                                                         true,
		`SELECT extract(year FROM (SELECT at FROM t))`:                                   true,
		`SELECT trim('(') FROM t WHERE a = ')'`:                                          true,
		`BEGIN EXECUTE q INTO r; END`:                                                    true,
		`SELECT $1 IN (TABLE t)`:                                                         true,
		`SELECT query_to_xml('SELECT a FROM t', true, true, '')`:                         true,
		`SELECT 'unfinished`:                                                             true,
	} {
		var got bool
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT tidemark.body_may_read($1)`, body).Scan(&got))
		if got != want {
			t.Errorf("%s: it gives %v", body, got)
		}
	}
}
