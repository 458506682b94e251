package initcopy_test

import (
	"os"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAPartitionCanBeAttachedToACopiedTableWithChecks(t *testing.T) {
	t.Parallel()
	const columns = `(day int, state varchar(9), CONSTRAINT known CHECK (day BETWEEN 1 AND 99 AND state IN ('open', 'paid') AND state NOT IN ('a', 'b')))`
	w := startTwins(t, `CREATE TABLE events `+columns+` PARTITION BY LIST (day)`)
	w.finish()
	const attach = `CREATE TABLE public.events_1 ` + columns + `; ALTER TABLE public.events ATTACH PARTITION public.events_1 FOR VALUES IN (1)`
	w.primary.Exec(attach)
	w.onStandby(attach)
}

func TestADumpIsCanonicallyEqualToItsOwnRestore(t *testing.T) {
	t.Parallel()
	corpus, err := os.ReadFile("testdata/reprinted.sql")
	pgtest.Must(t, err)
	dump := func(s *pgtest.Server) string {
		out, err := s.Install.Command("pg_dump", "--schema-only", "--schema=public", "-d", s.Conninfo(pgserver.Superuser)).Output()
		pgtest.Must(t, err)
		return string(out)
	}
	w := startTwins(t, string(corpus))
	w.finish()
	restored := pgtest.Start(t)
	psql := restored.Install.Command("psql", "-X", "-d", restored.Conninfo(pgserver.Superuser))
	psql.Stdin = strings.NewReader(dump(w.primary))
	pgtest.Must(t, psql.Run())

	original, err := schema.SplitScript(dump(w.primary))
	pgtest.Must(t, err)
	for name, server := range map[string]*pgtest.Server{"pg_restore": restored, "the copy": w.standby} {
		steps, err := schema.SplitScript(dump(server))
		pgtest.Must(t, err)
		if len(steps) != len(original) {
			t.Fatalf("%s gave %d steps, and not %d", name, len(steps), len(original))
		}
		reprinted := 0
		for i, step := range steps {
			if step.Sql != original[i].Sql {
				reprinted++
			}
			if got, want := schema.Canonical(step.Sql), schema.Canonical(original[i].Sql); got != want {
				t.Errorf("%s gave\n%s\nand not\n%s", name, got, want)
			}
		}
		if server == restored && reprinted < 10 {
			t.Errorf("only %d statements changed their form, so this test shows little", reprinted)
		}
	}
}

func TestACopyTakesAFunctionInSQLThatFailsOnEmptyTables(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE settings AS SELECT 100 AS size;
		CREATE FUNCTION written() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT (100 / count(*))::int FROM public.settings';
		CREATE FUNCTION parsed() RETURNS int IMMUTABLE RETURN 100 / (SELECT count(*) FROM settings);
		CREATE FUNCTION inlined(n int) RETURNS int IMMUTABLE RETURN n / parsed();
		CREATE TABLE payments (id int, a int GENERATED ALWAYS AS (id / written()) STORED, b int GENERATED ALWAYS AS (inlined(id)) STORED);
		INSERT INTO payments VALUES (700)`)
	w.finish()
	w.mustBeEqual()
}
