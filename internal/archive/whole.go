package archive

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Restorable gives the ranges of sync points that can be restored for every node that they cover.
//
// The objects' names do not show when a node joined or was retired: one whose archiver has stopped looks like one that has left. The
// configuration does not tell either, since it may still have a retired node. Each marker counts its nodes, so this reads the markers
// at the ends of each stretch in which no node's objects begin or end.
//
// If a marker cannot be read, as without its key or when its segment has just expired, the error comes with an estimate. That goes by the
// names, and takes the configured nodes for the members.
func (v *View) Restorable(ctx context.Context, configured []fleet.NodeName) ([]Run, error) {
	c := census{View: v}
	var cuts []uint64 // the first number of each stretch
	for _, catalog := range v.Catalogs {
		c.own = append(c.own, catalog.Restorable())
		cuts = append(cuts, catalog.Span().From.Number, catalog.Span().To.Number+1)
	}
	slices.Sort(cuts)
	whole := []Run{}
	for _, run := range v.restorableByNames(nil, false) {
		from := run.From.Number
		joined := false
		for _, cut := range append(slices.Clone(cuts), run.To.Number+1) {
			if cut <= from || cut > run.To.Number+1 {
				continue
			}
			first, last, found := c.trim(ctx, from, cut-1)
			switch {
			case !found:
			case joined && first == from:
				whole[len(whole)-1].To = c.pointAt(ctx, last, run)
			default:
				whole = append(whole, Run{c.pointAt(ctx, first, run), c.pointAt(ctx, last, run)})
			}
			joined = found && last == cut-1
			from = cut
		}
	}
	if c.failure != nil {
		return v.restorableByNames(configured, true), c.failure
	}
	return whole, nil
}

// census counts the nodes that can be restored to a sync point.
type census struct {
	*View
	own     [][]Run // for each node
	failure error
}

// trim gives the part of a stretch whose sync points lack no node. The others lie at one end of it.
func (c *census) trim(ctx context.Context, from, to uint64) (first, last uint64, found bool) {
	atStart := c.complete(ctx, from)
	atEnd := c.complete(ctx, to)
	if atStart == atEnd {
		return from, to, atStart
	}
	change := from + uint64(sort.Search(int(to-from), func(i int) bool { return c.complete(ctx, from+uint64(i)) == atEnd }))
	if atStart {
		return from, change - 1, true
	}
	return change, to, true
}

// complete judges the first sync point at or after a number, since a rebuild leaves numbers out.
func (c *census) complete(ctx context.Context, number uint64) bool {
	markers, err := c.Markers(ctx, number, 1)
	if err != nil || len(markers) == 0 {
		c.failure = cmp.Or(c.failure, err)
		return true
	}
	holders := 0
	for _, runs := range c.own {
		if slices.ContainsFunc(runs, func(r Run) bool { return r.Has(markers[0].Number) }) {
			holders++
		}
	}
	return holders >= markers[0].Nodes
}

// pointAt gives a sync point within a run.
func (c *census) pointAt(ctx context.Context, number uint64, run Run) Point {
	switch number {
	case run.From.Number:
		return run.From
	case run.To.Number:
		return run.To
	}
	markers, err := c.Markers(ctx, number, 1)
	if err != nil || len(markers) == 0 {
		c.failure = cmp.Or(c.failure, err)
		return run.To
	}
	return PointOf(markers[0])
}
