package extension_test

import (
	"fmt"
	"testing"
)

// startCodeTwins has a function kind(text), and gives the statement that replaces its body.
func startCodeTwins(t *testing.T) (*schemaTwins, func(body string) string) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE EXTENSION amcheck")
	return w, func(body string) string {
		return "CREATE OR REPLACE FUNCTION kind(v text) RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT " + body + "$$;"
	}
}

// checkIndex has a new session on each side look up every row's entry.
func (w *schemaTwins) checkIndex(index string) {
	w.t.Helper()
	w.primary.Exec(fmt.Sprintf("SELECT bt_index_check('%s', true)", index))
	w.standby.Exec(fmt.Sprintf("SELECT bt_index_check('%s', true)", index))
}

// PostgreSQL inlines a function into its cached copy of an index's expression, and does not renew that when the function changes.
func TestNewRowsAreIndexedByAFunctionsNewBody(t *testing.T) {
	w, kind := startCodeTwins(t)
	inner := func(name, body string) string {
		return "CREATE FUNCTION " + name + "(v text) RETURNS int IMMUTABLE LANGUAGE sql RETURN " + body + ";"
	}
	const learnt = "(v IN ('old', 'new'))::int"
	for _, index := range []string{"(kind(v))", "(v) WHERE kind(v) = 1"} {
		for _, change := range []string{
			kind(learnt),
			"DROP FUNCTION helper;" + inner("helper", learnt),
			"ALTER FUNCTION helper RENAME TO former; ALTER FUNCTION next RENAME TO helper",
		} {
			for _, inOneBatch := range []bool{false, true} {
				t.Log(index, change, inOneBatch)
				w.exec(w.app, inner("helper", "(v = 'old')::int")+inner("next", learnt)+kind("s.helper(v)")+
					"CREATE TABLE t (n int, v text); CREATE INDEX by_kind ON t "+index, "INSERT INTO t VALUES (1, 'old')")
				if !inOneBatch {
					w.ship()
					w.replicates("INSERT INTO t VALUES (1, 'old')")
				}
				w.exec(w.primary.Connect("app"), change)
				w.exec(w.app, "INSERT INTO t VALUES (2, 'new')")
				if inOneBatch {
					w.exec(w.app, "ALTER TABLE t ALTER n TYPE bigint") // which builds the index again
				}
				w.ship()
				w.checkIndex("s.by_kind")
				w.replicates("DROP TABLE t; DROP FUNCTION IF EXISTS helper, next, former")
			}
		}
	}
}

func TestADomainsCheckFollowsItsFunctionWithinABatch(t *testing.T) {
	w, kind := startCodeTwins(t)
	w.replicates(kind("(v = 'old')::int") + "CREATE DOMAIN known AS text CHECK (kind(VALUE) = 1); CREATE TABLE t (v known[])")
	w.exec(w.app, "INSERT INTO t VALUES ('{old}')", kind("(v IN ('old', 'new'))::int"))
	w.exec(w.primary.Connect("app"), "INSERT INTO t VALUES ('{new}')")
	w.replicates("DELETE FROM t")

	w.exec(w.app, "BEGIN; INSERT INTO t VALUES ('{old}');"+kind("1")+"SAVEPOINT p; INSERT INTO t VALUES ('{any}'); CREATE TABLE u (); ROLLBACK")

	// Nor may a session of the primary go on accepting what the standby now refuses.
	w.exec(w.primary.Connect("app"), kind("(v = 'new')::int"))
	w.fails(w.app, "INSERT INTO t VALUES ('{old}')", "23514")
}

func TestRebuildingAnIndexThatUsesCodeIsRepeated(t *testing.T) {
	w, kind := startCodeTwins(t)
	w.replicates(kind("length(v)") + `CREATE TEXT SEARCH CONFIGURATION words (COPY = simple);
		CREATE TABLE parent (id int PRIMARY KEY, v text) PARTITION BY RANGE (id); CREATE TABLE t PARTITION OF parent DEFAULT;
		CREATE UNIQUE INDEX by_kind ON t (kind(v)); CREATE INDEX plain ON t (lower(v)) WHERE id > 0;
		CREATE INDEX by_word ON t (to_tsvector('words', v)); INSERT INTO t VALUES (1, 'refunds'), (2, 'fees')`)
	for i, rebuild := range []string{
		"REINDEX INDEX by_kind", "REINDEX INDEX CONCURRENTLY by_kind", "REINDEX TABLE t", "REINDEX TABLE CONCURRENTLY parent",
		"REINDEX TABLE parent", "REINDEX SCHEMA s", "VACUUM FULL t", "CLUSTER t USING t_pkey",
	} {
		t.Log(rebuild)
		w.replicates(kind(fmt.Sprintf("length(v) + %d", i+1)), rebuild)
		w.checkIndex("s.by_kind")
	}
	w.replicates("ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR asciiword WITH english_stem; REINDEX INDEX by_word")
	w.checkIndex("s.by_word")

	// The standby's build meets a row that its batch has deleted, and that the new body cannot take.
	w.replicates("DELETE FROM t WHERE v = 'fees'", kind("12 / (length(v) - 4)"), "REINDEX INDEX CONCURRENTLY by_kind")
	w.checkIndex("s.by_kind")
	w.logs("REINDEX INDEX plain", 0, 0)
	w.logs("REINDEX INDEX CONCURRENTLY by_kind", 1, 0)
	w.logs("REINDEX INDEX by_kind; REINDEX INDEX by_word; REINDEX INDEX plain", 2, 0)
}

func TestAnIndexThatTheTransactionBuiltFollowsItsFunctionToo(t *testing.T) {
	w, kind := startCodeTwins(t)
	w.exec(w.app, "BEGIN;"+kind("(v = 'old')::int")+"CREATE TABLE t (v text); CREATE INDEX by_kind ON t (kind(v)); INSERT INTO t VALUES ('old')",
		kind("1")+"INSERT INTO t VALUES ('new')",
		"SAVEPOINT p;"+kind("2")+"INSERT INTO t VALUES ('undone'); ROLLBACK TO p; INSERT INTO t VALUES ('later'); COMMIT")
	w.ship()
	w.checkIndex("s.by_kind")
	w.replicates("REINDEX INDEX by_kind;" + kind("3") + "REINDEX INDEX by_kind")
	w.checkIndex("s.by_kind")
}

func TestARepeatedRebuildAsksAFunctionWithoutArgumentsAgain(t *testing.T) {
	w, _ := startCodeTwins(t)
	w.replicates(`CREATE TABLE fees (n int PRIMARY KEY); INSERT INTO fees VALUES (50);
		CREATE FUNCTION fee() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT n FROM s.fees';
		CREATE TABLE t (v int PRIMARY KEY); CREATE INDEX by_total ON t ((v + fee()))`)
	w.replicates("INSERT INTO t VALUES (1), (2)")
	w.exec(w.app, "UPDATE fees SET n = 10")
	w.ship()
	w.exec(w.primary.Connect("app"), "REINDEX INDEX s.by_total")
	w.ship()
	w.checkIndex("s.by_total")
}
