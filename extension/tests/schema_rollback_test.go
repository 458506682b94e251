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

func TestWritesAfterAChangeOfAnIndexedType(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE EXTENSION amcheck")
	w.replicates(`CREATE TYPE pair AS (a int); CREATE TABLE t (id int PRIMARY KEY, p pair); CREATE INDEX by_p ON t (p);
		INSERT INTO t SELECT i, ROW(i)::pair FROM generate_series(1, 90) i`)

	// The index is in use when the first write comes.
	w.replicates(`SET LOCAL enable_seqscan = off; ALTER TYPE pair ADD ATTRIBUTE b int;
		DO $$DECLARE r record; BEGIN FOR r IN SELECT id FROM t ORDER BY p LOOP UPDATE t SET p.b = 1 WHERE id = r.id; END LOOP; END$$`)

	// Here the type is in an expression alone.
	w.replicates(`CREATE TABLE plain (i int); CREATE FUNCTION paired(int) RETURNS pair IMMUTABLE LANGUAGE plpgsql AS 'DECLARE p s.pair; BEGIN p.a = $1; RETURN p; END';
		CREATE INDEX computed ON plain (paired(i))`)
	w.exec(w.app, "BEGIN; ALTER TYPE pair ADD ATTRIBUTE c int; INSERT INTO plain SELECT generate_series(1, 900); ROLLBACK")
	w.exec(w.admin, "SELECT bt_index_parent_check('s.computed', true, true)")

	// The type's owner must not get another role's functions run in its session.
	w.exec(w.admin, "CREATE ROLE keeper; GRANT USAGE ON SCHEMA s TO keeper; ALTER TABLE s.plain OWNER TO keeper; GRANT INSERT ON s.plain TO app")
	w.refuses(w.app, "ALTER TYPE pair ADD ATTRIBUTE c int; INSERT INTO plain VALUES (1)")
	w.exec(w.app, "ALTER TYPE pair ADD ATTRIBUTE c int", "INSERT INTO plain VALUES (1)")
	w.ship()
}
