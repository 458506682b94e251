package handoff_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestAForcedFailoverCatchesAnOldDiskUpFromTheArchive(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: shortLease})
	ctx := t.Context()
	pointAfter(t, o.Lab, "CREATE TABLE public.t (id int PRIMARY KEY)")
	pgtest.Must(t, o.SnapshotDisk(ctx, "west"))
	o.awaitWrite("east", 0, "INSERT INTO public.t VALUES (1) ON CONFLICT DO NOTHING")
	o.awaitArchived(uint64(pointAfter(t, o.Lab, "SELECT")))
	pgtest.Must(t, o.Kill(ctx, "east", "witness"))
	pgtest.Must(t, o.RollBackDisk(ctx, "west"))
	o.insist("failover --to west --force --yes --accept-loss")
	if rows := o.ask("west", 0, "SELECT count(*) FROM public.t"); rows != 1 {
		t.Errorf("west has opened with %d rows of 1", rows)
	}
}

func TestARebuildGoesOnBesideOneSilentReplicaAndNotBesideTwo(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 2})
	ctx := t.Context()
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "server:east-n0-c"))
	o.insist("rebuild --dry-run")
	pgtest.Must(t, o.Kill(ctx, "server:east-n0-b"))
	o.awaitError("east-n0-b, east-n0-c may have replaced east-n0-a", "rebuild --dry-run")
}

// The switchover's own deadline would end it only after an hour.
func TestTheAutomaticFailoverDoesNotWaitForASwitchoverUnderWay(t *testing.T) {
	sealing := filepath.Join(t.TempDir(), "sealing")
	o := start(t, rig.Options{Nodes: 1, Shards: 1, AutomaticFailover: true, Tune: func(c *config.Config) {
		c.Failover.MaxLoss = time.Hour // on a busy machine the watermark lags
		c.Hooks.BeforeSeal = "touch " + sealing + "; while [ -e " + sealing + " ]; do sleep 0.2; done"
		c.Hooks.Timeout = time.Hour
	}})
	ctx := t.Context()
	o.awaitArchived(uint64(pointAfter(t, o.Lab, "CREATE TABLE public.t (id int PRIMARY KEY)")))
	switchover := o.Tidemark(ctx, "switchover", "--to", "west", "--yes", "--deadline", "1h")
	pgtest.Must(t, switchover.Start())
	t.Cleanup(func() { _ = os.Remove(sealing); _ = switchover.Wait() })
	pgtest.Eventually(t, "the switchover is about to seal", func() bool { _, err := os.Stat(sealing); return err == nil })
	pointAfter(t, o.Lab, "INSERT INTO public.t VALUES (1)")
	pgtest.Must(t, o.Kill(ctx, "east"))
	pgtest.Eventually(t, "west takes writes", func() bool { return takesWrites(t, o.Lab, "west") })
}
