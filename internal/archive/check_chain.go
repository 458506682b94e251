package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// checkChainObject reads one of the objects that keep the markers after a hold.
func (k *checker) checkChainObject(ctx context.Context, object Segment) error {
	k.count(object.Size)
	members, err := k.Members(ctx, object)
	for i := 0; err == nil && i < len(members); i++ {
		if _, err = readToEnd(k.ReadSegment(ctx, members[i])); err == nil {
			_, err = k.Index(ctx, members[i])
		}
	}
	if !problem.Has(err, Damaged) {
		return err
	}
	now, listErr := k.listChain(ctx, object.Node, object.To.Number, object.To.Number)
	if listErr == nil && slices.ContainsFunc(now.Segments, func(s Segment) bool { return s.Key() == object.Key() }) { // or else it has expired
		k.add(Finding{object.Node, object.Key(), problem.From(err).Detail, object.From.Number, object.To.Number})
	}
	return listErr
}

// followChain follows the markers from one on, in any node's copy, to the first that is within retention. It gives the last that it has
// reached, and says why if that is too early.
func (v *View) followChain(ctx context.Context, m fleet.Marker) (fleet.Marker, error) {
	for m.U <= v.Horizon() && m.Number < v.Span().To.Number {
		later, err := v.Markers(ctx, m.Number+1, MaxSegmentMarkers)
		if err != nil {
			return m, err
		} else if len(later) == 0 || !later[0].Follows(m) {
			return m, problem.New(Damaged, "no marker in the archive follows sync point %d", m.Number)
		}
		m = later[len(later)-1] // those of one object are known to be one chain
	}
	return m, nil
}

// followHold checks all that a hold keeps. The chain of markers is known to be whole from an earlier hold through reached, and the
// result is how far it is known to be now.
func (v *View) followHold(ctx context.Context, h Hold, reached fleet.Marker) (fleet.Marker, error) {
	m, err := v.Marker(ctx, h.Point.Number)
	var itineraries []*Itinerary
	if err == nil {
		itineraries, err = v.Fleet(ctx, m)
	}
	if err == nil && h.Onward {
		err = v.followOnward(ctx, itineraries)
	}
	if err != nil {
		return reached, fmt.Errorf("cannot be restored: %w", err)
	} else if m.Number <= reached.Number {
		return reached, nil
	}
	if m, err = v.followChain(ctx, m); err != nil {
		return reached, fmt.Errorf("cannot be tied to the ledger: %w", err)
	}
	return m, nil
}

// followOnward fails if a node lacks the segment that has the commits after a held sync point.
func (v *View) followOnward(ctx context.Context, itineraries []*Itinerary) error {
	later, err := v.Markers(ctx, itineraries[0].Point+1, 1)
	if err != nil || len(later) == 0 || later[0].U > v.Horizon() {
		return err // within retention all segments are expected anyway, and the newest may be yet to come
	}
	_, _, err = v.Intervals(ctx, itineraries, later[0])
	if problem.Has(err, problem.Refused) {
		return nil // see Inexact: the ledger itself has no commits for that time, so none has been lost
	}
	return err
}
