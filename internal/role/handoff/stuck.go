package handoff

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

// A handoff is stuck if the clusters have been swapped, and some node of the new primary cannot open. There are two ways
// out, and each is a failover of its own, so that the nodes that did open are fenced first: fleet.Back and fleet.Again.

// Unopened lists the nodes of the primary that have not opened since the last handoff.
func Unopened(ctx context.Context, s *store.Store, role fleet.Role, head fleet.Marker) ([]fleet.NodeName, error) {
	if role.Reign == 1 || head.Epoch >= role.Reign {
		return nil, nil
	}
	// A rebuild starts a new epoch and loses the reports. The nodes make them again, but one that is away cannot. That it had
	// opened is then shown only by the standby, which does not follow before every node has.
	if role.Epoch != role.Reign {
		following, err := s.Reports(ctx, role.Reign, store.Following)
		if err != nil || len(following.Missing(role.Nodes)) == 0 {
			return nil, err
		}
	}
	opened, err := s.Reports(ctx, role.Epoch, store.Opened)
	if err != nil {
		return nil, err
	}
	return opened.Missing(role.Nodes), nil
}

// ConsentAgain adds a request's consents to the record of the handoff that began the reign, if that record is finished and yet some
// node has not opened. That is so after a rebuild of etcd, which puts a finished record without consents in place of the lost one.
// It reports whether it has added any.
func (p Planner) ConsentAgain(ctx context.Context, began store.Standing, r Request, by string) (bool, error) {
	role, h := began.Role, began.Handoff
	news := r.acceptsIndexes(h) && !h.AcceptOutdatedIndexes || r.AcceptShortGaps && !h.AcceptShortGaps || r.addsUnarchived(h) || r.addsDifferences(h)
	if !news || h.Step() != fleet.Done || h.Epoch != role.Reign-1 {
		return false, nil
	}
	unopened, err := Unopened(ctx, p.Store, role, began.Head.Marker)
	if err != nil || len(unopened) == 0 {
		return false, err
	}
	h.AcceptOutdatedIndexes = h.AcceptOutdatedIndexes || r.acceptsIndexes(h)
	h.AcceptDifferences = h.AcceptDifferences || r.addsDifferences(h)
	h.AcceptShortGaps = h.AcceptShortGaps || r.AcceptShortGaps
	h.AcceptUnarchived = h.AcceptUnarchived || r.addsUnarchived(h)
	entry := fleet.Entry{Step: fleet.Done, At: time.Now().Round(0).UTC(), By: by, Note: by + " gives a consent for the nodes that have yet to open"}
	h.Timeline = append(slices.Clone(h.Timeline), entry)
	now, err := p.Store.Advance(ctx, store.Move{Handoff: h, Role: role})
	return err == nil && now.Handoff.Revision != h.Revision, err
}

// WaysOut is the hint for a handoff that is stuck.
func WaysOut(role fleet.Role) string {
	return fmt.Sprintf(`If %s is back, "tidemark failover --to %s" returns to it, with all that it had committed. If not, `+
		`"tidemark failover --to %s --dry-run" names the newest sync point that every node can reach.`, role.Standby, role.Standby, role.Primary)
}

// planAgain starts the same primary anew, from the point that the operator named.
func (p Planner) planAgain(ctx context.Context, plan *Plan, wish Wish) error {
	plan.Epoch, plan.Begun, plan.Course = plan.Role.Epoch, false, fleet.Again
	if err := p.feelPulse(ctx, plan); err != nil {
		return err
	}
	plan.Losses = []string{fmt.Sprintf(`The nodes of %s that have opened would undo what they have committed since. "tidemark lost-writes" then lists it.`,
		plan.Role.Primary)}
	if wish.Discard {
		plan.Losses = append(plan.Losses, "A node whose log does not show all of that is restored from the archive, and the list is then incomplete.")
	}
	return p.choosePoint(ctx, plan, wish, plan.Role.Primary)
}

// adviseAgain finds the point that planAgain could start from, if some node is known to lack the present one.
func (p Planner) adviseAgain(ctx context.Context, plan *Plan) error {
	s, err := p.newScout(ctx, plan.Role, plan.Role.Primary)
	if err != nil {
		return err
	}
	defer s.close()
	origin := plan.Role.Origin()
	opened, err := p.Store.Reports(ctx, plan.Role.Epoch, store.Opened)
	if err != nil {
		return err
	}
	ways := s.ways(ctx, origin)
	lacking := false
	for _, w := range ways {
		lacking = lacking || w.Source == Nowhere && len(opened.Missing([]fleet.NodeName{w.Node})) > 0
	}
	if !lacking {
		return nil
	}
	plan.Advice = fmt.Sprintf(`It cannot finish as things are: %s cannot reach sync point %d. If %s is back, "tidemark failover --to %s" returns to it.`,
		ways.explain(Nowhere), origin.Number, plan.Role.Standby, plan.Role.Standby)
	common, _, err := s.newestCommon(ctx, origin, ways)
	if common.Number != 0 {
		plan.Advice += fmt.Sprintf(` If not, "tidemark failover --to %s --point %d" starts again from the newest point that every node can reach, which is %v older.`,
			plan.Role.Primary, common.Number, origin.U.Sub(common.U))
	}
	return err
}
