package handoff

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/audit/verify"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Examine gathers the facts on which a plan is judged. If nothing else stands in the way, it gives the archive up to patience, and a
// replica up to the wish's, and tells waiting of a wait that may be long.
func (p Planner) Examine(ctx context.Context, plan Plan, wish Wish, patience time.Duration, waiting io.Writer) (Facts, error) {
	f := Facts{Kind: plan.Kind, Role: plan.Role, Promoted: plan.promoted(), dissent: plan.dissent, unfit: plan.unfit}
	if !plan.Starts() {
		return f, nil // the leases are gone by now, and the command may bring a consent that the nodes wait for
	}
	f.unfenced, f.unwatched, f.unreported, f.nodes = plan.unfenced, plan.unwatched, plan.Ways.unreported(), plan.inspected
	f.Losses, f.leaving = plan.Losses, plan.Pulse.Alive() && plan.Course == fleet.Across && !wish.namesPoint()
	if wish.Rehearsal {
		f.Losses = slices.DeleteFunc(slices.Clone(f.Losses), func(loss string) bool { return slices.Contains(plan.ofLeaving, loss) })
	}
	f.ways, f.undecrypted = plan.Ways, plan.undecrypted
	f.uncovered = p.uncoveredCopies(plan)
	var group errgroup.Group
	group.Go(func() (err error) { f.Damaged, err = p.damaged(ctx, plan); return err })
	group.Go(func() error { f.alone = p.loneLeaders(ctx, plan); return nil })
	group.Go(func() error { f.Unlogged = p.unloggedTables(ctx, plan); return nil })
	if plan.Kind == fleet.Failover {
		group.Go(func() error { f.Gaps = p.gaps(ctx, plan); return nil })
	} else if !wish.AcceptDifferences && plan.unfit == nil {
		group.Go(func() (err error) {
			f.differences, err = verify.Fleet{Config: p.Config, Store: p.Store, Transport: p.Transport}.LastingDifferences(store.Lately(ctx), plan.Role)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return f, err
	}
	began := time.Now()
	err := p.waitOut(ctx, &f, plan, wish, patience, waiting)
	if err == nil && time.Since(began) > time.Second { // a scan may have ended meanwhile
		f.Damaged, err = p.damaged(ctx, plan)
	}
	return f, err
}

// waitOut adds the facts that pass by themselves.
func (p Planner) waitOut(ctx context.Context, f *Facts, plan Plan, wish Wish, patience time.Duration, waiting io.Writer) (err error) {
	onlyAlone := func() bool { all := f.Objections(wish); return len(all) == 1 && all[0].Code == codeNoReplica }
	for plan.statuses = nil; onlyAlone() && wish.Patience > 0; {
		began := time.Now()
		if err := supervise.Pause(ctx, 2*lookEvery); err != nil {
			return err
		}
		f.alone = p.loneLeaders(ctx, plan)
		wish.Patience -= time.Since(began)
	}
	if wish.AcceptUnarchived || p.Config.Archive.URL == "" || f.unfit != nil {
		return nil
	}
	unlessRefused := func() time.Duration {
		if len(f.Objections(wish)) > 0 {
			return 0
		}
		return patience
	}
	if plan.Kind == fleet.Switchover || wish.namesPoint() {
		if f.unarchived, err = p.awaitArchived(ctx, plan, unlessRefused()); err != nil {
			return err
		}
	}
	if plan.Kind == fleet.Failover {
		f.owing, err = p.awaitBases(ctx, plan, unlessRefused(), func(nodes []fleet.NodeName) {
			fmt.Fprintf(waiting, "Waiting up to %v for a base snapshot of %s. To go ahead at once, pass --accept-unarchived.\n", patience, NameNodes(nodes))
		})
	}
	return err
}

// DescribeAccepted says what a wish has consented to.
func (f Facts) DescribeAccepted(w io.Writer, wish Wish) {
	standing := f.Objections(wish)
	for _, o := range f.Objections(Wish{}) {
		if !slices.ContainsFunc(standing, func(other Objection) bool { return other.Code == o.Code }) {
			fmt.Fprintf(w, "Accepted: %s\n", o.Reason)
		}
	}
}
