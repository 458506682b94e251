package spool

import (
	"context"
	"maps"
	"math"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Relay visits all that follows a cut, and then each frame as it arrives, for a Stream into another spool of the same
// lineage. It returns only with an error. After ErrRewound the other spool must Begin again.
func (s *Spool) Relay(ctx context.Context, lineage Lineage, after fleet.Timestamp, visit func(*wire.Frame) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if lineage != s.lineage || after < s.final.U {
		return ErrRewound
	}
	c := &cursor{next: s.dropped, cut: after}
	s.cursors[c] = true
	defer delete(s.cursors, c)
	// A cut has samples only of the sequences that have moved since its own stream's last sample. The other spool may have had
	// the earlier cuts from a different stream, so their samples are sent along with the first cut that it lacks.
	earlier := &wire.Cut{Sequences: map[int64]*wire.SequencePosition{}}
	wanted := func(e entry) bool { return e.holds(after, math.MaxInt64) || e.cut.U > after }
	for {
		e, err := s.step(ctx, c, func() {})
		if err != nil {
			return err
		}
		if !wanted(e) && (!e.samples || earlier == nil) {
			continue
		}
		if err := s.hand(c, e, math.MaxInt64, func(own entry, frame *wire.Frame) error {
			if earlier != nil && own.cut.U > after {
				takeSamples(earlier, frame.Cuts[0])
				frame.Cuts[0].Sequences = earlier.Sequences
				frame.Cuts[0].FormerPositions = earlier.FormerPositions
				frame.Cuts[0].SampledAt = earlier.SampledAt
				earlier = nil
			} else if earlier != nil {
				takeSamples(earlier, frame.Cuts...)
			}
			if !wanted(own) {
				return nil
			}
			return visit(frame)
		}); err != nil {
			return err
		}
	}
}

func takeSamples(into *wire.Cut, cuts ...*wire.Cut) {
	for _, cut := range cuts {
		maps.Copy(into.Sequences, cut.Sequences)
		into.FormerPositions = append(into.FormerPositions, cut.FormerPositions...)
		into.SampledAt = max(into.SampledAt, cut.SampledAt)
	}
}

// Remains visits, in order, the frames that have commits above u, as far as the first hole among them. It is for a spool
// that has just been opened, and is not in use.
func (s *Spool) Remains(u fleet.Timestamp, visit func(*wire.Frame) error) error {
	for _, e := range s.index {
		if !e.holds(u, math.MaxInt64) {
			continue
		}
		if e.missing {
			return nil // what follows may be the rest of a message whose start is missing
		}
		if err := e.each(func(own entry, frame *wire.Frame) error {
			if !own.holds(u, math.MaxInt64) {
				return nil
			}
			setWindow(frame, max(own.low, u+1), own.high)
			return visit(frame)
		}); err != nil {
			return err
		}
	}
	return nil
}

// Unbroken is the newest cut that Remains reaches.
func (s *Spool) Unbroken(u fleet.Timestamp) (through fleet.Timestamp) {
	for _, e := range s.index {
		if e.missing && !e.spent(u) {
			break
		}
		through = max(through, e.cut.U)
	}
	return through
}
