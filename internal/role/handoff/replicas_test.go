package handoff_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestARejoinNamesTheReplicaThatItWaitsFor(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1, Tune: shortLease})
	o.awaitPoint("east")
	o.insist("failover --yes --to west --accept-loss")
	pgtest.Must(t, o.Kill(t.Context(), "server:east-n0-b"))
	pgtest.Eventually(t, "the rejoin names the replica", func() bool {
		_, err := o.Output(t.Context(), "rejoin", "--yes", "--deadline", "2s")
		if err == nil {
			t.Fatal("the rejoin has ended without a replica")
		}
		return strings.Contains(err.Error(), "start or resume east-n0-b")
	})
}
