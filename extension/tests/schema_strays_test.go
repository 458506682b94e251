package extension_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
)

func TestSchemaTablesThatExplainMakesAreReplicated(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("BEGIN READ ONLY; EXPLAIN ANALYZE CREATE TABLE a AS SELECT 1 AS i; COMMIT", "INSERT INTO a VALUES (2)")
	w.replicates("PREPARE p AS SELECT 1 AS i INTO b UNION SELECT 2 UNION SELECT 3", "EXPLAIN EXECUTE p", "EXPLAIN ANALYZE EXECUTE p")
	w.replicates("PREPARE q AS SELECT 1 AS i INTO UNLOGGED c UNION SELECT 2", "BEGIN READ ONLY; EXPLAIN ANALYZE EXECUTE q; COMMIT")
	w.expect(w.reader, "SELECT (SELECT count(*) FROM s.a) + (SELECT count(*) FROM s.b)", "5")
}

// Here the statement is hidden from capture by a setting that is turned off only once the statement has begun.
func TestSchemaTableThatNoCapturedStatementMadeCannotCommit(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE FUNCTION s.leave() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN SET tidemark.internal = off; END';
		CREATE EVENT TRIGGER leave ON ddl_command_start WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION s.leave()`)
	for _, create := range []string{"CREATE TABLE s.t ()", "CREATE UNLOGGED TABLE s.t ()"} {
		w.exec(w.admin, "BEGIN; SET LOCAL tidemark.internal = on", create)
		w.refuses(w.admin, "COMMIT")
	}
	w.replicates()
}

func TestSchemaSequenceWithoutAnIdentityGivesNoValues(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE receipts (id serial, number bigint); CREATE SEQUENCE scratch.own")
	w.exec(w.admin, `BEGIN; SET LOCAL tidemark.internal = on; SET LOCAL ROLE app; CREATE SEQUENCE s.stray; CREATE UNLOGGED SEQUENCE s.unlogged; COMMIT`)
	w.expect(w.admin, "SELECT "+database.StraysSQL, "{s.stray,s.unlogged}")
	w.exec(w.admin, "SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')")
	w.expect(w.admin, "SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)", "true")
	// PostgreSQL keeps a session's first locks in one place, and the others in another.
	const manyLocks = `SELECT count(query_to_xml('SELECT FROM ' || oid::regclass || ' LIMIT 0', false, false, '')) FROM pg_class
		WHERE relkind = 'v' AND relnamespace = 'information_schema'::regnamespace AND has_table_privilege(oid, 'SELECT'); `
	for _, use := range []string{"INSERT INTO receipts (number) VALUES (nextval('stray'))", "SELECT nextval('unlogged')", "SELECT setval('stray', 5)",
		"DO 'BEGIN PERFORM nextval(''stray''); RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN END'", manyLocks + "SELECT nextval('stray')"} {
		w.refuses(w.app, use)
	}
	w.exec(w.app, "CREATE TEMP SEQUENCE passing", "INSERT INTO receipts (number) VALUES (nextval('scratch.own') + nextval('passing'))",
		"CREATE SEQUENCE new; SELECT nextval('new')")

	w.exec(w.admin, "SELECT tidemark.track(r) FROM tidemark.untracked() r")
	w.exec(w.app, "SELECT nextval('stray'), nextval('unlogged')")
}

func TestSchemaTableWithoutAnIdentityTakesNoRows(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE whole (i int) PARTITION BY LIST (i); CREATE TABLE known PARTITION OF whole FOR VALUES IN (1)")
	w.expect(w.admin, "SELECT "+database.StraysSQL, "{}")
	w.exec(w.admin, `BEGIN; SET LOCAL tidemark.internal = on; SET LOCAL ROLE app; CREATE TABLE s.stray (i int);
		CREATE TABLE s.part PARTITION OF s.whole FOR VALUES IN (2); COMMIT`)
	w.expect(w.admin, "SELECT "+database.StraysSQL, "{s.part,s.stray}")

	// Until the first lease, init may not have come to a table yet.
	w.exec(w.app, "PREPARE early AS INSERT INTO stray VALUES (1)", "EXECUTE early")
	w.exec(w.admin, "SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')")
	w.expect(w.admin, "SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)", "true")
	for _, write := range []string{"EXECUTE early", "UPDATE stray SET i = 2", "INSERT INTO whole VALUES (2)"} {
		w.refuses(w.app, write)
	}
	for _, table := range []string{"stray", "whole"} {
		_, err := w.app.PgConn().CopyFrom(t.Context(), strings.NewReader("2\n"), "COPY "+table+" FROM STDIN")
		if database.ServerError(err).Code != "0A000" {
			t.Fatalf("COPY into %s gave %v", table, err)
		}
	}
	w.exec(w.app, "INSERT INTO whole VALUES (1)", "CREATE TABLE scratch.t (i int); INSERT INTO scratch.t VALUES (1)")

	w.exec(w.admin, "SELECT tidemark.track(r) FROM tidemark.untracked() r")
	w.exec(w.app, "EXECUTE early", "INSERT INTO whole VALUES (2)")
}
