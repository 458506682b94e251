package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The archive is away throughout, so no base snapshot can have any of the changes before the next migration.
func TestChangesByHandAmidTheUpgradeLeaveEverySyncPointRestorable(t *testing.T) {
	t.Parallel()
	s := startFormer(t, "--nodes", "1")
	byHand := func(sql string) {
		for _, cluster := range []string{"west", "east"} {
			pgtest.Must(t, trial.Exec(t.Context(), s.lab.Leaders(cluster)[0].AdminConninfo, `SET tidemark.internal = on`, sql))
		}
	}
	var points []uint64
	// note adds a row, and keeps a sync point that has it and no later one.
	note := func(primary, standby, sql string) {
		pgtest.Must(t, s.as(primary, sql, `INSERT INTO shard_0000.notes (id) SELECT count(*) FROM shard_0000.notes`))
		pgtest.Eventually(t, "the standby has the row", func() bool {
			count, _ := trial.Ask[int](t.Context(), s.lab.Leaders(standby)[0].AdminConninfo, `SELECT count(*) FROM shard_0000.notes`)
			return count == len(points)+1
		})
		point := s.head(s.present).Number + 2
		pgtest.Eventually(t, "a sync point has the row", func() bool { return s.head(s.present).Number >= point })
		points = append(points, point)
	}
	restOnAFunction := func(primary, standby, name string) {
		byHand(`CREATE FUNCTION public.` + name + `() RETURNS text RETURN '` + name + `'`)
		note(primary, standby, `ALTER TABLE shard_0000.notes ALTER note SET DEFAULT public.`+name+`()`)
		pgtest.Must(t, s.as(primary, `ALTER TABLE shard_0000.notes ALTER note SET DEFAULT 'plain'`))
	}
	folder := filepath.Join(s.lab.Dir, "archive")
	takeArchiveAway := func() {
		pgtest.Eventually(t, "the archive is whole", func() bool { return s.tidemark(s.present, "archive", "check").Run() == nil })
		pgtest.Must(t, os.Rename(folder, folder+"-away"))
	}
	note("east", "west", `CREATE TABLE shard_0000.notes (id int PRIMARY KEY, note text DEFAULT 'plain'); CREATE UNIQUE INDEX once ON shard_0000.notes (note)`)
	const agent = "agent:west-n0-a"
	s.upgradeUntil("restarting " + agent)
	takeArchiveAway()

	t.Log("all runs the former release")
	restOnAFunction("east", "west", "former")
	pgtest.Must(t, s.lab.Kill(t.Context(), agent))
	pgtest.Must(t, s.lab.Start(t.Context(), agent))
	t.Log("this release's agent runs on the former library")
	byHand(`DROP INDEX shard_0000.once`)
	note("east", "west", `SELECT`)
	restOnAFunction("east", "west", "agents")
	pgtest.Must(t, os.Rename(folder+"-away", folder))

	s.upgradeUntil("finishing the upgrade")
	takeArchiveAway()
	t.Log("all runs this release, on the former catalog")
	restOnAFunction("east", "west", "library")
	pgtest.Must(t, os.Rename(folder+"-away", folder))
	pgtest.Eventually(t, "a dry run passes", func() bool { return s.tidemark(s.present, "upgrade", "--dry-run").Run() == nil })
	s.upgradeWith(s.present)

	notes := []string{"plain", "former", "plain", "agents", "library"}
	for i, point := range points[1:] {
		into := strings.TrimSpace(s.must(s.labTool(s.present, "spare", fmt.Sprint("audit", i))))
		s.must(s.tidemark(s.present, "restore", "--point", fmt.Sprint(point), "--into", into))
		target, err := restore.LoadTarget(into)
		pgtest.Must(t, err)
		got, err := trial.Ask[string](t.Context(), target.Nodes[0].Servers[0].Conninfo, `SELECT string_agg(note, ' ' ORDER BY id) FROM shard_0000.notes`)
		if want := strings.Join(notes[:i+2], " "); got != want {
			t.Errorf("sync point %d has the notes %q, and not %q (%v)", point, got, want, err)
		}
	}
	s.must(s.tidemark(s.present, "archive", "check"))
}
