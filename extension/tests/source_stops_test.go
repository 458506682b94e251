package extension_test

import "testing"

// Two times that are on different days in Tokyo can be on the same day for the table's owner.
func TestAnEntryMustNotDependOnTheWritersSettings(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `ALTER ROLE app SET TimeZone = 'UTC'`)
	w.replicates(`CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date';
		CREATE FUNCTION label(timestamptz) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN s.day($1); END';
		CREATE TABLE keyed (at timestamptz); CREATE UNIQUE INDEX ON keyed (day(at));
		CREATE TABLE excluding (at timestamptz, EXCLUDE (label(at) WITH =));
		CREATE TABLE partial (at timestamptz, i int DEFAULT 1); CREATE UNIQUE INDEX ON partial (i) WHERE day(at) = '2027-01-01';
		CREATE TABLE plain (at timestamptz); CREATE INDEX ON plain (day(at));
		CREATE TABLE sparse (at timestamptz); CREATE INDEX ON sparse (at) WHERE day(at) = '2027-01-02'`, `SET TimeZone = 'Asia/Tokyo'`)
	for _, table := range []string{"keyed", "excluding", "partial", "plain", "sparse"} {
		w.replicates(`INSERT INTO ` + table + ` VALUES ('2027-01-01 23:00'), ('2027-01-05 12:00'), (NULL)`)
		w.refuses(w.app, `INSERT INTO `+table+` VALUES ('2027-01-02 01:00')`)
		w.refuses(w.app, `UPDATE `+table+` SET at = '2027-01-02 01:00' WHERE at IS NULL`)
	}
	w.replicates(`ALTER FUNCTION day SET TimeZone = 'Asia/Tokyo'`, `INSERT INTO keyed VALUES ('2027-01-02 01:00')`)
}

func TestTheExtremesOfTimeReplicate(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE TABLE t (id int, span interval, spans interval[], plain timestamp[], zoned timestamptz(0)[]);
		INSERT INTO t SELECT 1, least_span, ARRAY[[least_span, NULL], [interval '1 day 0.5 s', '-9223372036854775808 us']],
			ARRAY[timestamp '294276-12-31 23:59:59.999999'::timestamp(0), NULL, '2027-01-01 10:00:00.25', 'infinity'],
			array_fill(timestamptz '294276-12-31 23:59:59.999999 UTC', '{2}', '{-3}')
		FROM (SELECT interval '-2147483648 months -2147483648 days -9223372036854775808 us') v (least_span);
		INSERT INTO t (id, span) VALUES (2, '-9223372036854775808 us'), (3, '1 day -9223372036854775808 us'), (4, '-9223372036854775807 us')`)
	const all = `SELECT string_agg(t::text, ' ' ORDER BY id) FROM s.t`
	for _, change := range []string{`SELECT`, `UPDATE t SET id = -id`} {
		w.exec(w.app, change)
		w.ship()
		w.expect(w.reader, all, w.text(w.admin, all))
	}
}

// The body is parsed to be inlined, although there is no row and the function is never called.
func TestAnInlinedFunctionMayNotNameAnExcludedSchema(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (i int); CREATE DOMAIN whole AS int; CREATE TABLE of_domain (i whole); CREATE TABLE scratch.local (i int);
		CREATE FUNCTION scratch.twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1'`,
		`CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT scratch.twice($1)'`)
	statements := []string{
		`ALTER TABLE t ADD CHECK (twice(i) > 0)`, `ALTER TABLE t ADD j int GENERATED ALWAYS AS (twice(i)) STORED`,
		`CREATE TABLE u (i int, j int GENERATED ALWAYS AS (twice(i)) STORED)`, `ALTER DOMAIN whole ADD CHECK (twice(VALUE) > 0)`,
		`CREATE TABLE parted (i int) PARTITION BY LIST (twice(i))`,
	}
	for _, sql := range statements {
		w.refuses(w.app, sql)
	}
	w.replicates(`ALTER TABLE scratch.local ADD CHECK (twice(i) > 0)`, `CREATE TABLE scratch.u (i int, j int GENERATED ALWAYS AS (twice(i)) STORED)`)
	w.replicates(`CREATE OR REPLACE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1'`)
	w.replicates(statements...)
}

// PL/pgSQL keeps an expression that it has prepared until the transaction ends.
func TestACheckHasItsSettingsAfterAnEarlierCall(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t AS SELECT 1 c; CREATE DOMAIN whole AS int; CREATE TABLE of_domain AS SELECT 1::whole;
		CREATE FUNCTION ok(int) RETURNS bool STABLE LANGUAGE plpgsql AS $$BEGIN RETURN $1 < current_setting('app.most')::int; END$$`, `SET app.most = 5`)
	w.replicates(`BEGIN; SELECT ok(1); ALTER TABLE t ADD CHECK (ok(c)); COMMIT`)
	w.replicates(`SET app.most = 9; BEGIN; SELECT ok(1); ALTER DOMAIN whole ADD CHECK (ok(VALUE + 6)); COMMIT`)
}
