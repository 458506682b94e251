package archive

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// readers is how many indexes are fetched at once. They are small, so a store's latency is what counts.
const readers = 16

// Route is the objects that lead to one sync point of one node.
type Route struct {
	Point    uint64    `json:"point"`
	Base     Base      `json:"base"`
	Segments []Segment `json:"segments"` // oldest first; each takes over from the next one's From
}

// Equal reports whether two routes use the same objects.
func (r Route) Equal(other Route) bool {
	return r.Point == other.Point && r.Base == other.Base && slices.Equal(r.Segments, other.Segments)
}

// RouteTo finds a route by names alone.
func (c *Catalog) RouteTo(number uint64) (Route, error) {
	span := c.Span()
	if number > span.To.Number {
		return Route{}, problem.New(NotYet, "could not find sync point %d in the archive: node %q has reached %d", number, c.Node, span.To.Number).
			WithHint(`"tidemark status" says what holds the archive back, and "tidemark archive list" what it has.`)
	}
	base, found := c.BaseFor(number)
	if len(c.Bases) == 0 {
		return Route{}, problem.New(NotYet, "could not find a base snapshot of node %q in the archive", c.Node).
			WithHint(`The first one may still be under way. "tidemark status" says how far it is.`)
	} else if !found {
		return Route{}, c.notKept(number)
	}
	route := Route{Point: number, Base: base}
	for at := number; at > base.At.Number; {
		later := c.Segments[c.endingFrom(at):]
		i := slices.IndexFunc(later, func(s Segment) bool { return s.From.Number < at })
		if i < 0 {
			return Route{}, c.gap(number, at)
		}
		route.Segments, at = append(route.Segments, later[i]), later[i].From.Number
	}
	slices.Reverse(route.Segments)
	return route, nil
}

func (c *Catalog) notKept(number uint64) error {
	return problem.New(problem.NoSuchPoint, "cannot restore sync point %d: the archive does not keep it for node %q", number, c.Node).
		WithDetail("It is past retention.archive, or from before the node's first base snapshot.").
		WithHint(`"tidemark archive list" shows the sync points that are kept. "tidemark hold" keeps one for longer.`)
}

func (c *Catalog) gap(number, end uint64) error {
	var start Point
	if i := c.endingFrom(end); i > 0 {
		start = c.Segments[i-1].To
	}
	if base, _ := c.BaseFor(number); base.At.Number > start.Number {
		start = base.At
	}
	if start.U < c.Horizon {
		return c.notKept(number)
	}
	return problem.New(Gap, "cannot restore sync point %d: the archive lacks node %q from sync point %d to %d", number, c.Node, start.Number, end).
		WithDetail("A segment has been removed or has yet to be written, or the node lost its history before that was archived.").
		WithHint(`"tidemark archive list" shows the sync points that can be restored.`)
}

// Leg is the part of a plain segment that a route uses: the changes above one U, through another.
type Leg struct {
	Segment
	Above, Through fleet.Timestamp
}

// Itinerary is a route whose manifest and indexes have been read and checked against each other.
type Itinerary struct {
	Route
	Manifest Manifest
	Legs     []Leg
	// SchemaChanges lead from the manifest's schema to the sync point's.
	SchemaChanges [][]byte
	Marker        fleet.Marker
	Contents      history.Contents // at the sync point

	opened     bool              // see Opened
	beforeDump [][]byte          // see StartAtLastDump
	changedAt  []fleet.Timestamp // the batch of each schema change that the legs have
}

// Follow reads a route's metadata. The markers from the base to the end of the last segment must be one chain.
func (a *Archive) Follow(ctx context.Context, route Route) (*Itinerary, error) {
	manifest, err := a.Manifest(ctx, route.Base)
	if err != nil {
		return nil, err
	}
	it := &Itinerary{Route: route, Manifest: manifest, Marker: manifest.Marker.Value(), Contents: manifest.Contents}
	for _, c := range manifest.SchemaChanges {
		it.SchemaChanges = append(it.SchemaChanges, c.Delta)
	}
	err = a.travel(ctx, it)
	if err == nil && len(it.Legs) > 0 {
		it.Contents, err = a.ContentsAt(ctx, it.Legs[len(it.Legs)-1].Segment, it.Marker.U)
	}
	if err == nil {
		err = a.addStandbyDump(ctx, it)
	}
	if err == nil {
		err = it.StartAtLastDump()
	}
	return it, err
}

// travel makes the legs. It reads the index of a segment in a merged object only if the object's contents do not say enough.
func (a *Archive) travel(ctx context.Context, it *Itinerary) error {
	segments, err := a.plainSegments(ctx, it.Route)
	if err != nil {
		return err
	}
	it.Legs = make([]Leg, 0, len(segments))
	endOf := func(i int) uint64 { return it.Route.handover(segments, i) }
	mustRead := func(i int) bool {
		return !segments[i].canBePassed() || i == 0 || i == len(segments)-1 || endOf(i) != segments[i].To.Number
	}
	var read []Segment
	for i, s := range segments {
		if mustRead(i) {
			read = append(read, s)
		}
	}
	at, hash := it.Base.At, it.Marker.Hash()
	return a.eachIndex(ctx, read, func(index *Index) error {
		for !mustRead(len(it.Legs)) {
			s := segments[len(it.Legs)]
			if s.From != at || s.in.hash(s.nth) != hash {
				return s.unlinked(at.Number)
			}
			it.Legs = append(it.Legs, Leg{Segment: s, Above: s.From.U, Through: s.To.U})
			at, hash = s.To, s.in.hash(s.nth+1)
		}
		err := it.extend(index, at, hash, endOf(len(it.Legs)))
		at, hash = PointOf(it.Marker), it.Marker.Hash()
		return err
	})
}

// handover is the sync point at which the route leaves one of a row of segments.
func (r Route) handover(segments []Segment, i int) uint64 {
	if i+1 < len(segments) {
		return segments[i+1].From.Number
	}
	return r.Point
}

// plainSegments gives the route's segments, with those that it uses of each merged object in place of that.
func (a *Archive) plainSegments(ctx context.Context, route Route) ([]Segment, error) {
	members, err := inParallel(ctx, route.Segments, a.Members)
	if err != nil {
		return nil, err
	}
	for i, object := range route.Segments {
		if object.Level > 0 {
			end := route.handover(route.Segments, i)
			members[i] = slices.DeleteFunc(members[i], func(s Segment) bool { return s.To.Number <= route.Base.At.Number || s.From.Number >= end })
		}
	}
	return slices.Concat(members...), nil
}

func (s Segment) unlinked(number uint64) error {
	return damaged(s.label(), "Its sync point %d is not the one in the object before it. One of them was altered.", number)
}

// extend adds a leg, from the sync point that has been reached, which has a hash.
func (it *Itinerary) extend(index *Index, start Point, hash fleet.Digest, end uint64) error {
	if start.Number < index.From.Number || end < start.Number || end > index.To.Number {
		return damaged(index.label(), "It does not lead from sync point %d to %d.", start.Number, end)
	}
	if index.Marker(start.Number).Hash() != hash {
		return index.unlinked(start.Number)
	}
	if !index.Stops(start.Number) || !index.Stops(end) {
		return problem.New(Gap, "cannot restore sync point %d: node %q had fallen back, and passed over it", it.Point, index.Node).
			WithHint("Choose a sync point a few seconds later.")
	}
	it.Marker = index.Marker(end)
	it.Legs = append(it.Legs, Leg{index.Segment, start.U, it.Marker.U})
	for _, c := range index.SchemaChanges {
		if it.Legs[len(it.Legs)-1].Has(c) {
			it.SchemaChanges = append(it.SchemaChanges, c.Delta)
			it.changedAt = append(it.changedAt, fleet.Timestamp(c.U))
		}
	}
	return nil
}

// Has reports whether one of the segment's changes is on the route.
func (l Leg) Has(c *wire.ArchivedChange) bool {
	return c.Table != CommitsTable && c.U > int64(l.Above) && c.U <= int64(l.Through)
}

// eachIndex visits the segments' indexes in order.
func (a *Archive) eachIndex(ctx context.Context, segments []Segment, visit func(*Index) error) error {
	for some := range slices.Chunk(segments, readers) {
		indexes, err := inParallel(ctx, some, a.Index)
		if err != nil {
			return err
		}
		for _, index := range indexes {
			if err := visit(index); err != nil {
				return err
			}
		}
	}
	return nil
}
