package extension_test

import (
	"fmt"
	"testing"
)

func TestBirthValuesLogNoRows(t *testing.T) {
	w := startLargeTwins(t)
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF t FOR VALUES IN (1); CREATE TABLE rest PARTITION OF t DEFAULT;
		INSERT INTO t SELECT generate_series(1, 4); CREATE DOMAIN stamp timestamptz DEFAULT now(); CREATE TYPE mood AS ENUM ('ok');
		CREATE FUNCTION toss(int) RETURNS bool RETURN random() < 0.5; CREATE OPERATOR ## (RIGHTARG = int, FUNCTION = toss)`,
		`SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata'; SET extra_float_digits = -3; SET IntervalStyle = sql_standard; SET app.secret = 'x'`)
	for i, c := range []struct {
		column string
		rows   int
	}{
		{`bigint DEFAULT txid_current()`, 0}, {`timestamptz DEFAULT now()`, 0}, {`stamp`, 0}, {`mood DEFAULT 'ok'`, 0}, {`text DEFAULT ''`, 0},
		{`float8 DEFAULT pi()`, 0}, {`char(5) DEFAULT 'it''s'`, 0}, {`bit(3) DEFAULT '101'`, 0}, {`interval DEFAULT '-1 day +2 hours'`, 0},
		{`int DEFAULT nullif(inet_server_port(), inet_server_port())`, 0}, {`int DEFAULT inet_server_port() CHECK (true), ADD plain int`, 0},
		{`text DEFAULT repeat('x', 513)`, 4}, {`float8 DEFAULT random()`, 4}, {`bool DEFAULT ## 0`, 4},
		{`text DEFAULT current_setting('app.secret')`, 4}, {`regclass DEFAULT 'pg_class'`, 4},
	} {
		w.logs(fmt.Sprintf(`ALTER TABLE t ADD c%d %s`, i, c.column), 1, c.rows)
		w.exec(w.app, fmt.Sprintf(`UPDATE t SET c%d = NULL WHERE id <= 2; UPDATE t SET c%[1]d = (SELECT c%[1]d FROM t WHERE id = 3) WHERE id = 2`, i))
		w.ship()
		if i == 3 { // it clears attmissingval, on each side for another partition
			w.exec(w.applier, `VACUUM FULL s.one`)
			w.exec(w.admin, `VACUUM FULL s.rest`)
		}
		if i == 10 {
			w.compare()
		}
	}
	w.replicates(`ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'`, `ALTER TABLE t ALTER c4 TYPE int USING 1, ALTER c4 DROP DEFAULT, DROP c0`, `DELETE FROM t WHERE id IN (1, 3)`)
}

func TestBirthValuesAreNullBeforeTheirColumn(t *testing.T) {
	w := startLargeTwins(t)
	before := w.replicates(`CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)`)
	between := w.replicates(`ALTER TABLE t ADD fee varchar(3) DEFAULT 7; UPDATE t SET fee = NULL WHERE id = 1`)
	for _, sql := range []string{`DELETE FROM t WHERE id = 2; UPDATE t SET fee = 7 WHERE id = 1`, `TRUNCATE t`} {
		w.replicates(sql)
		for _, call := range []string{`tidemark.at(NULL::s.t, %d)`, `tidemark.at(NULL::s.t, %d + (0 * random())::int)`} { // the second is not planned as a scan
			w.expect(w.reader, fmt.Sprintf(`SELECT string_agg(r::text, '' ORDER BY id) FROM `+call+` r`, before), "(1,)(2,)(3,)")
			w.expect(w.reader, fmt.Sprintf(`SELECT count(*) FROM `+call+` WHERE fee = '7'`, before), "0")
			w.expect(w.reader, fmt.Sprintf(`SELECT string_agg(r::text, '' ORDER BY id) FROM `+call+` r`, between), "(1,)(2,7)(3,7)")
		}
		w.expect(w.reader, fmt.Sprintf(`SELECT sum((r->>'fee')::int) FROM tidemark.rows_at('s.t', %d) r`, between), "14")
	}
}

func TestATableWithLongBirthValuesCanStillGrowWide(t *testing.T) {
	w := startLargeTwins(t)
	const incompressible = `SELECT left(string_agg(encode(sha256((%s || '.' || n)::bytea), 'base64'), ''), 500) FROM generate_series(1, 20) n`
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)`)
	for i := range 11 {
		w.exec(w.app, fmt.Sprintf(`ALTER TABLE t ADD b%d text DEFAULT '%s'`, i, w.text(w.app, fmt.Sprintf(incompressible, fmt.Sprint(i)))))
	}
	widen := w.text(w.app, `SELECT string_agg(format('ADD c%s int', n), ', ') FROM generate_series(1, 1000) n`)
	w.exec(w.app, `CREATE TABLE older (LIKE t)`, `ALTER TABLE t `+widen, `INSERT INTO t VALUES (2)`, `ALTER TABLE t ADD last int`)
	w.exec(w.admin, `VACUUM tidemark.tables`) // it keeps the rows that the decoder needs, but not their values out of line
	w.replicates()

	// Format 2 allowed that many birth values.
	w.exec(w.admin, `BEGIN; SET LOCAL tidemark.internal = on; UPDATE tidemark.tables SET births = ARRAY(SELECT (`+fmt.Sprintf(incompressible, "i")+
		`)::bytea FROM generate_series(1, 12) i) WHERE relid = 's.older'::regclass; COMMIT`)
	w.refuses(w.app, `ALTER TABLE older `+widen)
}

func TestFilesThatAreSetAsideOutliveTheDomainOfABirthValue(t *testing.T) {
	w := startLargeTwins(t)
	d := w.replicates(`CREATE DOMAIN fee int; CREATE DOMAIN tags text[]; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)`,
		`ALTER TABLE t ADD fee fee DEFAULT 7, ADD tags tags DEFAULT '{a}'`)
	w.replicates(`TRUNCATE t`, `DROP DOMAIN fee, tags CASCADE`)
	w.expect(w.reader, `SELECT string_agg(attmissingval::text, ' ' ORDER BY attname) FROM pg_attribute WHERE attname IN ('fee', 'tags')`, `{7} {"{a}"}`)
	w.expect(w.reader, fmt.Sprintf(`SELECT (r->>'fee') || (r->>'tags') FROM tidemark.rows_at('s.t', %d) r`, d), "7{a}")
}
