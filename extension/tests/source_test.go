package extension_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// refusesCopy checks that the primary turns down a COPY of these lines.
func (w *schemaTwins) refusesCopy(table, lines string) {
	w.t.Helper()
	_, err := w.app.PgConn().CopyFrom(w.t.Context(), strings.NewReader(lines), "COPY "+table+" FROM STDIN")
	if err == nil || !strings.Contains(err.Error(), "cannot replicate") {
		w.t.Fatalf("COPY %s gave %v", table, err)
	}
}

func TestValuesThatDoNotReadBackAreRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE TEMP TABLE passing (); CREATE TABLE scratch.local (); CREATE DOMAIN positive AS int; CREATE TYPE named AS (a int, r regclass[]);
		CREATE TABLE t (id int PRIMARY KEY, tree pg_node_tree, p regproc, o regoper, r regclass, n named, list positive[]);
		CREATE TABLE parted (LIKE t) PARTITION BY HASH (id); CREATE TABLE part PARTITION OF parted FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE VIEW through AS SELECT * FROM t`)
	w.replicates(`INSERT INTO t VALUES (1, NULL, 'now', '||/', 't', '(1,"{pg_class,t}")', '{1}'); INSERT INTO parted SELECT * FROM t`)

	for column, value := range map[string]string{
		"tree": `(SELECT ev_action FROM pg_rewrite LIMIT 1)`, "p": `'abs(int)'::regprocedure`, "o": `'+(int,int)'::regoperator`,
		"r": `'passing'`, "n": `'(1,"{t,scratch.local}")'`,
	} {
		for _, sql := range []string{
			`INSERT INTO t (id, %s) VALUES (2, %s)`, `INSERT INTO parted (id, %s) VALUES (2, %s)`, `UPDATE through SET %s = %s`,
			`UPDATE parted SET %s = %s`, `WITH w AS (UPDATE t SET %s = %s) SELECT`,
			`INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET %s = %s`,
			`MERGE INTO parted USING (SELECT 2 k) s ON id = k WHEN NOT MATCHED THEN INSERT (id, %s) VALUES (k, %s)`,
		} {
			w.refuses(w.app, fmt.Sprintf(sql, column, value))
		}
	}
	w.refuses(w.app, `CREATE TABLE copied AS SELECT * FROM pg_class`)
	w.refuses(w.app, `ALTER TABLE t ADD added regclass DEFAULT 'scratch.local'::text::regclass`)
	w.refusesCopy("parted (id, r)", strings.Repeat("2\tt\n", 5000)+"3\tpassing\n")
	w.refusesCopy("t (id, r)", "2\tpassing\n")

	// The check of a domain inside an array runs on the standby, where this one would refuse the old value.
	w.exec(w.app, `CREATE FUNCTION least_allowed() RETURNS int LANGUAGE sql AS 'SELECT 0'; CREATE DOMAIN bounded AS int CHECK (VALUE > least_allowed());
		CREATE TABLE old (id int PRIMARY KEY, list bounded[]); INSERT INTO old VALUES (1, '{1}');
		CREATE OR REPLACE FUNCTION least_allowed() RETURNS int LANGUAGE sql AS 'SELECT 5'`)
	w.refuses(w.app, `UPDATE old SET id = 2`)
	_, err := w.app.PgConn().CopyFrom(t.Context(), strings.NewReader(strings.Repeat("2\tt\n", 5000)), "COPY parted (id, r) FROM STDIN")
	pgtest.Must(t, err)
	w.replicates(`UPDATE old SET list = '{6}'`)
}

func TestInvalidBytesReplicate(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE FUNCTION s.raw(bytea) RETURNS text LANGUAGE internal STRICT AS 'byteasend';
		CREATE FUNCTION s.bytes(text) RETURNS bytea LANGUAGE internal STRICT AS 'byteasend'`)
	w.exec(w.app, `CREATE TABLE t (id int PRIMARY KEY, a text, b varchar, c text[]);
		INSERT INTO t VALUES (1, raw('\x61c3'), raw('\xff0061'), ARRAY[raw('\x61ff62')]), (2, raw('\x610062'), 'fine', NULL)`)
	w.ship()
	w.exec(w.app, `UPDATE t SET id = id + 2`)
	w.ship()
	const all = `SELECT string_agg(concat(id, s.bytes(a), s.bytes(b), s.bytes(c[1])), ' ' ORDER BY id) FROM s.t`
	w.expect(w.reader, all, w.text(w.admin, all))
}

// Any client can store 0x81 in WIN1252, and UTF-8 has no character for it.
func TestBytesWithoutACharacterReplicate(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t, "tidemark.database = 'western'")
	s.Exec(`CREATE DATABASE western ENCODING WIN1252 LOCALE 'C' TEMPLATE template0`)
	server := &rowsServer{Server: s, rowsConn: rowsConn{t: t}}
	server.rowsConn = rowsConnect(t, s.Conninfo("postgres")+" dbname=western options='-c tidemark.internal=on'")
	server.run(`CREATE EXTENSION tidemark; SELECT tidemark.enrol('test', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	server.define(`CREATE TABLE t (a text, b varchar(3)[])`)
	server.run(`SELECT pg_create_logical_replication_slot('slot', 'tidemark')`)
	server.run(`INSERT INTO t VALUES ('a' || chr(129), ARRAY[chr(129)]), (chr(233), NULL)`)
	records := server.expectRecords("B (>1=\xffa\x81,2=\xff{\x81}) (>1=é)")

	server.run(`DELETE FROM t`)
	server.term = rowsValue[int64](server.rowsConn, `SELECT tidemark.take_term()`)
	server.apply(1, "t", records[1].Row, records[2].Row)
	server.expect(`\x6181 \xe9`, `SELECT convert_to(a, 'WIN1252') FROM t ORDER BY 1`)
}

func TestARowTooLargeToDecodeIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY, a bytea, b bytea); INSERT INTO t VALUES (1, 'small')`)
	w.refuses(w.app, `UPDATE t SET a = half, b = half FROM (SELECT repeat(repeat('x', 1000), 130000)::bytea OFFSET 0) big (half)`)
	w.replicates(`UPDATE t SET a = repeat('x', 17000000)::bytea`)

	// An update of a number alone is not checked, unless a trigger could make more of it.
	w.replicates(`UPDATE t SET id = 2`)
	w.replicates(`CREATE FUNCTION inflate() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN NEW.a := repeat(repeat('x', 1000), 130000)::bytea; NEW.b := NEW.a; RETURN NEW; END $$;
		CREATE TRIGGER inflate BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION inflate()`)
	w.refuses(w.app, `UPDATE t SET id = 3`)
}

func TestAnIndexThatWouldFailOnTheStandbyIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE SCHEMA elsewhere; CREATE EXTENSION unaccent SCHEMA elsewhere; GRANT USAGE ON SCHEMA elsewhere TO app`)
	w.exec(w.app, `SET search_path = s, elsewhere; SET app.mode = 'loose'; CREATE TABLE calls (n int); CREATE TABLE full_one AS SELECT 'a' v;
		CREATE FUNCTION count_call() RETURNS text LANGUAGE sql AS 'INSERT INTO calls VALUES (1) RETURNING ''a'''`)
	for i, function := range []string{
		`plpgsql AS 'BEGIN RETURN unaccent($1); END'`,
		`plpgsql AS $$BEGIN RETURN CASE WHEN current_setting('app.mode') = 'strict' THEN lower($1) ELSE $1 END; END$$`,
		`plpgsql AS 'BEGIN RETURN count_call(); END'`,
		`sql SET role = 'app' AS 'SELECT $1'`,
	} {
		table := fmt.Sprintf("t%d", i)
		w.exec(w.app, fmt.Sprintf(`CREATE FUNCTION f%d(text) RETURNS text IMMUTABLE LANGUAGE %s; CREATE TABLE %s (v text); CREATE INDEX ON %[3]s (f%[1]d(v))`,
			i, function, table))
		w.refuses(w.app, `INSERT INTO `+table+` VALUES ('é')`)
		w.refusesCopy(table, "é\n")
	}
	needsPath := func(sql string) {
		if w.major() < 17 {
			w.refuses(w.app, sql)
		} else {
			w.fails(w.app, sql, "42883") // PostgreSQL builds an index without the session's search path
		}
	}
	needsPath(`CREATE INDEX ON full_one (f0(v))`)
	w.refuses(w.app, `CREATE INDEX ON full_one (v) WHERE f1(v) > ''`)
	w.exec(w.app, `CREATE TABLE empty (v text);
		CREATE FUNCTION unlocks() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_unlock_all(); RETURN true; END'`)
	needsPath(`CREATE FUNCTION inlined(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT unaccent($1)'; CREATE INDEX ON empty (inlined(v))`)
	w.refuses(w.app, `CREATE INDEX ON empty (v) WHERE unlocks()`)
	w.refuses(w.app, `CREATE INDEX CONCURRENTLY ON empty (v) WHERE unlocks()`)
	w.expect(w.app, `SELECT current_setting('app.mode') || current_user || current_setting('transaction_read_only')`, "looseappoff")

	// These are the two cures that the hint names.
	w.exec(w.admin, `ALTER FUNCTION s.f0 SET search_path = elsewhere; ALTER DATABASE postgres SET app.mode = 'loose'`)
	w.exec(w.app, `INSERT INTO t0 VALUES ('é'); INSERT INTO t1 VALUES ('é')`)
	w.ship()
	w.expect(w.reader, `SELECT count(*) FROM s.t0, s.t1`, "1")
}

func TestInitRefusesATableThatCouldNotBeCopied(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.run(`CREATE TABLE trees AS SELECT ev_action FROM pg_rewrite LIMIT 1`)
	s.refuses("0A000", `SELECT tidemark.track('trees')`)
}

func rowsConnect(t *testing.T, conninfo string) rowsConn {
	conn, err := pgx.Connect(t.Context(), conninfo)
	pgtest.Must(t, err)
	t.Cleanup(func() { database.Close(conn) })
	return rowsConn{conn, t}
}

func TestValuesWhoseTextHidesAPartArriveWholeOrAreRefused(t *testing.T) {
	skipUnlessBuiltWith(t, "libxml")
	w := startSchemaTwins(t)
	const document = `'<?xml version="1.0" encoding="UTF-8"?><Pmt>10</Pmt>'`
	w.replicates(`CREATE DOMAIN message AS xml; CREATE TYPE envelope AS (n int, body xml);
		CREATE TABLE t (x xml, m message, xs xml[], e envelope, q tsquery);
		INSERT INTO t VALUES (` + document + `, ` + document + `, '{<a/>}', (1, '<a/>'), 'a & b & !c | d <-> (e <2> f:*AB)');
		INSERT INTO t (q) VALUES (websearch_to_tsquery('english', 'fat well-fed cats or "sad rats" -dogs')), (plainto_tsquery('english', 'fat old cats')), ('')`)
	w.expect(w.reader, "SELECT count(*) FROM s.t WHERE x::text = m::text AND x::text = "+document, "1")
	for _, change := range []string{"xs = ARRAY[x]", "e.body = x", "q = 'a & (b & c)'"} {
		w.refuses(w.app, "UPDATE t SET "+change)
	}
}

// Its text would be the primary's OID, which on the standby can be another object's.
func TestARowMayNotOutliveTheObjectThatItNames(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE ROLE clerk")
	w.replicates(`CREATE TABLE staging (); CREATE TYPE kind AS (); CREATE TABLE loads (target regclass, kinds regtype[], who regrole);
		INSERT INTO loads VALUES ('staging', '{kind}', 'clerk'), (0, NULL, NULL)`)
	for _, sql := range []string{"DROP TABLE s.staging", "DROP TYPE s.kind", "DROP ROLE clerk", "INSERT INTO s.loads VALUES (4000000000)"} {
		w.refuses(w.admin, sql)
	}
	w.replicates("DELETE FROM loads; DROP TABLE staging")

	w.replicates(`CREATE TABLE t (id serial PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY, shown int); CREATE VIEW v AS SELECT shown FROM t;
		INSERT INTO loads VALUES ('t_id_seq'), ('t_n_seq'), ('v')`)
	for _, sql := range []string{"ALTER TABLE t DROP id", "ALTER TABLE t ALTER n DROP IDENTITY", "ALTER TABLE t DROP shown CASCADE", "INSERT INTO loads VALUES ('t_pkey')"} {
		w.refuses(w.app, sql)
	}
	w.replicates("DELETE FROM loads WHERE target <> 'v'::regclass; ALTER TABLE t DROP id, DROP n")
}
