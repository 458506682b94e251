package extension_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func (w *schemaTwins) showsAt(table string, d int64, want string) {
	w.t.Helper()
	w.expect(w.reader, fmt.Sprintf("SELECT string_agg(r::text, ' ' ORDER BY r::text) FROM tidemark.at(NULL::%s, %d) r", table, d), want)
}

func (w *schemaTwins) cannotShowAt(table string, d int64, code string) {
	w.t.Helper()
	w.fails(w.reader, fmt.Sprintf("SELECT * FROM tidemark.at(NULL::%s, %d)", table, d), code)
}

func (w *schemaTwins) hadAt(name string, d int64, want string) {
	w.t.Helper()
	w.expect(w.reader, fmt.Sprintf("SELECT string_agg(r::text, ' ' ORDER BY r::text) FROM tidemark.rows_at('%s', %d) r", name, d), want)
}

func TestSchemaPastOfColumns(t *testing.T) {
	w := startSchemaTwins(t)
	first := w.replicates("CREATE TABLE t (id int PRIMARY KEY, n numeric, x text); INSERT INTO t VALUES (1, 1.25, 'a'), (2, 2.50, NULL)")
	w.replicates("ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME n TO m; ALTER TABLE u ADD y int DEFAULT 7; ALTER TABLE u ALTER id TYPE bigint")
	w.showsAt("s.u", first, "(1,1.25,a,) (2,2.50,,)")
	dropped := w.replicates("ALTER TABLE u DROP x")
	w.replicates("TRUNCATE u; INSERT INTO u VALUES (3, 3.33)")
	w.showsAt("s.u", first, "(1,1.25,) (2,2.50,)")

	w.replicates("ALTER TABLE u ADD x text")
	w.cannotShowAt("s.u", first, "55000")
	w.showsAt("s.u", dropped, "(1,1.25,7,) (2,2.50,7,)")
	w.replicates("ALTER TABLE u ALTER m TYPE numeric(5, 1)")
	w.cannotShowAt("s.u", dropped, "55000")

	w.replicates("DROP TABLE u")
	w.hadAt("s.t", first, `{"n": "1.25", "x": "a", "id": "1"} {"n": "2.50", "x": null, "id": "2"}`)
	w.fails(w.reader, fmt.Sprintf("SELECT tidemark.rows_at('s.u', %d)", first), "42P01")
	w.fails(w.standby.Connect("app"), fmt.Sprintf("SELECT tidemark.rows_at('s.t', %d)", first), "42501")
}

func TestSchemaPastOfTables(t *testing.T) {
	w := startSchemaTwins(t)
	first := w.replicates(`CREATE TABLE p (i int) PARTITION BY LIST (i); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);
		CREATE TABLE a AS SELECT 2 AS i; CREATE TABLE b AS SELECT 3 AS i; CREATE TABLE c AS SELECT 4 AS i; INSERT INTO p VALUES (1)`)
	w.replicates("CREATE TABLE p5 PARTITION OF p FOR VALUES IN (5); INSERT INTO p VALUES (5)")
	w.showsAt("s.p", first, "(1)")

	attached := w.replicates("ALTER TABLE p ATTACH PARTITION a FOR VALUES IN (2)")
	w.cannotShowAt("s.p", first, "55000")
	w.showsAt("s.a", first, "(2)")
	w.replicates("ALTER TABLE p DETACH PARTITION p1; DROP TABLE p5")
	w.cannotShowAt("s.p", attached, "55000")
	w.hadAt("s.p", first, `{"i": "1"}`)
	w.hadAt("s.p", attached, `{"i": "1"} {"i": "2"} {"i": "5"}`)

	w.replicates("DROP TABLE b; ALTER TABLE c RENAME TO b; CREATE TABLE c (i int)")
	w.cannotShowAt("s.b", first, "55000")
	w.cannotShowAt("s.c", first, "55000")
	w.hadAt("s.b", first, `{"i": "3"}`)
	w.hadAt("S.c", first, `{"i": "4"}`)
}

// A rewrite leaves nothing that an older snapshot can see.
func TestSchemaPastUnderAnOldSnapshot(t *testing.T) {
	w := startSchemaTwins(t)
	first := w.replicates("CREATE TABLE a AS SELECT 1 AS i; CREATE TABLE b AS SELECT 2 AS i")
	w.exec(w.reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	w.exec(w.app, "ALTER TABLE a ALTER i TYPE bigint; ALTER TABLE b ADD chance float8 DEFAULT random()")
	w.ship()
	w.showsAt("s.a", first, "(1)")
	w.showsAt("s.b", first, "(2,)")
}

// These change how stored values read, and PostgreSQL locks no table for them.
func TestSchemaChangeOfATypeWaitsForReadersOfThePast(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TYPE state AS ENUM ('due'); CREATE TYPE pair AS (a int); CREATE TABLE named ();
		CREATE TABLE labels AS SELECT 'due'::state AS v FROM generate_series(1, 3);
		CREATE TABLE pairs AS SELECT ROW(1)::pair AS v FROM generate_series(1, 3);
		CREATE TABLE names AS SELECT 'named'::regclass AS v FROM generate_series(1, 3)`)
	for _, c := range []struct{ table, statement, was string }{
		{"labels", "ALTER TYPE state RENAME VALUE 'due' TO 'paid'", "due"},
		{"pairs", "ALTER TYPE pair ADD ATTRIBUTE b int", "(1)"},
		{"names", "ALTER TABLE named RENAME TO renamed", "s.named"},
	} {
		w.exec(w.reader, "BEGIN", fmt.Sprintf("DECLARE past CURSOR FOR SELECT v::text FROM tidemark.at(NULL::s.%s, %d)", c.table, w.u), "MOVE 1 IN past")
		w.exec(w.app, c.statement)
		w.read()
		w.exec(w.applier, "SET lock_timeout = 200")
		refusal := w.prepare()
		if refusal == nil {
			w.exec(w.applier, "COMMIT PREPARED 'batch'")
		}
		w.exec(w.reader, "LOCK tidemark.decisions IN ACCESS SHARE MODE") // any new lock lets the news in
		var value string
		pgtest.Must(t, w.reader.QueryRow(t.Context(), "FETCH past", pgx.QueryExecModeSimpleProtocol).Scan(&value))
		if value != c.was || refusal == nil {
			t.Fatalf("during %s the past read as %q, and the change ended with %v", c.statement, value, refusal)
		}
		w.exec(w.reader, "COMMIT")
		w.exec(w.applier, "RESET lock_timeout")
		w.ship()
	}
}

func TestARightThatIsGivenLaterDoesNotOpenThePast(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE early LOGIN; CREATE ROLE granted LOGIN; CREATE ROLE joined LOGIN; CREATE ROLE old_member LOGIN IN ROLE early`)
	before := w.replicates(`CREATE TABLE t AS SELECT 'secret' a; CREATE TABLE guarded AS SELECT 'secret' a; ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
		GRANT USAGE ON SCHEMA s TO PUBLIC; GRANT SELECT ON t, guarded TO early`)
	w.exec(w.app, `UPDATE t SET a = 'wiped'; UPDATE guarded SET a = 'wiped'; ALTER TABLE guarded DISABLE ROW LEVEL SECURITY;
		GRANT SELECT ON ALL TABLES IN SCHEMA s TO granted, early`)
	w.exec(w.admin, `GRANT early TO joined`)
	after := w.replicates()
	read := func(table string, d int64) string {
		return fmt.Sprintf(`SELECT a FROM tidemark.at(NULL::s.%s, %d)`, table, d)
	}

	for _, role := range []string{"app", "early", "old_member"} {
		w.expect(w.standby.Connect(role), read("t", before), "secret")
	}
	for _, role := range []string{"granted", "joined"} {
		conn := w.standby.Connect(role)
		w.fails(conn, read("t", before), "42501")
		w.expect(conn, read("t", after), "wiped")
	}
	joined := w.standby.Connect("joined")
	w.exec(joined, `SET ROLE early`)
	w.fails(joined, read("t", before), "42501")
	w.fails(w.standby.Connect("early"), read("guarded", before), "42501")
	w.expect(w.standby.Connect("app"), read("guarded", before), "secret")
}

func TestSchemaPastOfANameThatPassesToOrFromAPartitionedTable(t *testing.T) {
	w := startSchemaTwins(t)
	first := w.replicates(`CREATE TABLE a (i int); CREATE TABLE b (i int) PARTITION BY LIST (i); CREATE TABLE b1 PARTITION OF b DEFAULT;
		CREATE TABLE c (i int) PARTITION BY LIST (i); CREATE TABLE c1 PARTITION OF c DEFAULT; CREATE TABLE d (i int);
		CREATE TABLE e (i int) PARTITION BY LIST (i); CREATE TABLE e1 PARTITION OF e FOR VALUES IN (5);
		INSERT INTO a VALUES (1); INSERT INTO b VALUES (2); INSERT INTO c VALUES (3); INSERT INTO d VALUES (4); INSERT INTO e VALUES (5)`)
	w.replicates("ALTER TABLE a RENAME TO old; ALTER TABLE b RENAME TO a; ALTER TABLE e RENAME TO away")
	last := w.replicates(`ALTER TABLE c RENAME TO b; ALTER TABLE d RENAME TO c; ALTER TABLE away RENAME TO e; CREATE TABLE e2 PARTITION OF e DEFAULT`)
	for name, now := range map[string]string{"s.a": "(2)", "s.b": "(3)", "s.c": "(4)"} {
		w.cannotShowAt(name, first, "55000")
		w.showsAt(name, last, now)
	}
	w.showsAt("s.old", first, "(1)")
	w.showsAt("s.e", first, "(5)")
}

func TestSchemaPastOfATypeThatLostAField(t *testing.T) {
	w := startSchemaTwins(t)
	first := w.replicates(`CREATE TYPE price AS (gross int, fee int); CREATE TABLE t (p price[]) PARTITION BY LIST (p);
		CREATE TABLE part PARTITION OF t DEFAULT; INSERT INTO t VALUES (ARRAY[(100, 2)::price])`)
	last := w.replicates("ALTER TYPE price DROP ATTRIBUTE gross", "ALTER TYPE price ADD ATTRIBUTE tax int")
	w.cannotShowAt("s.t", first, "55000")
	w.cannotShowAt("s.part", first, "55000")
	w.showsAt("s.t", last, `("{""(2,)""}")`)
	w.replicates("ALTER TYPE price RENAME ATTRIBUTE fee TO old_fee; ALTER TYPE price RENAME ATTRIBUTE tax TO fee")
	w.cannotShowAt("s.t", last, "55000")
}

func TestALaterRightToTheSchemaOrToAllRowsDoesNotOpenThePast(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE a LOGIN; CREATE ROLE b LOGIN; CREATE ROLE c LOGIN`)
	before := w.replicates(`CREATE TABLE a AS SELECT 'secret' v; CREATE TABLE b AS TABLE a; CREATE TABLE c AS TABLE a; GRANT USAGE ON SCHEMA s TO b, c;
		GRANT SELECT ON a TO a; GRANT SELECT ON b TO b; ALTER TABLE b ENABLE ROW LEVEL SECURITY; GRANT SELECT ON c TO pg_database_owner`)
	w.exec(w.admin, `GRANT USAGE ON SCHEMA s TO a`, `ALTER ROLE b BYPASSRLS`, `ALTER DATABASE postgres OWNER TO c`)
	after := w.replicates()
	for _, role := range []string{"a", "b", "c"} {
		conn := w.standby.Connect(role)
		w.fails(conn, fmt.Sprintf(`SELECT v FROM tidemark.at(NULL::s.%s, %d)`, role, before), "42501")
		w.expect(conn, fmt.Sprintf(`SELECT v FROM tidemark.at(NULL::s.%s, %d)`, role, after), "secret")
	}
	w.expect(w.standby.Connect("app"), fmt.Sprintf(`SELECT v FROM tidemark.at(NULL::s.b, %d)`, before), "secret")
}

func TestNeitherAMoveNorANestedGrantOpensThePast(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE analyst LOGIN; CREATE ROLE insider LOGIN; CREATE ROLE readers`)
	w.installExtension("opener", map[string]string{"1": `GRANT SELECT ON s.scripted TO analyst; GRANT readers TO analyst`})
	before := w.replicates(`CREATE SCHEMA vault; CREATE TABLE vault.moved AS SELECT 'secret' v; GRANT SELECT ON vault.moved TO analyst, insider;
		GRANT USAGE ON SCHEMA vault TO insider; GRANT USAGE ON SCHEMA s TO PUBLIC;
		CREATE TABLE scripted AS TABLE vault.moved; CREATE TABLE joined AS TABLE scripted; GRANT SELECT ON joined TO readers;
		CREATE TABLE nested AS TABLE scripted`)
	w.replicates(`ALTER TABLE vault.moved SET SCHEMA s; DROP SCHEMA vault`, `CREATE SCHEMA other GRANT SELECT ON s.nested TO analyst`)
	w.exec(w.admin, `CREATE EXTENSION opener VERSION '1'`)
	after := w.replicates()
	read := func(table string, d int64) string {
		return fmt.Sprintf(`SELECT v FROM tidemark.at(NULL::s.%s, %d)`, table, d)
	}
	analyst := w.standby.Connect("analyst")
	for _, table := range []string{"moved", "scripted", "joined", "nested"} {
		w.fails(analyst, read(table, before), "42501")
		w.expect(analyst, read(table, after), "secret")
	}
	w.expect(w.standby.Connect("insider"), read("moved", before), "secret")
}

func TestAPlanFromAnOldSnapshotShowsNoLaterColumn(t *testing.T) {
	w := startSchemaTwins(t)
	d := w.replicates(`CREATE TABLE t AS SELECT generate_series(1, 50000) id`)
	w.exec(w.reader, `BEGIN ISOLATION LEVEL REPEATABLE READ`, `SELECT`)
	w.exec(w.app, `ALTER TABLE t ADD fee int DEFAULT 5`)
	w.ship()
	w.exec(w.reader, fmt.Sprintf(`PREPARE p AS SELECT count(fee) FROM tidemark.at(NULL::s.t, %d)`, d), `EXECUTE p`, `COMMIT`)
	if got, err := wholeQuery(rowsConn{w.reader, t}, `EXECUTE p`)(); got != "0" {
		t.Fatalf("%s rows have a fee before the column was added, error %v", got, err)
	}
}

func TestAConditionQuotesNoRowFromATimeWithoutTheRight(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE ROLE analyst LOGIN`)
	d := w.replicates(`CREATE TABLE t (id int, pan text)`, `GRANT USAGE ON SCHEMA s TO analyst`, `GRANT SELECT ON t TO analyst`)
	for _, sql := range []string{`GRANT INSERT ON t TO analyst`, `REVOKE SELECT ON t FROM analyst`, `INSERT INTO t VALUES (1, '4111')`,
		`UPDATE t SET pan = NULL`, `GRANT SELECT ON t TO analyst`} {
		w.replicates(sql)
	}
	w.expect(w.standby.Connect("analyst"), fmt.Sprintf(`SELECT count(*) FROM tidemark.at(NULL::s.t, %d) WHERE to_tsquery('simple', pan || ' x') IS NOT NULL`, d), "0")
}

func TestAReadOfThePastGivesWholeRowsToAQueryThatLocksOthers(t *testing.T) {
	w := startSchemaTwins(t)
	past := fmt.Sprintf(`tidemark.at(NULL::s.t, %d)`, w.replicates(`CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a')`))
	w.replicates(`UPDATE t SET v = 'b'`)
	reader := w.standby.Connect("app")
	w.exec(reader, `CREATE TEMP TABLE mine AS SELECT 1 AS id`)
	commitExpect(t, reader, `UPDATE mine SET id = 1 FROM `+past+` x RETURNING x`, "(1,a)",
		`SELECT x FROM mine, `+past+` x FOR UPDATE OF mine`, "(1,a)",
		`DELETE FROM mine USING `+past+` x RETURNING (SELECT x)`, "(1,a)")
}
