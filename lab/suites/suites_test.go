package suites_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/suites"
)

// sourceTree has the layout of PostgreSQL's, with tests of our own.
func sourceTree(t *testing.T) string {
	root := t.TempDir()
	for path, text := range map[string]string{
		"src/test/regress/parallel_schedule":    "# a comment\ntest: test_setup\ntest: a b\n\ntest: c\n",
		"src/test/isolation/isolation_schedule": "test: d\n",
		"contrib/absent/Makefile":               "REGRESS = e\n",
		"contrib/citext/Makefile":               "REGRESS_OPTS = --ignored\nREGRESS = sound \\\n\tsilent $(OTHERS)\n",
		"regress.so":                            "",
		"contrib/citext/expected/sound.out":     "",
		"contrib/citext/expected/silent.out":    "",
		"contrib/citext/sql/sound.sql": `
			CREATE EXTENSION postgres_fdw;
			CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw;
			CREATE USER MAPPING FOR PUBLIC SERVER far OPTIONS (user 'guest', password 'hunter2');
			CREATE TABLE t AS SELECT generate_series(1, 3) AS i;
			CREATE UNLOGGED TABLE was_unlogged AS TABLE t;
			CREATE TABLE was_logged AS TABLE t;
			ALTER TABLE was_unlogged SET LOGGED;
			ALTER TABLE was_logged SET UNLOGGED;
			CREATE VIEW names AS SELECT table_name FROM information_schema.tables;
			SELECT lo_create(0);`,
		// The view is gone by the end of the test, so only the pause before the DROP can show it.
		"contrib/citext/sql/silent.sql": `
			SET tidemark.internal = on;
			CREATE VIEW unseen AS SELECT 1;
			DROP VIEW unseen;`,
	} {
		path = filepath.Join(root, path)
		pgtest.Must(t, os.MkdirAll(filepath.Dir(path), 0o755))
		pgtest.Must(t, os.WriteFile(path, []byte(text), 0o644))
	}
	return root
}

func TestPlanGivesEachPartWhatItsTestsNeed(t *testing.T) {
	parts, missing, err := suites.Plan(sourceTree(t), 2, func(module string) bool { return module == "citext" })
	pgtest.Must(t, err)
	var got []string
	for _, part := range append(parts, parts[0].Only([]string{"a"})) {
		got = append(got, part.Name+": "+strings.Join(part.Prelude, " ")+" | "+strings.Join(part.Tests, " "))
	}
	want := []string{
		"regress/1:  | test_setup a", "regress/2: test_setup | b c", "isolation/1:  | d", "contrib/citext:  | sound silent", "regress/1: test_setup | a",
	}
	if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(missing, []string{"absent"}) {
		t.Fatalf("the parts are %q, without %q", got, missing)
	}
}

func TestARunFindsAPlantedDifferenceAndNoOther(t *testing.T) {
	labtest.TakeTurn(t)
	source := sourceTree(t)
	report, err := suites.Run(t.Context(), suites.Options{
		Source: source, RegressLibrary: filepath.Join(source, "regress.so"), Dir: labtest.Dir(t), BinDir: pgtest.BinDir(),
		Labs: 1, Only: []string{"contrib"}, Thorough: true, Log: t.Output(),
	})
	pgtest.Must(t, err)
	if len(report.Findings) != 1 || report.Findings[0].Test != "silent" || !strings.HasPrefix(report.Findings[0].Text, "unseen; Type: VIEW") ||
		report.Failures() != 1 || report.Endings != 1 || report.Refusals["cannot replicate large objects"] != 1 {
		t.Fatalf("%+v", *report)
	}
}
