package extension_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// answersAt checks a query at a sync point, where TABLE stands for the table, both as the planner rewrites the call and as it is.
func (w *schemaTwins) answersAt(d int64, table, query, want string) {
	w.t.Helper()
	for _, point := range []string{"%d", "%d + (0 * random())::int"} {
		w.expect(w.reader, strings.Replace(query, "TABLE", fmt.Sprintf("tidemark.at(NULL::s.%s, "+point+")", table, d), 1), want)
	}
}

func TestAVirtualColumnIsComputedAtASyncPoint(t *testing.T) {
	pgtest.Since(t, 18)
	w := startSchemaTwins(t)
	const all = "SELECT string_agg(r::text, ' ' ORDER BY id) FROM TABLE r"
	first := w.replicates(`CREATE TABLE t (id int PRIMARY KEY, twice int NOT NULL GENERATED ALWAYS AS (v * 2), v int) PARTITION BY LIST (id);
		CREATE TABLE odd (v int, twice int NOT NULL GENERATED ALWAYS AS (v * 2 + 1), id int PRIMARY KEY);
		ALTER TABLE t ATTACH PARTITION odd FOR VALUES IN (3); CREATE TABLE rest PARTITION OF t DEFAULT;
		INSERT INTO t (id, v) VALUES (1, 10), (2, 20), (3, 30)`)
	w.expect(w.app, "SELECT twice FROM t WHERE id = 3", "60") // a query takes the expression of the table that it names
	w.replicates("UPDATE t SET v = 0 WHERE id = 1; DELETE FROM t WHERE id = 3")
	w.answersAt(first, "t", all, "(1,20,10) (2,40,20) (3,60,30)")
	w.answersAt(first, "odd", all, "(30,61,3)")
	w.answersAt(first, "t", all+" WHERE twice = 20", "(1,20,10)")
	w.answersAt(first, "t", all+" WHERE twice = 0", "NULL")
	w.expect(w.reader, fmt.Sprintf("SELECT tidemark.rows_at('s.odd', %d)", first), `{"v": "30", "id": "3"}`)

	t.Log("it did not exist yet, and follows the reader's settings")
	w.logs("ALTER TABLE t ADD third text GENERATED ALWAYS AS ((v / 3::float8)::text)", 1, 0)
	second := w.replicates()
	w.replicates("UPDATE t SET v = 1")
	w.answersAt(first, "t", all, "(1,20,10,) (2,40,20,) (3,60,30,)")
	w.exec(w.reader, "SET extra_float_digits = -12")
	w.answersAt(second, "t", all, "(1,0,0,0) (2,40,20,6.67)")
	w.exec(w.reader, "RESET extra_float_digits")

	for _, change := range []string{
		"ALTER TABLE t ALTER twice SET EXPRESSION AS (v * 5)",
		"ALTER TABLE ONLY t ALTER twice SET EXPRESSION AS (v * 7)",
		"ALTER TABLE t ALTER twice TYPE numeric(9, 2)",
		"ALTER TABLE t DROP third, ADD third text GENERATED ALWAYS AS ('another')",
	} {
		before := w.replicates()
		w.logs(change, 1, 0)
		after := w.replicates()
		w.fails(w.reader, fmt.Sprintf("SELECT * FROM tidemark.at(NULL::s.t, %d)", before), "55000")
		w.answersAt(after, "t", all, w.text(w.app, strings.Replace(all, "TABLE", "t", 1)))
	}
}

func TestAVirtualColumnIsInNoImage(t *testing.T) {
	pgtest.Since(t, 18)
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE bare (v int); INSERT INTO bare VALUES (1), (1), (2); CREATE TABLE hollow (one int GENERATED ALWAYS AS (1))`)
	t.Log("a rewrite leaves values in its place")
	w.replicates("ALTER TABLE bare ADD twice int GENERATED ALWAYS AS (v * 2), ADD drawn float8 DEFAULT random()")
	w.replicates("UPDATE bare SET v = v + 1", "DELETE FROM bare WHERE twice = 6", "INSERT INTO hollow DEFAULT VALUES")

	w.replicates(`CREATE TABLE t (id int PRIMARY KEY, v int, pad text STORAGE PLAIN) WITH (fillfactor = 10);
		INSERT INTO t SELECT i, i, repeat('x', 900) FROM generate_series(1, 1100) i`)
	w.logs("ALTER TABLE t ADD twice int GENERATED ALWAYS AS (v * 2), ADD born int DEFAULT 7", 1, 0)
	w.logs("ALTER TABLE t ALTER v SET NOT NULL, ALTER twice SET EXPRESSION AS (v * 2 + born)", 1, 0)
	full := w.replicates()
	w.replicates("UPDATE t SET born = 0 WHERE id < 3")
	w.logs("ALTER TABLE t DROP pad", 1, 0)
	w.logs("TRUNCATE t", 1, 0)
	w.replicates("INSERT INTO t VALUES (1, 1)")
	w.answersAt(full, "t", "SELECT sum(twice) FROM TABLE", fmt.Sprint(1100*1101+7*1100))
	w.logs("ALTER TABLE t DROP twice", 1, 0)
	w.replicates("UPDATE t SET v = 2")
}

// PostgreSQL 18 refuses these writes under the replica identity that Tidemark gives every table.
func TestAPublishedTableWithGeneratedColumnsCanBeChanged(t *testing.T) {
	pgtest.Since(t, 18)
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE PUBLICATION everything FOR ALL TABLES")
	w.replicates(`CREATE TABLE plain (id int PRIMARY KEY, v int, g int GENERATED ALWAYS AS (v) STORED);
		CREATE TABLE parted (id int PRIMARY KEY, v int, g int GENERATED ALWAYS AS (v)) PARTITION BY LIST (id);
		CREATE TABLE one PARTITION OF parted FOR VALUES IN (1); CREATE TABLE rest PARTITION OF parted DEFAULT`)
	for _, table := range []string{"plain", "parted"} {
		for _, write := range []string{
			"INSERT INTO %s VALUES (1, 1), (2, 2) ON CONFLICT (id) DO UPDATE SET v = 0",
			"UPDATE %s SET id = 3 WHERE id = 1",
			"MERGE INTO %s USING (VALUES (1), (2)) s (k) ON id = k WHEN MATCHED THEN UPDATE SET v = 5 WHEN NOT MATCHED THEN INSERT VALUES (k)",
			"DELETE FROM %s WHERE id = 2",
		} {
			w.exec(w.primary.Connect("app"), fmt.Sprintf(write, table))
		}
	}
	w.replicates()
}
