package extension_test

import (
	"fmt"
	"strconv"
	"testing"
)

func (w *schemaTwins) major() int {
	version, _ := strconv.Atoi(w.text(w.admin, "current_setting('server_version_num')"))
	return version / 10000
}

// before gives a statement that PostgreSQL stopped accepting in some version, or else an empty one.
func (w *schemaTwins) before(major int, sql string) string {
	if w.major() >= major {
		return ""
	}
	return sql
}

// Each version adds ways to change rows without writing them. On 15 this runs only the statements that they all have.
func TestSchemaStatementsOfNewerVersions(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY, v int, g int GENERATED ALWAYS AS (id * 2) STORED); CREATE INDEX ON t USING brin (v);
		INSERT INTO t VALUES (1, NULL), (2, 2)`)
	w.replicates("UPDATE t SET v = 1000 WHERE id = 2") // from 16 on this is HOT, and only the summarizing index is told
	w.exec(w.reader, "SET enable_seqscan = off")
	w.expect(w.reader, "SELECT id FROM s.t WHERE v = 1000", "2")
	if w.major() >= 17 {
		d := w.replicates()
		w.replicates("ALTER TABLE t ALTER g SET EXPRESSION AS (id * 3)")
		w.expect(w.reader, fmt.Sprintf("SELECT sum(g) FROM tidemark.at(NULL::s.t, %d)", d), "6")
	}
	if w.major() >= 18 {
		w.refuses(w.app, "ALTER TABLE t ADD virtual int GENERATED ALWAYS AS (id + 1)")
		w.replicates("ALTER TABLE t ADD NOT NULL v NOT VALID")
		w.replicates("ALTER TABLE t ADD d int DEFAULT 1") // sends the row with the null again
	}
}
