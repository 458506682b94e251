// Package ledger reads the published sync points in order, wherever they are kept.
//
// etcd has the head and the markers just before it. Older ones are in the tables of the nodes that were the standby
// when they were published, and then in the archive. A reader checks each marker against the hash in the next, so a gap, a repeat or a forged
// marker is an error and never an answer.
package ledger

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const (
	// page bounds the markers that one read returns.
	page = 2000
	// retryAfter paces a follower while no source answers.
	retryAfter = 50 * time.Millisecond
)

// Source reads up to limit markers from number from on, in order. If it lacks the first ones it starts later.
type Source interface {
	Markers(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error)
}

// Recent is the source that also knows the head: a store.Store.
type Recent interface {
	Source
	WatchMarkers(ctx context.Context) <-chan fleet.Marker
}

// Cursor walks the ledger forwards. It belongs to one goroutine.
type Cursor struct {
	recent Recent
	older  Source
	next   uint64
	last   fleet.Marker // zero until one has been given out
	loose  bool
}

// NewCursor starts at the marker numbered from.
func NewCursor(recent Recent, older Source, from uint64) *Cursor {
	return &Cursor{recent: recent, older: older, next: max(from, 1)}
}

// OrLater lets the cursor start with the oldest marker that is left, if the first that it was asked for has been pruned.
func (c *Cursor) OrLater() *Cursor {
	c.loose = true
	return c
}

// StartOfLast gives the number from which the ledger has n markers up to head, or all of them if it has fewer. It has to read them,
// because only the marker after a rebuild's gap says how many numbers were passed over.
func StartOfLast(ctx context.Context, recent Recent, older Source, head fleet.Marker, n uint64) (uint64, error) {
	if n == 0 || head.Number == 0 {
		return head.Number + 1, nil
	}
	oldest, wanted := head, n-1
	for wanted > 0 && oldest.Predecessor() > 0 {
		end := oldest
		from := end.Predecessor() + 1 - min(wanted, end.Predecessor())
		if err := NewCursor(recent, older, from).ReadThrough(ctx, end, func(m fleet.Marker) error {
			if m.Number < oldest.Number {
				oldest = m
			}
			if m.Number < end.Number && wanted > 0 {
				wanted--
			}
			return nil
		}); err != nil {
			return 0, err
		}
		if oldest.Number == end.Number {
			return from, nil // the sources disagree on the gap before end, and whoever reads from here checks the chain
		}
	}
	return oldest.Number, nil
}

// ReadThrough gives each marker up to and including head. After an error it can be called again, and goes on where it
// stopped.
func (c *Cursor) ReadThrough(ctx context.Context, head fleet.Marker, each func(fleet.Marker) error) error {
	for c.next <= head.Number {
		markers := []fleet.Marker{head}
		if !head.IsFirstFrom(c.next) {
			var err error
			if markers, err = c.fetch(ctx, int(min(head.Number-c.next, page))); err != nil {
				return err
			}
		}
		for _, m := range markers {
			if m.Number > head.Number {
				break // the page was sized by numbers, and some of those were skipped
			}
			// A follower may have seen the last sync points of a lost etcd, which no server stored.
			skipsLast := m.Predecessor() < c.last.Number && c.last.Number < m.Number
			if c.last.Number != 0 && !m.Follows(c.last) && !skipsLast {
				return problem.New(problem.Corrupt, "cannot trust the ledger: sync point %d does not follow %d", m.Number, c.last.Number).
					WithDetail("It names %s as the hash before it, but that is %s.", m.Previous.Short(), c.last.Hash().Short()).
					WithHint("Someone other than Tidemark has changed etcd or tidemark.markers. Keep both as evidence.")
			}
			if err := each(m); err != nil {
				return err
			}
			c.last, c.next = m, m.Number+1
		}
	}
	return nil
}

// fetch gives at least the next marker, unless it has moved the start.
func (c *Cursor) fetch(ctx context.Context, limit int) ([]fleet.Marker, error) {
	markers, err := c.recent.Markers(ctx, c.next, limit)
	if err != nil || startsAt(markers, c.next) {
		return markers, err
	}
	older, err := c.older.Markers(ctx, c.next, limit)
	if err != nil || startsAt(older, c.next) {
		return unbroken(older), err
	}
	if markers = unbroken(earlier(markers, older)); c.loose && c.last.Number == 0 && len(markers) > 0 {
		// The limit was worked out for an earlier start, so the caller must look again.
		c.next = markers[0].Number
		return nil, nil
	}
	return nil, problem.New(problem.NoSuchPoint, "cannot find sync point %d in etcd, on any node or in the archive", c.next).
		WithHint("It may be past retention.archive. Ask for later ones, with --last or --from.")
}

// earlier gives the run that starts first.
func earlier(a, b []fleet.Marker) []fleet.Marker {
	if len(a) == 0 || len(b) > 0 && b[0].Number < a[0].Number {
		return b
	}
	return a
}

func startsAt(markers []fleet.Marker, number uint64) bool {
	return len(markers) > 0 && markers[0].IsFirstFrom(number)
}

// unbroken cuts a node's markers at the first gap. Its table has one wherever its cluster was the primary.
func unbroken(markers []fleet.Marker) []fleet.Marker {
	for i := 1; i < len(markers); i++ {
		if markers[i].Predecessor() != markers[i-1].Number {
			return markers[:i]
		}
	}
	return markers
}

// Follow gives each marker as soon as etcd has it, until ctx ends. It waits out any source that is unreachable, and
// tells delayed why.
func (c *Cursor) Follow(ctx context.Context, each func(fleet.Marker) error, delayed func(error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heads := c.recent.WatchMarkers(ctx)
	var head fleet.Marker
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case head = <-heads:
		case <-retry:
		}
		switch err := c.ReadThrough(ctx, head, each); {
		case err == nil || ctx.Err() != nil:
			retry = nil
		case problem.Has(err, problem.Unreachable):
			delayed(err)
			retry = time.After(retryAfter)
		default:
			return err
		}
	}
}
