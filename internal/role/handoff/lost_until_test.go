package handoff_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// "restore --at" refuses the time up to LostUntil. Here the old primary's clock is ten minutes ahead of all that could drive the failover.
func TestTheTimeThatAFailoverGivesUpEndsByTheOldPrimarysClock(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	ctx := t.Context()
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "agent:west"))
	o.admin("east", 0, "SELECT tidemark.advance_clock(tidemark.clock() + 600000000)")
	lost := fleet.Timestamp(o.ask("east", 0, "SELECT tidemark.clock()"))
	pgtest.Eventually(t, "the primary has renewed its lease since", func() bool {
		renewals, _ := o.store.Renewals(ctx, o.role(), false)
		return renewals.Newest().Ceiling >= lost
	})
	pgtest.Must(t, o.Kill(ctx, "agent:east"))
	pgtest.Must(t, o.Kill(ctx, "server:east"))
	pgtest.Must(t, o.Start(ctx, "agent:west"))
	o.insist("failover --yes --to west --accept-loss")
	if until := o.role().LostUntil; until < lost {
		t.Errorf("the lost time ends at %v, and the old primary had come to %v", until, lost)
	}
}
