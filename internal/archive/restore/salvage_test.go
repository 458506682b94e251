package restore_test

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestSyncPointsThatWereNotArchivedOutliveTheNodesDisk(t *testing.T) {
	bucket := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) {
		c.Archive.URL = bucket.URL
		c.Archive.Every = 20 * time.Second // so that the primary keeps its log for a minute
	}}, createNotes)
	ctx := t.Context()
	pgtest.Must(t, trial.Exec(ctx, s.Leaders("east")[0].AdminConninfo, `CREATE ROLE clerk PASSWORD 'secret'`))
	// An agent that starts archives all that its node has.
	archiveThrough := func(m moment) {
		t.Helper()
		pgtest.Must(t, s.Restart(ctx, "agent:west"))
		pgtest.Eventually(t, "the sync point is archived", func() bool {
			for _, run := range s.restorable() {
				if run.Has(m.Number) {
					return true
				}
			}
			return false
		})
	}

	t.Log("n0 loses its disk, and n1 goes back to one from which the twin can still stream")
	archiveThrough(s.note("archived"))
	bucket.Set(objectstore.ReadOnly)
	pgtest.Must(t, s.SnapshotDisk(ctx, "server:west-n1"))
	first := s.note("before a schema change")
	s.write(`ALTER TABLE shard_0000.notes ADD amount int DEFAULT 7`)
	second := s.note("after it")
	s.fresh()
	pgtest.Must(t, s.Kill(ctx, "server:west"))
	pgtest.Must(t, s.EmptyDisk(ctx, "server:west-n0"))
	pgtest.Must(t, s.RollBackDisk(ctx, "server:west-n1"))
	bucket.Set(objectstore.Well)
	archiveThrough(s.note("after the copy"))

	t.Log("n1 goes back to the same disk, which the twin's slot has left behind by now")
	pgtest.Eventually(t, "n1's slot has moved on", func() bool {
		resume := ask[string](s, s.Leaders("west")[1], `SELECT resume_lsn::text FROM tidemark.batches WHERE u = $1`, int64(second.U))
		return ask[bool](s, s.Leaders("east")[1], `SELECT confirmed_flush_lsn >= $1::pg_lsn FROM pg_replication_slots WHERE slot_name = 'tidemark'`, resume)
	})
	bucket.Set(objectstore.ReadOnly)
	third := s.note("lost with a disk that is too old")
	pgtest.Must(t, s.RollBackDisk(ctx, "server:west-n1"))
	bucket.Set(objectstore.Well)
	archiveThrough(s.note("after the second copy"))

	s.expect(first, second, third)
	s.run(nil, "archive check")
	const password = `SELECT coalesce(rolpassword, 'none') FROM pg_authid WHERE rolname = 'clerk'`
	if ask[string](s, s.Leaders("west")[0], password) != ask[string](s, s.Leaders("east")[0], password) {
		t.Error("the node that was salvaged lacks a password")
	}
}

// Only a node that follows fetches markers from the others, and a failover may come first.
func TestASalvagedNodeHasTheEarlierMarkersBeforeItFollows(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	pgtest.Must(t, s.load.Abort())
	earlier := s.note("earlier")
	s.note("later")
	s.archived()
	pgtest.Must(t, s.Kill(t.Context(), "coordinator:west"))
	pgtest.Must(t, s.EmptyDisk(t.Context(), "server:west-n0"))
	var has bool
	pgtest.Eventually(t, "the salvage has restored the node", func() bool {
		var err error
		has, err = trial.Ask[bool](t.Context(), s.Leaders("west")[0].AdminConninfo,
			`SELECT EXISTS (SELECT FROM tidemark.markers WHERE u = $1) FROM tidemark.batches LIMIT 1`, int64(earlier.U))
		return err == nil
	})
	if !has {
		t.Errorf("it lacks sync point %d", earlier.Number)
	}
}
