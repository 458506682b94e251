package restore

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Instant is a time between two sync points. Its commits are those that the two markers vouch for.
type Instant struct {
	At            fleet.Timestamp
	Before, After fleet.Marker
	// Nodes are those of Before. Joined are those that After covers besides.
	Nodes  []*Advance
	Joined []*archive.Interval
}

// Instant reads the commits that lead on from what Find has given to the chosen time. It gives nil if the choice is the sync point itself.
func (choice Choice) Instant(ctx context.Context, itineraries []*archive.Itinerary) (*Instant, error) {
	in := &Instant{At: fleet.TimestampAt(choice.At), Before: itineraries[0].Marker, Nodes: make([]*Advance, len(itineraries))}
	if choice.Point != 0 || in.At == in.Before.U && !in.Before.GivesUp(in.At, true) {
		return nil, nil
	}
	intervals, err := choice.intervals(ctx, itineraries, in)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for i, it := range itineraries {
		group.Go(func() (err error) {
			in.Nodes[i], err = readAdvance(ctx, choice.Archive, it, intervals[i], in.At)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return in, in.link()
}

// intervals waits until every node has archived the next sync point. It sets the instant's After and Joined.
func (choice Choice) intervals(ctx context.Context, itineraries []*archive.Itinerary, in *Instant) ([]*archive.Interval, error) {
	c := choice.begin()
	return retry(ctx, c, func(ctx context.Context, view *archive.View) (intervals []*archive.Interval, err error) {
		number := itineraries[0].Point + 1
		later, err := view.Markers(ctx, number, 1)
		if err == nil && len(later) > 0 && later[0].IsFirstFrom(number) {
			number = later[0].Number
		}
		if in.After, err = view.Marker(ctx, number); err != nil {
			return nil, err
		}
		c.noteAge(in.After)
		intervals, in.Joined, err = view.Intervals(ctx, itineraries, in.After)
		return intervals, err
	})
}

// link finds where the nodes' chains start, and follows them to the later marker.
func (in *Instant) link() error {
	start := archive.Restarted
	strays := func(n *Advance) bool {
		return !n.Interval.Left && n.chain.At(in.After.U)[start].Link != n.Interval.LastLink
	}
	if slices.ContainsFunc(in.Nodes, strays) {
		start = archive.Continued
	}
	var starts []checksum.NodeChain
	committed := false // since the chains started
	for _, n := range in.Nodes {
		if start == archive.Continued {
			n.FirstLink = n.Interval.FirstLink
		}
		if strays(n) {
			return archive.Forged("the commits of node %q do not lead from sync point %d to %d", n.Interval.Node, in.Before.Number, in.After.Number).
				WithDetail("A commit has been changed, moved, added or left out. They are in %s.", n.Interval.Key())
		}
		n.ChainEnd = n.ends[start]
		starts = append(starts, checksum.NodeChain{Node: n.Interval.Node, Link: n.FirstLink, IDs: checksum.TableIDs(n.From.Contents.Definitions)})
		committed = committed || n.Link != fleet.Digest{}
	}
	fit, coversIDs := checksum.FitChains(starts, in.Before.Commits)
	for i := 0; coversIDs && i < len(starts); i++ {
		in.Nodes[i].FirstIDs = starts[i].IDs
	}
	if start == archive.Continued && !fit {
		if i := slices.IndexFunc(in.Nodes, func(n *Advance) bool { return n.Interval.FirstInDoubt }); i >= 0 {
			return archive.Inexact(in.Before, in.After, archive.Unvouched, in.Nodes[i].Interval.Node)
		}
		return archive.Forged("its nodes' commits do not add up to sync point %d", in.Before.Number)
	}
	if in.Before.GivesUp(in.At, true) || in.After.GivesUp(in.At, committed) {
		return archive.Inexact(in.Before, in.After, archive.GivenUp)
	}
	return nil
}

// Prove hashes the archive's rows, with no database. It fills in the digests of every node's Contents.
func (in *Instant) Prove(ctx context.Context, a *archive.Archive) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(supervise.Threads)
	for _, n := range in.Nodes {
		group.Go(func() error { return n.hashArchived(ctx, a, func(change.TableID) bool { return true }) })
	}
	return group.Wait()
}

// Checksum is the one that a sync point at the instant would have had. It needs the digests of all tables.
func (in *Instant) Checksum() fleet.Digest {
	var parts []checksum.Part
	for _, n := range in.Nodes {
		parts = append(parts, checksum.Part{Name: string(n.Interval.Node), Digest: n.Contents.Digest()})
	}
	return checksum.RollUp(checksum.Fleet, parts)
}

// of gives a node's part. in may be nil.
func (in *Instant) of(node fleet.NodeName) *Advance {
	if in == nil {
		return nil
	}
	return in.Nodes[slices.IndexFunc(in.Nodes, func(n *Advance) bool { return n.Interval.Node == node })]
}
