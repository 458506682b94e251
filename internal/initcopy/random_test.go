package initcopy_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// forms has ways to write a value of each kind, in which <kind> stands for another. Those that need no other come first. The kinds are
// loose on purpose, so that the parser adds casts. Many expressions are therefore invalid, and are left out.
var forms = map[string][]string{
	"number": {"i", "big", "n", "f", "c", "1", "0", "500.00", "3000000000", "-7", "1e3", "'5'::int", "'-0'::float8", "NULL::int", "'NaN'::numeric",
		"- <number>", "- <number>::numeric", "- <number>::integer", "+ <number>", "(<number>)::bigint", "(<number>)::numeric(9, 2)", "(<number>)::cents", "(<number> - <number>)",
		"(<number> * <number>)", "abs(<number>)", "length(<text>)", "coalesce(<number>, <number>)", "nullif(<number>, <number>)", "greatest(<number>, <number>)",
		"CASE WHEN <truth> THEN <number> END", "CASE <text> WHEN <text> THEN <number> ELSE <number> END", "(<numbers>)[1]", "cardinality(<numbers>)",
		"extract(year FROM day)", "extract('DOW' FROM day)", "twice(<number>)", "position(<text> IN <text>)", "(ROW(<number>, <text>)::pair).a"},
	"text": {"t", "v", "ch", "'a'", "'it''s - 1'", "'b'::varchar", "'c'::char(2)", "'d'::varchar(3)", "NULL", "'e'::name",
		"(<text>)::text", "(<text>)::varchar", "(<text>)::varchar(5)", "(<text>)::code", "(<number>)::text", "(<text> || <text>)", "lower(<text>)", `(<text> COLLATE "C")`,
		"trim(<text>)", "substring(<text> FROM 2)", "coalesce(<text>, <text>)", "(j ->> <text>)", "(<texts>)[2]", "CASE WHEN <truth> THEN <text> ELSE <text> END"},
	"numbers": {"ints", "'{1,2}'::int[]", "ARRAY[]::int[]", "ARRAY[10, 20]", "ARRAY[NULL::int]",
		"ARRAY[<number>]", "ARRAY[<number>, <number>]", "ARRAY[<numbers>, <numbers>]", "<numbers>::numeric[]", "<numbers>::bigint[]", "<numbers>::numeric(9, 2)[]",
		"<numbers>::cents[]", "<numbers>::list", "coalesce(<numbers>, <numbers>)", "(<numbers> || <number>)", "(<numbers>)[1:2]"},
	"texts": {"tags", "'{a}'::text[]", "ARRAY[v, v]", "ARRAY['a'::varchar]",
		"ARRAY[<text>]", "ARRAY[<text>, <text>]", "<texts>::text[]", "<texts>::varchar(4)[]", "<texts>::code[]", "<numbers>::text[]", "coalesce(<texts>, <texts>)"},
	"truth": {"b", "true", "'t'", "m = 'good'", "m IN ('good', 'bad')", "m = ANY ('{good}')", "day > '2030-01-01'", "day + interval '1' day > day", `j @> '{"a": 1.0}'`,
		"<number> >= <number>", "<text> = <text>", "<number> BETWEEN <number> AND <number>", "<number> NOT BETWEEN SYMMETRIC <number> AND <number>",
		"<truth> AND <truth>", "<truth> OR <truth>", "(<truth>) AND (<truth>)", "NOT <truth>", "(<truth>)::boolean", "(<truth>) IS NOT TRUE", "<text> IS NULL",
		"<number> IN (<number>, <number>, <number>)", "<text> NOT IN (<text>, <text>)", "<number> = ANY (<numbers>)", "<text> <> ALL (<texts>)", "j ?| <texts>",
		"<numbers> && <numbers>", "<text> LIKE <text> ESCAPE '!'", "<text> SIMILAR TO <text>", "<number> IS NOT DISTINCT FROM <number>", "<text> IS DISTINCT FROM <text>",
		"(<number>, <text>) = (<number>, <text>)", "(<number>, <text>) < (<number>, <text>)", "(<number>, <text>) IS DISTINCT FROM (<number>, <text>)",
		"(<number>, <number>) IN ((1, 2), (<number>, 4))", "(<number>, <text>) IS NULL"},
}

var placeholder = regexp.MustCompile(`<[a-z]+>`)

func randomExpression(random *rand.Rand, kind string, depth int) string {
	form := forms[kind][random.IntN(len(forms[kind]))]
	if depth == 0 && placeholder.MatchString(form) {
		return randomExpression(random, kind, 0)
	}
	return placeholder.ReplaceAllStringFunc(form, func(inner string) string {
		return randomExpression(random, strings.Trim(inner, "<>"), random.IntN(depth))
	})
}

// printedSchema has every expression as its server prints it, and every index with its parent.
const printedSchema = `
	SELECT format('%s %s', conrelid::regclass, conname), pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace
	UNION ALL SELECT format('%s %s', adrelid::regclass, adnum), pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid::regclass::text ~ '^public'
	UNION ALL SELECT indexrelid::regclass::text, concat(pg_get_indexdef(indexrelid), ' in ', inhparent::regclass)
	          FROM pg_index LEFT JOIN pg_inherits ON inhrelid = indexrelid WHERE indrelid::regclass::text ~ '^public'
	UNION ALL SELECT policyname, qual FROM pg_policies WHERE schemaname = 'public'`

func TestRandomExpressionsAreCopiedAsTheyAreAndFitLaterPartitions(t *testing.T) {
	t.Parallel()
	const columns = `(key int, i int, big bigint, n numeric(9, 2), f float8, c cents, t text, v varchar(9), ch char(2), b bool, m mood, day date, j jsonb, ints int[], tags varchar[])`
	const tables, partsEach = 12, 40
	random, w := pgtest.Random(t), newTwins(t)
	w.primary.Exec(`CREATE TYPE mood AS ENUM ('good', 'bad'); CREATE TYPE pair AS (a numeric, b text); CREATE DOMAIN cents AS bigint; CREATE DOMAIN code AS varchar;
		CREATE DOMAIN list AS numeric[]; CREATE FUNCTION twice(numeric) RETURNS numeric IMMUTABLE RETURN $1 * 2`)
	maker := w.primary.Connect(pgserver.Superuser)
	var later []string
	made := 0
	for i := range tables {
		parent, child := fmt.Sprint("whole", i), fmt.Sprint("part", i)
		w.primary.Exec(`CREATE TABLE ` + parent + columns + ` PARTITION BY LIST (key); CREATE TABLE ` + child + columns)
		later = append(later, `CREATE TABLE `+child+columns)
		for n := range partsEach {
			truth, number := randomExpression(random, "truth", 4), randomExpression(random, "number", 3)
			statement := strings.ReplaceAll([]string{
				`ALTER TABLE @table ADD CONSTRAINT check_@n CHECK (` + truth + `)`,
				`ALTER TABLE @table ADD CONSTRAINT check_@n CHECK (` + truth + `)`,
				`CREATE INDEX @table_@n ON @table (key, (` + number + `)) WHERE ` + truth,
				`ALTER TABLE @table ADD formula_@n numeric GENERATED ALWAYS AS (` + number + `) STORED`,
				`ALTER TABLE @table ADD default_@n numeric DEFAULT (` + number + `)`,
				`CREATE POLICY @table_@n ON @table USING (` + truth + `)`,
				`CREATE VIEW @table_@n AS SELECT ` + number + ` AS x FROM @table WHERE ` + truth,
				`CREATE STATISTICS @table_@n ON (` + truth + `), key FROM @table`,
			}[random.IntN(8)], "@n", fmt.Sprint(n))
			forChild := strings.ReplaceAll(statement, "@table", child)
			if _, err := maker.Exec(t.Context(), strings.ReplaceAll(statement, "@table", parent)+"; "+forChild); err == nil {
				later, made = append(later, forChild), made+1
			}
		}
		w.primary.Exec(`DROP TABLE ` + child + ` CASCADE`) // it has only shown which statements are valid
		later = append(later, `ALTER TABLE `+parent+` ATTACH PARTITION `+child+` FOR VALUES IN (1)`)
	}
	if made < tables*partsEach/3 {
		t.Fatalf("only %d expressions were valid, so this test shows little", made)
	}
	w.enrol()
	w.finish()

	// Earlier releases let the parser change some forms, as psql does. Their copies give the same answers, and must not be blamed.
	fingerprint := func() *wire.Fingerprint {
		print, err := schema.Fingerprint(t.Context(), w.admin, nil, nil)
		pgtest.Must(t, err)
		return print
	}
	exact := fingerprint()
	plain, err := w.primary.Install.Command("pg_dump", "--schema-only", "--schema=public", "-d", w.primary.Conninfo(pgserver.Superuser)).Output()
	pgtest.Must(t, err)
	w.onStandby(`BEGIN; DROP SCHEMA public CASCADE; SET LOCAL check_function_bodies = off`)
	steps, err := schema.SplitScript(string(plain))
	pgtest.Must(t, err)
	for _, step := range steps {
		w.onStandby(step.Sql)
	}
	for _, blamed := range schema.Differences(exact, fingerprint()) {
		if blamed.Kind != "SCHEMA" { // which has lost its default privileges
			t.Errorf("after a plain load the fingerprint blames the %v", blamed)
		}
	}
	w.onStandby(`ROLLBACK`)

	// Neither side logs the later statements, so each runs them on its own tables.
	var printed [2]map[string]string
	for i, conn := range []*pgx.Conn{w.connect(w.server("east", w.primary)), w.admin} {
		_, err := conn.Exec(t.Context(), `SET search_path = public`)
		pgtest.Must(t, err)
		for _, statement := range later {
			if _, err := conn.Exec(t.Context(), statement); err != nil {
				t.Errorf("on side %d, %s: %v", i, statement, err)
			}
		}
		_, err = conn.Exec(t.Context(), `RESET search_path`)
		pgtest.Must(t, err)
		printed[i] = map[string]string{}
		var name, text string
		rows, _ := conn.Query(t.Context(), printedSchema)
		_, err = pgx.ForEachRow(rows, []any{&name, &text}, func() error {
			printed[i][name] = text
			return nil
		})
		pgtest.Must(t, err)
	}
	for name, want := range printed[0] {
		if got := printed[1][name]; got != want {
			t.Errorf("%s is\n%s\nand on the primary\n%s", name, got, want)
		}
	}
	if len(printed[0]) != len(printed[1]) {
		t.Errorf("the primary has %d such objects, and the copy %d", len(printed[0]), len(printed[1]))
	}
}
