package spool

import (
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The index is in memory, and has an entry for each frame. A node sends a frame for every interval, however little it has to say,
// so in a long stall the index would fill long before the spool does. It then joins neighbours: one entry stands for a run of frames
// in one file, with the union of their windows and the last of their cuts. Whoever reads a run takes it apart again.

// joinRuns halves the index, as far as it can.
func (s *Spool) joinRuns() {
	// A cursor lies between two entries, which must stay apart.
	cursorsAt := map[int][]*cursor{}
	for c := range s.cursors {
		if c.next > s.dropped {
			cursorsAt[c.next-s.dropped] = append(cursorsAt[c.next-s.dropped], c)
		}
	}
	// With runs of this size, the whole spool would take a quarter of the index.
	largest := min(4*s.limit/int64(s.maxEntries), maxRecord)
	joined := s.index[:0]
	mayJoin := false
	for i, e := range s.index {
		for _, c := range cursorsAt[i] {
			c.next = s.dropped + len(joined)
			mayJoin = false
		}
		if mayJoin && joined[len(joined)-1].join(e, largest) {
			e.size = 0 // the run has taken over its size and its weight
			e.weight = 0
			s.forget(e)
			mayJoin = false
			continue
		}
		joined = append(joined, e)
		mayJoin = true
	}
	for _, c := range cursorsAt[len(s.index)] {
		c.next = s.dropped + len(joined)
	}
	s.index, s.passed = joined, 0
	s.passSpent()
}

// join makes an entry stand for the next one too, unless that cannot be read with it, or they would be larger than a size.
func (e *entry) join(next entry, largest int64) bool {
	if e.of != nil || next.of != nil || e.missing != next.missing || e.shed != next.shed || e.segment != next.segment || int64(e.size)+int64(next.size) > largest {
		return false
	}
	if e.cut.U != 0 && next.cut.U != 0 && e.life != next.life {
		return false
	}
	switch {
	case e.low == 0: // it has no commits
		e.low = next.low
	case next.low != 0:
		e.low = min(e.low, next.low)
	}
	e.high = max(e.high, next.high)
	e.size += next.size
	e.weight += next.weight
	e.samples = e.samples || next.samples
	if next.cut.U != 0 {
		e.cut, e.life = next.cut, next.life
	}
	return true
}

// each visits the frames that an entry stands for, each with its window set, and with the entry that it would have alone. It needs
// no lock.
func (e entry) each(visit func(entry, *wire.Frame) error) error {
	frames, err := e.read()
	if err != nil {
		return err
	}
	for _, frame := range frames {
		// A file belongs to one stream, so whatever has narrowed the run has narrowed each of its frames alike.
		own := entryOf(e.location, frame)
		own.high = min(own.high, e.high)
		setWindow(frame, max(own.low, 1), own.high)
		if err := visit(own, frame); err != nil {
			return err
		}
	}
	return nil
}
