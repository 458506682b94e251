package verify_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The primary keeps its log until the archive has it, so a node that returns with a recent disk just catches up. It passes
// over the sync points that it has lost.
func TestSyncPointsThatAnOldDiskPassedOverAreNoDamage(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.Every = time.Minute }})
	server := s.Leaders("west")[0].Name
	pgtest.Eventually(t, "the archive has its first sync point, and takes no other for a while", func() bool {
		bases, _ := filepath.Glob(filepath.Join(s.Dir, "archive", "*", "nodes", "n0", "bases", "*"))
		return len(bases) > 0
	})
	s.fresh()
	pgtest.Must(t, s.SnapshotDisk(t.Context(), server))
	pgtest.Must(t, s.Mend(t.Context()))
	s.fresh()
	lost := s.fresh()
	pgtest.Must(t, s.RollBackDisk(t.Context(), server))
	pgtest.Eventually(t, "the node has caught up", func() bool {
		caughtUp, _ := trial.Ask[bool](t.Context(), s.Leaders("west")[0].AdminConninfo,
			`SELECT EXISTS (SELECT FROM tidemark.markers JOIN tidemark.batches USING (u) WHERE u > $1)`, int64(lost.U))
		return caughtUp
	})
	if !ask[bool](s, "west", `SELECT (SELECT ready_at FROM tidemark.copy) < $1 AND NOT bool_or(u = $1) FROM tidemark.batches`, int64(lost.U)) {
		t.Log("the primary had let its log go, so the node was copied instead, which must verify too")
	}
	s.expect("--deep")

	// A batch that goes missing later is still damage.
	removed := s.fresh()
	s.fresh()
	s.tamper(fmt.Sprint(`DELETE FROM tidemark.batches WHERE u = `, int64(removed.U)))
	var report verify.Report
	if s.run(&report, "verify", "--deep"); report.OK {
		t.Fatal("verify missed a batch that was removed")
	}
}
