package restore

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const (
	// DefaultWait is how long a command waits for the archive to reach a new sync point.
	DefaultWait = time.Minute
	pollEvery   = 200 * time.Millisecond
	// ledgerPatience is short, because a restore may be wanted for the very reason that etcd is gone.
	ledgerPatience = 2 * time.Second
	noLedger       = "etcd has no answer, so only the archive's own markers are used"
)

// Choice names a sync point in an archive.
type Choice struct {
	Archive *archive.Archive
	// One of Point and At is set.
	Point uint64
	At    time.Time
	// Ledger is asked to confirm the archive's marker. It may be nil, or fail: a restore needs nothing but the archive.
	Ledger Ledger
	// Wait is how long the archive may take to reach a sync point that has only just been published.
	Wait time.Duration
	Log  *slog.Logger
}

// Ledger is the running deployment's.
type Ledger interface {
	Head(ctx context.Context) (fleet.Marker, error)
	Markers(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error)
}

// Find gives the sync point and each node's way to it. hold is called in between, so that those ways stay open.
//
// For a time, it is the newest sync point up to then. Only Instant tells whether the archive has the commits since.
func (choice Choice) Find(ctx context.Context, hold func(fleet.Marker) error) (fleet.Marker, []*archive.Itinerary, error) {
	m, itineraries, confirmed, err := choice.propose(ctx, hold)
	return m, itineraries, cmp.Or(confirmed(), err)
}

// propose is Find without the wait for etcd, which may be a region away. confirmed waits for it, and its error comes first.
func (choice Choice) propose(ctx context.Context, hold func(fleet.Marker) error) (m fleet.Marker, itineraries []*archive.Itinerary, confirmed func() error, err error) {
	c := choice.begin()
	if m, err = retry(ctx, c, c.marker); err != nil {
		return m, nil, func() error { return nil }, err
	}
	confirmed = sync.OnceValue(func() error { return c.confirm(ctx, m) })
	go confirmed()
	if err = hold(m); err == nil {
		itineraries, err = retry(ctx, c, func(ctx context.Context, view *archive.View) ([]*archive.Itinerary, error) { return view.Fleet(ctx, m) })
	}
	// No history leads to the record of a fork, and a node that was copied again has none that starts from it.
	if m.BackTo != 0 && problem.Has(err, archive.Gap) {
		err = problem.New(archive.Gap, "cannot restore sync point %d by that number: it is the record of a failover to an earlier point", m.Number).
			WithDetail("It has the rows and the checksum of sync point %d.", m.BackTo).WithHint("Pass --point %d.", m.BackTo)
	}
	return m, itineraries, confirmed, err
}

type chooser struct {
	Choice
	deadline time.Time
	head     fleet.Marker // zero unless the ledger has answered
	recent   bool         // whether a gap may still be being filled
}

func (choice Choice) begin() *chooser {
	return &chooser{Choice: choice, deadline: time.Now().Add(choice.Wait)}
}

func (c *chooser) noteAge(m fleet.Marker) { c.recent = time.Since(m.Time) < 2*time.Minute }

// retry tries again under a new listing for as long as the archive may only be late.
func retry[T any](ctx context.Context, c *chooser, try func(context.Context, *archive.View) (T, error)) (result T, err error) {
	for told := false; ; told = true {
		view, err := c.Archive.Recent(ctx)
		if err != nil {
			return result, err
		}
		result, err = try(ctx, view)
		if late := problem.Has(err, archive.NotYet) || c.recent && problem.Has(err, archive.Gap); !late || time.Now().After(c.deadline) {
			return result, err
		}
		if !told {
			c.Log.Info("waiting for the archive", "reason", err)
		}
		select {
		case <-ctx.Done():
			return result, context.Cause(ctx)
		case <-time.After(pollEvery):
		}
	}
}

// askLedger reads the head the first time, and gives the ledger up if it does not answer.
func (c *chooser) askLedger(ctx context.Context) {
	if c.Ledger == nil || c.head.Number != 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	var err error
	if c.head, err = c.Ledger.Head(ctx); err != nil || c.head.Number == 0 {
		c.Log.Warn(noLedger, "error", err)
		c.Ledger = nil
	}
}

func (c *chooser) marker(ctx context.Context, view *archive.View) (m fleet.Marker, err error) {
	beyond := c.Point > view.Span().To.Number
	if beyond {
		c.askLedger(ctx)
	}
	if c.Ledger != nil && beyond && c.Point > c.head.Number {
		return m, problem.New(problem.NoSuchPoint, "cannot restore sync point %d: the newest is %d", c.Point, c.head.Number).
			WithHint(`"tidemark points --last 10" lists the newest ones.`)
	}
	if c.Point != 0 {
		m, err = view.Marker(ctx, c.Point)
	} else {
		m, err = c.markerAt(ctx, view)
	}
	if err != nil {
		return m, err
	}
	c.noteAge(m)
	return m, nil
}

// markerAt gives the newest sync point up to a time. Only the sync point after it shows that it is.
func (c *chooser) markerAt(ctx context.Context, view *archive.View) (fleet.Marker, error) {
	m, certain, err := view.MarkerAt(ctx, c.At)
	for err == nil && m.RecordsForkAfter(c.At) {
		certain = true
		m, err = view.Marker(ctx, m.Predecessor())
	}
	if err != nil {
		return m, err
	}
	when := c.At.UTC().Format(time.RFC3339Nano)
	before := fleet.TimestampAt(c.At).Sub(m.U)
	if !certain && before > 0 {
		code := archive.NotYet
		if c.At.After(c.deadline.Add(fleet.FurthestPoint)) {
			code = problem.NoSuchPoint // waiting would not bring it
		}
		return m, problem.New(code, "could not tell the newest sync point at %s: the archive ends %v before that, at %d", when, before.Round(time.Millisecond), m.Number).
			WithHint(`If that time has passed, "tidemark status" says what holds the archive back. --point %d takes the newest that it has.`, m.Number)
	}
	return m, nil
}

// confirm compares the marker with etcd's, if that still has it.
func (c *chooser) confirm(ctx context.Context, m fleet.Marker) error {
	published, known := c.Published()(ctx, m.Number)
	if !known || published.Hash() == m.Hash() {
		return nil
	}
	return problem.New(archive.Damaged, "cannot trust the archive: its sync point %d is not the one that etcd has", m.Number).
		WithDetail("The archive's has the hash %s, and etcd's %s.", m.Hash().Short(), published.Hash().Short()).
		WithHint("Check that archive.url is this deployment's. If it is, keep both as evidence.")
}

// Published asks the ledger, until it fails to answer. No answer is no evidence.
func (choice Choice) Published() archive.Published {
	return func(ctx context.Context, number uint64) (fleet.Marker, bool) {
		if choice.Ledger == nil {
			return fleet.Marker{}, false
		}
		ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
		defer cancel()
		markers, err := choice.Ledger.Markers(ctx, number, 1)
		if err != nil {
			choice.Log.Warn(noLedger, "error", err)
			choice.Ledger = nil
		}
		if len(markers) == 0 || markers[0].Number != number {
			return fleet.Marker{}, false
		}
		return markers[0], true
	}
}
