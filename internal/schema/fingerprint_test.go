package schema

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func connectForFingerprints(t *testing.T) *pgx.Conn {
	conn := pgtest.Start(t).Connect(pgserver.Superuser)
	_, err := conn.Exec(t.Context(), `SET tidemark.internal = on; SET search_path = pg_catalog, pg_temp;
		INSERT INTO tidemark.node (deployment, cluster, name, side, reign, armed, shard_pattern, excluded_schemas)
		VALUES ('d', 'c', 'n', 'primary', 1, false, 'shard_*', '{local}')`)
	pgtest.Must(t, err)
	return conn
}

// fingerprintOf runs statements, and takes them back.
func fingerprintOf(t *testing.T, conn *pgx.Conn, sql string) *wire.Fingerprint {
	return fingerprintLike(t, conn, sql, nil)
}

func fingerprintLike(t *testing.T, conn *pgx.Conn, sql string, original *wire.Fingerprint) *wire.Fingerprint {
	t.Helper()
	tx, err := conn.Begin(t.Context())
	pgtest.Must(t, err)
	defer tx.Rollback(t.Context())
	_, err = tx.Exec(t.Context(), `SET LOCAL search_path = public; `+sql+`; SET LOCAL search_path = pg_catalog, pg_temp`)
	pgtest.Must(t, err)
	print, err := Fingerprint(t.Context(), tx, []string{"monitor"}, original)
	pgtest.Must(t, err)
	return print
}

func TestAFingerprintKnowsEveryCatalogAndColumn(t *testing.T) {
	t.Parallel()
	known, whole := map[string]bool{}, strings.Fields(strings.Join(slices.Collect(maps.Values(ignoredCatalogs)), " "))
	n, err := readNames(t.Context(), connectForFingerprints(t), []string{})
	pgtest.Must(t, err)
	for _, c := range catalogs {
		for _, name := range strings.Fields(strings.Join(append(slices.Collect(maps.Values(c.ignored)), "oid", c.partOf, c.portable, c.versioned), " ")) {
			known[c.name+"."+name] = true
		}
		for _, name := range strings.Fields(c.portable) {
			if n.layout[c.name+"."+name].typ == "" {
				t.Errorf("%s.%s is not portable: this version lacks it", c.name, name)
			}
		}
		for _, name := range strings.Fields(c.portable + " " + c.versioned) {
			if column := n.layout[c.name+"."+name]; slices.Contains([]string{"oid", "_oid", "oidvector", "regproc"}, column.typ) && column.catalog == "" {
				t.Errorf("%s.%s is an OID, and nothing says of what", c.name, name)
			}
		}
	}
	for column := range n.layout {
		if catalog, _, _ := strings.Cut(column, "."); !known[column] && !slices.Contains(whole, catalog) {
			t.Errorf("catalogs.go neither compares %s, nor says why not", column)
		}
	}
}

const everydaySchema = `
	CREATE ROLE app; CREATE ROLE monitor; CREATE TYPE mood AS ENUM ('low', 'high'); CREATE DOMAIN cents AS int CHECK (VALUE > 0);
	CREATE TABLE t (id serial PRIMARY KEY, a int CHECK (a > 0), b int, m mood); CREATE INDEX i ON t (abs(a));
	CREATE FUNCTION f(int) RETURNS int RETURN $1 + 1; CREATE VIEW v AS SELECT f(a) AS n, to_jsonb(r) FROM t, (SELECT 1 AS one) r`

func TestAFingerprintNamesTheObjectThatDiffers(t *testing.T) {
	t.Parallel()
	conn := connectForFingerprints(t)
	original := fingerprintOf(t, conn, everydaySchema)
	for _, c := range []struct{ change, want, acrossVersions string }{
		// Each run has new OIDs.
		{`ALTER TABLE t ADD gone int; ALTER TABLE t DROP gone; GRANT ALL ON t TO app; REVOKE ALL ON t FROM app; GRANT SELECT ON t TO monitor`, "", ""},
		{`CREATE SCHEMA local; CREATE TABLE local.own (); CREATE TEMP TABLE passing (); CREATE PUBLICATION p FOR TABLE t; ANALYZE t`, "", ""},
		{`CREATE EXTENSION citext`, "extension citext", "extension citext"},
		{`ALTER TABLE t ALTER b TYPE bigint`, "table public.t", "table public.t"},
		{`ALTER TABLE t DROP b, ADD b int`, "table public.t", "table public.t"},
		{`ALTER TABLE t DROP CONSTRAINT t_a_check, ADD CONSTRAINT t_a_check CHECK (b > 0)`, "table public.t", ""},
		{`ALTER TABLE t ENABLE ROW LEVEL SECURITY`, "table public.t", "table public.t"},
		{`GRANT SELECT (a) ON t TO app`, "table public.t", ""},
		{`REVOKE ALL ON FUNCTION f FROM PUBLIC`, "function public.f(int4)", ""},
		{`DROP INDEX i; CREATE INDEX i ON t ((-a))`, "index public.i", ""},
		{`DROP INDEX i`, "index public.i", "index public.i"},
		{`ALTER SEQUENCE t_id_seq OWNED BY t.b`, "sequence public.t_id_seq", "sequence public.t_id_seq"},
		{`ALTER TYPE mood RENAME VALUE 'low' TO 'sad'`, "type public.mood", "type public.mood"},
		{`ALTER DOMAIN cents OWNER TO app`, "domain public.cents", "domain public.cents"},
		{`CREATE OR REPLACE FUNCTION f(int) RETURNS int RETURN $1 - 1`, "function public.f(int4)", ""},
		{`CREATE OR REPLACE VIEW v AS SELECT f(a) AS n, to_jsonb(r) FROM t, (SELECT 1 AS other) r`, "view public.v", "view public.v"},
		{`CREATE CAST (mood AS int) WITH INOUT`, "cast (public.mood, int4)", "cast (public.mood, int4)"},
	} {
		changed := fingerprintOf(t, conn, everydaySchema+"; "+c.change)
		for _, want := range []string{c.want, c.acrossVersions} {
			if got := fmt.Sprint(Differences(original, changed)); got != "["+want+"]" {
				t.Errorf("after %s, with versions %d and %d, it names %s and not %q", c.change, original.Major, changed.Major, got, want)
			}
			changed.Major++
		}
	}
}

// An auditor may read a fingerprint, and could try guesses against a digest.
func TestAFingerprintDependsOnNoSecret(t *testing.T) {
	t.Parallel()
	conn := connectForFingerprints(t)
	const objects = `CREATE FOREIGN DATA WRAPPER w %[1]s; CREATE SERVER s FOREIGN DATA WRAPPER w %[1]s; CREATE USER MAPPING FOR PUBLIC SERVER s %[1]s;
		CREATE FOREIGN TABLE f (a int %[1]s) SERVER s %[1]s; CREATE FUNCTION g() RETURNS int %[2]s RETURN 1`
	with := fingerprintOf(t, conn, fmt.Sprintf(objects, `OPTIONS (password 'hush')`, `SET app.key = 'hush'`))
	if found := Differences(with, fingerprintOf(t, conn, fmt.Sprintf(objects, "", ""))); len(found) > 0 || len(with.Objects) != 6 {
		t.Errorf("of %d objects, %v depend on a secret", len(with.Objects), found)
	}
}

// Archives keep fingerprints, and a later release must not refuse to restore them.
func TestADigestChangesOnlyWithTheRules(t *testing.T) {
	t.Parallel()
	conn := connectForFingerprints(t)
	for rules, byVersion := range map[int32]map[int32]uint64{
		firstRules:    {15: 0x5373ffabdbfac7d9, 18: 0xdb0a128bc5895f7a},
		constantRules: {15: 0x61f7f87a753f57bf, 18: 0x4f61b36f219be767},
	} {
		print := fingerprintLike(t, conn, everydaySchema, &wire.Fingerprint{Rules: rules})
		var portable, versioned uint64
		for _, o := range print.Objects {
			portable, versioned = portable+o.Portable, versioned+o.Versioned
		}
		if want, isKnown := byVersion[print.Major]; print.Rules != rules || portable != 0xd1bc6a7cf01ca7bb || isKnown && versioned != want {
			t.Errorf("rules %d give %#x and %#x; if that is meant, it takes new rules", print.Rules, portable, versioned)
		}
	}
}

func TestAFingerprintComparesConstantsAfterFoldingThem(t *testing.T) {
	t.Parallel()
	conn := connectForFingerprints(t)
	differ := func(a, b string) bool {
		const table = everydaySchema + `; CREATE TABLE checked (a int, b int, n numeric, m mood, s text, d date, j jsonb, CHECK (%s))`
		return len(Differences(fingerprintOf(t, conn, fmt.Sprintf(table, a)), fingerprintOf(t, conn, fmt.Sprintf(table, b)))) > 0
	}
	for a, b := range map[string]string{
		`a * 107 / 100 > 0`:       `a * 120 / 100 > 0`,
		`a * 100 / 120 > 0`:       `a * 120 / 100 > 0`,
		`a * b + 1 > 0`:           `a + b * 1 > 0`,
		`a > b`:                   `b > a`,
		`a > 0 AND b > 0`:         `a > 0 OR b > 0`,
		`a IS NULL`:               `a IS NOT NULL`,
		`n > -5.0::numeric`:       `n > 5.0`,
		`n::numeric(9, 2) > 0`:    `n::numeric(9, 3) > 0`,
		`m = 'low'`:               `m = 'high'`,
		`m = ANY ('{low,NULL}')`:  `m = ANY ('{high,NULL}')`,
		`s = ANY ('{a}')`:         `s = ANY ('{A}')`,
		`d > '2030-01-01'`:        `d > '2030-01-02'`,
		`j @> '{"a": 1}'`:         `j @> '{"a": 2}'`,
		`a <> 't'::regclass::int`: `a <> 'v'::regclass::int`,
		`extract(day FROM d) > 0`: `extract(dow FROM d) > 0`,
	} {
		if !differ(a, b) {
			t.Errorf("%s passes for %s", a, b)
		} else if differ(a, a) { // which has new OIDs
			t.Errorf("%s differs from itself", a)
		}
	}
	for a, b := range map[string]string{
		`a > -1::integer`:                `a > -1`,
		`n > -500.00::numeric`:           `n > -500.00`,
		`n > -0.0::numeric`:              `n > 0.0`,
		`n = ANY (ARRAY[10, NULL::int])`: `n = ANY (ARRAY[10, NULL::int]::numeric[])`,
		`n = ANY (ARRAY[NULL::int])`:     `n = ANY (ARRAY[NULL::int]::numeric[])`,
		`a BETWEEN 1 AND 2 AND b > 0`:    `a >= 1 AND a <= 2 AND b > 0`,
		`extract('DAY' FROM d) > 0`:      `extract(day FROM d) > 0`,
		`s::tsvector @@ 'a & (b & c)'`:   `s::tsvector @@ 'a & b & c'`,
	} {
		if differ(a, b) {
			t.Errorf("%s is blamed beside %s, which is how a dump of it is read back", a, b)
		}
	}
}
