package restore_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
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

func (s *site) byHand(cluster, sql string) {
	s.Helper()
	pgtest.Must(s.T, trial.Exec(s.Context(), s.Leaders(cluster)[0].AdminConninfo, `SET tidemark.internal = on`, sql))
}

func TestEachOfTwoChangesByHandIsKeptWhileNoBaseSnapshotCanBeStored(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	s.archived()
	folder := filepath.Join(s.Dir, "archive")
	pgtest.Must(t, os.Rename(folder, folder+"-away"))
	var moments []moment
	for _, name := range []string{"first", "second"} {
		function := `CREATE FUNCTION public.` + name + `() RETURNS text RETURN 'x'`
		s.byHand("east", function)
		s.byHand("west", function)
		s.write(`ALTER TABLE shard_0000.notes ALTER note SET DEFAULT public.` + name + `()`)
		moments = append(moments, s.note(name))
	}
	s.write(`ALTER TABLE shard_0000.notes ADD amount int`)
	s.fresh()
	pgtest.Must(t, os.Rename(folder+"-away", folder))
	pgtest.Eventually(t, "base snapshots have both changes", func() bool {
		return ask[bool](s, s.Leaders("west")[0], `SELECT bool_and(archived) FROM tidemark.hand_changes`)
	})
	s.expect(moments...)
}

// changeByHandUnarchived takes the archive away, and gives a sync point whose schema no new dump can show.
func (s *site) changeByHandUnarchived() (between moment, bringArchiveBack func()) {
	s.Helper()
	s.archived()
	folder := filepath.Join(s.Dir, "archive")
	pgtest.Must(s.T, os.Rename(folder, folder+"-away"))
	const function = `CREATE FUNCTION public.reference() RETURNS text RETURN 'x'`
	s.byHand("east", function)
	s.byHand("west", function)
	s.write(`ALTER TABLE shard_0000.notes ALTER note SET DEFAULT public.reference()`)
	between = s.note("between two statements")
	s.write(`ALTER TABLE shard_0000.notes ADD amount int`)
	s.fresh()
	return between, func() { pgtest.Must(s.T, os.Rename(folder+"-away", folder)) }
}

func TestTheDumpOfAChangeByHandOutlastsItsAgent(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	between, bringArchiveBack := s.changeByHandUnarchived()
	west := s.Leaders("west")[0]
	pgtest.Must(t, s.Kill(t.Context(), "agent:"+west.Name))
	bringArchiveBack()
	pgtest.Must(t, s.Start(t.Context(), "agent:"+west.Name))
	pgtest.Eventually(t, "a base snapshot has the change", func() bool {
		return ask[bool](s, west, `SELECT bool_and(archived) FROM tidemark.hand_changes`)
	})
	s.expect(between)
	if ask[bool](s, west, `SELECT EXISTS (SELECT FROM tidemark.hand_dumps)`) {
		t.Error("the dump is kept after its base snapshot")
	}
}

func TestAFailoverStoresTheBaseSnapshotOfAChangeByHand(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	between, bringArchiveBack := s.changeByHandUnarchived()
	_ = s.load.Abort()
	pgtest.Must(t, s.Kill(t.Context(), "east"))
	const failover = "failover --yes --to west --accept-loss"
	pgtest.Eventually(t, "the node stays closed, and the command says why", func() bool {
		code, said := s.try(nil, failover, "--deadline 10s")
		if code == 0 {
			t.Fatal("the failover has given up sync points unasked")
		}
		return strings.Contains(said, "before it has stored a base snapshot")
	})
	bringArchiveBack()
	pgtest.Eventually(t, "the failover ends", func() bool {
		code, _ := s.try(nil, failover)
		return code == 0
	})
	s.expect(between)
}

func TestRowsThatRestOnAChangeByHandOnBothSidesAreRestored(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes, `CREATE UNIQUE INDEX once ON shard_0000.notes (note)`)
	s.note("twice")
	before := s.archived()
	s.byHand("west", `DROP INDEX shard_0000.once`)
	s.byHand("east", `DROP INDEX shard_0000.once`)
	again := s.note("twice")
	s.awaitBaseAfter(before.Number)
	s.expect(again)

	// While the twins differ no base snapshot is taken, and a switchover would end all hope of one.
	s.byHand("east", `COMMENT ON TABLE shard_0000.notes IS 'one'`)
	s.byHand("west", `COMMENT ON TABLE shard_0000.notes IS 'another'`)
	pgtest.Eventually(t, "a switchover is refused", func() bool {
		code, said := s.try(nil, "switchover --to west --dry-run --deadline 2s")
		return code == refused && strings.Contains(said, "changed by hand")
	})
}

// A base snapshot falls between the two halves of the change.
func TestARestoreHasWhatTheStandbyGotByHandBeforeThePrimary(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	before := s.archived()
	const index = `CREATE UNIQUE INDEX once ON shard_0000.notes (note)`
	s.byHand("west", index)
	s.write(`ALTER TABLE shard_0000.notes ADD amount int`)
	s.note("after a migration")
	s.awaitBaseAfter(before.Number)
	s.byHand("east", index)
	s.expect(s.note("after both have the index"))
	if !ask[bool](s, s.target(), `SELECT to_regclass('shard_0000.once') IS NOT NULL`) {
		t.Fatal("the restore lacks an index that both sides had")
	}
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
