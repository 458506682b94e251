package extension_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startSchemaDocuments gives twins whose table t has six rows in two partitions, each with two values of 29 kB.
func startSchemaDocuments(t *testing.T) *schemaTwins {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (id int PRIMARY KEY, n int, a text, b jsonb, empty int) PARTITION BY RANGE (id)",
		"CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (4)", "CREATE TABLE high PARTITION OF t DEFAULT",
		"INSERT INTO t SELECT id, 0, "+schemaLarge(900)+", jsonb_build_array("+schemaLarge(900)+") FROM generate_series(1, 6) id")
	return w
}

// logsDocuments replicates a statement, and tells from its WAL whether it logged any of those values.
func (w *schemaTwins) logsDocuments(sql string) bool {
	w.t.Helper()
	plan := w.text(w.app, "SELECT pg_temp.wal_of($sql$"+sql+"$sql$)")
	bytes, err := strconv.Atoi(plan)
	pgtest.Must(w.t, err)
	w.replicates()
	return bytes > 25_000
}

func TestSchemaAnUpdateLogsNoLargeValueThatItLeavesAlone(t *testing.T) {
	w := startSchemaDocuments(t)
	w.exec(w.app, `CREATE FUNCTION pg_temp.wal_of(statement text) RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE plan json; BEGIN
		EXECUTE 'EXPLAIN (ANALYZE, WAL, FORMAT json) ' || statement INTO plan; RETURN plan->0->'Plan'->>'WAL Bytes'; END $$`)
	expect := func(logs bool, statements ...string) {
		t.Helper()
		for _, sql := range statements {
			if w.logsDocuments(sql) != logs {
				t.Errorf("whether %q logs a large value is not %v", sql, logs)
			}
		}
	}
	const plain = "UPDATE t SET n = n + 1"
	expect(false, plain, "UPDATE t SET n = n", "UPDATE t SET a = a, empty = 1", "UPDATE t SET empty = NULL",
		"WITH u AS (UPDATE t SET n = 5 RETURNING id) SELECT count(*) FROM u", "WITH u AS (UPDATE t SET n = 6) SELECT",
		"INSERT INTO low VALUES (0, 0), (1, 9) ON CONFLICT (id) DO UPDATE SET n = excluded.n")
	expect(true, "UPDATE t SET a = NULL WHERE id = 1", "UPDATE t SET a = (SELECT a FROM t WHERE id = 3) WHERE id IN (1, 2)",
		"UPDATE t SET id = 7 WHERE id = 6", "UPDATE t SET id = CASE id WHEN 3 THEN 8 ELSE id END",
		"WITH u AS (UPDATE t SET n = 0 WHERE id = 4) DELETE FROM t WHERE id = 5")

	w.replicates(`CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			NEW.empty = NEW.n; IF NEW.n = 77 THEN NEW.id = 77; END IF; RETURN NEW; END $$`,
		"CREATE TRIGGER touch BEFORE UPDATE ON low FOR EACH ROW EXECUTE FUNCTION touch()")
	expect(false, plain)
	expect(true, "UPDATE t SET n = CASE id WHEN 2 THEN 77 ELSE 0 END")

	w.replicates("ALTER TABLE t ADD CHECK (n < 100)")
	w.replicates("DO $$ BEGIN UPDATE t SET n = 100 WHERE id = 4; EXCEPTION WHEN check_violation THEN DELETE FROM t WHERE id = 4; END $$")

	w.exec(w.admin, "SELECT pg_create_logical_replication_slot('other', 'pgoutput')")
	expect(true, plain)
	w.exec(w.admin, "SELECT pg_drop_replication_slot('other')")
	expect(false, plain)
	w.exec(w.admin, "CREATE PUBLICATION p FOR TABLE s.t")
	expect(true, plain)
}

func TestSchemaAnUpdateThatWaitedLogsTheRowThatItFinds(t *testing.T) {
	w := startSchemaDocuments(t)
	for _, first := range []string{
		"UPDATE s.t SET a = 'short', empty = 1 WHERE id = 1",
		"UPDATE s.t SET a = " + schemaLarge(900) + " WHERE id = 1",
		"DELETE FROM s.t WHERE id = 1",
	} {
		w.exec(w.admin, "BEGIN", first)
		second := make(chan error)
		go func() {
			_, err := w.app.Exec(t.Context(), "UPDATE t SET n = n + 1 WHERE id < 3")
			second <- err
		}()
		pgtest.Eventually(t, "the second update waits", func() bool {
			return w.text(w.admin, fmt.Sprintf("SELECT cardinality(pg_blocking_pids(%d))", w.app.PgConn().PID())) == "1"
		})
		w.exec(w.admin, "COMMIT")
		pgtest.Must(t, <-second)
		w.replicates()
	}
	w.replicates("DELETE FROM t")
}
