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

func TestACopyKeepsLaterColumnsOutOfWholeRows(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TABLE t (id int PRIMARY KEY, gone int, goes int, old int); ALTER TABLE t DROP gone; INSERT INTO t VALUES (1, 2, 3);
		CREATE TABLE u (n int, id int); INSERT INTO u VALUES (4, 1); CREATE VIEW grows AS SELECT 5 AS five;
		CREATE TYPE pair AS (a int, b int); CREATE DOMAIN present AS int NOT NULL;
		CREATE FUNCTION visible() RETURNS SETOF t LANGUAGE sql AS 'TABLE public.t';
		CREATE VIEW numbered AS SELECT to_jsonb(x), ROW(1, 2, 3)::t::text FROM visible() WITH ORDINALITY x;
		CREATE VIEW zipped AS SELECT (SELECT to_jsonb(x)) FROM ROWS FROM (visible(), generate_series(7, 7)) x;
		CREATE VIEW joined AS SELECT to_jsonb(j), (SELECT to_jsonb(t) FROM t) AS of_table FROM (t JOIN u USING (id) CROSS JOIN grows) j;
		CREATE VIEW renamed AS SELECT to_jsonb(j) FROM ((t x (id, p, q) JOIN u USING (id)) i (a) LEFT JOIN visible() f (k, l, m) ON true) j (b, c, d, e);
		CREATE VIEW shifted AS SELECT d FROM (visible() f CROSS JOIN grows) j (a, b, c, d);
		CREATE VIEW built AS SELECT ROW(1, 2)::pair;
		CREATE FUNCTION first() RETURNS jsonb RETURN (SELECT to_jsonb(x) FROM visible() WITH ORDINALITY x);
		CREATE POLICY "a ""b" ON t USING ((SELECT x IS NOT NULL FROM visible() WITH ORDINALITY x));
		ALTER TABLE t ADD secret int CHECK (secret > 0), ADD n int UNIQUE, DROP goes;
		UPDATE t SET secret = 7; ALTER TABLE t ALTER secret SET NOT NULL, ALTER secret SET DEFAULT 7;
		ALTER TABLE u ADD late text DEFAULT 'late'; CREATE OR REPLACE VIEW grows AS SELECT 5 AS five, 6 AS six;
		ALTER TYPE pair ADD ATTRIBUTE c present;
		ALTER POLICY "a ""b" ON t WITH CHECK (secret = 7)`)
	w.finish()
	w.mustMeanTheSame(`SELECT v FROM public.numbered v`, `TABLE public.zipped`, `SELECT v FROM public.joined v`, `TABLE public.renamed`,
		`TABLE public.shifted`, `TABLE public.built`, `public.first()`, `SELECT t FROM public.t`, `SELECT (qual, with_check) FROM pg_policies WHERE tablename = 't'`,
		`SELECT array_agg(definition ORDER BY viewname) FROM pg_views WHERE schemaname = 'public' AND viewname <> 'shifted'`)
}

func TestACopyConvertsValuesAsThePrimaryDoes(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TYPE mood AS ENUM ('a'); CREATE TYPE size AS ENUM ('1'); CREATE DOMAIN feeling AS mood;
		CREATE TABLE t (m mood, f feeling, s size); INSERT INTO t VALUES ('a', 'a', '1');
		CREATE TABLE checked (m mood CHECK (m::text = 'a')); INSERT INTO checked VALUES ('a');
		CREATE FUNCTION label(mood) RETURNS text IMMUTABLE RETURN 'other';
		CREATE FUNCTION labels(mood[]) RETURNS text[] IMMUTABLE RETURN ARRAY['others'];
		CREATE FUNCTION old(size) RETURNS text IMMUTABLE RETURN 'old'; CREATE FUNCTION new(size) RETURNS text IMMUTABLE RETURN 'new';
		CREATE FUNCTION short(size) RETURNS varchar IMMUTABLE RETURN 'short';
		CREATE CAST (size AS text) WITH FUNCTION old; CREATE CAST (size AS varchar) WITH FUNCTION short; CREATE CAST (size AS int) WITH INOUT;
		CREATE VIEW plain AS SELECT m::text FROM t; CREATE VIEW domained AS SELECT f::text FROM t;
		CREATE VIEW nested AS SELECT (SELECT m FROM t)::text; CREATE VIEW listed AS SELECT ARRAY(SELECT m FROM t)::text[];
		CREATE VIEW changed AS SELECT s::text AS replaced, s::varchar AS dropped, s::int AS number FROM t;
		CREATE CAST (mood AS text) WITH FUNCTION label; CREATE CAST (mood[] AS text[]) WITH FUNCTION labels;
		DROP CAST (size AS text); DROP CAST (size AS varchar); DROP CAST (size AS int); CREATE CAST (size AS text) WITH FUNCTION new;
		CREATE VIEW later AS SELECT m::text FROM t; CREATE DOMAIN dumped_first AS mood CHECK (VALUE::text = 'other')`)
	w.finish()
	w.mustMeanTheSame(`TABLE public.plain`, `TABLE public.domained`, `TABLE public.nested`, `TABLE public.listed`, `SELECT v FROM public.changed v`,
		`TABLE public.later`, `'a'::public.dumped_first`,
		`SELECT array_agg(c ORDER BY c) FROM pg_cast, concat(castsource::regtype, casttarget::regtype, castfunc::regproc, castcontext) c`)
}

func TestACopyGivesEachCheckAndDefaultTheCastOfItsDay(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app`, `SET ROLE app;
		CREATE TYPE state AS ENUM ('new', 'void'); CREATE TYPE pair AS (s state);
		CREATE FUNCTION label(state) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN ''other''; END';
		CREATE TABLE t (s state CONSTRAINT "an ""old"" one" CHECK (s::text <> 'void'), "a, b" text COLLATE "C" DEFAULT 'new'::state::text NOT NULL);
		CREATE TABLE heir (CONSTRAINT "an ""old"" one" CHECK (s::text <> 'void'), CHECK (s::text <> 'own') NO INHERIT) INHERITS (t);
		CREATE TABLE parted (s state CHECK (s::text = 'new')) PARTITION BY LIST (s); CREATE TABLE part PARTITION OF parted DEFAULT;
		CREATE TABLE typed OF pair (CHECK (s::text = 'new'));
		CREATE DOMAIN live AS state CHECK (VALUE::text <> 'void');
		INSERT INTO t VALUES ('new'); INSERT INTO heir VALUES ('new'); INSERT INTO parted VALUES ('new');
		CREATE CAST (state AS text) WITH FUNCTION label;
		ALTER TABLE t ADD label text GENERATED ALWAYS AS (s::text) STORED, ADD late text DEFAULT 'new'::state::text;
		ALTER TABLE parted ADD CHECK (s::text = 'other'); ALTER TABLE typed ADD CHECK (s::text = 'other');
		ALTER DOMAIN live ADD CHECK (VALUE::text = label('new'));
		CREATE CAST (state AS varchar) WITH FUNCTION label; CREATE TABLE undone (s state CHECK (s::varchar = 'other')); DROP CAST (state AS varchar);
		ALTER TABLE undone ADD CHECK (s::varchar = 'new')`)
	w.finish()
	w.mustMeanTheSame(`'new'::public.live`)
	w.mustBeEqual()
}

func TestACopyKeepsTheCastInTheDefaultOfASecondParent(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app`, `SET ROLE app;
		CREATE TYPE state AS ENUM ('new'); CREATE TABLE a (t text DEFAULT 'new'::state::text);
		CREATE TABLE b (LIKE a INCLUDING DEFAULTS); CREATE TABLE c (LIKE a INCLUDING DEFAULTS); CREATE TABLE d (t text DEFAULT 'plain');
		CREATE TABLE child (t text DEFAULT 'new'::state::text, u text DEFAULT 'new'::state::text) INHERITS (a, b, d);
		CREATE TABLE bare () INHERITS (a, c);
		CREATE FUNCTION label(state) RETURNS text IMMUTABLE RETURN 'other'; CREATE CAST (state AS text) WITH FUNCTION label`)
	w.finish()
	w.mustMeanTheSame(`SELECT array_agg((adrelid::regclass, adnum, pg_get_expr(adbin, adrelid), adbin::text LIKE '%COERCEVIAIO%')::text ORDER BY relname, adnum)
		FROM pg_attrdef JOIN pg_class c ON c.oid = adrelid WHERE relnamespace = 'public'::regnamespace`)
}

func TestACopyIsNotConfusedByALaterImplicitCast(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TYPE state AS ENUM ('new'); CREATE DOMAIN stage AS state;
		CREATE TABLE t (s state CHECK ('is ' || s = 'is new'), d stage, n int); INSERT INTO t VALUES ('new', 'new', 1);
		CREATE VIEW v AS SELECT 'is ' || s AS joined, s::text AS converted FROM t; CREATE VIEW domained AS SELECT d || '!'::text FROM t;
		CREATE VIEW counted AS SELECT 'number ' || n FROM t;
		CREATE FUNCTION label(state) RETURNS text IMMUTABLE RETURN 'other';
		CREATE CAST (state AS text) WITH FUNCTION label AS IMPLICIT; CREATE CAST (int AS text) WITH INOUT AS IMPLICIT;
		CREATE FUNCTION size(anyelement) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN length($1); END';
		CREATE INDEX needs_the_cast ON t (size(s)); ALTER TABLE t ADD CHECK (length(s) = 5)`)
	w.finish()
	w.mustMeanTheSame(`SELECT v FROM public.v`, `TABLE public.domained`, `TABLE public.counted`,
		`SELECT array_agg(c ORDER BY c) FROM pg_cast, concat(castsource::regtype, casttarget::regtype, castfunc::regproc, castcontext) c`)
}

func TestACopyKeepsTheNamesOfTheFieldsOfWholeRows(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TABLE t AS SELECT 1 AS id, 10 AS net, 2 AS tax; CREATE TABLE u AS SELECT 1 AS id, 0 AS gone, 2 AS old, 3 AS net;
		CREATE FUNCTION visible() RETURNS SETOF u LANGUAGE sql AS 'TABLE public.u';
		CREATE VIEW renamed AS SELECT row_to_json(j) FROM (t JOIN u USING (id)) j;
		CREATE VIEW numbered AS SELECT row_to_json(x) FROM visible() WITH ORDINALITY x;
		CREATE VIEW twice AS WITH c AS (SELECT 1 AS a, 2 AS a) SELECT row_to_json(r) AS r, (SELECT row_to_json(r) FROM (SELECT 3 AS b, 4 AS b) r) AS inside,
			row_to_json(c) AS c FROM (SELECT sum(net), sum(tax) FROM t) r, c;
		CREATE VIEW merged AS SELECT row_to_json(r) FROM t FULL JOIN u USING (id), LATERAL (SELECT u.id) r;
		CREATE VIEW shared AS SELECT row_to_json(ROW(7, row_to_json(j))) FROM t JOIN u USING (id) AS j;
		CREATE VIEW odd AS SELECT row_to_json("1 :colnames (é") FROM (SELECT 1 AS "a ""\)} é", 2 AS "a ""\)} é", 3 AS "<>") "1 :colnames (é";
		CREATE VIEW plain AS SELECT row_to_json(r) FROM (SELECT id, net FROM t) r; CREATE VIEW empty AS SELECT row_to_json(r) FROM (SELECT) r;
		CREATE MATERIALIZED VIEW kept AS SELECT row_to_json(r) FROM (SELECT 1 AS a, 2 AS a) r WITH NO DATA; CREATE TABLE log (j json);
		CREATE RULE logged AS ON DELETE TO u DO INSERT INTO log SELECT row_to_json(r) FROM (SELECT 1 AS a, 2 AS a) r;
		CREATE FUNCTION sums(t, int[]) RETURNS json RETURN (SELECT row_to_json(r) FROM (SELECT 1 AS a, 2 AS a) r);
		CREATE POLICY own ON t USING ((SELECT to_jsonb(j) ? 'old' FROM (u CROSS JOIN (SELECT) s) j))
			WITH CHECK ((SELECT to_jsonb(j) ? 'old' FROM (u CROSS JOIN (SELECT) s) j));
		CREATE ROLE app; GRANT SELECT ON t, u TO app; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
		CREATE FUNCTION allowed() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM public.t'; ALTER FUNCTION allowed OWNER TO app;
		ALTER TABLE u RENAME old TO new; ALTER TABLE u DROP gone, ADD late int`)
	w.finish()
	w.mustMeanTheSame(`TABLE public.renamed`, `TABLE public.numbered`, `SELECT v FROM public.twice v`, `TABLE public.merged`, `TABLE public.shared`,
		`TABLE public.odd`, `TABLE public.plain`, `public.sums(NULL, NULL)`, `public.allowed()`, `SELECT count(*) FROM pg_cast`,
		`SELECT count(*) FROM pg_rewrite WHERE ev_action::text ~ ':colnames [(]"a" "a"[)]. :rtekind'`,
		`SELECT array_agg(definition ORDER BY viewname) FROM pg_views WHERE schemaname = 'public'`)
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
