package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A marker counts its nodes, and its checksum covers their names. So once the archive has as many nodes at a marker as that counts, the
// others of the marker before have left, and are not merely late. The caller's roll-up then shows whether these are the right ones.

func (v *View) catalogOf(node fleet.NodeName) *Catalog {
	if i := slices.IndexFunc(v.Catalogs, func(c *Catalog) bool { return c.Node == node }); i >= 0 {
		return v.Catalogs[i]
	}
	return &Catalog{Node: node}
}

// changeOfMembers gives the nodes that next covers and the itineraries lack. Of the intervals that could not be read, for the given
// reasons, it fills in those of the nodes that have left. It fails if there are others.
func (v *View) changeOfMembers(ctx context.Context, itineraries []*Itinerary, intervals []*Interval, failures []error, next fleet.Marker) (joined []*Interval, err error) {
	m := itineraries[0].Marker
	failed := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return err == nil })
	staying := len(itineraries) - len(failed)
	for _, c := range v.Catalogs {
		if staying >= next.Nodes || slices.ContainsFunc(itineraries, func(it *Itinerary) bool { return it.Base.Node == c.Node }) {
			continue
		}
		in, err := v.standing(ctx, c, next, next.Number+1)
		if err != nil {
			return nil, err
		} else if in != nil {
			joined = append(joined, in)
		}
	}
	if staying == 0 || staying+len(joined) < next.Nodes {
		// A node that has left looks late, so any other reason comes first.
		final := slices.DeleteFunc(slices.Clone(failed), func(err error) bool { return problem.Has(err, NotYet) })
		return nil, cmp.Or(cmp.Or(final...), cmp.Or(failed...), error(problem.New(NotYet, "could not find the node that sync point %d adds in the archive", next.Number).
			WithHint(`"tidemark status" says what holds the archive back.`)))
	}
	for i, it := range itineraries {
		if failures[i] == nil {
			continue
		}
		if intervals[i], err = v.standing(ctx, v.catalogOf(it.Base.Node), m, m.Number); err != nil {
			return nil, err
		} else if intervals[i] == nil {
			return nil, Inexact(m, next, "Node %q was retired, and no segment of it has the earlier one.", it.Base.Node)
		}
		intervals[i].Left = true
	}
	return joined, nil
}

// standing gives an interval that begins and ends at a marker, from the segment that leads into the sync point with a number. It is nil if
// the node has no such segment, or no part in the marker.
func (a *Archive) standing(ctx context.Context, c *Catalog, m fleet.Marker, into uint64) (*Interval, error) {
	s, found, err := a.segmentInto(ctx, c, into)
	if !found {
		return nil, err
	}
	batches, err := a.batches(ctx, s)
	i := slices.IndexFunc(batches, func(b *wire.ArchivedBatch) bool { return b.U == int64(m.U) })
	if err != nil || i < 0 {
		return nil, err
	}
	link, inDoubt := fleet.DigestFrom(batches[i].Link), batches[i].LinkInDoubt
	in := &Interval{Leg: Leg{s, m.U, m.U}, FirstLink: link, LastLink: link, FirstInDoubt: inDoubt, LastInDoubt: inDoubt}
	in.Contents, err = a.addUp(s.label(), batches[:i+1])
	return in, err
}
