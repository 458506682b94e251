package initcopy_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// mustMeanTheSame compares the twins by what they do, since two dumps would have the same flaw.
func (w *twins) mustMeanTheSame(queries ...string) {
	w.t.Helper()
	primary := w.primary.Connect(pgserver.Superuser)
	_, err := primary.Exec(w.t.Context(), `SET tidemark.internal = on; SET search_path = pg_catalog`)
	pgtest.Must(w.t, err)
	const uses = `
		SELECT array_agg(DISTINCT pg_describe_object(classid, objid, objsubid) || ' uses ' || pg_describe_object(refclassid, refobjid, 0))
		FROM pg_depend, pg_identify_object(refclassid, refobjid, 0) used
		WHERE refclassid IN ('pg_operator'::regclass, 'pg_proc'::regclass) AND used.schema <> 'tidemark'`
	for _, query := range append(queries, uses) {
		var want string
		query = `coalesce((` + query + `)::text, 'null')`
		pgtest.Must(w.t, primary.QueryRow(w.t.Context(), `SELECT `+query).Scan(&want))
		if got := w.ask(query); got != want {
			w.t.Errorf("%s\ngives %.300s on the copy, and %.300s on the primary", query, got, want)
		}
	}
}

func TestACopyKeepsOperatorsThatADumpCannotName(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; CREATE SCHEMA "Odd one"; GRANT USAGE ON SCHEMA "Odd one" TO app;
		CREATE EXTENSION citext; CREATE EXTENSION ltree SCHEMA "Odd one"`, `SET ROLE app; SET search_path = public, "Odd one";
		CREATE FUNCTION letter() RETURNS citext IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN ''A''; END';
		CREATE DOMAIN login AS citext CHECK (VALUE IS DISTINCT FROM 'root') DEFAULT NULLIF('x'::citext, 'X');
		CREATE TABLE u (id int, a citext, b citext DEFAULT NULLIF('x'::citext, 'X'), path ltree CHECK (path IS DISTINCT FROM 'top'),
			other citext GENERATED ALWAYS AS (NULLIF(a, letter())) STORED, EXCLUDE (id WITH =) WHERE (a IS DISTINCT FROM b));
		CREATE TABLE heir (own int) INHERITS (u); ALTER TABLE u ADD late int;
		CREATE TABLE parted (a citext, b citext) PARTITION BY LIST ((a IS DISTINCT FROM b));
		CREATE TABLE same PARTITION OF parted FOR VALUES IN (false);
		INSERT INTO u VALUES (1, 'a', 'A'), (1, 'A', 'a'); INSERT INTO parted VALUES ('a', 'A');
		ALTER TABLE u ADD CHECK (a IS NOT DISTINCT FROM b) NOT VALID;
		CREATE UNIQUE INDEX ON u (NULLIF(a, b)); CREATE INDEX ON u (NULLIF(path, 'top')); CREATE INDEX ON u (b) WHERE a IS DISTINCT FROM b;
		CREATE INDEX ON parted (NULLIF(a, b));
		CREATE STATISTICS counted ON (NULLIF(a, b)) FROM u;
		CREATE VIEW forms AS SELECT a IS DISTINCT FROM b AS differs, a = b AS plain, a::text IS DISTINCT FROM b::text AS as_text,
			CASE a WHEN b THEN 1 END AS chosen, (a, id) > (b, 1) AS first, (id, a) < (1, b) AS second, (id, a) IN (SELECT 1, 'A'::citext) AS among,
			'OPERATOR(public.=)' AS literal FROM u;
		CREATE VIEW joined AS SELECT count(*) FROM u JOIN u v USING (id, a);
		CREATE MATERIALIZED VIEW kept AS SELECT NULLIF(a, b) FROM u WITH NO DATA;
		CREATE FUNCTION differ(a citext, b citext) RETURNS boolean RETURN a IS DISTINCT FROM b;
		CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER moved BEFORE UPDATE ON u FOR EACH ROW WHEN (OLD.path IS DISTINCT FROM NEW.path) EXECUTE FUNCTION pass();
		CREATE POLICY own ON u USING (a IS NOT DISTINCT FROM b);
		CREATE RULE never AS ON DELETE TO heir WHERE OLD.a IS DISTINCT FROM OLD.b DO INSTEAD NOTHING`)
	w.finish()
	w.mustMeanTheSame(`SELECT array_agg(f ORDER BY f) FROM public.forms f`, `TABLE public.joined`, `public.differ('a', 'A')`)
}

func TestACopyCallsTheFunctionsThatThePrimaryCalls(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE FUNCTION fee() RETURNS int RETURN 5;
		CREATE FUNCTION kind(anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'any'$$;
		CREATE FUNCTION size(text) RETURNS int IMMUTABLE RETURN length($1);
		CREATE FUNCTION size(anyelement) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.size($1::text)';
		CREATE TABLE one (cents int DEFAULT fee()); CREATE TABLE two (cents int DEFAULT fee()); INSERT INTO one DEFAULT VALUES;
		CREATE INDEX ON one (size(cents));
		CREATE VIEW v AS SELECT fee(); CREATE VIEW kinds AS SELECT kind(1);
		CREATE FUNCTION fee(factor int DEFAULT 1) RETURNS int RETURN 7 * factor;
		CREATE FUNCTION kind(int) RETURNS text RETURN 'int';
		CREATE FUNCTION kind(kinds) RETURNS text RETURN 'comes later in a dump';
		ALTER TABLE two ADD more int DEFAULT fee(2)`)
	w.finish()
	w.mustMeanTheSame(`TABLE public.v`, `TABLE public.kinds`, `SELECT sum(pronargdefaults) FROM pg_proc WHERE proname = 'fee'`)
}

func TestACopyKeepsTheColumnsOfAFunctionWhoseResultHasGrown(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TABLE payments (id int, gone int, cents int); ALTER TABLE payments DROP gone; INSERT INTO payments VALUES (1, 5);
		CREATE FUNCTION visible() RETURNS SETOF payments LANGUAGE sql AS 'TABLE public.payments';
		CREATE VIEW clashing AS SELECT p.fee, (SELECT fee FROM visible() p (id, fee)) AS again FROM visible() p (id, fee);
		CREATE VIEW numbered AS SELECT * FROM visible() WITH ORDINALITY "a ""b" (id, "1 (x)", n);
		CREATE VIEW zipped AS SELECT * FROM ROWS FROM (visible(), generate_series(7, 7)) ":p";
		CREATE FUNCTION first_fee() RETURNS int RETURN (SELECT fee FROM visible() p (id, fee));
		ALTER TABLE payments ADD fee int DEFAULT 99, ADD dropped int, ADD tax int DEFAULT 98; ALTER TABLE payments DROP dropped`)
	w.finish()
	w.mustMeanTheSame(`SELECT v FROM public.clashing v`, `SELECT v FROM public.numbered v`, `SELECT v FROM public.zipped v`, `public.first_fee()`)
}

func TestACopyKeepsTheSearchPathThatAFunctionTookFromItsSession(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE SCHEMA billing; CREATE SCHEMA "Billing"; CREATE SCHEMA "it's, ""Odd""";
		SELECT set_config('search_path', 'Billing , "it''s, ""Odd""",$user,public', false);
		CREATE FUNCTION public.mixed() RETURNS text LANGUAGE sql SET search_path FROM CURRENT SET work_mem = '1MB' AS 'SELECT current_schemas(false)::text';
		SELECT set_config('search_path', '', false);
		CREATE FUNCTION public.empty() RETURNS text LANGUAGE sql SET search_path FROM CURRENT AS 'SELECT current_schemas(false)::text'`)
	w.finish()
	w.mustMeanTheSame(`public.mixed()`, `public.empty()`)
}

func TestACopyTellsTablesApartWhoseNamesJoinAlike(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE SCHEMA eu; CREATE SCHEMA "eu.retail"; CREATE TABLE fees (id int);
		CREATE TABLE "eu.retail".fees (cents int) INHERITS (fees); CREATE TABLE eu."retail.fees" (cents int) INHERITS (fees);
		CREATE TABLE U&"line\000abreak" (cents int) INHERITS (fees); CREATE TABLE "line break" (other int) INHERITS (fees);
		ALTER TABLE fees ADD tax int`)
	w.finish()
	w.mustHaveTheSameCatalog()
}

// The constraint has a name from PostgreSQL 18 on.
func TestACopyTakesANotNullWhoseNameNeedsQuotes(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE parent ("A note" text NOT NULL); CREATE TABLE child () INHERITS (parent); ALTER TABLE child ALTER "A note" SET NOT NULL`)
	w.finish()
	w.mustHaveTheSameCatalog()
}
