package extension_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A text of 6,400 bytes that does not compress, so it is stored out of line.
const schemaToasted = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 200) i)"

func TestSchemaChangesCostWhatTheDocsSay(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY, v varchar(10), n numeric(8, 2), sparse int, needed int NOT NULL);
		INSERT INTO t SELECT i, i, i / 3.0, nullif(i % 5 = 0, false)::int, i FROM generate_series(1, 10) i`)
	for _, step := range []struct {
		sql           string
		changes, rows int
	}{
		{"ALTER TABLE t ADD a text, ADD b int DEFAULT NULL", 1, 0},
		{"ALTER TABLE t ALTER a SET DEFAULT 'x'", 1, 0},
		{"ALTER TABLE t RENAME a TO c", 1, 0},
		{"ALTER TABLE t ALTER id TYPE bigint USING id::bigint, ALTER v TYPE varchar(20), ALTER n TYPE numeric(12, 2)", 1, 0},
		{"ALTER TABLE t DROP c", 1, 0},
		{"ALTER TABLE t DROP sparse", 1, 2},
		{"ALTER TABLE t DROP needed", 1, 20},
		{"ALTER TABLE t ADD d int DEFAULT 1", 1, 20},
		{"ALTER TABLE t ALTER b TYPE bigint, ALTER n TYPE numeric(12, 1)", 1, 20},
		{"TRUNCATE t", 0, 10},
	} {
		w.logs(step.sql, step.changes, step.rows)
		w.replicates()
	}
}

func TestSchemaChangesThatAlterRows(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE pair AS (a int, m mood); CREATE DOMAIN seven AS int DEFAULT 7;
		CREATE TYPE moods AS RANGE (subtype = mood); CREATE DOMAIN pairs AS pair[];
		CREATE TABLE parent (id int PRIMARY KEY, big text, m mood) PARTITION BY HASH (id);
		CREATE TABLE parent_0 PARTITION OF parent FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE parent_1 PARTITION OF parent FOR VALUES WITH (MODULUS 2, REMAINDER 1);
		CREATE TABLE child (id int REFERENCES parent, u int UNIQUE NULLS NOT DISTINCT, padded varchar(5));
		CREATE TABLE nested (p pairs, r moods, whole child); CREATE TABLE typed OF pair; CREATE TABLE names (c regclass, t regtype[]);
		INSERT INTO parent SELECT i, ` + schemaToasted + `, 'sad' FROM generate_series(1, 9) i;
		INSERT INTO child SELECT id, id, 'a    ' FROM parent; INSERT INTO typed VALUES (1, 'sad');
		INSERT INTO nested VALUES (ARRAY[(1, 'sad')::pair], '[sad,glad]', (1, 1, 'a')); INSERT INTO names VALUES ('child', '{mood}')`)
	for _, sql := range []string{
		"ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
		"ALTER TYPE pair ADD ATTRIBUTE s seven CASCADE",
		"ALTER TYPE pair DROP ATTRIBUTE a CASCADE",
		"ALTER TABLE child ADD filler int",
		"ALTER TABLE child DROP u",
		"ALTER TABLE child RENAME TO kid; ALTER TYPE mood RENAME TO temper",
		"ALTER TABLE nested DROP whole",
		"ALTER TABLE kid ALTER padded TYPE varchar(2)",
		"ALTER TABLE parent ADD s seven",
		"ALTER TABLE kid ADD n serial, ADD i int GENERATED ALWAYS AS IDENTITY, ADD g int GENERATED ALWAYS AS (id * 2) STORED",
		"ALTER TABLE parent ADD at timestamptz NOT NULL DEFAULT now()",
		"ALTER TABLE parent ALTER big TYPE text USING big || random()",
		"ALTER TABLE parent ADD other int DEFAULT 1, ADD UNIQUE (id, other); ALTER TABLE kid ADD other int DEFAULT 1",
		"ALTER TABLE kid ADD FOREIGN KEY (id, other) REFERENCES parent (id, other)",
		"ALTER TABLE parent ALTER other TYPE numeric(5, 2)",
		"UPDATE names SET t = '{pair}'; DROP TYPE temper CASCADE",
		"BEGIN; TRUNCATE parent CASCADE; INSERT INTO parent (id, big) VALUES (1, " + schemaToasted + "); COMMIT",
		"DELETE FROM names; DROP TABLE parent CASCADE",
	} {
		t.Log(sql)
		w.replicates(sql)
	}
}

// A statement acts on the rows that are there when it gets its lock, whatever its transaction's snapshot shows.
func TestSchemaChangeUnderAnOldSnapshot(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE a (i int); CREATE TABLE b (i int)",
		"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	w.exec(w.primary.Connect("app"), "INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); CREATE TABLE c AS SELECT 'sad'::mood")
	w.replicates("TRUNCATE a; ALTER TABLE b ADD j int DEFAULT 1; ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'; ALTER TABLE c ADD j int; COMMIT")
}

func TestSchemaUnloggedTableBecomesLogged(t *testing.T) {
	w := startSchemaTwins(t)
	for i, server := range []*pgtest.Server{w.primary, w.standby} {
		server.Exec(fmt.Sprintf(`SET tidemark.internal = on; SET ROLE app;
			CREATE UNLOGGED TABLE s.old (id serial, v int); INSERT INTO s.old (v) VALUES (nullif(1, %d))`, i))
	}
	w.replicates("ALTER TABLE old ALTER v SET NOT NULL", "ALTER TABLE old SET LOGGED", "INSERT INTO old (v) VALUES (2)")
}

// On the standby the bad row dies in the same transaction as the index is built, so the build would see it.
func TestSchemaIndexThatADeletedRowWouldBreak(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (v text, big text); INSERT INTO t VALUES ('1', " + schemaToasted + "), ('x', NULL); ALTER TABLE t ADD d int DEFAULT 4")
	w.replicates("DELETE FROM t WHERE v = 'x'", "VACUUM t", "CREATE INDEX ON t ((v::int))", "UPDATE t SET v = '2'")
}

func TestSchemaEnumLabelAddedAndUsedInOneBatch(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TYPE mood AS ENUM ('a', 'z'); CREATE TABLE t (id int, m mood); CREATE INDEX ON t (m);
		INSERT INTO t SELECT i, 'a' FROM generate_series(1, 10) i`)
	w.exec(w.app, "ALTER TYPE mood ADD VALUE 'm' BEFORE 'z'", "INSERT INTO t SELECT i, 'm' FROM generate_series(1, 10) i", "ALTER TABLE t ALTER m SET DEFAULT 'm'")

	// A batch may be rolled back. No index may then keep a label that no longer exists.
	w.read()
	pgtest.Must(t, w.prepare())
	w.exec(w.applier, "ROLLBACK PREPARED 'batch'")
	w.replicates("INSERT INTO t VALUES (1, 'z')")
	w.exec(w.reader, "SET enable_seqscan = off")
	w.expect(w.reader, "SELECT count(*) FROM s.t WHERE m >= 'm'", "11")
}

// An index keeps the entries of a batch that was rolled back, and compares them by the type as it was before.
func TestSchemaBatchThatChangedAnIndexedTypeIsRolledBack(t *testing.T) {
	const fill = "INSERT INTO t (id, p.a) SELECT i, i % 7 FROM generate_series(1, 900) i"
	for name, story := range map[string]struct{ before, batch, after string }{
		"field of a type": {"CREATE TYPE pair AS (a int, b int); CREATE TABLE t (id int, p pair); CREATE INDEX ON t (p)",
			"ALTER TYPE pair ADD ATTRIBUTE c int;" + fill, fill},
		"column of a table": {"CREATE TABLE pair (a int, b int); CREATE TABLE t (id int, p pair); CREATE INDEX ON t ((ARRAY[p]))",
			"ALTER TABLE pair ADD c int;" + fill, fill},
		"column of a view": {"CREATE VIEW pair AS SELECT 1 a, 2 b; CREATE TABLE t (id int, p pair); CREATE INDEX ON t (p)",
			"CREATE OR REPLACE VIEW pair AS SELECT 1 a, 2 b, 3 c;" + fill, fill},
		"dropped field": {"CREATE TYPE pair AS (b int, a int); CREATE TABLE t (id int, p pair); CREATE INDEX ON t (p);" +
			"INSERT INTO t SELECT i, (i, 900 - i)::pair FROM generate_series(1, 900) i",
			"ALTER TYPE pair DROP ATTRIBUTE b;" + fill, "INSERT INTO t SELECT i, (i, i)::pair FROM generate_series(1, 900) i"},
		"label from an expression": {`CREATE TYPE mood AS ENUM ('z'); CREATE TABLE t (id int);
			CREATE FUNCTION least_mood(int) RETURNS mood IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN enum_first(NULL::s.mood); END';
			CREATE INDEX ON t (least_mood(id))`,
			"ALTER TYPE mood ADD VALUE 'new' BEFORE 'z'; COMMIT; INSERT INTO t VALUES (1), (2)", "INSERT INTO t VALUES (3)"},
	} {
		t.Run(name, func(t *testing.T) {
			w := startSchemaTwins(t)
			w.exec(w.admin, "CREATE EXTENSION amcheck")
			w.replicates(story.before)
			w.exec(w.app, story.batch)
			w.read()
			pgtest.Must(t, w.prepare())
			w.exec(w.applier, "ROLLBACK PREPARED 'batch'", "SELECT tidemark.take_side('primary', 2)")
			w.exec(w.applier, "SET search_path = s, public", story.after,
				"SELECT bt_index_parent_check(indexrelid, true, true) FROM pg_index WHERE indrelid = 't'::regclass")
		})
	}
}

func TestSchemaRandomStatements(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := startSchemaTwins(t)
			generator := migrate.NewGenerator("shard_", seed)
			generator.Trace = func(sql string, err error) { t.Logf("%.250s -- %v", sql, err) }
			past := map[int64]migrate.Memory{}
			for step := 1; step <= 900; step++ {
				pgtest.Must(t, generator.Step(t.Context(), w.app))
				if step%100 == 0 {
					memory, err := migrate.Remember(t.Context(), w.admin, "shard_")
					pgtest.Must(t, err)
					past[w.replicates()] = memory
				} else if step%7 == 0 {
					w.ship()
				}
			}
			for d, memory := range past {
				_, err := memory.Check(t.Context(), w.reader, d)
				pgtest.Must(t, err)
			}
		})
	}
}

// A view's row type can be the type of a column, and replacing the view can add a field to it.
func TestSchemaViewWhoseRowsAreStored(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE VIEW v AS SELECT 1 AS a; CREATE TABLE t (r v); INSERT INTO t SELECT v FROM v")
	w.logs("CREATE OR REPLACE VIEW v AS SELECT 1 AS a, 2 AS b", 1, 2)
	w.replicates()
}

// A catalog row of a savepoint that was rolled back can be vacuumed at once, and a later change of the same transaction then
// takes its place. Before 15.20, PostgreSQL's decoder dates that change from the savepoint, and misreads the rows in between.
func TestSchemaChangeInThePlaceOfOneThatWasRolledBack(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (id int, c0 int, last int)")
	for i := range 3 {
		rename := fmt.Sprintf("ALTER TABLE t RENAME c%d TO c%d", i, i+1)
		w.exec(w.admin, "VACUUM (INDEX_CLEANUP ON) pg_attribute")
		w.exec(w.app, "BEGIN; SAVEPOINT p", rename, "ROLLBACK TO p", fmt.Sprintf("CREATE TABLE other%d ()", i), "INSERT INTO t VALUES (1, 2, 3)")
		w.exec(w.admin, "VACUUM (INDEX_CLEANUP ON) pg_attribute")
		w.replicates(rename, "COMMIT")
	}
}
