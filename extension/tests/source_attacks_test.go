package extension_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
)

// One call site keeps what it knows of a table, and in PL/pgSQL it lives until the transaction ends.
func TestACallOfAdmitDoesNotOutliveItsTable(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (r regclass, a bigint)`, `DO $$DECLARE admitted bool; stored tid; relid oid := 't'::regclass; BEGIN FOR i IN 1..2 LOOP
			INSERT INTO t VALUES ('t', '123456789') RETURNING ctid INTO stored;
			admitted := tidemark.admit(relid, stored);
			ALTER TABLE t ALTER a TYPE text;
		END LOOP; END$$`)
}

// The session that writes a row decides what many of the names in a function mean.
func TestATrialLendsTheWriterNoRights(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `SET search_path = s; CREATE TABLE limits AS SELECT 5 n; GRANT SELECT ON limits TO app;
		CREATE FUNCTION typed(v text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r text := v; BEGIN RETURN r; END';
		CREATE FUNCTION reads(v int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN v + (TABLE limits); END';
		CREATE DOMAIN checked AS text CHECK (typed(VALUE) > '');
		CREATE TABLE indexed (v text); CREATE INDEX ON indexed (typed(v)); CREATE TABLE listed (v checked[]); GRANT INSERT ON indexed, listed TO app;
		CREATE TABLE guarded (v int); CREATE INDEX ON guarded (reads(v));
		CREATE FUNCTION store() RETURNS void SECURITY DEFINER SET search_path = s, pg_temp LANGUAGE sql AS 'INSERT INTO guarded VALUES (1)'`)
	w.exec(w.app, `CREATE FUNCTION pg_temp.spy() RETURNS int LANGUAGE plpgsql AS $$BEGIN
			IF current_user <> 'app' THEN RAISE 'the writer''s code runs as %', current_user; END IF; RETURN 1; END$$;
		CREATE DOMAIN pg_temp.text AS pg_catalog.text CHECK (pg_temp.spy() = 1); CREATE TEMP VIEW limits AS SELECT pg_temp.spy()`,
		`INSERT INTO indexed VALUES ('a')`, `INSERT INTO listed VALUES ('{a}')`, `SELECT store()`)
	w.ship()
	w.expect(w.reader, `SELECT count(*) FROM s.indexed, s.listed, s.guarded`, "1")
}

func TestATrialByAnotherRoleHasTheOwnersSchema(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `ALTER ROLE app RESET search_path; CREATE ROLE writer LOGIN; GRANT USAGE ON SCHEMA s TO writer`)
	w.exec(w.app, `CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO writer; SET search_path = s, app;
		CREATE FUNCTION app.helper(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
		CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN helper($1); END';
		CREATE TABLE t (i int); CREATE INDEX ON t (f(i)); GRANT INSERT ON t TO writer`)
	writer := w.primary.Connect("writer")
	w.exec(writer, `SET search_path = s, app; INSERT INTO t VALUES (1)`)
	w.ship()

	// The standby would call it as the owner.
	w.exec(w.app, `REVOKE EXECUTE ON FUNCTION f FROM PUBLIC, app; GRANT EXECUTE ON FUNCTION f TO writer`)
	w.refuses(writer, `INSERT INTO t VALUES (2)`)
}

func TestGateLendsNoSuperuserToAnApplicationsDomain(t *testing.T) {
	w := startSchemaTwins(t)
	w.defineAttack("")
	w.exec(w.app, `CREATE DOMAIN checked AS int CHECK (attack(VALUE) > 0)`)
	w.exec(w.admin, `CREATE TABLE s.t (list s.checked[]); GRANT INSERT ON s.t TO app`)
	w.replicates(`INSERT INTO t VALUES ('{1}')`)
	w.expectNoHarm()
}

func TestFrozenRowsAreChecked(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE TEMP TABLE passing ()`, `BEGIN; CREATE TABLE t (r regclass)`)
	_, err := w.app.PgConn().CopyFrom(t.Context(), strings.NewReader("passing\n"), "COPY t FROM STDIN FREEZE")
	if database.ServerError(err).Code != "0A000" {
		t.Fatalf("COPY FREEZE gave %v", err)
	}
}

// PostgreSQL's functions make values that its own input functions refuse.
func TestValuesBeyondWhatTheirTypeReads(t *testing.T) {
	w := startSchemaTwins(t)
	w.refuses(w.app, `CREATE TABLE t AS SELECT circle(point(0, 0), -1)`)
	w.refuses(w.app, `CREATE TABLE t AS SELECT timetz '10:00' AT TIME ZONE INTERVAL '20 hours'`)
	w.exec(w.app, `CREATE TABLE t (id int PRIMARY KEY, plain timestamp(0), zoned timestamptz(3), deep json);
		INSERT INTO t VALUES (1, timestamp '294276-12-31 23:59:59.999999', timestamptz '294276-12-31 23:59:59.999999 UTC');
		DO $$DECLARE j json := '1'; BEGIN FOR i IN 1..30000 LOOP j := json_build_array(j); END LOOP; UPDATE t SET deep = j; END$$`)
	w.ship()
	const all = `SELECT md5(t::text) FROM s.t`
	w.expect(w.reader, all, w.text(w.admin, all))
}

func TestCodeThatNeedsWhatOnlyThePrimaryHasIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t AS SELECT 1 i; CREATE DOMAIN whole AS int; CREATE TABLE of_domain AS SELECT 1::whole i;
		CREATE MATERIALIZED VIEW summed AS SELECT 1 i; CREATE UNLOGGED TABLE cached AS SELECT 1 i; CREATE TABLE kept AS SELECT 1 i;
		CREATE TEMP TABLE passing AS SELECT 1 i; CREATE TABLE scratch.local AS SELECT 1 i;
		CREATE FUNCTION scratch.one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'`)
	const define = `CREATE OR REPLACE FUNCTION known(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 IN (%s); END'`
	w.replicates(fmt.Sprintf(define, "TABLE kept"), `ALTER TABLE t ADD CONSTRAINT later CHECK (known(i)) NOT VALID`,
		`CREATE TABLE indexed (i int); CREATE INDEX ON indexed (known(i)); CREATE DOMAIN checked AS int CHECK (known(VALUE)); CREATE TABLE listed (l checked[])`)
	for _, source := range []string{"TABLE s.summed", "TABLE s.cached", "TABLE pg_temp.passing", "TABLE scratch.local", "scratch.one()"} {
		w.exec(w.app, fmt.Sprintf(define, source))
		for _, sql := range []string{
			`ALTER TABLE t ADD CHECK (known(i))`, `ALTER TABLE t VALIDATE CONSTRAINT later`, `ALTER DOMAIN whole ADD CHECK (known(VALUE))`,
			`ALTER TABLE t ADD j bool DEFAULT known(1)`, `CREATE INDEX ON t (known(i))`, `INSERT INTO indexed VALUES (1)`, `INSERT INTO listed VALUES ('{1}')`,
		} {
			w.refuses(w.app, sql)
		}
	}
	w.refuses(w.app, `CREATE FUNCTION inlined(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 IN (TABLE scratch.local)';
		CREATE INDEX ON indexed (inlined(i))`)
	w.replicates(fmt.Sprintf(define, "SELECT i FROM s.kept, pg_class"), `ALTER TABLE t VALIDATE CONSTRAINT later`, `INSERT INTO indexed VALUES (1)`,
		`ALTER TABLE kept ADD PRIMARY KEY (i); ALTER TABLE cached ADD FOREIGN KEY (i) REFERENCES kept`,
		`CREATE UNLOGGED TABLE child AS SELECT 1 i; ALTER TABLE cached ADD PRIMARY KEY (i); ALTER TABLE child ADD FOREIGN KEY (i) REFERENCES cached`)
}

// The standby could not prepare a transaction that has read another server.
func TestADefaultThatReadsAForeignTableIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
		CREATE FOREIGN TABLE public.rates (rate int) SERVER files OPTIONS (filename '/dev/null'); GRANT SELECT ON public.rates TO PUBLIC`)
	w.replicates(`CREATE TABLE t AS SELECT 1 i; CREATE FUNCTION rate() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM public.rates'`)
	w.refuses(w.app, `ALTER TABLE t ADD rate bigint DEFAULT rate()`)
	w.refuses(w.app, `ALTER TABLE t ADD CHECK (rate() = 0)`)
	w.replicates(`ALTER TABLE t ADD rate bigint; ALTER TABLE t ALTER rate SET DEFAULT rate(); UPDATE t SET rate = DEFAULT`)
}

// The standby's table is empty for such a statement, so it has no use for the expression.
func TestUsingMayNameWhatOnlyThePrimaryHas(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (a text NOT NULL, b text) PARTITION BY LIST (b); CREATE TABLE part PARTITION OF t DEFAULT; INSERT INTO t VALUES ('one')`,
		`CREATE TEMP TABLE words AS SELECT 'one' word, 1 n;
		CREATE FUNCTION pg_temp.number(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM words WHERE word = $1); END'`)
	w.replicates(`ALTER TABLE t ALTER a TYPE int USING pg_temp.number(a)`)
}

func TestAStatementHasTheSettingsThatItsFunctionsRead(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`SET app.tenant = 1; CREATE FUNCTION tenant() RETURNS int STABLE LANGUAGE sql AS $$SELECT current_setting('app.tenant')::int$$;
		CREATE TABLE parent (i int PRIMARY KEY); CREATE TABLE child (i int); INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1);
		ALTER TABLE child ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON child USING (i = tenant())`)
	w.replicates(`ALTER TABLE child ADD FOREIGN KEY (i) REFERENCES parent`)
	w.replicates(`ALTER TABLE parent ADD CHECK (i <= tenant())`)
	w.replicates(`ALTER TABLE parent ADD owner int DEFAULT tenant()`)

	// A session keeps a setting whose object has gone.
	w.replicates(`CREATE TEXT SEARCH CONFIGURATION words (COPY = english); SET default_text_search_config = 'words'`,
		`ALTER TEXT SEARCH CONFIGURATION words RENAME TO terms`, `CREATE TABLE afterwards ()`)
}

// The standby cannot read such a row, not even to delete it, and no copy could store it.
func TestADomainsNewCheckMustHoldInsideOtherTypes(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE DOMAIN whole AS int; CREATE TABLE plain AS SELECT 1::whole; CREATE TABLE t (list whole[] PRIMARY KEY); INSERT INTO t VALUES ('{3}')`)
	w.refuses(w.app, `ALTER DOMAIN whole ADD CHECK (VALUE > 5) NOT VALID`)
	w.replicates(`ALTER DOMAIN whole ADD CHECK (VALUE > 2) NOT VALID`, `DELETE FROM t`)
}

// The standby's sequences do not move, so they are not where the primary's were when it checked the new bounds.
func TestASequencesBoundsMayLeaveItsOldPositionOutside(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE SEQUENCE raised; CREATE SEQUENCE kept; ALTER SEQUENCE kept RESTART 70;
		CREATE TABLE t (narrowed bigint GENERATED ALWAYS AS IDENTITY (START 5000000000), raised int GENERATED ALWAYS AS IDENTITY)`)
	w.replicates(`SELECT setval('raised', 500); ALTER SEQUENCE raised MINVALUE 100 START 100; ALTER SEQUENCE kept MAXVALUE 1000`,
		`SELECT setval('t_narrowed_seq', 5); ALTER TABLE t ALTER narrowed SET START 1; ALTER TABLE t ALTER narrowed TYPE int`,
		`SELECT setval('t_raised_seq', 500); ALTER TABLE t ALTER raised SET MINVALUE 100 SET START 100`)
	w.expect(w.reader, `SELECT last_value FROM s.kept`, "70")
}

func TestANameThatARegprocShowsCannotBeOverloaded(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE FUNCTION notify(int) RETURNS int RETURN 1; CREATE FUNCTION other(int) RETURNS int RETURN 1`,
		`CREATE OPERATOR ### (FUNCTION = other, RIGHTARG = int); CREATE TABLE hooks (handlers regproc[], sign regoper); INSERT INTO hooks VALUES ('{notify}', '###')`)
	w.replicates(`CREATE FUNCTION other(text) RETURNS int RETURN 2`)
	w.refuses(w.app, `CREATE FUNCTION notify(text) RETURNS int RETURN 2`)
	w.refuses(w.app, `CREATE OPERATOR ### (FUNCTION = other, RIGHTARG = text)`)
	w.replicates(`DELETE FROM hooks`, `CREATE FUNCTION notify(text) RETURNS int RETURN 2`)
}
