package handoff

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/truetime"
)

// UnwatchedHint is the way forward from a primary that has been silent since a long outage of etcd.
func UnwatchedHint(role fleet.Role) string {
	return "Bring " + string(role.Primary) + " back, or mend the link. Only if you are certain, by other means than Tidemark, that it is down, " +
		`run "tidemark failover --to ` + string(role.Standby) + ` --force".`
}

// isUnwatched reports whether a primary's silence does not show its loss, because it may have been given another etcd. See lease.KeepVigil.
func (p Planner) isUnwatched(ctx context.Context, plan Plan) (bool, error) {
	if plan.Pulse.Alive() {
		return false, nil
	}
	notes, err := p.Store.Vigil(ctx)
	if err != nil || lease.Watched(plan.Role, notes, time.Now()) {
		return false, err
	}
	// This machine's clock may be wrong.
	now, agreed := truetime.New(p.Config, p.Transport).Ask(ctx)
	return !agreed || !lease.Watched(plan.Role, notes, now), nil
}

// GiveWord stores an operator's word that the primary is down, if they have given it. The new primary's first leases rest on that.
func (p Planner) GiveWord(ctx context.Context, wish Wish, clock *truetime.Clock) error {
	if !wish.Force {
		return nil
	}
	now, agreed := clock.Now()
	if !agreed {
		now = time.Now()
	}
	return p.Store.NoteVigil(ctx, store.OperatorsVigil, fleet.TimestampAt(now))
}
