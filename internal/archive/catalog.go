package archive

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Point names a sync point.
type Point struct {
	Number uint64          `json:"number"`
	U      fleet.Timestamp `json:"u"`
}

// PointOf gives a marker's name.
func PointOf(m fleet.Marker) Point { return Point{m.Number, m.U} }

// Segment leads from one sync point to a later one, and to each between.
type Segment struct {
	Node fleet.NodeName `json:"node"`
	From Point          `json:"from"`
	To   Point          `json:"to"`
	Size int64          `json:"size"`
	// Level is above 0 for a merged object, which has many plain segments in it: see Members.
	Level int `json:"level,omitempty"`

	markersOnly bool // the copy of an expired segment's markers; see chain.go
	// A plain segment that Members has found in a merged object is its nth. was is where it lay before, if it has moved since.
	in  *contents
	nth int
	was *Segment
}

const (
	segmentName = "%020d-%020d-%d-%d"
	baseName    = "%020d-%d-%016x"
	horizonName = "%020d"
)

func nodeKey(node fleet.NodeName, parts ...string) string {
	return path.Join("nodes", string(node), path.Join(parts...))
}

// Key is the segment's object.
func (s Segment) Key() string {
	name := fmt.Sprintf(segmentName, s.To.Number, s.From.Number, int64(s.To.U), int64(s.From.U))
	folder := "segments"
	if s.markersOnly {
		folder = chainFolder
	}
	if s.Level > 0 {
		folder = fmt.Sprintf("merged/%s-%d", folder, s.Level)
	}
	return nodeKey(s.Node, folder, name)
}

func (s Segment) covers(other Segment) bool {
	return s.From.Number <= other.From.Number && other.To.Number <= s.To.Number
}

// Base is a snapshot of a node at one sync point.
type Base struct {
	Node fleet.NodeName `json:"node"`
	At   Point          `json:"at"`
	// Attempt is random. Two snapshots of one point are cut into different parts, which must not be mixed.
	Attempt uint64 `json:"attempt,string"`
}

func (b Base) name() string { return fmt.Sprintf(baseName, b.At.Number, int64(b.At.U), b.Attempt) }

// Key is the base's manifest, which is written last and deleted first.
func (b Base) Key() string { return nodeKey(b.Node, "bases", b.name()) }

// PartKey is the object of one of the base's parts.
func (b Base) PartKey(part string) string { return nodeKey(b.Node, "rows", b.name(), part) }

func (b Base) owns(key string) bool { return key == b.Key() || path.Dir(key) == b.PartKey("") }

// Catalog is what the names of a node's objects say. Names that are not understood are ignored.
type Catalog struct {
	Node     fleet.NodeName
	Segments []Segment // by To, and then by Level
	Bases    []Base    // oldest first
	// Horizon is the U below which only held sync points are kept.
	Horizon fleet.Timestamp

	floor Point // what ends before it was not listed
}

// named gives the object of a name in s's folder.
func (s Segment) named(name string) (Segment, bool) {
	_, err := fmt.Sscanf(name, segmentName, &s.To.Number, &s.From.Number, (*int64)(&s.To.U), (*int64)(&s.From.U))
	return s, err == nil && s.From.Number < s.To.Number && path.Base(s.Key()) == name
}

func (a *Archive) bases(ctx context.Context, node fleet.NodeName, folder string) (bases []Base, err error) {
	entries, err := a.list(ctx, nodeKey(node, folder))
	for _, e := range entries {
		b := Base{Node: node}
		if _, err := fmt.Sscanf(e.Name, baseName, &b.At.Number, (*int64)(&b.At.U), &b.Attempt); err == nil && b.name() == e.Name {
			bases = append(bases, b)
		}
	}
	return bases, err
}

func (a *Archive) horizons(ctx context.Context, node fleet.NodeName) (horizons []fleet.Timestamp, err error) {
	entries, err := a.list(ctx, nodeKey(node, "horizon"))
	for _, e := range entries {
		var u int64
		if _, err := fmt.Sscanf(e.Name, horizonName, &u); err == nil {
			horizons = append(horizons, fleet.Timestamp(u))
		}
	}
	return horizons, err
}

// AddSegment notes a segment that was written after the listing.
func (c *Catalog) AddSegment(s Segment) {
	c.Segments = slices.Insert(c.Segments, c.endingFrom(s.To.Number+1), s)
}

// endingFrom is the index of the first segment that ends at or after a sync point.
func (c *Catalog) endingFrom(number uint64) int { return endingFrom(c.Segments, number) }

func endingFrom(segments []Segment, number uint64) int {
	return sort.Search(len(segments), func(i int) bool { return segments[i].To.Number >= number })
}

// Run is a range of sync points in which segments lead from each to all the later ones.
type Run struct {
	From Point `json:"from"`
	To   Point `json:"to"`
}

// Has reports whether a sync point is in the run.
func (r Run) Has(number uint64) bool { return r.From.Number <= number && number <= r.To.Number }

// Runs gives the longest runs, oldest first.
func (c *Catalog) Runs() (runs []Run) {
	for _, s := range slices.Backward(c.Segments) {
		if last := len(runs) - 1; last < 0 || s.To.Number < runs[last].From.Number {
			runs = append(runs, Run{s.From, s.To})
		} else if s.From.Number < runs[last].From.Number {
			runs[last].From = s.From
		}
	}
	slices.Reverse(runs)
	return runs
}

// RunAround gives the run that has a sync point in it. That may be the point alone.
func (c *Catalog) RunAround(p Point) Run {
	for _, r := range c.Runs() {
		if r.Has(p.Number) {
			return r
		}
	}
	return Run{p, p}
}

// Restorable gives the ranges of sync points that segments lead to from a base, oldest first.
func (c *Catalog) Restorable() (runs []Run) {
	for _, b := range c.Bases {
		if len(runs) == 0 || runs[len(runs)-1].To.Number < b.At.Number {
			runs = append(runs, Run{b.At, c.RunAround(b.At).To})
		}
	}
	return runs
}

// BaseFor gives the newest base at or before a sync point.
func (c *Catalog) BaseFor(number uint64) (Base, bool) {
	i := sort.Search(len(c.Bases), func(i int) bool { return c.Bases[i].At.Number > number })
	if i == 0 {
		return Base{}, false
	}
	return c.Bases[i-1], true
}

// Span is from the oldest sync point that any of the node's objects names to the newest. It is zero if there are none.
func (c *Catalog) Span() Run {
	var points []Point
	if runs := c.Runs(); len(runs) > 0 {
		points = append(points, runs[0].From, runs[len(runs)-1].To)
	}
	for _, b := range c.Bases {
		points = append(points, b.At)
	}
	if len(points) == 0 {
		return Run{}
	}
	byNumber := func(a, b Point) int { return cmp.Compare(a.Number, b.Number) }
	return Run{slices.MinFunc(points, byNumber), slices.MaxFunc(points, byNumber)}
}

// Contradicts reports whether a sync point cannot belong to the ledger that the objects come from.
func (c *Catalog) Contradicts(p Point) bool {
	at := func(q Point) bool { return cmp.Compare(p.Number, q.Number) != cmp.Compare(p.U, q.U) }
	return slices.ContainsFunc(c.Segments, func(s Segment) bool { return at(s.From) || at(s.To) }) ||
		slices.ContainsFunc(c.Bases, func(b Base) bool { return at(b.At) })
}
