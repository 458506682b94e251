package restore_test

import (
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
	s.run(nil, "recopy --node n0 --yes")
	pgtest.Eventually(t, "the copy ends", func() bool { return copies() > before })
	store.Set(objectstore.Well)
	s.awaitRestorable(replaced)
	s.expect(replaced)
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
