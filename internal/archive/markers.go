package archive

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Markers gives up to limit markers in a row, from the first at or after from that any node has. Every node has its own
// copy of the ledger, so one that is damaged is passed over if another will do.
func (v *View) Markers(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	var best []fleet.Marker
	var failure error
	foundIn := func(catalogs []*Catalog) bool {
		for _, c := range catalogs {
			if c.Omits(from) {
				continue
			}
			markers, err := v.markersOf(ctx, c, from)
			if err != nil {
				failure = err
			} else if len(markers) > 0 && (best == nil || markers[0].Number < best[0].Number) {
				best = markers[:min(len(markers), limit)]
			}
			if best != nil && best[0].IsFirstFrom(from) {
				return true
			}
		}
		return false
	}
	if foundIn(v.Catalogs) {
		return best, nil
	}
	if wider, err := v.BackTo(ctx, from); err != nil {
		return nil, err
	} else if wider != v {
		return wider.Markers(ctx, from, limit)
	}
	if from <= v.Span().To.Number {
		if chains, err := v.chainsFrom(ctx, from); err != nil {
			return nil, err
		} else if foundIn(chains) {
			return best, nil
		}
	}
	if failure != nil {
		return nil, failure
	}
	best, err := v.withForks(ctx, best, from)
	return best[:min(len(best), limit)], err
}

// markersOf reads the object that has the node's first marker at or after from.
func (v *View) markersOf(ctx context.Context, c *Catalog, from uint64) ([]fleet.Marker, error) {
	later := c.Segments[c.endingFrom(from):]
	i := max(0, slices.IndexFunc(later, func(s Segment) bool { return s.From.Number <= from && s.To.Number > from }))
	if len(later) > 0 && later[i].From.Number <= from {
		index, err := v.indexAt(ctx, later[i], from)
		if err != nil {
			return nil, err
		}
		return index.from(from), nil
	}
	next := uint64(Newest)
	for _, s := range later {
		next = min(next, s.From.Number)
	}
	for _, b := range c.Bases {
		if b.At.Number >= from && b.At.Number < next {
			manifest, err := v.Manifest(ctx, b)
			return []fleet.Marker{manifest.GetMarker().Value()}, err
		}
	}
	if len(later) == 0 {
		return nil, nil
	}
	return v.markersOf(ctx, c, next)
}

// NewestOfEach gives the last marker in each node's own copy of the ledger. With an error it gives those that could be read.
func (v *View) NewestOfEach(ctx context.Context) (map[fleet.NodeName]fleet.Marker, error) {
	type answer struct {
		markers []fleet.Marker
		err     error
	}
	answers, _ := inParallel(ctx, v.Catalogs, func(ctx context.Context, c *Catalog) (a answer, _ error) {
		if last := c.Span().To.Number; last != 0 {
			a.markers, a.err = v.markersOf(ctx, c, last)
		}
		return a, nil
	})
	newest := map[fleet.NodeName]fleet.Marker{}
	var failure error
	for i, a := range answers {
		if a.err == nil && len(a.markers) > 0 {
			newest[v.Catalogs[i].Node] = a.markers[0]
		}
		failure = cmp.Or(failure, a.err)
	}
	return newest, failure
}

// Marker finds one sync point.
func (v *View) Marker(ctx context.Context, number uint64) (fleet.Marker, error) {
	markers, err := v.Markers(ctx, number, 1)
	switch {
	case err != nil:
		return fleet.Marker{}, err
	case len(markers) == 0:
		return fleet.Marker{}, problem.New(NotYet, "could not find sync point %d in the archive, which ends at %d", number, v.Span().To.Number).
			WithHint(`"tidemark points --last 1" gives the newest sync point, and "tidemark status" says what holds the archive back.`)
	case markers[0].Number != number && markers[0].IsFirstFrom(number):
		return fleet.Marker{}, problem.New(problem.NoSuchPoint, "cannot find sync point %d: the ledger skips that number, because etcd was rebuilt", number).
			WithHint("The sync points on either side are %d and %d.", markers[0].Predecessor(), markers[0].Number)
	case markers[0].Number != number:
		return fleet.Marker{}, problem.New(problem.NoSuchPoint, "cannot find sync point %d in the archive: the next that it has is %d", number, markers[0].Number).
			WithDetail("It is past retention.archive, or was never archived.").
			WithHint(`"tidemark archive list" shows the sync points that are kept.`)
	}
	return markers[0], nil
}

// Span is from the oldest sync point of any node to the newest of any.
func (v *View) Span() (span Run) {
	for _, c := range v.Catalogs {
		s := c.Span()
		if s.To.Number > span.To.Number {
			span.To = s.To
		}
		if s.From.Number != 0 && (span.From.Number == 0 || s.From.Number < span.From.Number) {
			span.From = s.From
		}
	}
	return span
}

// MarkerAt finds the archive's newest sync point whose U is at or before a time. It is certain to be the ledger's newest
// such point only if the archive has the next one too.
func (v *View) MarkerAt(ctx context.Context, t time.Time) (m fleet.Marker, certain bool, err error) {
	u := fleet.TimestampAt(t)
	if v, err = v.backTo(ctx, Point{Newest, u}); err != nil {
		return m, false, err
	}
	from, err := v.lastBoundary(ctx, u)
	if err != nil {
		return m, false, err
	}
	for next := from; next > 0; next = m.Number + 1 {
		markers, err := v.Markers(ctx, next, MaxSegmentMarkers)
		if err != nil || len(markers) == 0 {
			return m, false, cmp.Or(err, checkClock(m, t))
		} else if !markers[0].IsFirstFrom(next) {
			break
		}
		for _, candidate := range markers {
			if candidate.U > u {
				return m, true, cmp.Or(checkClock(m, t), checkClock(candidate, t))
			}
			m = candidate
		}
	}
	code := problem.NoSuchPoint
	if v.Span().To.Number == 0 {
		code = NotYet
	}
	return m, false, problem.New(code, "cannot find a sync point for %s in the archive", t.UTC().Format(time.RFC3339Nano)).
		WithDetail("That time is past retention.archive, or was never archived.").
		WithHint(`"tidemark archive list" shows the times that are kept.`)
}

// lastBoundary gives a sync point at or before a U from which it is at most one segment to that U, or to a gap before it. It is 0 if there is none.
func (v *View) lastBoundary(ctx context.Context, u fleet.Timestamp) (from uint64, err error) {
	var around []Segment
	see := func(segments ...Segment) {
		for _, s := range segments {
			if s.To.U <= u {
				from = max(from, s.To.Number)
			} else if s.From.U <= u {
				from, around = max(from, s.From.Number), append(around, s)
			}
		}
	}
	for _, c := range v.Catalogs {
		see(c.Segments...)
		for _, b := range c.Bases {
			if b.At.U <= u {
				from = max(from, b.At.Number)
			}
		}
	}
	// Any node's copy will do.
	for _, s := range around {
		if members, err := v.Members(ctx, s); !problem.Has(err, Damaged) {
			see(members...)
			return from, err
		}
	}
	return from, nil
}

// ClockAhead is the code for a time of day that timestamps cannot stand for.
const ClockAhead problem.Code = "clock_ahead"

// checkClock refuses a time if a sync point next to it has a U that is not the time of day. Commits that were made before
// that time could then have timestamps beyond it.
func checkClock(m fleet.Marker, t time.Time) error {
	if m.ClockAhead() == 0 {
		return nil
	}
	return problem.New(ClockAhead, "cannot tell which sync point holds the commits up to %s: timestamps were ahead of the time of day", t.UTC().Format(time.RFC3339Nano)).
		WithDetail("Sync point %d was published at %s, with a U that is %v later.", m.Number, m.Time.UTC().Format(time.RFC3339), m.ClockAhead().Round(time.Second)).
		WithHint(`Choose by the time of publication in "tidemark points", and use --point.`)
}

// MaxSegmentMarkers bounds the markers in one segment.
const MaxSegmentMarkers = 2000

// restorableByNames gives the ranges of sync points that every node of the time can be restored to, by the objects' names.
// A node counts from its first object to its last. Beyond the last of the node that is furthest behind, nothing does,
// unless that node is no longer among the members.
func (v *View) restorableByNames(members []fleet.NodeName) []Run {
	var edges []Point
	own := make([][]Run, len(v.Catalogs))
	for i, c := range v.Catalogs {
		own[i] = c.Restorable()
		for _, r := range own[i] {
			edges = append(edges, r.From, r.To)
		}
	}
	slices.SortFunc(edges, func(a, b Point) int { return cmp.Compare(a.Number, b.Number) })
	spans := make([]Run, len(v.Catalogs))
	for i, c := range v.Catalogs {
		if spans[i] = c.Span(); c.Horizon > 0 {
			spans[i].From.Number = 0 // it had more
		}
		if slices.Contains(members, c.Node) {
			spans[i].To.Number = math.MaxUint64
		}
	}
	all := func(number uint64) bool {
		some := false
		for i, span := range spans {
			has := slices.ContainsFunc(own[i], func(r Run) bool { return r.Has(number) })
			if some = some || has; !has && span.Has(number) {
				return false
			}
		}
		return some
	}
	// Nothing changes between two edges.
	runs, open := []Run{}, false
	for _, p := range slices.Compact(edges) {
		if !all(p.Number) {
			open = false
		} else if open && all(p.Number-1) {
			runs[len(runs)-1].To = p
		} else {
			runs, open = append(runs, Run{p, p}), true
		}
	}
	return runs
}

// Horizon is the U below which only held sync points can be restored.
func (v *View) Horizon() (u fleet.Timestamp) {
	for _, c := range v.Catalogs {
		u = max(u, c.Horizon)
	}
	return u
}
