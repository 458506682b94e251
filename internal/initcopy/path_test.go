package initcopy_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestACopyTakesFunctionsThatNameOthersWithoutASchema(t *testing.T) {
	t.Parallel()
	indexed := "plain"
	if pgtest.Major(t) >= 17 {
		indexed = "folded" // PostgreSQL would inline the other without a search path, and fail
	}
	for _, owner := range []string{"app", "postgres"} {
		t.Run(owner, func(t *testing.T) {
			w := startTwins(t, `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; CREATE EXTENSION unaccent`, `SET ROLE `+owner+`;
				CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(unaccent($1))';
				CREATE FUNCTION folded(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower(unaccent($1)); END';
				CREATE TABLE generated (name text, key text GENERATED ALWAYS AS (plain(name)) STORED, other text GENERATED ALWAYS AS (name || folded('É')) STORED);
				CREATE TABLE excluding (name text, EXCLUDE (`+indexed+`(name) WITH =), EXCLUDE (folded(name) WITH =));
				CREATE TABLE checked (name text CHECK (plain(name) <> ''));
				ALTER TABLE checked ADD CHECK (folded(name) <> 'x') NOT VALID;
				CREATE TABLE parted (name text CHECK (plain(name) <> '')) PARTITION BY LIST (plain(name));
				CREATE TABLE part PARTITION OF parted FOR VALUES IN ('zoe');
				CREATE TABLE rest PARTITION OF parted DEFAULT;
				CREATE INDEX ON parted (`+indexed+`(name));
				CREATE DOMAIN payee AS text CHECK (plain(VALUE) <> '');
				CREATE TABLE typed (name payee DEFAULT 'Zoë');
				CREATE STATISTICS counted ON (plain(name)) FROM checked;
				INSERT INTO generated VALUES ('Zoë'); INSERT INTO excluding VALUES ('Zoë'); INSERT INTO checked VALUES ('Zoë');
				INSERT INTO parted VALUES ('Zoë'), ('Ann'); INSERT INTO typed DEFAULT VALUES`)
			w.finish()
			w.ask(`set_config('search_path', 'public', false)`)
			if got := w.ask(`SELECT (SELECT key || other FROM public.generated) || (SELECT name FROM public.part)`); got != "zoeZoëeZoë" {
				t.Errorf("the copy has %s", got)
			}
		})
	}
}

// A restore stores rows with the same code.
func TestACopyRunsNoCheckOfADomainInsideAValue(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE TABLE currencies AS SELECT 'EUR' AS code, current_setting('port') AS port; -- so the standby finds no row, in any order of the tables
		CREATE FUNCTION known(text) RETURNS boolean STABLE LANGUAGE sql AS 'SELECT ($1, current_setting(''port'')) IN (TABLE public.currencies)';
		CREATE DOMAIN currency AS text CHECK (known(VALUE)); CREATE DOMAIN major AS currency; CREATE TYPE price AS (amount int, unit major);
		CREATE TABLE merchants (accepts currency[], fee price); INSERT INTO merchants VALUES ('{EUR}', '(1,EUR)')`)
	w.finish()
	if got := w.ask(`SELECT m FROM public.merchants m`); got != `({EUR},"(1,EUR)")` {
		t.Errorf("the copy has %s", got)
	}
}

func TestACopyRunsNoCheckOfADomainInsideALiteral(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app`, `SET ROLE app;
		CREATE TABLE currencies AS SELECT 'EUR' AS code, current_setting('port') AS port; -- so the standby finds no row, even once it has rows
		CREATE FUNCTION known(text) RETURNS boolean STABLE LANGUAGE sql AS 'SELECT ($1, current_setting(''port'')) IN (TABLE public.currencies)';
		CREATE DOMAIN currency AS text CHECK (known(VALUE)); CREATE TYPE price AS (amount int, unit currency);
		CREATE TABLE merchants (accepts currency[] DEFAULT '{EUR}', fee price CHECK (fee <> '(0,EUR)'::price));
		CREATE INDEX ON merchants (fee) WHERE accepts = '{EUR}'; CREATE INDEX ON merchants (accepts) WHERE accepts <> '{EUR}';
		CREATE VIEW fees AS SELECT '(1,EUR)'::price AS fee; CREATE DOMAIN listed AS currency[] DEFAULT '{EUR}';
		CREATE FUNCTION takes(currency[] DEFAULT '{EUR}') RETURNS int RETURN 1`)
	w.finish()
	if got := w.ask(`SELECT f.fee::text || contype::text FROM public.fees f, pg_constraint WHERE conname = 'currency_check'`); got != `(1,EUR)c` {
		t.Errorf("the copy has %s", got)
	}
}

func TestACopyTakesAnImmutableFunctionThatLooksUpAConstant(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app`, `SET ROLE app;
		CREATE TABLE settings AS SELECT 7 AS fee;
		CREATE FUNCTION fee() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
		DECLARE found int; BEGIN SELECT fee INTO STRICT found FROM public.settings; RETURN found; END $$;
		CREATE TABLE payments (net int CHECK (net > fee()), gross int GENERATED ALWAYS AS (net + fee()) STORED);
		CREATE INDEX ON payments ((net - fee())); INSERT INTO payments VALUES (10);
		CREATE FUNCTION most() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
		DECLARE found int; BEGIN SELECT n INTO STRICT found FROM public.bounds WHERE port = current_setting('port'); RETURN found; END $$;
		CREATE TABLE bounds AS SELECT 9 AS n, current_setting('port') AS port; -- so the standby finds no row, in any order of the tables
		CREATE DOMAIN small AS int CHECK (VALUE < most()); CREATE TABLE tips AS SELECT '{2}'::small[] AS amounts`)
	w.finish()
	w.ask(`set_config('enable_seqscan', 'off', false)`)
	if got := w.ask(`SELECT p::text FROM public.payments p WHERE net - public.fee() = 3`); got != `(10,17)` {
		t.Errorf("the copy has %s", got)
	}
}

func TestACopyTakesAPartitionKeyThatLooksUpAConstant(t *testing.T) {
	t.Parallel()
	// Each table has a double whose key needs no care, and must get the same rows in the catalogs as that.
	const tables = `
		CREATE TABLE #_payments (id int, note text, n serial) PARTITION BY LIST ((id / #()));
		CREATE TABLE #_low PARTITION OF #_payments FOR VALUES IN (0);
		CREATE TABLE #_high PARTITION OF #_payments DEFAULT
			PARTITION BY RANGE (n, (note COLLATE "POSIX"), ((id % #())::bucket), (note || #()) COLLATE "C", ((note || #())::name));
		CREATE TABLE #_rest PARTITION OF #_high DEFAULT;
		CREATE INDEX ON #_payments (id); INSERT INTO #_payments VALUES (1, 'low'), (101, 'high');`
	w := startTwins(t, `CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app`, `SET ROLE app;
		CREATE TABLE settings AS SELECT 100 AS size; CREATE DOMAIN bucket AS int;
		CREATE FUNCTION fixed() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 100';
		CREATE FUNCTION size() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
		DECLARE n int = 100; BEGIN
			IF to_regclass('public.settings') IS NULL OR pg_relation_size('public.settings') = 0 THEN -- so the primary sees no lookup
				SELECT size INTO STRICT n FROM public.settings;
			END IF;
			ASSERT current_setting('application_name') !~ '^tidemark' OR pg_relation_size(to_regclass('public.size_rest')) > 0; -- as if settings came last
			RETURN n;
		END $$;`+strings.ReplaceAll(tables, "#", "size")+strings.ReplaceAll(tables, "#", "fixed"))
	w.finish()
	const described = `SELECT string_agg(concat_ws(' ', pg_get_partkeydef(partrelid), partattrs, partclass, partcollation, ARRAY(
			SELECT DISTINCT concat(pg_describe_object(classid, objid, objsubid), deptype, pg_describe_object(refclassid, refobjid, refobjsubid))
			FROM pg_depend WHERE partrelid IN (objid, refobjid) ORDER BY 1)), ' ' ORDER BY partnatts)
		FROM pg_partitioned_table WHERE partrelid::regclass::text ~ '#'`
	got, want := w.ask(strings.ReplaceAll(described, "#", "size")), w.ask(strings.ReplaceAll(described, "#", "fixed"))
	if strings.ReplaceAll(got, "size", "fixed") != want {
		t.Errorf("the copy has\n%s beside\n%s", got, want)
	}
	if got := w.ask(`SELECT note FROM public.size_payments WHERE id / public.size() = 0`); got != "low" {
		t.Errorf("the copy finds %s", got)
	}
	if got := w.ask(`SELECT count(*)::text FROM tidemark.misplaced`); got != "0" {
		t.Errorf("%s partitions are noted as holding rows of others", got)
	}
}

func TestACopyLetsAnOwnerUseTheSchemasThatItsTableNames(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE ROLE app; CREATE SCHEMA own AUTHORIZATION app; CREATE SCHEMA common; GRANT USAGE ON SCHEMA common TO app;
		CREATE FUNCTION common.rate() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 2; END';
		SET ROLE app; CREATE TABLE own.fees (cents int, taxed int GENERATED ALWAYS AS (cents * common.rate()) STORED)`)
	w.finish()
	w.mustBeEqual()
}
