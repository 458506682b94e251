package extension_test

import (
	"fmt"
	"testing"
)

func TestDroppingAColumnOfALargeTableLogsNoRows(t *testing.T) {
	w := startLargeTwins(t)
	first := w.replicates(`CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL, b text, c text, twice int GENERATED ALWAYS AS (id * 2) STORED) PARTITION BY LIST (id);
		CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1, 2); CREATE TABLE t2 PARTITION OF t DEFAULT; CREATE UNIQUE INDEX ON t (a, id);
		INSERT INTO t SELECT g, g, repeat('b', 3000), 'c' FROM generate_series(1, 4) g`)
	w.replicates("UPDATE t SET a = -a, c = 'before' WHERE id IN (1, 3)", "DELETE FROM t WHERE id = 4")
	w.logs("ALTER TABLE t DROP a, DROP twice", 1, 0)
	second := w.replicates("UPDATE t SET c = 'between' WHERE id = 1")
	w.logs("ALTER TABLE t ADD e int DEFAULT 5, DROP b", 1, 0)
	third := w.replicates("UPDATE t SET c = 'after', e = NULL WHERE id = 2", "INSERT INTO t VALUES (9)")

	// The present columns can be read at any earlier sync point. A dropped one is refused, and never shown as NULL.
	check := func() {
		t.Helper()
		w.showsAt("s.t", first, "(1,c,) (2,c,) (3,c,) (4,c,)")
		w.showsAt("s.t", second, "(1,between,) (2,c,) (3,before,)")
		w.showsAt("s.t", third, "(1,between,5) (2,after,) (3,before,5) (9,,5)")
		w.expect(w.reader, fmt.Sprintf("SELECT c FROM tidemark.at(NULL::s.t, %d) WHERE id = 1", first), "c")
		w.fails(w.reader, fmt.Sprintf("SELECT tidemark.rows_at('s.t', %d)", second), "55000")
	}
	check()
	w.replicates("TRUNCATE t")
	check()
}

// Rows that are logged after a column has gone would not match the standby's, which still has it.
func TestAStatementThatDropsAColumnAndAltersOthersSendsTheRows(t *testing.T) {
	w := startLargeTwins(t)
	w.replicates(`CREATE TYPE mood AS ENUM ('sad'); CREATE TYPE pair AS (n int, m mood);
		CREATE TABLE t (m mood, p pair, later mood); INSERT INTO t VALUES ('sad', (1, 'sad'), 'sad')`)
	w.logs("DROP TYPE mood CASCADE", 1, 1)
	w.replicates("UPDATE t SET p = ROW(2)")
}
