package handoff_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// East is cut off and deposed, and its processes live on with their memory of its last lease. Seconds later it reaches an etcd
// that has been restored from before the failover, and still has no way to west.
func TestAnEtcdRestoredJustAfterAFailoverRevivesNobody(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t.Context()
	pgtest.Must(t, lab.SnapshotEtcd(ctx))
	pointAfter(t, lab, "CREATE TABLE public.after_snapshot (id int PRIMARY KEY)")
	pgtest.Must(t, lab.Partition(ctx, "east"))
	// This ends east's watches. The link would otherwise keep their news of the failover, and deliver it when it heals.
	pgtest.Must(t, lab.Restart(ctx, "etcd:west", "etcd:witness"))
	pgtest.Eventually(t, "etcd has a quorum again", func() bool {
		_, err := lab.Output(ctx, "handoffs")
		return err == nil
	})
	_, err := lab.Output(ctx, "failover", "--to", "west", "--yes", "--accept-loss")
	pgtest.Must(t, err)

	pgtest.Must(t, lab.Kill(ctx, "etcd:all"))
	pgtest.Must(t, lab.Heal(ctx))
	pgtest.Must(t, lab.Partition(ctx, "east", "west"))
	pgtest.Must(t, lab.RollBackEtcd(ctx))
	renewers, err := lab.Select("agent:east", "coordinator:east")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "all who could renew east's lease refuse to", func() bool {
		if takesWrites(t, lab, "east") {
			t.Fatalf("the deposed east takes writes. West does too: %v", takesWrites(t, lab, "west"))
		}
		return !slices.ContainsFunc(renewers, func(p topology.Process) bool { return !strings.Contains(lab.LogTail(p.ID(), 1<<20), "lease_lapsed") })
	})
}
