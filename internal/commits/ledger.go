package commits

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

var errFound = errors.New("found")

// patiently repeats a look at the ledger while none of its keepers answers.
func (r *Reader) patiently(ctx context.Context, look func() error) error {
	for began := time.Now(); ; {
		err := look()
		away := problem.Has(err, problem.Unreachable) || problem.Has(err, archive.Unavailable)
		if !away || !r.Follow && time.Since(began) >= r.Wait {
			return err
		}
		r.Log.Warn("waiting to read the ledger", "error", err)
		if err := supervise.Pause(ctx, time.Second); err != nil {
			return err
		}
	}
}

// Head gives the newest sync point.
func (r *Reader) Head(ctx context.Context) (head fleet.Marker, err error) {
	err = r.patiently(ctx, func() error {
		if head, err = r.Deployment.Head(ctx); err == nil && head.Number == 0 {
			_, err = r.Deployment.Role(ctx) // an empty ledger is not the same as no deployment
		}
		return err
	})
	if err == nil {
		r.head = head
	}
	return head, err
}

// Marker gives a sync point, or the next one if the ledger skips that number.
func (r *Reader) Marker(ctx context.Context, number uint64) (fleet.Marker, error) {
	if number > r.head.Number {
		if head, err := r.Head(ctx); err != nil {
			return head, err
		}
	}
	return r.markerUpTo(ctx, ledger.NewOlder(r.Config), r.head, number)
}

func (r *Reader) markerUpTo(ctx context.Context, older ledger.Source, head fleet.Marker, number uint64) (found fleet.Marker, err error) {
	if number > head.Number {
		return found, problem.New(problem.NoSuchPoint, "cannot find sync point %d: the newest is %d", number, head.Number).
			WithHint(`"tidemark points --last 10" lists the newest ones.`)
	}
	err = r.patiently(ctx, func() error {
		return ledger.NewCursor(r.Deployment, older, number).ReadThrough(ctx, head, func(m fleet.Marker) error {
			found = m
			return errFound
		})
	})
	if errors.Is(err, errFound) {
		return found, nil
	}
	return found, expired(err)
}

func expired(err error) error {
	if problem.Has(err, problem.NoSuchPoint) {
		return problem.New(problem.NoSuchPoint, "%w", err).WithDetail("It is past retention.").
			WithHint(`"tidemark archive list" shows the sync points that are kept. To load again, restore one of those, and go on after it.`)
	}
	return err
}

// Around gives the last sync point below a timestamp, and the first at or above it. Either is zero if it is not kept, or has yet to come.
func (r *Reader) Around(ctx context.Context, at fleet.Timestamp) (below, above fleet.Marker, err error) {
	head, err := r.Head(ctx)
	if err != nil || head.U < at {
		return head, above, err
	}
	older := ledger.NewOlder(r.Config)
	above = head
	for low, high := uint64(1), head.Predecessor(); low <= high; {
		middle := low + (high-low)/2
		switch m, err := r.markerUpTo(ctx, older, head, middle); {
		case problem.Has(err, problem.NoSuchPoint):
			low = middle + 1
		case err != nil:
			return below, above, err
		case m.U < at:
			below, low = m, m.Number+1
		default:
			above, high = m, min(m.Predecessor(), middle-1)
		}
	}
	if below.Number != above.Predecessor() {
		below = fleet.Marker{}
	}
	return below, above, nil
}

// walk sends the markers from one number through a marker, or without end if that is zero.
func (r *Reader) walk(ctx context.Context, cfg *config.Config, from uint64, through fleet.Marker, markers chan<- fleet.Marker) error {
	send := func(m fleet.Marker) error {
		select {
		case markers <- m:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	cursor := ledger.NewCursor(r.Deployment, ledger.NewOlder(cfg), from)
	return expired(r.patiently(ctx, func() error {
		if through.Number != 0 {
			return cursor.ReadThrough(ctx, through, send)
		}
		var told time.Time
		err := cursor.Follow(ctx, send, func(err error) {
			if time.Since(told) > tellEvery {
				r.Log.Warn("waiting to read the ledger", "error", err)
				told = time.Now()
			}
		})
		if err == nil {
			err = context.Cause(ctx)
		}
		return err
	}))
}

// WithoutEtcd stands in for etcd, with the archive's last sync point as the head.
func WithoutEtcd(ctx context.Context, a *archive.Archive, atLeast func(fleet.Marker) bool) (Deployment, error) {
	view, err := a.Recent(ctx)
	if err != nil {
		return nil, err
	}
	head, err := view.Marker(ctx, max(view.Span().To.Number, 1))
	if err == nil && !atLeast(head) {
		err = problem.New(archive.NotYet, "could not reach etcd, and the archive ends at sync point %d", head.Number).
			WithHint("Ask for no more than that, or bring etcd back.")
	}
	return archiveAlone{head}, err
}

type archiveAlone struct{ head fleet.Marker }

func (a archiveAlone) Head(context.Context) (fleet.Marker, error) { return a.head, nil }

func (archiveAlone) Role(context.Context) (fleet.Role, error) {
	return fleet.Role{}, errors.New("etcd is out of reach")
}

func (archiveAlone) Markers(context.Context, uint64, int) ([]fleet.Marker, error) { return nil, nil }

func (archiveAlone) WatchMarkers(context.Context) <-chan fleet.Marker { return nil }
