package handoff_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// The home may have committed the other half, so the node that guessed is no longer as it was.
func TestTheWayBackDoesNotKeepTheCommitsOfANodeThatGuessed(t *testing.T) {
	o := withNotes(t, 2)
	ctx := t.Context()
	pgtest.Must(t, o.Kill(ctx, "agent:east"))
	o.awaitWrite("east", 0, "BEGIN; INSERT INTO public.notes VALUES ('half'); PREPARE TRANSACTION 'tidemark:n1:transfer'")
	o.note("east", 1, "east")
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.insist("failover --yes --accept-loss --to west")
	pgtest.Eventually(t, "the archive has the base", func() bool {
		_, err := o.Output(ctx, "verify", "--archive", "--point", fmt.Sprint(o.role().Base.Number))
		return err == nil
	})
	pgtest.Must(t, o.Kill(ctx, "west-n0", "west-n1"))
	pgtest.Must(t, o.Start(ctx, "etcd:east", "coordinator:east", "east-n0"))
	pgtest.Eventually(t, "n0 has rolled its part back", func() bool {
		_, _ = o.Output(ctx, "rejoin", "--yes", "--discard-unreported", "--deadline", "1s") // it cannot end
		return o.ask("east", 0, "SELECT count(*) FROM pg_prepared_xacts") == 0
	})
	pgtest.Must(t, o.Start(ctx, "east"))
	o.awaitError("--discard-unreported", "failover --yes --accept-loss --to east")
	o.insist("failover --yes --accept-loss --discard-unreported --to east")
	for node := range 2 {
		if rows := o.ask("east", node, countNotes); rows != 1 {
			t.Errorf("node %d has %d rows, and the sync point has one", node, rows)
		}
	}
}

func TestAHomeKeepsItsDecisionsForANodeThatTheFailoverRetired(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Reserve: 1, Tune: shortLease})
	ctx := t.Context()
	o.addNodeThatIsNeverCopied()
	o.admin("east", 0, "INSERT INTO tidemark.decisions SELECT 'tidemark:n0:transfer', ts, ts FROM tidemark.clock() ts")
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.insist("failover --yes --accept-loss --to west")
	pgtest.Must(t, o.Start(ctx, "east"))
	o.insist("rejoin --yes")
	// This is what the node does as soon as it is the primary again.
	o.admin("east", 0, "SELECT tidemark.forget_decisions(tidemark.clock())")
	if kept := o.ask("east", 0, "SELECT count(*) FROM tidemark.decisions WHERE gid = 'tidemark:n0:transfer'"); kept != 1 {
		t.Error("the decision is gone")
	}
}
