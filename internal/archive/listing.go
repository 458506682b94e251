package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A segment's name starts with the number of its last sync point, so a listing can start and end at any. Nearly every reader wants one
// sync point, and needs nothing from before the base snapshot that leads to it. So its cost does not depend on how much is older.

// Newest stands for the number of the archive's newest sync point.
const Newest = math.MaxUint64

// anyTime is for a bound that is only a number.
const anyTime = fleet.Timestamp(math.MaxInt64)

// Catalog lists all of a node's objects. It is for a reader of the whole archive; the others use CatalogFrom.
func (a *Archive) Catalog(ctx context.Context, node fleet.NodeName) (*Catalog, error) {
	return a.catalogFrom(ctx, node, Point{})
}

// CatalogFrom lists what matters to a sync point and the later ones: the newest base at or before it, and all that follows.
func (a *Archive) CatalogFrom(ctx context.Context, node fleet.NodeName, number uint64) (*Catalog, error) {
	return a.catalogFrom(ctx, node, Point{number, anyTime})
}

// catalogFrom starts at the newest base whose number and U are both within a bound.
func (a *Archive) catalogFrom(ctx context.Context, node fleet.NodeName, bound Point) (c *Catalog, err error) {
	c = &Catalog{Node: node}
	if c.Bases, err = a.bases(ctx, node, "bases"); err != nil {
		return nil, err
	}
	for _, b := range c.Bases {
		if b.At.within(bound) {
			c.floor = b.At
		}
	}
	c.Bases = slices.DeleteFunc(c.Bases, func(b Base) bool { return b.At.Number < c.floor.Number })
	if c.Segments, err = a.listSegments(ctx, Segment{Node: node}, c.floor.Number, Newest); err != nil {
		return nil, err
	}
	horizons, err := a.horizons(ctx, node)
	if len(horizons) > 0 {
		c.Horizon = slices.Max(horizons)
	}
	return c, err
}

func (p Point) within(bound Point) bool { return p.Number <= bound.Number && p.U <= bound.U }

// Omits reports whether the listing began too late to say anything of a sync point.
func (c *Catalog) Omits(number uint64) bool { return number < c.floor.Number }

// listSegments gives the objects of every level that are of like's node and kind, and end from one sync point through another.
//
// Merging moves segments only to a higher level, and deletes them last. So it cannot hide any from listings in rising order.
func (a *Archive) listSegments(ctx context.Context, like Segment, from, through uint64) (segments []Segment, err error) {
	for like.Level = 0; like.Level <= topLevel; like.Level++ {
		found, err := a.listLevel(ctx, like, from, through)
		if err != nil {
			return nil, err
		}
		segments = append(segments, found...)
	}
	sortByEnd(segments)
	return segments, nil
}

func sortByEnd(segments []Segment) {
	slices.SortStableFunc(segments, func(a, b Segment) int { return cmp.Compare(a.To.Number, b.To.Number) })
}

// listLevel is listSegments for like's level alone.
func (a *Archive) listLevel(ctx context.Context, like Segment, from, through uint64) (segments []Segment, err error) {
	// A name goes on with "-" after the number, and "." is the next character.
	entries, err := a.listBetween(ctx, path.Dir(like.Key()), fmt.Sprintf("%020d", from), fmt.Sprintf("%020d.", through))
	for _, e := range entries {
		if s, ok := like.named(e.Name); ok {
			s.Size = e.Size
			segments = append(segments, s)
		}
	}
	return segments, err
}
