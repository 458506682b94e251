package extension_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startLargeTwins gives twins on which every table counts as large.
func startLargeTwins(t *testing.T) *schemaTwins {
	w := startSchemaTwins(t)
	w.exec(w.app, `SET tidemark.small_table_size = 0`)
	return w
}

func TestGenerationsLogNoRowsAndKeepThePast(t *testing.T) {
	w := startLargeTwins(t)
	const digest = `SELECT count(*) || ' ' || md5(string_agg(concat(id, ':', n, ':', doc), ',' ORDER BY id)) FROM `
	const fill = `INSERT INTO t SELECT i, random() * 100, (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, i * 9)) FROM generate_series(1, 20) i`
	past := map[int64]string{}
	step := func(statements ...string) { past[w.replicates(statements...)] = w.text(w.app, digest+"t") }
	step(`CREATE TABLE t (id int PRIMARY KEY, gone int, n int, doc text) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10);
		CREATE TABLE high PARTITION OF t DEFAULT; ALTER TABLE t DROP gone; ALTER TABLE t ADD spare int NOT NULL DEFAULT 1`, fill)
	step(`UPDATE t SET n = n + 1 WHERE id % 2 = 0`)
	w.logs(`TRUNCATE high`, 1, 0)
	pgtest.Must(t, w.prepare())
	w.exec(w.applier, `ROLLBACK PREPARED 'batch'`)
	w.expect(w.reader, digest+"s.t", past[w.u])
	step()
	step(`DELETE FROM t WHERE id = 1; TRUNCATE t`, fill, `TRUNCATE t`, fill, `BEGIN; SAVEPOINT s; TRUNCATE t; ROLLBACK TO s; DELETE FROM t WHERE id = 2; COMMIT`)
	w.logs(`ALTER TABLE t ALTER n TYPE bigint USING n + 1, DROP spare`, 1, 19)
	step()
	w.exec(w.applier, `VACUUM (FREEZE, ANALYZE)`)
	for d, want := range past {
		w.expect(w.reader, digest+fmt.Sprintf(`tidemark.at(NULL::s.t, %d)`, d), want)
	}
	w.expect(w.reader, `SELECT count(*) FROM tidemark.at(NULL::s.t, 1) WHERE id = 12`, "1")
	w.expect(w.reader, `SELECT count(*) FROM tidemark.tables, tidemark.images_at(id, 3) WHERE relid = 's.high'::regclass`, "0")
	w.expect(w.reader, `SELECT count(*) FROM tidemark.tables, tidemark.images_at(id, 2) WHERE relid = 's.high'::regclass`, "1")

	w.logs(`ALTER TABLE t DETACH PARTITION low; ALTER TABLE t ATTACH PARTITION low FOR VALUES FROM (0) TO (10)`, 2, 0)
	w.logs(`DROP TABLE low; DROP TABLE t`, 2, 0)
	w.replicates()
	for d, want := range past {
		w.expect(w.reader, digest+fmt.Sprintf(`tidemark.rows_at('s.t', %d) r, jsonb_to_record(r) AS t (id int, n int, doc text)`, d), want)
	}

	const holders = `SELECT count(*) FROM pg_class WHERE relname ~ '^set_aside_\d+$'`
	w.exec(w.applier, `DELETE FROM tidemark.batches WHERE u < 5; SELECT tidemark.prune_discarded_tables()`)
	w.expect(w.reader, holders, "2")
	w.exec(w.applier, `DELETE FROM tidemark.batches WHERE u < 6; SELECT tidemark.prune_discarded_tables()`)
	w.expect(w.reader, holders, "0")
}

func TestGenerationsOutliveTheirTypes(t *testing.T) {
	w := startLargeTwins(t)
	const rows = `SELECT string_agg(r->>'v', ' ' ORDER BY r->>'v') FROM tidemark.rows_at('x.t', %d) r`
	for _, c := range []struct{ kind, values, spoiler, want string }{
		{"x.mood", `('sad'), ('ok')`, `ALTER TYPE x.mood RENAME VALUE 'sad' TO 'blue'`, "ok sad"},
		{"x.mood[]", `('{sad}'), ('{ok}')`, `DROP TYPE x.mood CASCADE`, "{ok} {sad}"},
		{"x.small", `(1), (2)`, `DROP DOMAIN x.small CASCADE`, "1 2"},
		{"x.small[]", `('{1}'), ('{2}')`, `DROP DOMAIN x.small CASCADE`, "{1} {2}"},
		{"x.hstore", `('a=>1')`, `DROP EXTENSION hstore CASCADE`, `"a"=>"1"`},
		{"x.pair", `('(1,2)')`, `ALTER TYPE x.pair DROP ATTRIBUTE b`, "(1,2)"},
		{"regtype", `('x.mood')`, `ALTER TYPE x.mood RENAME TO temper`, "x.mood"},
		{"x.mood", `('sad')`, `SELECT`, "sad"},
	} {
		d := w.replicates(`CREATE SCHEMA x; CREATE TYPE x.mood AS ENUM ('sad', 'ok'); CREATE DOMAIN x.small int; CREATE TYPE x.pair AS (a int, b int);
			CREATE EXTENSION hstore SCHEMA x`, fmt.Sprintf(`CREATE TABLE x.t (v %s); INSERT INTO x.t VALUES %s`, c.kind, c.values))
		for _, sql := range []string{`INSERT INTO x.t TABLE x.t; TRUNCATE x.t`, c.spoiler, `DROP SCHEMA x CASCADE`} {
			w.replicates(sql)
			w.expect(w.reader, fmt.Sprintf(rows, d), c.want)
		}
	}
}

func TestGenerationsKeepFormerRightsAndNames(t *testing.T) {
	w := startLargeTwins(t)
	w.exec(w.admin, `CREATE ROLE clerk LOGIN`)
	d := w.replicates(`GRANT USAGE ON SCHEMA s TO clerk; CREATE TABLE a AS SELECT 'secret' v; CREATE TABLE b AS SELECT 'other' v; CREATE TABLE c AS SELECT 1 x, 2 y`)
	read := func(table string) string {
		return fmt.Sprintf(`SELECT r::text FROM tidemark.at(NULL::s.%s, %d) r`, table, d)
	}
	w.replicates(`TRUNCATE a, b, c; GRANT SELECT ON a TO clerk`)
	w.exec(w.admin, `GRANT pg_read_all_data TO clerk`)
	w.replicates(`ALTER TABLE a RENAME TO old`)
	clerk := w.standby.Connect("clerk")
	w.fails(clerk, read("old"), "42501")
	w.fails(clerk, `TABLE `+w.text(w.reader, `SELECT min(relid::text) FROM tidemark.set_aside_tables`), "42501")
	w.expect(w.reader, read("old"), "(secret)")

	w.replicates(`ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME x TO z; ALTER TABLE c RENAME y TO x`)
	w.fails(w.reader, read("a"), "55000")
	w.fails(w.reader, read("c"), "55000")
	w.expect(w.reader, fmt.Sprintf(`SELECT r->>'v' FROM tidemark.rows_at('s.a', %d) r`, d), "secret")

	w.exec(w.applier, `INSERT INTO tidemark.quarantine SELECT table_id, 1, u, 'history', 's', 'a' FROM tidemark.discarded_tables WHERE relid = 's.old'::regclass`)
	w.fails(w.reader, read("old"), "TM002")
	w.expect(w.reader, fmt.Sprintf(`SELECT count(*) FROM tidemark.at(NULL::s.old, %d)`, w.u), "0")
}

func TestGenerationsAreReadUnderAnOlderSnapshot(t *testing.T) {
	w := startLargeTwins(t)
	read := fmt.Sprintf(`SELECT sum(i) FROM tidemark.at(NULL::s.t, %d)`, w.replicates(`CREATE TABLE t AS SELECT generate_series(1, 3) i`))
	before, after := w.standby.Connect(pgserver.Superuser), w.standby.Connect(pgserver.Superuser)
	w.exec(before, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	w.replicates(`TRUNCATE t; INSERT INTO t VALUES (100)`)
	w.exec(after, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	w.expect(before, read, "6")
	w.exec(before, `COMMIT`)
	w.exec(w.applier, `DELETE FROM tidemark.batches WHERE u < 2; SELECT tidemark.prune_discarded_tables()`)
	w.fails(after, read, "72000")
}

func TestGenerationsCountTheirLocks(t *testing.T) {
	w := startLargeTwins(t)
	w.replicates(`CREATE TABLE t (i int PRIMARY KEY, v text) PARTITION BY LIST (i); CREATE INDEX ON t (v);
		DO $$ BEGIN FOR i IN 1..40 LOOP EXECUTE format('CREATE TABLE p%s PARTITION OF t FOR VALUES IN (%1$s)', i); END LOOP; END $$`)
	for _, sql := range []string{`TRUNCATE t`, `DROP TABLE t`} {
		w.logs(sql, 1, 0)
		pgtest.Must(t, w.prepare())
		const ofAnyBatch = 40
		w.expect(w.reader, fmt.Sprintf(`SELECT greatest(0, count(DISTINCT (locktype, relation, objid)) - %d) FROM pg_locks WHERE pid IS NULL`,
			change.SchemaChangeLocks(w.pending[0].Schema)+ofAnyBatch), "0")
		w.publish()
	}
}

func TestAChangeToATypeKeepsNoLockForEachFileThatWasSetAside(t *testing.T) {
	w := startLargeTwins(t)
	const holders = `SELECT count(*) FROM pg_class WHERE relname ~ '^set_aside_\d+$'`
	d := w.replicates(`CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE t (m mood, note text); INSERT INTO t VALUES ('sad')`)
	for range 90 {
		w.exec(w.app, `TRUNCATE t; INSERT INTO t VALUES ('sad')`)
	}
	w.replicates()
	read := fmt.Sprintf(`SELECT r->>'m' FROM tidemark.rows_at('s.t', %d) r`, d)
	w.expect(w.reader, read, "sad")

	w.exec(w.app, `ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'`)
	w.read()
	pgtest.Must(t, w.prepare())
	w.expect(w.reader, `SELECT count(DISTINCT (locktype, relation, objid)) < 90 FROM pg_locks WHERE pid IS NULL`, "true")
	other := w.standby.Connect(pgserver.Superuser)
	w.exec(other, `SET tidemark.internal = on; SET lock_timeout = 50`, `SELECT tidemark.prune_discarded_tables()`)
	w.fails(other, `SELECT tidemark.images(min(id)) FROM tidemark.set_aside_tables`, "55P03")
	w.publish()
	w.expect(w.reader, read, "sad")

	w.replicates(`DROP TYPE mood CASCADE`)
	w.expect(w.reader, `SELECT count(*) FROM pg_attribute WHERE NOT attisdropped AND atttypid NOT IN (SELECT oid FROM pg_type)`, "0")
	w.exec(w.applier, `VACUUM (FULL, ANALYZE) `+w.text(w.reader, `SELECT min(oid)::regclass::text FROM pg_class WHERE relname ~ '^set_aside_\d+$'`))
	w.exec(w.applier, `VACUUM ANALYZE`, `SELECT tidemark.prune_discarded_tables()`)
	w.expect(w.reader, holders+` AND oid NOT IN (SELECT relid FROM tidemark.set_aside_tables)`, "0")
	w.expect(w.reader, read, "sad")
}

func TestAStatementThatSendsALargeTableWarns(t *testing.T) {
	w := startSchemaTwins(t)
	warnings := 0
	settings := w.app.Config()
	settings.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		if n.Severity == "WARNING" {
			warnings++
		}
	}
	conn, err := pgx.ConnectConfig(t.Context(), settings)
	pgtest.Must(t, err)
	defer conn.Close(t.Context())
	for _, c := range []struct {
		sql      string
		warnings int
	}{
		{`SET tidemark.small_table_size = '16kB'; CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE t AS SELECT generate_series(1, 2000) i, 'sad'::mood`, 0},
		{`CREATE TABLE small AS SELECT 1 i; ALTER TABLE small ADD r float8 DEFAULT random(); ALTER TABLE t ADD fee int DEFAULT 0`, 0},
		{`ALTER TABLE t ADD r float8 DEFAULT random()`, 1},
		{`ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'`, 1},
		{`TRUNCATE t`, 0},
	} {
		warnings = 0
		if w.exec(conn, c.sql); warnings != c.warnings {
			t.Errorf("%s gave %d warnings", c.sql, warnings)
		}
	}
}
