package handoff

import (
	"cmp"
	"context"
	"sync"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// inspect asks every node that has answered the scout for what would keep it closed after the swap, and notes that in the plan.
//
// A node that fails to say is passed over, since it makes the same checks itself before it opens. On the course Back it opens as a
// primary does after a restart, so there its error counts.
func (s *scout) inspect(ctx context.Context, plan *Plan) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	failures := make([]error, len(s.nodes))
	var asking sync.WaitGroup
	for i, n := range s.nodes {
		if n.conn == nil {
			continue
		}
		asking.Go(func() {
			failures[i] = n.findOutdatedCollations(ctx)
			if failures[i] == nil {
				failures[i] = s.findBlockingPrepared(ctx, n, plan.Course)
			}
			if failures[i] == nil {
				failures[i] = n.findMisplacedRows(ctx)
			}
		})
	}
	asking.Wait()
	for i, err := range failures {
		if err != nil && plan.Course == fleet.Back {
			return cannotReturn(plan.Role).WithDetail("%s could not be inspected: %v. Nothing was changed.", s.nodes[i].node.Name, err)
		}
	}
	plan.OutdatedIndexes = s.describeOutdated()
	plan.Misplaced = s.describeMisplaced()
	plan.Blocked = s.describeBlocked()
	return nil
}

// requireOpenable refuses a failover for what inspect has found. A command that only follows a handoff is not refused: the leases are
// gone by then, and it may bring a consent that the other nodes wait for.
func (plan Plan) requireOpenable(wish Wish) error {
	if plan.Begun && plan.Target.Number == 0 {
		return nil
	}
	return cmp.Or(plan.requireSortedIndexes(wish), plan.requirePlacedRows(wish), plan.requireRaisableXids(wish))
}
