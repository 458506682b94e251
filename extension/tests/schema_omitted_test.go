package extension_test

import (
	"fmt"
	"testing"
)

// schemaLarge is SQL for a text of 32 n bytes that does not compress.
func schemaLarge(n int) string {
	return fmt.Sprintf("(SELECT string_agg(md5(id || '.' || j || random()), '') FROM generate_series(1, %d) j)", n)
}

// schemaPast remembers what the table s.t held at each sync point.
type schemaPast struct {
	*schemaTwins
	held map[int64]string
}

func startSchemaPast(t *testing.T) *schemaPast {
	w := &schemaPast{startSchemaTwins(t), map[int64]string{}}
	w.exec(w.app, "SET tidemark.small_table_size = 0", "SET TimeZone = UTC", "CREATE EXTENSION hstore")
	return w
}

const schemaRowsDigest = `SELECT count(*) || ' rows: ' || coalesce(md5(string_agg(texts, '' ORDER BY texts)), '')
	FROM %s, LATERAL (SELECT jsonb_object_agg(key, value)::text FROM jsonb_each_text(r)) l (texts)`

// step makes a sync point of some statements, and reads every sync point so far.
func (w *schemaPast) step(statements ...string) int64 {
	w.t.Helper()
	d := w.replicates(statements...)
	w.held[d] = w.text(w.app, fmt.Sprintf(schemaRowsDigest, "t, hstore_to_jsonb(hstore(t)) r"))
	w.readAll()
	return d
}

func (w *schemaPast) readAll() {
	w.t.Helper()
	for d, want := range w.held {
		w.expect(w.reader, fmt.Sprintf(schemaRowsDigest, fmt.Sprintf("tidemark.rows_at('s.t', %d) r", d)), want)
	}
}

func TestSchemaAnUpdateOmitsTheLargeValuesThatItLeavesAlone(t *testing.T) {
	w := startSchemaPast(t)
	w.step("CREATE TABLE t (a text, id int PRIMARY KEY, code int UNIQUE, n int, b jsonb)",
		"INSERT INTO t SELECT "+schemaLarge(20)+", id, id, 0, jsonb_build_array("+schemaLarge(900)+") FROM generate_series(1, 9) id")
	for _, sql := range []string{
		"UPDATE t SET n = n + 1",
		"UPDATE t SET n = n + 1, a = a || '', b = b::text::jsonb",
		"UPDATE t SET code = -code", // which the standby deletes and inserts
	} {
		d := w.step(sql)
		w.expect(w.reader, fmt.Sprintf("SELECT count(*) = 9 AND max(length(delta)) < 50 FROM tidemark.history WHERE u = %d", d), "true")
	}
	w.step("UPDATE t SET a = reverse(a) WHERE id < 4", "UPDATE t SET n = 7 WHERE id < 6", "UPDATE t SET b = NULL WHERE id = 1")
	w.step("DELETE FROM t WHERE id = 2", "UPDATE t SET id = 2 WHERE id = 3", "UPDATE t SET n = 8", "UPDATE t SET a = '' WHERE id = 4")
	for d, want := range w.held {
		at := fmt.Sprintf("tidemark.at(NULL::s.t, %d)", d)
		w.expect(w.reader, fmt.Sprintf(schemaRowsDigest, at+" t, to_jsonb(t) r"), want)
		w.expect(w.reader, "SELECT md5(a || b::text) FROM "+at+" WHERE id = 2", w.text(w.reader, "SELECT md5(a || b::text) FROM "+at+" WHERE id + 0 = 2"))
	}
	for d := w.u; d > 0; d-- {
		w.expect(w.applier, fmt.Sprintf("SELECT tidemark.undo(%d, %d, 1000000000)", w.term, d), "true")
		w.expect(w.reader, fmt.Sprintf(schemaRowsDigest, "s.t, to_jsonb(t) r"), w.held[d])
	}
}

func TestSchemaOmittedValuesAreFoundAfterTheKeyHasGone(t *testing.T) {
	w := startSchemaPast(t)
	w.step("CREATE TABLE t (id int PRIMARY KEY, n int, a text)", "INSERT INTO t SELECT id, 0, "+schemaLarge(20)+" FROM generate_series(1, 4) id")
	w.step("UPDATE t SET n = 1")
	w.step("ALTER TABLE t DROP CONSTRAINT t_pkey", "INSERT INTO t SELECT id, n, 'twin' || a FROM t")
	w.step("DELETE FROM t WHERE id = 1 AND a LIKE 'twin%' OR id = 2 AND a NOT LIKE 'twin%'", "UPDATE t SET n = 2 WHERE id = 3")
	w.step("TRUNCATE t")
}

func TestSchemaOnlyAnImmediatePrimaryKeyBinds(t *testing.T) {
	w := startSchemaTwins(t)
	binds := func(table, want string, statements ...string) {
		t.Helper()
		w.replicates(statements...)
		w.expect(w.reader, "SELECT binding FROM tidemark.tables WHERE relid = 's."+table+"'::regclass", want)
	}
	binds("t", "{1,3}", "CREATE TABLE t (a int, b int, c text, PRIMARY KEY (c, a) INCLUDE (b))")
	binds("heir", "NULL", "CREATE TABLE heir () INHERITS (t)")
	binds("deferred", "NULL", "CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE)")
	binds("later", "{1}", "CREATE TABLE later AS SELECT 1 AS id, 2 AS n", "ALTER TABLE later ADD PRIMARY KEY (id)")
	binds("later", "{2}", "SET tidemark.small_table_size = 0", "ALTER TABLE later DROP CONSTRAINT later_pkey, ADD PRIMARY KEY (n)")
	binds("later", "NULL", "ALTER TABLE later DROP CONSTRAINT later_pkey", "ALTER TABLE later ADD PRIMARY KEY (id)")

	// Rows whose keys are large would have one outline.
	w.replicates("CREATE TABLE long (id text PRIMARY KEY, n int, a text)", "INSERT INTO long SELECT repeat(i::text, 600), 0, repeat('x', 600) FROM generate_series(1, 2) i")
	d := w.replicates("UPDATE long SET n = 1")
	w.expect(w.reader, fmt.Sprintf("SELECT min(length(delta)) > 2400 FROM tidemark.history WHERE u = %d", d), "true")
}
