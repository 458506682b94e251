package archive

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Interval is one node's way from a sync point to the next, commit by commit. See docs/reference/commits.md.
type Interval struct {
	Leg
	FirstLink, LastLink fleet.Digest     // at the two sync points
	SchemaChanges       [][]byte         // in the order of the log
	Contents            history.Contents // at the later sync point

	// LastIDs is the checksum.TableIDs that the later marker covers. It is zero before format 4.
	LastIDs fleet.Digest

	FirstInDoubt, LastInDoubt bool // of the two links; see history.Batch

	// Left says that the node was retired in between. It was sealed before the earlier sync point, so it has no commits.
	Left bool
}

// Inexact refuses a time between two sync points.
func Inexact(before, after fleet.Marker, why string, args ...any) error {
	return problem.New(problem.Refused, "cannot give exactly the commits up to a time between sync points %d and %d", before.Number, after.Number).
		WithDetail(why, args...).WithHint("--point %d has the commits up to %s, and --point %d those up to %s.",
		before.Number, before.U.Time().Format(time.RFC3339Nano), after.Number, after.U.Time().Format(time.RFC3339Nano))
}

// Reasons for Inexact. Unvouched takes the name of a node.
const (
	GivenUp   = "A failover gave up what was committed then."
	Unvouched = "Node %q has applied that time again and did not find its published chain, so nothing vouches for its commits."
)

// Intervals gives the interval after each of the itineraries that Fleet has given, and proves that they end at the next marker.
// joined are the nodes that only that marker covers. They had no part in any transaction across nodes up to it, and only their end is known.
func (v *View) Intervals(ctx context.Context, itineraries []*Itinerary, next fleet.Marker) (intervals, joined []*Interval, err error) {
	m := itineraries[0].Marker
	switch {
	case !next.Follows(m):
		return nil, nil, Forged("its sync point %d does not follow its %d", next.Number, m.Number)
	case next.BackTo != 0:
		return nil, nil, Inexact(m, next, GivenUp)
	case next.Commits == fleet.Digest{}:
		return nil, nil, Inexact(m, next, "They are from before the upgrade to format 2, when the archive kept no commits.")
	}
	if v, err = v.BackTo(ctx, m.Number); err != nil {
		return nil, nil, err
	}
	intervals = make([]*Interval, len(itineraries))
	failures := make([]error, len(itineraries))
	var reading sync.WaitGroup
	for i, it := range itineraries {
		reading.Go(func() { intervals[i], failures[i] = v.interval(ctx, v.catalogOf(it.Base.Node), m, next) })
	}
	reading.Wait()
	if joined, err = v.changeOfMembers(ctx, itineraries, intervals, failures, next); err != nil {
		return nil, nil, err
	}
	ends := slices.DeleteFunc(slices.Concat(intervals, joined), func(in *Interval) bool { return in.Left })
	var digests []checksum.Part
	var chains []checksum.NodeChain
	for _, in := range ends {
		digests = append(digests, checksum.Part{Name: string(in.Node), Digest: in.Contents.Digest()})
		chains = append(chains, checksum.NodeChain{Node: in.Node, Link: in.LastLink, IDs: checksum.TableIDs(in.Contents.Definitions)})
	}
	rowsFit := checksum.RollUp(checksum.Fleet, digests) == next.Checksum
	linksFit, coversIDs := checksum.FitChains(chains, next.Commits)
	for i := 0; coversIDs && i < len(ends); i++ {
		ends[i].LastIDs = chains[i].IDs
	}
	if i := slices.IndexFunc(ends, func(in *Interval) bool { return in.LastInDoubt }); rowsFit && !linksFit && i >= 0 {
		return nil, nil, Inexact(m, next, Unvouched, ends[i].Node)
	} else if !rowsFit || !linksFit {
		return nil, nil, Forged("its nodes do not add up to sync point %d", next.Number)
	} else if len(joined) > 0 && !coversIDs {
		return nil, nil, Inexact(m, next, "A node was added in between, before the upgrade to format 4. Its commits of that time are not kept.")
	}
	return intervals, joined, nil
}

// Forged is for objects that each pass their own checks, and contradict each other.
func Forged(what string, args ...any) *problem.Error {
	return problem.New(Damaged, "cannot trust the archive: "+what, args...).
		WithHint(`Someone has rewritten an object. Keep the archive as evidence, and run "tidemark archive check".`)
}

// segmentInto gives a plain segment that leads to a sync point from the one before, or false.
func (a *Archive) segmentInto(ctx context.Context, c *Catalog, number uint64) (Segment, bool, error) {
	later := c.Segments[c.endingFrom(number):]
	i := slices.IndexFunc(later, func(s Segment) bool { return s.From.Number < number })
	if i < 0 {
		return Segment{}, false, nil
	}
	members, err := a.Members(ctx, later[i])
	if err != nil {
		return Segment{}, false, err
	}
	return members[endingFrom(members, number)], true, nil
}

func (a *Archive) interval(ctx context.Context, c *Catalog, m, next fleet.Marker) (*Interval, error) {
	s, found, err := a.segmentInto(ctx, c, next.Number)
	if err != nil {
		return nil, err
	} else if !found {
		if _, err := c.RouteTo(next.Number); err != nil {
			return nil, err
		}
		return nil, Inexact(m, next, "Node %q was copied again, and its commits of that time are not kept.", c.Node)
	}
	index, err := a.Index(ctx, s)
	if err != nil {
		return nil, err
	}
	if !index.Stops(m.Number) || !index.Stops(next.Number) {
		return nil, Inexact(m, next, "Node %q had fallen back, and passed over one of them.", c.Node)
	}
	in := &Interval{Leg: Leg{s, m.U, next.U}}
	for _, change := range index.SchemaChanges {
		if in.Has(change) {
			in.SchemaChanges = append(in.SchemaChanges, change.Delta)
		}
	}
	batches, err := a.batches(ctx, s)
	if err != nil {
		return nil, err
	}
	for i, b := range batches {
		switch u := fleet.Timestamp(b.U); {
		case u == m.U:
			in.FirstLink, in.FirstInDoubt = fleet.DigestFrom(b.Link), b.LinkInDoubt
		case u > m.U && !b.HasCommits:
			return nil, Inexact(m, next, "Node %q has not kept its commits of that time: it was repaired, or an earlier release had no archive.", c.Node)
		case u == next.U:
			in.LastLink, in.LastInDoubt = fleet.DigestFrom(b.Link), b.LinkInDoubt
			in.Contents, err = a.addUp(s.label(), batches[:i+1])
			return in, err
		}
	}
	return nil, damaged(s.label(), "It lacks a batch.")
}

func (a *Archive) batches(ctx context.Context, s Segment) ([]*wire.ArchivedBatch, error) {
	var books wire.SegmentBooks
	err := a.segmentBlocks(ctx, s, nil, &books)
	return books.Batches, err
}

// EachKept visits the records of an interval's commits. It is for the caller to check them against the links.
func (a *Archive) EachKept(ctx context.Context, in *Interval, visit func(*change.Kept) error) error {
	if in.Left {
		return nil
	}
	p, err := a.readPages(ctx, in.Segment)
	if err != nil {
		return err
	}
	defer p.r.Close()
	return p.each(in.Above, in.Through, visit)
}

// CommitChain follows a chain of commits on from a link. It also follows it from zero, since only the end shows whether a reign began there.
type CommitChain struct {
	commits checksum.Commits
	ends    [2]checksum.ChainEnd
}

// The two ends of a CommitChain.
const (
	Continued = iota
	Restarted
)

// NewCommitChain starts at a batch's link.
func NewCommitChain(link fleet.Digest) *CommitChain {
	return &CommitChain{ends: [2]checksum.ChainEnd{Continued: {Link: link}}}
}

// Add takes the next record.
func (c *CommitChain) Add(k *change.Kept) {
	switch k.Kind {
	case change.KindBegin:
		c.commits.Begin(k.At)
	case change.KindSample:
		c.At(k.At)
	default:
		c.commits.Open.Add(k.Raw)
	}
}

// At gives the ends at a timestamp, once no commit up to it can follow. It never goes back.
func (c *CommitChain) At(t fleet.Timestamp) [2]checksum.ChainEnd {
	c.commits.Link(t, &c.ends[Continued], &c.ends[Restarted])
	return c.ends
}

// pages reads a segment's commits, from one sync point to the next at a time, and the newest of those first.
type pages struct {
	r              *Reader
	above, through fleet.Timestamp
	unread         []*wire.ArchivedChange
	ended          bool
}

func (a *Archive) readPages(ctx context.Context, s Segment) (*pages, error) {
	r, err := a.ReadSegment(ctx, s)
	if err != nil {
		return nil, err
	}
	r.Shorten = func(*wire.ArchivedChange, io.Reader) ([]byte, error) { return nil, nil } // no page is long
	for range SegmentPreamble {
		if _, err := r.Next(nil); err != nil {
			r.Close()
			return nil, err
		}
	}
	return &pages{r: r}, nil
}

func (p *pages) each(above, through fleet.Timestamp, visit func(*change.Kept) error) error {
	p.above, p.through = above, through
	err := change.EachKept(p, func(k *change.Kept) error {
		if k.Kind == change.KindBegin && (k.At <= above || k.At > through) {
			return damaged(p.r.key, "It has a commit at %v among those from %v to %v.", k.At, above, through)
		} else if k.Kind == change.KindSample {
			above = max(above, k.At)
		}
		return visit(k)
	})
	if problem.Has(err, problem.Corrupt) {
		return damaged(p.r.key, "Its commits from %v to %v cannot be parsed.", above, through)
	}
	return err
}

func (p *pages) Read(b []byte) (int, error) {
	for {
		for ; len(p.unread) > 0; p.unread = p.unread[1:] {
			if c := p.unread[0]; c.U <= int64(p.above) {
				return 0, io.EOF
			} else if c.Table == CommitsTable && c.U <= int64(p.through) && len(c.Delta) > 0 {
				n := copy(b, c.Delta)
				c.Delta = c.Delta[n:]
				return n, nil
			}
		}
		if p.ended {
			return 0, io.EOF
		}
		var block wire.ArchivedChanges
		more, err := p.r.Next(&block)
		if err != nil {
			return 0, err
		}
		p.unread, p.ended = block.Changes, !more
	}
}
