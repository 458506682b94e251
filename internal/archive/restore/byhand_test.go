package restore_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// bases lists those of n0.
func (s *site) bases() []archive.Point {
	s.Helper()
	var listing struct {
		Nodes []struct{ Bases []archive.Point }
	}
	s.run(&listing, "archive list")
	return listing.Nodes[0].Bases
}

func (s *site) awaitBaseAfter(number uint64) {
	s.Helper()
	pgtest.Eventually(s.T, "there is a newer base snapshot", func() bool {
		bases := s.bases()
		return bases[len(bases)-1].Number > number
	})
}

func TestWhatAnOperatorSuppliesToAFailedStatementIsRestored(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	before := s.archived()
	const function = `CREATE FUNCTION public.reference() RETURNS text RETURN 'x'`
	s.locally("east", function)
	s.write(`CREATE TABLE shard_0000.refunds (reference text DEFAULT public.reference())`)
	s.awaitStatus("schema_change_failed")
	pgtest.Must(t, trial.Exec(t.Context(), s.Leaders("west")[0].AdminConninfo, `SET tidemark.internal = on`, function))
	first := s.note("just after the statement")
	s.write(`ALTER TABLE shard_0000.notes ADD amount int DEFAULT 7`)
	second := s.note("after the next one")
	s.awaitBaseAfter(before.Number)
	s.expect(first, second)
}

func TestBaseSnapshotsGoOnWhileNoDumpCanEnd(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.BaseEvery, c.Retention.History = 5*time.Second, time.Second }}, createNotes)
	s.awaitPruned("west", s.archived())
	s.write(`ALTER TABLE shard_0000.notes ADD amount int DEFAULT 7`)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for ctx.Err() == nil {
			_ = trial.Exec(ctx, s.Leaders("east")[0].Conninfo, `CREATE VIEW public.staging AS SELECT; DROP VIEW public.staging; SELECT pg_sleep(0.02)`)
		}
	}()
	s.awaitBaseAfter(s.archived().Number)
	stop()
	s.expect(s.note("after that base snapshot"))
}
