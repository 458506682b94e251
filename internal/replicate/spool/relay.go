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
	earlier := &wire.Cut{Sequences: map[int64]int64{}}
	sent := relayedPieces{}
	for {
		if err := s.relayOpen(ctx, c, sent, visit); err != nil {
			return err
		}
		e, err := s.step(ctx, c, func() {})
		if err != nil {
			return err
		}
		wanted := e.holds(after, math.MaxInt64) || e.cut.U > after
		if !wanted && (!e.samples || earlier == nil) {
			continue
		}
		if err := s.hand(c, e, math.MaxInt64, func(frame *wire.Frame) error {
			if earlier != nil && e.cut.U > after {
				takeSamples(earlier, frame.Cuts[0])
				frame.Cuts[0].Sequences, frame.Cuts[0].SampledAt = earlier.Sequences, earlier.SampledAt
				earlier = nil
			} else if earlier != nil {
				takeSamples(earlier, frame.Cuts...)
			}
			if !wanted {
				return nil
			}
			if e.commits != nil {
				if err := e.commits.eachPiece(sent[e.commits], visit); err != nil {
					return err
				}
				delete(sent, e.commits)
			}
			return visit(frame)
		}); err != nil {
			return err
		}
	}
}

// relayedPieces says how many pieces of each transaction a relay has sent, until it has sent the outcome.
type relayedPieces map[*Transaction]int

// relayOpen sends the pieces of open transactions until the cursor has an entry to go on with. Entries come first, since the
// secured watermark waits for their cuts.
func (s *Spool) relayOpen(ctx context.Context, c *cursor, sent relayedPieces, visit func(*wire.Frame) error) error {
	for {
		var t *Transaction
		if err := s.waitUntil(ctx, func() bool {
			t = nil
			if c.err != nil || max(c.next, s.dropped) < s.dropped+len(s.index) {
				return true
			}
			t = s.unrelayed(sent)
			return t != nil
		}); err != nil || t == nil {
			return err
		}
		frame := &wire.Frame{Outcome: &wire.Outcome{Transaction: t.id}}
		if t.state != running {
			delete(sent, t)
		} else if frame = t.read(sent[t]); frame != nil {
			sent[t]++
		} else {
			continue
		}
		s.mu.Unlock()
		err := visit(frame)
		s.mu.Lock()
		if err != nil {
			return err
		}
	}
}

// unrelayed gives a transaction about which a relay that has passed every entry has more to say, or nil. If that transaction has
// ended, its commit was not sent, and so the other spool must discard it.
func (s *Spool) unrelayed(sent relayedPieces) *Transaction {
	for t := range sent {
		if t.state != running {
			return t
		}
	}
	for _, t := range s.open {
		if sent[t] < len(t.pieces) {
			return t
		}
	}
	return nil
}

func takeSamples(into *wire.Cut, cuts ...*wire.Cut) {
	for _, cut := range cuts {
		maps.Copy(into.Sequences, cut.Sequences)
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
		frame, err := e.read()
		if err != nil {
			return err
		}
		setWindow(frame, max(e.low, u+1), e.high)
		if err := e.withPieces(visit)(frame); err != nil {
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
