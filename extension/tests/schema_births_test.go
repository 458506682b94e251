package extension_test

import (
	"fmt"
	"strings"
	"testing"
)

func (w *schemaTwins) hasBirths(table, want string) {
	w.t.Helper()
	w.expect(w.reader, fmt.Sprintf(`
		SELECT string_agg((c->>'name') || '=' || convert_from(decode(c->>'birth', 'base64'), 'UTF8'), ' ')
		FROM tidemark.tables, jsonb_array_elements(tidemark.definition(id)->'columns') c WHERE relid = '%s'::regclass`, table), want)
}

func TestSchemaBirthValues(t *testing.T) {
	w := startSchemaTwins(t)
	first := w.replicates(`CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t SELECT g, 'v' FROM generate_series(1, 4) g;
		CREATE DOMAIN currency AS char(3) DEFAULT 'EUR'; CREATE TYPE state AS ENUM ('due', 'paid')`)
	w.logs("ALTER TABLE t ADD a int NOT NULL DEFAULT 7, ADD b currency, ADD c text DEFAULT '', ADD d state DEFAULT 'due'", 1, 0)
	added := w.replicates()
	w.hasBirths("s.t", "a=7 b=EUR c= d=due")

	// The standby would compute other values, or none, and an index of the same statement would hold those.
	w.exec(w.app, "SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata'; SET extra_float_digits = -5")
	w.logs(`ALTER TABLE t ADD x bigint NOT NULL DEFAULT txid_current(), ADD at timestamptz DEFAULT statement_timestamp(),
		ADD pid int DEFAULT pg_backend_pid(), ADD f float8 DEFAULT pi(), ADD UNIQUE (pid, id), ADD n int DEFAULT nullif(pg_backend_pid(), `+w.text(w.app, "pg_backend_pid()")+`),
		ADD IF NOT EXISTS a int DEFAULT 8, ADD s int DEFAULT 1, ALTER s SET DEFAULT 2`, 1, 0)
	w.exec(w.app, "RESET ALL")
	w.replicates()
	w.exec(w.reader, "SET enable_seqscan = off")
	w.expect(w.reader, "SELECT count(*) FROM s.t WHERE pid = "+w.text(w.app, "pg_backend_pid()"), "4")
	w.exec(w.reader, "RESET enable_seqscan")

	// A rewrite clears PostgreSQL's own record of the value, on one side only.
	w.replicates("VACUUM FULL t", "UPDATE t SET a = 8, b = NULL, c = NULL WHERE id = 1", "UPDATE t SET a = 7, c = '' WHERE id = 1",
		"DELETE FROM t WHERE id = 2", "INSERT INTO t (id, b, d) VALUES (5, 'USD', NULL)", "UPDATE t SET v = 'w' WHERE id IN (1, 3, 5)")
	w.exec(w.applier, "VACUUM FULL s.t")
	changed := w.replicates("UPDATE t SET d = 'paid' WHERE id = 4", "ALTER TABLE t DROP x, DROP at, DROP pid, DROP f, DROP n, DROP s")
	w.hasBirths("s.t", "a=7 b=EUR c= d=due")
	w.showsAt("s.t", added, `(1,v,7,EUR,"",due) (2,v,7,EUR,"",due) (3,v,7,EUR,"",due) (4,v,7,EUR,"",due)`)
	w.showsAt("s.t", first, "(1,v,,,,) (2,v,,,,) (3,v,,,,) (4,v,,,,)")
	w.expect(w.reader, fmt.Sprintf(`SELECT string_agg(concat(id, b), ' ' ORDER BY point) FROM unnest(ARRAY[%d, %d]) point,
		tidemark.at(NULL::s.t, point) WHERE id = 3`, first, added), "3 3EUR")

	// A birth value is only a text. It stays when no value of the column can have that text any more.
	w.replicates("ALTER TYPE state RENAME VALUE 'due' TO 'open'", "ALTER TABLE t ALTER c DROP DEFAULT, ALTER c TYPE int USING length(c)", "ALTER TABLE t DROP c, DROP v", "DELETE FROM t")
	w.expect(w.reader, fmt.Sprintf("SELECT string_agg(concat_ws(',', r->>'id', r->>'a', r->'b', r->'c', r->'d'), ' ' ORDER BY r->>'id') FROM tidemark.rows_at('s.t', %d) r", changed),
		`1,7,null,"","due" 3,7,"EUR","","due" 4,7,"EUR","","paid" 5,7,"USD","",null`)
	w.fails(w.app, "SELECT tidemark.birth_value(NULL::int, 'Nw==')", "0A000")
}

func TestSchemaBirthValuesOfAFamily(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE p (id int) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2);
		CREATE TABLE loose AS SELECT 3 AS id; INSERT INTO p VALUES (1);
		CREATE TABLE parent AS SELECT 1 AS id; CREATE TABLE child (c int DEFAULT 5) INHERITS (parent); INSERT INTO child VALUES (2, NULL)`)
	w.logs("ALTER TABLE p ADD c bigint DEFAULT 1; ALTER TABLE loose ADD c bigint DEFAULT 2; ALTER TABLE p ATTACH PARTITION loose FOR VALUES IN (3)", 3, 0)
	w.logs("ALTER TABLE parent ADD c int DEFAULT pg_backend_pid()", 1, 0)
	w.replicates("CREATE TABLE p4 PARTITION OF p FOR VALUES IN (4); INSERT INTO p VALUES (2), (3), (4); UPDATE p SET id = id % 4 + 1; UPDATE parent SET id = -id")
	w.hasBirths("s.p1", "c=1")
	w.hasBirths("s.loose", "c=2")
	w.hasBirths("s.p4", "NULL")
	w.hasBirths("s.child", "NULL")
}

// Where the parse tree promises a birth value and the catalog has none, the rows are sent after all.
func TestSchemaBirthValuesThatFail(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t AS SELECT g AS id FROM generate_series(1, 3) g;
		CREATE FUNCTION dice(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN random() * $1; END'; CREATE OPERATOR ?? (RIGHTARG = int, FUNCTION = dice)`)
	w.logs("ALTER TABLE t ADD a text DEFAULT repeat('x', 512)", 1, 0)
	w.logs("ALTER TABLE t ADD b text DEFAULT repeat('x', 513)", 1, 3)
	w.logs("ALTER TABLE t ADD c int DEFAULT 1, ADD d int DEFAULT (?? 1000000)", 1, 3)
	w.replicates()
	w.hasBirths("s.t", "NULL")

	var columns []string
	for i := range 20 { // more than the row of tidemark.tables has room for
		columns = append(columns, fmt.Sprintf("ADD wide%d text DEFAULT repeat('y', 500)", i))
	}
	w.logs("ALTER TABLE t "+strings.Join(columns, ", "), 1, 3)
	w.replicates("UPDATE t SET id = -id")
	w.exec(w.app, "CREATE TEMP TABLE here ()")
	w.refuses(w.app, "ALTER TABLE t ADD r regclass DEFAULT to_regclass('here')")
}

// PostgreSQL evaluates a default even for a table with no rows, and it may fail anywhere but on the primary.
func TestSchemaDefaultThatNoRowNeedsIsNotEvaluated(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE empty (id int); CREATE TABLE rewritten AS SELECT 1 AS id")
	onlyHere := "int NOT NULL DEFAULT 1 / (inet_server_port() = " + w.text(w.app, "inet_server_port()") + ")::int"
	w.replicates("ALTER TABLE empty ADD a "+onlyHere, "ALTER TABLE rewritten ALTER id TYPE bigint, ADD a "+onlyHere,
		"ALTER TABLE rewritten ADD b "+onlyHere+", ADD c float DEFAULT random()", "INSERT INTO empty VALUES (1)")
	w.hasBirths("s.empty", "NULL")
}

// A new column is found by its name, after the event triggers have run.
func TestSchemaBirthValueWhoseNameHasPassedOn(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t AS SELECT 1 AS id")
	w.exec(w.admin, `CREATE FUNCTION s.meddle() RETURNS event_trigger LANGUAGE plpgsql AS $$
		DECLARE statements text = current_setting('test.statements');
		BEGIN
			SET test.statements = '';
			EXECUTE statements;
		END $$`, "CREATE EVENT TRIGGER meddle ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION s.meddle()")
	w.replicates("SET test.statements = 'ALTER TABLE t RENAME a TO b; ALTER TABLE t ADD a int'", "ALTER TABLE t ADD a int DEFAULT 3")
	w.replicates("SET test.statements = 'ALTER TABLE t DROP c; ALTER TABLE t ADD c int DEFAULT 9'", "ALTER TABLE t ADD c int DEFAULT 4")
	w.replicates("UPDATE t SET id = 2")
}
