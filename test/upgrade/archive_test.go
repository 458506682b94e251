package upgrade_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestAPointOfFormat1ThatNamesFormerTablesIsRestored(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	hold := func(name string, number uint64) {
		pgtest.Eventually(t, "the sync point is held", func() bool { return s.tidemark(s.former, "hold", name, "--point", fmt.Sprint(number)).Run() == nil })
	}
	hold("first", s.head(s.former).Number)
	s.awaitWrites("east")
	pgtest.Must(t, trial.Exec(t.Context(), s.lab.Leaders("east")[0].AdminConninfo, `
		CREATE SCHEMA ops;
		CREATE VIEW ops.passing AS SELECT tidemark.open_options(options) FROM tidemark.former_options;
		DROP VIEW ops.passing;
		CREATE VIEW ops.kept AS SELECT role, deciders FROM tidemark.dropped_passwords, tidemark.decisions;
		CREATE TABLE shard_0000.notes AS SELECT 'held' AS note`))
	s.awaitNote("west", "held")
	point := s.head(s.former).Number + 2
	hold("year-end", point)
	pgtest.Must(t, trial.Exec(t.Context(), s.lab.Leaders("east")[0].AdminConninfo, `DROP VIEW ops.kept; INSERT INTO shard_0000.notes VALUES ('later')`))
	s.awaitNote("west", "later")
	s.must(s.labTool(s.present, "upgrade"))

	into := strings.TrimSpace(s.must(s.labTool(s.present, "spare", "audit")))
	s.must(s.tidemark(s.present, "restore", "--point", fmt.Sprint(point), "--into", into))
	target, err := restore.LoadTarget(into)
	pgtest.Must(t, err)
	got, err := trial.Ask[string](t.Context(), target.Nodes[0].Servers[0].Conninfo, `
		SELECT concat_ws(' ', note, (SELECT count(*) FROM ops.kept), (SELECT count(parts) FROM tidemark.decisions),
		                 to_regclass('tidemark.former_options'), to_regproc('tidemark.open_options')) FROM shard_0000.notes`)
	if err != nil || got != "held 0 0" {
		t.Fatalf("the restore should have the row, the view, and no stand-in that it does not need, and gives %q (%v)", got, err)
	}
}
