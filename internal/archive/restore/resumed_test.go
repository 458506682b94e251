package restore_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The table of notes is larger than a part, so its scan pauses half way. Its rows move meanwhile, by updates that omit their large values.
func TestABaseSnapshotFollowsMovingRowsAndGoesOnAfterARestart(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.RateMiB = 4 }}, createNotes, `ALTER TABLE shard_0000.notes ADD n int`,
		`INSERT INTO shard_0000.notes (note, n) SELECT repeat(md5(n::text), 50), 0 FROM generate_series(1, 25000) n`)
	ctx := t.Context()
	first := s.note("the first")
	moving, stop := context.WithCancel(ctx)
	var mover sync.WaitGroup
	defer mover.Wait()
	defer stop()
	mover.Go(func() {
		for i := 0; trial.Sleep(moving, 50*time.Millisecond) == nil; i++ {
			_ = trial.Exec(ctx, s.Leaders("east")[0].Conninfo, fmt.Sprintf(`UPDATE shard_0000.notes SET n = 1 - n WHERE id IN (1, %d, %d)`, 2+i, 25000-i))
		}
	})

	notes := filepath.Join(s.Dir, "state", s.Leaders("west")[0].Name, "base")
	pgtest.Eventually(t, "the small tables are stored", func() bool {
		noted, _ := filepath.Glob(filepath.Join(notes, "*.json"))
		return len(noted) > 1 || len(s.restorable()) > 0
	})
	pgtest.Must(t, s.Kill(ctx, "agent:west-n0"))
	pgtest.Must(t, s.Start(ctx, "agent:west-n0"))
	s.archived()
	stop()
	mover.Wait()
	last := s.note("the last")
	s.archived()
	s.expect(first, last)
	if attempts, err := os.ReadDir(filepath.Join(s.Dir, "archive", "lab", "nodes", "n0", "rows")); len(attempts) != 1 {
		t.Errorf("the archive has the parts of %d attempts (%v)", len(attempts), err)
	}
}
