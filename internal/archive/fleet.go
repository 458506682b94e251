package archive

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Fleet gives the itinerary of every node that a marker covers, and proves that their contents give its checksum.
//
// The archive does not list the members. A node that had not joined yet, or had left, has no route to the point; and the
// checksum, which covers the names, shows whether those that have one are all.
func (v *View) Fleet(ctx context.Context, m fleet.Marker) ([]*Itinerary, error) {
	v, err := v.BackTo(ctx, m.Number)
	if err != nil {
		return nil, err
	}
	found, failures := make([]*Itinerary, len(v.Catalogs)), make([]error, len(v.Catalogs))
	var following sync.WaitGroup
	for i, c := range v.Catalogs {
		following.Go(func() { found[i], failures[i] = v.Itinerary(ctx, c, m) })
	}
	following.Wait()
	found = slices.DeleteFunc(found, func(it *Itinerary) bool { return it == nil })
	if len(found) < m.Nodes {
		for _, code := range []problem.Code{Damaged, Unavailable, Gap, NotYet, problem.NoSuchPoint} {
			if i := slices.IndexFunc(failures, func(err error) bool { return problem.Has(err, code) }); i >= 0 {
				return nil, failures[i]
			}
		}
		if err := errors.Join(failures...); err != nil {
			return nil, err
		}
		return nil, problem.New(NotYet, "could not find sync point %d in the archive: it covers %d nodes, and the archive has %d", m.Number, m.Nodes, len(found)).
			WithHint(`"tidemark status" says what holds the archive back, and "tidemark archive list" what it has.`)
	}
	var parts []checksum.Part
	for _, it := range found {
		parts = append(parts, checksum.Part{Name: string(it.Base.Node), Digest: it.Contents.Digest()})
	}
	if sum := checksum.RollUp(checksum.Fleet, parts); sum != m.Checksum {
		return nil, Forged("its nodes do not add up to sync point %d", m.Number).
			WithDetail("They give the checksum %s, and the marker has %s.", sum.Short(), m.Checksum.Short())
	}
	return found, nil
}

// Itinerary finds and follows one node's route to a marker.
func (a *Archive) Itinerary(ctx context.Context, c *Catalog, m fleet.Marker) (*Itinerary, error) {
	route, err := c.RouteTo(m.Number)
	if err != nil {
		return nil, err
	}
	it, err := a.Follow(ctx, route)
	if err != nil {
		return nil, err
	}
	if it.Marker.Hash() != m.Hash() {
		return nil, problem.New(Damaged, "cannot trust the archive: it has two sync points with the number %d", m.Number).
			WithDetail("Node %q has one with the hash %s, and another has %s.", c.Node, it.Marker.Hash().Short(), m.Hash().Short()).
			WithHint(`One was altered. Keep the archive as evidence, and run "tidemark archive check".`)
	}
	return it, nil
}
