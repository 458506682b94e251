package lease_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func writable(t *testing.T, lab *rig.Lab) bool {
	ok, _ := trial.Ask[bool](t.Context(), lab.Leaders("east")[0].AdminConninfo, "SELECT writable FROM tidemark.state()")
	return ok
}

func awaitLog(t *testing.T, lab *rig.Lab, words string) {
	t.Helper()
	pgtest.Eventually(t, "the agent says "+words, func() bool {
		return strings.Contains(lab.LogTail("agent-"+lab.Leaders("east")[0].Name, 1<<20), words)
	})
}

// The second start matters: by then the restored disk's own ceiling has caught up with the time.
func TestAnOldDiskGetsNoLeaseHoweverOftenItStarts(t *testing.T) {
	t.Parallel()
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1}), t.Context()
	conninfo := lab.Leaders("east")[0].AdminConninfo
	pgtest.Must(t, lab.SnapshotDisk(ctx, "server:east"))
	// A lease that ends this much later rests on a renewal that saw a later ceiling.
	const leaseEnd = "SELECT clock + 1000 * lease_ms FROM tidemark.state()"
	then, err := trial.Ask[int64](ctx, conninfo, "SELECT tidemark.clock()")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the lease has been renewed since", func() bool {
		end, _ := trial.Ask[int64](ctx, conninfo, leaseEnd)
		return end > then+(10*time.Second).Microseconds()
	})

	pgtest.Must(t, lab.Kill(ctx, "agent:east", "coordinator:all"))
	pgtest.Must(t, lab.RollBackDisk(ctx, "server:east"))
	pgtest.Eventually(t, "its ceiling has caught up", func() bool {
		ok, _ := trial.Ask[bool](ctx, conninfo, "SELECT ceiling > boot_ceiling FROM tidemark.state()")
		return ok
	})
	pgtest.Must(t, lab.Restart(ctx, "server:east"))
	pgtest.Must(t, lab.Mend(ctx))
	awaitLog(t, lab, "old_disk")
	if writable(t, lab) {
		t.Fatal("the old disk takes writes")
	}
}

func TestAServerThatKnowsAnotherEtcdLosesItsLease(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1})
	pin := func(value string) {
		pgtest.Must(t, trial.Exec(t.Context(), lab.Leaders("east")[0].AdminConninfo, "SET tidemark.internal = on", "UPDATE tidemark.pins SET etcd_cluster = "+value))
	}
	pin("'another'")
	awaitLog(t, lab, "foreign_etcd")
	pgtest.Eventually(t, "it is fenced", func() bool { return !writable(t, lab) })
	pin("NULL")
	pgtest.Eventually(t, "it takes writes", func() bool { return writable(t, lab) })
}

func TestARestartedServerOfAOneNodeClusterGetsItsLeaseWithNoAgent(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1})
	pgtest.Must(t, lab.Kill(t.Context(), "agent:east"))
	pgtest.Must(t, lab.Restart(t.Context(), "server:east"))
	pgtest.Eventually(t, "it takes writes", func() bool { return writable(t, lab) })
}

func TestANodeThatWasAddedKeepsItsLeaseWithNoAgent(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, Reserve: 1})
	ctx := t.Context()
	_, err := lab.AddNode(ctx)
	pgtest.Must(t, err)
	pgtest.Must(t, lab.Kill(ctx, "agent:east-n1"))
	pgtest.Must(t, lab.Restart(ctx, "server:east-n1")) // which ends the lease that its agent gave it
	pgtest.Eventually(t, "it takes writes", func() bool {
		ok, _ := trial.Ask[bool](ctx, lab.Leaders("east")[1].AdminConninfo, "SELECT writable FROM tidemark.state()")
		return ok
	})
}
