package extension_test

import (
	"strings"
	"testing"
)

// An index keeps the entries of a transaction that was rolled back. The twin's index never had them, so after a handoff it
// would take rows that the former primary's cannot.
func TestARolledBackChangeOfATypeLeavesThePrimarysIndexSound(t *testing.T) {
	const (
		fill = "INSERT INTO t (p.a) SELECT i % 7 FROM generate_series(1, 900) i;"
		add  = "ALTER TYPE pair ADD ATTRIBUTE c int;"
	)
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE EXTENSION amcheck")
	for _, story := range []string{
		"BEGIN;" + add + fill + "ROLLBACK",
		"BEGIN;" + add + "UPDATE t SET p.c = 1; ROLLBACK",
		"BEGIN;" + add + "COPY t1 FROM PROGRAM 'seq -f \"(%g,1,1)\" 900'; ROLLBACK",
		"BEGIN; ALTER TYPE pair DROP ATTRIBUTE b;" + fill + "ROLLBACK",
		"BEGIN; REINDEX TABLE t1; SAVEPOINT s;" + add + fill + "ROLLBACK TO s;" + fill + "COMMIT",
		"BEGIN;" + add + fill + "SAVEPOINT s; ALTER TYPE pair ADD ATTRIBUTE d int;" + fill + "ROLLBACK TO s;" + fill + "COMMIT",
		"BEGIN;" + add + "SAVEPOINT s;" + fill + "ROLLBACK TO s;" + fill + "ROLLBACK",
	} {
		t.Log(story)
		w.replicates(`CREATE TYPE pair AS (b int, a int); CREATE TABLE t (p pair) PARTITION BY LIST (((p).a));
			CREATE TABLE t1 PARTITION OF t DEFAULT; CREATE INDEX by_p ON t1 (p);
			INSERT INTO t SELECT (i, 900 - i)::pair FROM generate_series(1, 900) i`)
		w.exec(w.admin, "SET search_path = s, public")
		w.exec(w.admin, strings.Split(story, ";")...)
		w.exec(w.admin, fill, "SELECT bt_index_parent_check('by_p', true, true)", "RESET search_path")
		w.replicates()
		w.replicates("DROP TABLE t; DROP TYPE pair")
	}
}
