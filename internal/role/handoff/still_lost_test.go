package handoff_test

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestAPrimaryIsNotLostBetweenTwoRenewals(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	role, err := o.store.Role(t.Context())
	pgtest.Must(t, err)
	// The whole watch falls into one gap, as a longer one does if renewals are slow.
	pulse, err := lease.Watch(t.Context(), o.store, role, 0, func(lease.Pulse) bool { return true })
	pgtest.Must(t, err)
	var plan handoff.Plan
	plan.Role, plan.Pulse = role, pulse
	err = handoff.Planner{Store: o.store}.RequireStillLost(t.Context(), plan)
	if quiet := time.Since(pulse.QuietSince); !problem.Has(err, problem.Refused) && (err != nil || quiet < role.Lease) {
		t.Fatalf("after %v of a lease of %v, the failover got %v", quiet, role.Lease, err)
	}
}
