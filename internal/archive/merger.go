package archive

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const (
	// MergeFan is how many segments make an object of level 1, and how many of those make one of level 2.
	MergeFan = 32
	// maxMergedBytes ends an object of level 2 early, so that one that is interrupted costs minutes and not hours.
	maxMergedBytes = 16 << 30
	// wholeLookEvery is how soon segments are merged that arrive late, behind what has been merged.
	wholeLookEvery = 24 * time.Hour
)

// Merger turns runs of one node's segments into merged objects. It belongs to one goroutine.
//
// It keeps no progress in the archive, and has one rule: an object is deleted only once an object of a higher level has been read
// back, and found to have the same bytes. So it may die anywhere, and any number may run at once, beside expiry and readers.
type Merger struct {
	Archive *Archive
	Node    fleet.NodeName
	// After is how far a run must start before the node's newest segment ends.
	After time.Duration
	// Pace, if set, is told of the bytes that are read, and may wait.
	Pace func(ctx context.Context, bytes int) error
	Log  *slog.Logger

	fan   int     // MergeFan, except in tests
	kinds []*pile // the segments, and the markers that holds keep
	// apart has the keys of the objects that are left as they are: the damaged, and those that a merged object covers with other bytes.
	apart  map[string]bool
	newest fleet.Timestamp
}

// pile is what is still to be merged of one kind of object.
//
// An archive that has never been merged takes many minutes to list and a day to merge, and what a failover needs is its newest
// part. So what precedes the newest base is listed once, as a backlog, and worked off one object at a time between looks at the rest.
type pile struct {
	like    Segment
	from    uint64 // where the rest begins
	planned bool
	backlog []merge
	// A store with versioning keeps a marker for each deleted object, which a listing must step over. So once there is no backlog, the
	// listing starts at floor, before which nothing was left to merge. wholeAt is the newest U when it last started at the beginning.
	floor   uint64
	wholeAt fleet.Timestamp
}

// merge is objects that follow each other exactly, and the level that they are to have.
type merge struct {
	sources []Segment
	level   int
}

func (m merge) result() Segment {
	s := m.sources[0]
	s.To, s.Level, s.Size = m.sources[len(m.sources)-1].To, m.level, 0
	return s
}

// Step merges what is due. It reports whether a backlog is left, for which it should be called again at once.
func (m *Merger) Step(ctx context.Context) (more bool, err error) {
	if m.kinds == nil {
		bases, err := m.Archive.bases(ctx, m.Node, "bases")
		if err != nil || len(bases) == 0 {
			return false, err
		}
		if m.fan == 0 {
			m.fan = MergeFan
		}
		from := bases[len(bases)-1].At.Number
		m.kinds = []*pile{{like: Segment{Node: m.Node}, from: from}, {like: Segment{Node: m.Node, markersOnly: true}, from: from}}
		m.apart = map[string]bool{}
	}
	for _, p := range m.kinds {
		if err := m.work(ctx, p); err != nil {
			return false, err
		}
		more = more || p.from != 0
	}
	return more, nil
}

func (m *Merger) work(ctx context.Context, p *pile) error {
	if !p.planned {
		old, _, err := m.survey(ctx, p.like, 0, p.from-1)
		if err != nil {
			return err
		}
		if p.planned = true; len(old) > m.fan*m.fan {
			p.backlog = m.plan(old, Newest)
		}
	}
	if len(p.backlog) == 0 {
		p.from = 0
	}
	if m.newest.Sub(p.wholeAt) >= wholeLookEvery {
		p.floor = 0
	}
	objects, end, err := m.survey(ctx, p.like, max(p.from, p.floor), Newest)
	if err != nil {
		return err
	}
	if p.floor == 0 {
		p.wholeAt = m.newest
	}
	for _, due := range m.plan(objects, end) {
		if err := m.merge(ctx, due); err != nil {
			return err
		}
	}
	if p.from == 0 {
		p.floor = max(p.floor, m.firstOpen(objects, end))
	}
	if last := len(p.backlog) - 1; last >= 0 {
		if err := m.merge(ctx, p.backlog[last]); err != nil {
			p.planned = false // the survey finishes what this has begun, and nothing more is copied until it has
			return err
		}
		p.backlog = p.backlog[:last]
	}
	return nil
}

// survey gives the objects that could be merged, and the last sync point of any that it saw. First it deletes those that have been
// merged already. It fails if it cannot, so a store that refuses deletion gets one copy too many, and not one of everything.
func (m *Merger) survey(ctx context.Context, like Segment, from, through uint64) (objects []Segment, end uint64, err error) {
	for like.Level = 0; like.Level <= topLevel; like.Level++ {
		until := uint64(Newest)
		switch {
		case like.Level == 0:
			until = through
		case like.Level < topLevel:
		case len(objects) == 0:
			return nil, end, nil
		default:
			from = objects[0].To.Number
		}
		listed, err := m.Archive.listLevel(ctx, like, from, until)
		if err != nil {
			return nil, 0, err
		}
		listed = slices.DeleteFunc(listed, func(s Segment) bool { return m.apart[s.Key()] })
		for _, s := range listed {
			end, m.newest = max(end, s.To.Number), max(m.newest, s.To.U)
			if s.Level == 0 {
				continue
			}
			inside := objects[endingFrom(objects, s.From.Number+1):endingFrom(objects, s.To.Number+1)]
			if inside = slices.DeleteFunc(slices.Clone(inside), func(o Segment) bool { return !s.covers(o) }); len(inside) > 0 {
				if err := m.replace(ctx, inside, s, nil); err != nil {
					return nil, 0, err
				}
				objects = slices.DeleteFunc(objects, s.covers)
			}
		}
		if like.Level < topLevel {
			objects = append(objects, slices.DeleteFunc(listed, func(s Segment) bool { return s.To.Number > through || m.apart[s.Key()] })...)
			sortByEnd(objects)
		}
	}
	return objects, end, nil
}

// plan cuts objects into merges. end is the node's newest sync point.
//
// Most segments are copied twice, since the newest cannot wait for a thousand others. Those of a backlog go straight to the top level,
// and so does what is left of a run that has been broken off.
func (m *Merger) plan(objects []Segment, end uint64) (merges []merge) {
	isOld := func(p Point) bool { return m.newest.Sub(p.U) >= m.After }
	for _, run := range exactRuns(objects) {
		growing := run[len(run)-1].To.Number >= end
		if growing {
			run = run[:len(run)-1] // which nearly every reader wants, and gets with one request if it is plain
		}
		for n := m.fillTop(run); n > 0 && isOld(run[0].From); n = m.fillTop(run) {
			merges, run = append(merges, merge{run[:n], topLevel}), run[n:]
		}
		if !growing && len(run) > 1 && isOld(run[len(run)-1].To) {
			merges = append(merges, merge{run, topLevel})
			continue
		}
		for len(run) >= m.fan && isOld(run[0].From) {
			if slices.ContainsFunc(run[:m.fan], func(s Segment) bool { return s.Level > 0 }) {
				run = run[1:]
			} else {
				merges, run = append(merges, merge{run[:m.fan], 1}), run[m.fan:]
			}
		}
	}
	return merges
}

// firstOpen gives the end of the first object that plan may not have dealt with for good, or 0.
func (m *Merger) firstOpen(objects []Segment, end uint64) uint64 {
	for _, run := range exactRuns(objects) {
		if last := run[len(run)-1].To; last.Number >= end || m.newest.Sub(last.U) < m.After {
			return run[0].To.Number
		}
	}
	return 0
}

// fillTop counts the first objects of a run that fill one of the top level. It is 0 if they all do not.
func (m *Merger) fillTop(run []Segment) int {
	var segments int
	var bytes int64
	for i, s := range run {
		segments += max(1, s.Level*m.fan)
		if bytes += s.Size; segments >= m.fan*m.fan || bytes >= maxMergedBytes {
			return i + 1
		}
	}
	return 0
}

// exactRuns sorts objects into runs in which each starts where the one before it ends. Two agents that wrote at once leave two such runs.
func exactRuns(objects []Segment) (runs [][]Segment) {
	endingAt := map[Point]int{}
	for _, s := range objects {
		i, found := endingAt[s.From]
		if !found {
			i, runs = len(runs), append(runs, nil)
		}
		delete(endingAt, s.From)
		runs[i], endingAt[s.To] = append(runs[i], s), i
	}
	return runs
}

// setApart passes over a damaged object from now on, so that it stays as evidence and holds up no others. Any other error is returned.
// An object that has expired since the listing looks damaged too.
func (m *Merger) setApart(s Segment, err error) error {
	if !problem.Has(err, Damaged) {
		return err
	}
	m.apart[s.Key()] = true
	m.Log.Warn("an object of the archive is left out of merging", "error", err)
	return nil
}
