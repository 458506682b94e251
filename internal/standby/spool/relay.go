package spool

import (
	"context"
	"maps"
	"math"
	"slices"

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
	earlier := &samples{newest: map[int64]*numberedSample{}}
	wanted := func(e entry) bool { return e.holds(after, math.MaxInt64) || e.cut.U > after }
	for {
		e, err := s.step(ctx, c, func() {})
		if err != nil {
			return err
		}
		if e.of != nil {
			if err := s.relayOfTransaction(c, e, after, visit); err != nil {
				return err
			}
			continue
		}
		if !wanted(e) && (!e.samples || earlier == nil) {
			continue
		}
		if err := s.hand(c, e, math.MaxInt64, func(own entry, frame *wire.Frame) error {
			if earlier != nil {
				earlier.add(frame.EarlierSamples...)
				if own.cut.U > after {
					frame.EarlierSamples = earlier.list()
					earlier = nil
				} else {
					earlier.add(&wire.SignedSample{Sample: wire.MergeSamples(frame.Cuts...), Word: frame.Word})
				}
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

// samples gathers samples of sequences. They are not merged, because the primary's word covers each one as it is. But one is
// forgotten once later ones have replaced all that it said.
type samples struct {
	added  int
	newest map[int64]*numberedSample // by sequence
	former []*numberedSample         // those with former positions, which nothing replaces
}

type numberedSample struct {
	number int
	signed *wire.SignedSample
}

func (s *samples) add(more ...*wire.SignedSample) {
	for _, signed := range more {
		s.added++
		numbered := &numberedSample{s.added, signed}
		for id := range signed.GetSample().GetSequences() {
			s.newest[id] = numbered
		}
		if len(signed.GetSample().GetFormerPositions()) > 0 {
			s.former = append(s.former, numbered)
		}
	}
}

// list gives those that are not forgotten, in the order in which they were added.
func (s *samples) list() (list []*wire.SignedSample) {
	kept := slices.AppendSeq(s.former, maps.Values(s.newest))
	slices.SortFunc(kept, func(a, b *numberedSample) int { return a.number - b.number })
	for _, numbered := range slices.Compact(kept) {
		list = append(list, numbered.signed)
	}
	return list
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
			return e.of.expand(frame, visit)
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
