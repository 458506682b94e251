package extension_test

import (
	"fmt"
	"testing"
)

// drops runs a statement that must log no row, and makes a sync point of it.
func (w *schemaPast) drops(sql string) int64 {
	w.t.Helper()
	w.logs(sql, 1, 0)
	return w.step()
}

func TestSchemaADroppedColumnLogsNoRowsAndStaysInThePast(t *testing.T) {
	w := startSchemaPast(t)
	w.step("CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, n int, a text, b timestamptz NOT NULL UNIQUE, c numeric(5, 2)[], kept text)",
		"INSERT INTO t SELECT id, id, 0, "+schemaLarge(200)+", to_timestamp(id), nullif(ARRAY[id], '{3}'), "+schemaLarge(20)+" FROM generate_series(1, 12) id")
	w.step("ALTER TABLE t ADD born text DEFAULT 'x'", "UPDATE t SET born = nullif(id, 1) WHERE id IN (1, 2, 11)", "UPDATE t SET born = NULL WHERE id = 12")
	before := w.step("UPDATE t SET n = 1 WHERE id % 3 = 0")
	w.drops("ALTER TABLE t DROP a, DROP b")
	w.step("UPDATE t SET n = 2 WHERE id IN (1, 3)", "INSERT INTO t (id) VALUES (20)")
	w.drops("ALTER TABLE t DROP born")
	last := w.drops("ALTER TABLE t DROP c")
	w.step("UPDATE t SET n = 3 WHERE id < 5", "UPDATE t SET code = -code WHERE id = 6", "DELETE FROM t WHERE id IN (7, 20)",
		"UPDATE t SET id = 7 WHERE id = 8", "INSERT INTO t (id) VALUES (8)")
	w.expect(w.reader, fmt.Sprintf("SELECT (count(*), sum(n), sum(length(kept))) FROM tidemark.at(NULL::s.t, %d)", before), "(12,4,7680)")

	w.expect(w.applier, fmt.Sprintf("SELECT tidemark.undo(%d, %d, 1000000000)", w.term, last), "true")
	delete(w.held, w.u)
	w.readAll()
}

func TestSchemaDroppedValuesOutliveWhatWouldEraseThem(t *testing.T) {
	w := startSchemaPast(t)
	w.step("CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 9), 0",
		"CREATE DOMAIN positive AS int CHECK (VALUE > 0)")
	for i, erase := range []func(){
		func() { w.exec(w.standby.Connect("app"), "VACUUM FULL s.t") },
		func() { w.exec(w.applier, "CLUSTER s.t USING t_pkey", "ALTER TABLE s.t SET WITHOUT CLUSTER") },
		func() { w.drops("ALTER TABLE t ALTER n TYPE bigint") },
		func() { w.step("ALTER TABLE t ADD checked positive") },
		func() { w.step("ALTER TYPE mood RENAME VALUE 'calm' TO 'still'") },
		func() { w.step("TRUNCATE t", "INSERT INTO t SELECT generate_series(1, 9), 0") },
		func() { w.step("DROP TYPE mood") },
	} {
		w.step(fmt.Sprintf("ALTER TABLE t ADD m%d mood, ADD v%[1]d int DEFAULT 5", i), fmt.Sprintf("UPDATE t SET m%d = enum_first(NULL::mood), v%[1]d = nullif(id, 3) WHERE id < 6", i))
		w.drops(fmt.Sprintf("ALTER TABLE t DROP m%d, DROP v%[1]d", i))
		w.step("UPDATE t SET n = n + 1 WHERE id IN (1, 9)")
		erase()
		w.step("UPDATE t SET n = n + 1 WHERE id IN (2, 9)")
	}

	// The very statement that drops a column may erase its values too.
	w.step("CREATE TYPE mood AS ENUM ('calm'); ALTER TABLE t ADD m mood, ADD v int", "UPDATE t SET m = 'calm', v = id")
	w.drops("ALTER TABLE t DROP v, ALTER n TYPE int")
	w.drops("DROP TYPE mood CASCADE")
}

func TestSchemaAColumnIsDroppedWhoseBirthValueNoLongerFitsItsType(t *testing.T) {
	w := startSchemaPast(t)
	w.step("CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t SELECT generate_series(1, 3), 0")
	for _, c := range []struct{ column, change string }{
		{"numeric DEFAULT 1.00", "ALTER TABLE t ALTER c TYPE float8"},
		{"mood DEFAULT 'calm'", "ALTER TYPE mood RENAME VALUE 'calm' TO 'still'"},
		{"text DEFAULT ''", "ALTER TABLE t ALTER c DROP DEFAULT, ALTER c TYPE uuid USING NULL"},
		{"int DEFAULT 100000", "UPDATE t SET c = 1; ALTER TABLE t ALTER c TYPE smallint"},
	} {
		w.step("ALTER TABLE t ADD c " + c.column)
		w.step(c.change)
		w.drops("ALTER TABLE t DROP c")
		w.step("UPDATE t SET n = n + 1 WHERE id = 1", "INSERT INTO t SELECT max(id) + 1, 0 FROM t")
	}
}

func TestSchemaAStatementMayLogRowsAfterAnUnloggedDrop(t *testing.T) {
	w := startSchemaPast(t)
	w.step("CREATE TYPE pair AS (x int); CREATE TABLE t (id int PRIMARY KEY, next int NOT NULL, a int NOT NULL, b int, p pair)",
		"INSERT INTO t SELECT i, i, i, i, ROW(i)::pair FROM generate_series(1, 5) i")
	w.step("ALTER TABLE t DROP a, DROP p")
	w.drops("ALTER TABLE t DROP b, DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (next), ALTER id DROP NOT NULL")
	w.logs("ALTER TABLE t DROP id", 1, 5)
	w.step()
}

func TestSchemaDroppedValuesThatARepairHasLostAreNeverNull(t *testing.T) {
	w := startSchemaPast(t)
	before := w.step("CREATE TABLE t (id int PRIMARY KEY, a int)", "INSERT INTO t VALUES (1, 1)")
	w.drops("ALTER TABLE t DROP a")
	w.exec(w.applier, "DELETE FROM s.t", fmt.Sprintf(`SELECT tidemark.apply(%d, NULL, 0, ARRAY[id], '{"\\x0004010131"}') FROM tidemark.tables`, w.term))
	w.fails(w.reader, fmt.Sprintf("SELECT tidemark.rows_at('s.t', %d)", before), "55000")
	delete(w.held, before)
	w.readAll()
}

// A repair begins by rewriting the table, which saves the dropped values of the rows that the damage has left.
func TestSchemaDroppedValuesThatWereSavedAfterDamageAreNeverNull(t *testing.T) {
	w := startSchemaPast(t)
	before := w.step("CREATE TABLE t (id int PRIMARY KEY, a int, n int, body text)", "INSERT INTO t VALUES (1, 1, NULL, NULL), (2, 2, 0, repeat('x', 600))")
	w.step("UPDATE t SET n = 1 WHERE id = 2")
	after := w.drops("ALTER TABLE t DROP a")
	w.exec(w.applier, "DELETE FROM s.t WHERE id = 1", "VACUUM FULL s.t",
		fmt.Sprintf(`SELECT tidemark.apply(%d, NULL, 0, ARRAY[id], '{"\\x0004010131"}') FROM tidemark.tables`, w.term))
	w.fails(w.reader, fmt.Sprintf("SELECT tidemark.rows_at('s.t', %d)", before), "55000")
	w.expect(w.reader, fmt.Sprintf("SELECT (count(*), sum(n), sum(length(body))) FROM tidemark.at(NULL::s.t, %d)", before), "(2,0,600)")
	w.expect(w.reader, fmt.Sprintf("SELECT count(*) FROM tidemark.rows_at('s.t', %d)", after), "2")
}

func TestSchemaOmittedValuesAreFoundUnderASnapshotFromBeforeADrop(t *testing.T) {
	w := startSchemaPast(t)
	before := w.step("CREATE TABLE t (id int PRIMARY KEY, n int, gone int, a text)", "INSERT INTO t VALUES (1, 0, 1, repeat('x', 600))")
	w.step("UPDATE t SET n = 1")
	w.exec(w.reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	w.exec(w.app, "ALTER TABLE t DROP gone")
	w.ship()
	w.expect(w.reader, fmt.Sprintf("SELECT (n, length(a)) FROM tidemark.at(NULL::s.t, %d)", before), "(0,600)")
}

func TestSchemaALargeTableIsListedAsDroppedOnce(t *testing.T) {
	w := startSchemaPast(t)
	w.replicates("CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE u AS TABLE t", "DROP TABLE t", "ALTER TABLE u SET UNLOGGED")
	w.expect(w.reader, `SELECT count(*) FROM tidemark.history, jsonb_array_elements(convert_from(delta, 'UTF8')::jsonb->'dropped') WHERE table_id = 0`, "2")
}
