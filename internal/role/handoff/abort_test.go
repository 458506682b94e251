package handoff_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// No node has drained when a switchover is aborted from "announced", so each still holds a lease in the old epoch.
func TestAfterAnAbortNoNodeTakesTheOldEpochOnceAnotherTakesTheNew(t *testing.T) {
	o := start(t, rig.Options{Nodes: 2, Shards: 2})
	const openIn = "SELECT coalesce(tidemark.current_epoch(), 0)"
	nobodyDrains := func(context.Context, fleet.Role) <-chan handoff.Drains { return make(chan handoff.Drains) }
	for i, slow := range [][]string{
		{"agent:west"},                                     // every node hears of the abort at once
		{"agent:west", "agent:east-n1"},                    // a coordinator has to act for n1
		{"agent:west", "agent:east-n1", "coordinator:all"}, // nobody can, so its lease has to run out
	} {
		old := int64(i + 1)
		pgtest.Must(t, o.Pause(t.Context(), slow...))
		ctx, cancel := context.WithCancel(t.Context())
		go handoff.Drive(ctx, o.store, nobodyDrains, &handoff.Machine{
			Epoch: fleet.Epoch(old), By: "test", Request: handoff.Request{Kind: fleet.Switchover, Deadline: time.Millisecond},
		}, func(handoff.View, string) {})

		pgtest.Eventually(t, "n0 opens the new epoch", func() bool { return o.ask("east", 0, openIn) == old+1 })
		if o.ask("east", 1, openIn) == old {
			t.Errorf("with %v paused, n1 takes writes in epoch %d after n0 has opened the next", slow, old)
		}
		cancel()
		pgtest.Must(t, o.Resume(t.Context(), slow...))
		pgtest.Eventually(t, "n1 opens too", func() bool { return o.ask("east", 1, openIn) == old+1 })
	}
	o.awaitPoint("east")
}
