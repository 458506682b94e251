package ledger

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const (
	// window is how many markers a search by time reads around each guess. A read from a server costs a new connection.
	window = 200
	// maxFailedLooks bounds how often one search goes on after a failure, since each has asked every server.
	maxFailedLooks = 8
)

// Finder looks up single markers, for display. Unlike a Cursor it does not read on to the head, so it does not prove them.
type Finder struct {
	Recent, Older Source
	Head          fleet.Marker
}

// keptFrom gives markers that are still kept, from a number on: at least one, unless it fails.
func (f Finder) keptFrom(ctx context.Context, number uint64, limit int) ([]fleet.Marker, error) {
	found := []fleet.Marker{f.Head}
	for _, source := range []Source{f.Recent, f.Older} {
		if !startsAt(found, number) {
			markers, err := source.Markers(ctx, number, limit)
			if err != nil {
				return nil, err
			}
			found = earlier(found, markers)
		}
	}
	return unbroken(found), nil
}

// Numbered gives the marker with this number.
func (f Finder) Numbered(ctx context.Context, number uint64) (fleet.Marker, error) {
	absent := problem.New(problem.NoSuchPoint, "cannot find sync point %d", number)
	if number == 0 || number > f.Head.Number {
		return fleet.Marker{}, absent.WithHint("They are numbered from 1, and the newest is %d.", f.Head.Number)
	}
	kept, err := f.keptFrom(ctx, number, 1)
	if err != nil {
		return fleet.Marker{}, err
	}
	switch m := kept[0]; {
	case m.Number == number:
		return m, nil
	case m.IsFirstFrom(number):
		return fleet.Marker{}, absent.WithHint("The ledger passed over that number when etcd was rebuilt. The next is %d.", m.Number)
	default:
		return fleet.Marker{}, absent.WithHint("It may be past retention.archive. The next that is kept is %d.", m.Number)
	}
}

// At gives the last marker whose U is not after a time. It answers only if it has seen the next marker too, or there is none.
//
// A guess may land beyond the answer, on markers that cannot be read. So a failure just sends the search forwards again.
func (f Finder) At(ctx context.Context, at time.Time) (fleet.Marker, error) {
	u := fleet.TimestampAt(at)
	if f.Head.Number > 0 && f.Head.U <= u {
		return f.Head, nil
	}
	var before fleet.Marker
	var failures []error
	after, low := f.Head, uint64(1) // the numbers from low to just before after are undecided
	for look := 1; after.Number > 0 && low <= after.Predecessor() && len(failures) < maxFailedLooks; look++ {
		// Sync points come at a steady rate, except in a stall or across a rebuild. Every third look halves what is left in any case.
		guess := float64(after.Predecessor())
		if before.Number > 0 {
			guess = numberAt(u, before, after)
		} else if after != f.Head {
			guess = numberAt(u, after, f.Head)
		}
		number := low + (after.Predecessor()-low)/2
		if look%3 != 0 && guess >= float64(low)-window {
			number = uint64(min(max(guess-window/2, float64(low)), float64(after.Predecessor())))
		}
		kept, err := f.keptFrom(ctx, number, window)
		if err != nil {
			failures, low = append(failures, err), number+1
			continue
		} else if !startsAt(kept, number) || kept[0].Number >= after.Number {
			low = kept[0].Number // those before it are gone
		}
		for _, m := range kept {
			if m.U <= u {
				before, low = m, m.Number+1
			} else if m.Number < after.Number {
				after = m
			}
		}
	}
	if before.Number > 0 && after.Follows(before) {
		return before, nil
	} else if len(failures) > 0 {
		return fleet.Marker{}, failures[len(failures)-1]
	}
	return fleet.Marker{}, problem.New(problem.NoSuchPoint, "cannot find a sync point for %s", at.UTC().Format(time.RFC3339Nano)).
		WithHint("The next that is kept is %d, with the commits up to %s.", after.Number, after.U.Time().Format(time.RFC3339Nano))
}

// numberAt estimates the number of the sync point at u, from the rate between two markers.
func numberAt(u fleet.Timestamp, a, b fleet.Marker) float64 {
	return float64(a.Number) + float64(u-a.U)*float64(b.Number-a.Number)/float64(b.U-a.U)
}
