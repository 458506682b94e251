package restore_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestSyncPointsAroundAForkReachAnArchiveThatWasAway(t *testing.T) {
	store := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = store.URL }}, createNotes)
	pgtest.Must(t, s.load.Abort())
	s.archived()
	s.write(`ALTER TABLE shard_0000.notes ADD before_the_fork int DEFAULT 1`)
	store.Set(objectstore.Failing)
	kept := s.note("kept")
	givenUp := s.note("given up")
	// The flag only gets the plan past an archive that fails already. It may as well begin to fail a moment later.
	s.run(nil, "failover --yes --to west --accept-loss --accept-unarchived --point", kept.Number, "--deadline", trial.Patience)
	s.primary = "west"
	s.run(nil, "rejoin --yes --deadline", trial.Patience)

	t.Log("the schema changes before the new standby can begin its base snapshot")
	beforeMigration := s.note("before a migration")
	s.write(`ALTER TABLE shard_0000.notes DROP before_the_fork`)
	afterMigration := s.note("after a migration")
	store.Set(objectstore.Well)
	s.awaitRestorable(givenUp, beforeMigration, afterMigration)
	s.expect(givenUp, beforeMigration, afterMigration)

	t.Log("a node is copied again while the archive is away")
	store.Set(objectstore.Failing)
	replaced := s.note("in the copy that is replaced")
	copies := func() int {
		return strings.Count(s.LogTail("agent:"+s.Leaders("east")[0].Name, 1<<24), "the copy is complete")
	}
	before := copies()
	// With a file in its place, the outbox can take nothing at first.
	outbox := filepath.Join(s.Dir, "state", s.Leaders("east")[0].Name, "outbox")
	orderWithoutOutbox := func() {
		t.Helper()
		before = copies()
		pgtest.Must(t, os.RemoveAll(outbox))
		pgtest.Must(t, os.WriteFile(outbox, nil, 0o600))
		s.run(nil, "recopy --node n0 --yes")
		pgtest.Eventually(t, "status says why the copy waits", func() bool {
			if copies() > before {
				t.Fatal("the node has given up sync points that are nowhere else")
			}
			_, said := s.try(nil, "status")
			return strings.Contains(said, "outbox_disk")
		})
	}
	orderWithoutOutbox()
	pgtest.Must(t, os.Remove(outbox))
	pgtest.Eventually(t, "the copy ends", func() bool { return copies() > before })
	store.Set(objectstore.Well)
	s.awaitRestorable(replaced)
	s.expect(replaced)

	t.Log("an operator gives such sync points up")
	s.awaitRestorable(s.note("in the new copy"))
	store.Set(objectstore.Failing)
	s.note("given up with the copy")
	orderWithoutOutbox()
	s.run(nil, "recopy --node n0 --yes --accept-unarchived")
	pgtest.Eventually(t, "the copy ends", func() bool { return copies() > before })
}

func TestARejoinsCopyKeepsWhatTheNodeStillOwesTheArchive(t *testing.T) {
	store := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = store.URL }}, createNotes)
	pgtest.Must(t, s.load.Abort())
	s.archived()
	store.Set(objectstore.Failing)
	owed := s.note("while the archive is away")
	succeeds := func(command ...any) func() bool {
		return func() bool {
			code, _ := s.try(nil, command...)
			return code == 0
		}
	}
	pgtest.Eventually(t, "west takes over", succeeds("switchover --yes --to west"))
	s.primary = "west"
	before := s.note("in the second reign")

	t.Log("west commits a schema change that its rejoin cannot undo")
	pgtest.Must(t, s.Kill(t.Context(), "agent:east-n0"))
	pgtest.Must(t, trial.Until(t.Context(), pgtest.Patience, func(ctx context.Context) error {
		return trial.Exec(ctx, s.Leaders("west")[0].Conninfo, `CREATE INDEX ON shard_0000.notes (note)`)
	}))
	pgtest.Must(t, s.Kill(t.Context(), "west"))
	pgtest.Must(t, s.Start(t.Context(), "agent:east-n0"))
	pgtest.Eventually(t, "east takes over", succeeds("failover --yes --to east --accept-loss"))
	s.primary = "east"
	pgtest.Must(t, s.Start(t.Context(), "west"))
	var report struct{ Recopied map[string]string }
	s.run(&report, "rejoin --yes --deadline", trial.Patience)
	if len(report.Recopied) == 0 {
		t.Fatal("no node was copied again")
	}
	store.Set(objectstore.Well)
	s.awaitRestorable(owed, before)
	s.expect(owed)
}

// awaitRestorable is for sync points that later ones may overtake on their way into the archive. A restore does not wait for those.
func (s *site) awaitRestorable(moments ...moment) {
	s.Helper()
	for _, m := range moments {
		pgtest.Eventually(s.T, "the archive can restore a sync point", func() bool {
			for _, run := range s.restorable() {
				if run.Has(m.Number) {
					return true
				}
			}
			return false
		})
	}
}
