package rig_test

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// Only least times are asserted, which a busy machine cannot spoil.
func TestACommitPaysForTheRegionsRoundTripAndForEachFlush(t *testing.T) {
	const rtt, flush = 6 * time.Millisecond, 4 * time.Millisecond
	for name, c := range map[string]struct {
		rig.Options
		least time.Duration
	}{
		"its own flush, the way to its replica, and that one's flush": {rig.Options{Mode: rig.Plain, Replicas: 1}, 2*flush + rtt},
		"its own flush, the way to its partner, and that one's flush": {rig.Options{}, 2*flush + rtt},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.Nodes, c.LocalRTT, c.Flush, c.Populate = 1, rtt, flush, createTables
			conn := connect(t, labtest.Start(t, c.Options).Leaders("east")[0].Conninfo)
			for id := range 20 {
				began := time.Now()
				_, err := conn.Exec(t.Context(), "INSERT INTO shard_0000.t VALUES ($1)", id)
				must(t, err)
				if took := time.Since(began); took < c.least {
					t.Fatalf("a commit took %v, and must take %v at least", took, c.least)
				}
			}
		})
	}
}
