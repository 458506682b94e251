package handoff

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/truetime"
)

// UnwatchedHint is the way forward from a primary that has been silent since a long outage of etcd.
func UnwatchedHint(role fleet.Role) string {
	return "Bring " + string(role.Primary) + " back, or mend the link. Only if you are certain, by other means than Tidemark, that it is down, " +
		`run "tidemark failover --to ` + string(role.Standby) + ` --force".`
}

// requireWatched refuses to take a primary's silence for its loss, if it may have been given another etcd. See lease.KeepVigil.
func (p Planner) requireWatched(ctx context.Context, plan Plan, wish Wish) error {
	if wish.Force || plan.Pulse.Alive() {
		return nil
	}
	notes, err := p.Store.Vigil(ctx)
	if err != nil || lease.Watched(plan.Role, notes, time.Now()) {
		return err
	}
	// This machine's clock may be wrong.
	if now, agreed := truetime.New(p.Config, p.Transport).Ask(ctx); agreed && lease.Watched(plan.Role, notes, now) {
		return nil
	}
	return problem.New(problem.Refused, "cannot fail over without --force: %q may be taking writes beside another etcd", plan.Role.Primary).
		WithDetail("It has not renewed a lease here since a long span in which this etcd had no quorum, or no process of Tidemark reached it. "+
			"It may have been rebuilt without %s meanwhile. Nothing was changed.", plan.Role.Standby).
		WithHint("%s", UnwatchedHint(plan.Role))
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
