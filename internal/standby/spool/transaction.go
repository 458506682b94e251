package spool

import (
	"errors"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Transaction is a large transaction that arrives in pieces while it runs on the primary.
//
// The pieces lie among the other frames, and are synced and relayed with them. They have no timestamps, so a reader passes over them.
// It is the outcome that counts as the commit, and that leads the reader back to them. Files are freed from the front, so all that follows
// the first piece stays until then. A transaction that is still open ends with its stream, because the next one sends it again from its start.
type Transaction struct {
	spool  *Spool
	id     uint64
	pieces []piece // does not change after the commit
	weight int64
	state  transactionState
	// keptThrough is the sync point that frees its frames.
	keptThrough fleet.Timestamp
	givenBy     *Reader // to be applied early
}

type transactionState int

const (
	running transactionState = iota
	committed
	discarded
	// Open has found it without its first pieces, which were in the files before the first.
	freedInPart
)

type piece struct {
	location
	// after is the highest timestamp among the commits that came before it, on any of which its rows may depend.
	after fleet.Timestamp
}

// file gives the entry of a piece or an outcome its transaction.
func (s *Spool) file(e entry, frame *wire.Frame) entry {
	switch {
	case frame.Piece != nil:
		t := s.continued(frame.Piece.Transaction, frame.Piece.Number)
		t.pieces, t.weight = append(t.pieces, piece{e.location, s.highest}), t.weight+e.weight
		e.of, e.isPiece, e.weight = t, true, 0
	case frame.Outcome != nil && e.high == 0:
		// A relay may have yet to pass this on, so it stays until the next cut has been published.
		e.of = s.continued(frame.Outcome.Transaction, 0)
		s.discard(e.of, s.last.U+1)
	case frame.Outcome != nil:
		t := s.continued(frame.Outcome.Transaction, frame.Outcome.Pieces)
		delete(s.open, t.id)
		e.of, e.weight, t.keptThrough = t, t.weight, e.high
		switch t.state {
		case running:
			t.state = committed
		case freedInPart: // only a sync point frees files
			s.final.U = max(s.final.U, e.high)
		default:
			e.missing = true
			s.holes++
		}
	}
	return e
}

// continued gives the open transaction that has so many pieces. Append has made sure that there is one, but Open may find that some are gone.
func (s *Spool) continued(id, pieces uint64) *Transaction {
	t := s.open[id]
	if t == nil {
		t = &Transaction{spool: s, id: id, keptThrough: math.MaxInt64}
		s.open[id] = t
		if pieces > 0 && s.holes == 0 {
			t.state = freedInPart
		}
	}
	if t.state == running && uint64(len(t.pieces)) != pieces {
		t.state = discarded
	}
	return t
}

// requireEarlierPieces fails if a piece or a commit does not follow all the pieces before it.
func (s *Spool) requireEarlierPieces(frame *wire.Frame) error {
	id, earlier := frame.Piece.GetTransaction(), frame.Piece.GetNumber()
	if frame.Outcome != nil && frame.High != 0 {
		id, earlier = frame.Outcome.Transaction, frame.Outcome.Pieces
	} else if frame.Piece == nil {
		return nil
	}
	if t := s.open[id]; t == nil && earlier == 0 || t != nil && uint64(len(t.pieces)) == earlier {
		return nil
	}
	return problem.New(problem.Corrupt, "could not continue a large transaction: some of its pieces have not arrived").
		WithHint("Nothing is lost: it is sent again. If this repeats, check what lies on the link.")
}

func (s *Spool) discard(t *Transaction, keptThrough fleet.Timestamp) {
	if s.open[t.id] == t {
		delete(s.open, t.id)
	}
	t.state, t.keptThrough = discarded, keptThrough
}

func (s *Spool) discardOpen() {
	for _, t := range s.open {
		s.discard(t, 0)
	}
}

// counts reports whether the transaction has committed above u, or may yet.
func (t *Transaction) counts(u fleet.Timestamp) bool {
	return t.state <= committed && t.keptThrough > u
}

// expand visits a frame. If that is the transaction's outcome it goes on to the pieces, each with the outcome and its window put in,
// unless visit gives wire.ErrSkipPieces. It needs no lock, and t may be nil.
func (t *Transaction) expand(last *wire.Frame, visit func(*wire.Frame) error) error {
	if err := visit(last); errors.Is(err, wire.ErrSkipPieces) {
		return nil
	} else if err != nil || t == nil {
		return err
	}
	for _, p := range t.pieces {
		frames, err := p.read()
		if err != nil {
			return err
		}
		frame := frames[0]
		frame.Outcome, frame.Low, frame.High = last.Outcome, last.Low, last.High
		if err := visit(frame); err != nil {
			return err
		}
	}
	return nil
}

// relayOfTransaction passes on a piece that counts above a cut, and every outcome, since the other spool may have had pieces before they ceased to.
func (s *Spool) relayOfTransaction(c *cursor, e entry, after fleet.Timestamp, visit func(*wire.Frame) error) error {
	counts := e.of.counts(after) || e.holds(after, math.MaxInt64)
	if !counts && (e.isPiece || e.missing) {
		return nil
	}
	if counts {
		c.reach = max(c.reach, e.of.keptThrough)
	}
	return s.hand(c, e, math.MaxInt64, func(_ entry, frame *wire.Frame) error { return visit(frame) })
}

// firstToNeed gives the first entry that is lost with the i-th. What lies between a piece and its outcome does not depend on it.
func (s *Spool) firstToNeed(i int) int {
	if !s.index[i].isPiece {
		return i
	}
	if outcome := slices.IndexFunc(s.index, func(e entry) bool { return e.of == s.index[i].of && !e.isPiece }); outcome >= 0 {
		return outcome
	}
	return len(s.index)
}

// passSpent goes over the frames that would be freed but for the pieces before them. Those take room, and have no other effect any more:
// a batch does not search them, and a hole among them is no loss.
func (s *Spool) passSpent() {
	for ; s.passed < len(s.index); s.passed++ {
		e := &s.index[s.passed]
		if !e.isPiece && !e.spent(s.final.U) {
			return
		}
		s.weight -= e.weight
		e.weight, e.samples = 0, false
		if e.missing && e.of == nil && !e.shed {
			e.missing = false
			s.holes--
		}
	}
}

// pieceTerms lets open transactions hold up half of the spool.
func (s *Spool) pieceTerms() *wire.PieceTerms {
	return &wire.PieceTerms{Room: s.limit / 2, Refused: s.refusedPieces}
}

// isClogged reports whether only the outcome of an open transaction could free anything.
func (s *Spool) isClogged() bool { return len(s.open) > 0 && s.last.U <= s.final.U }

// ErrNoRoomForPieces passes once the twin sends no pieces, or sync points have made room.
var ErrNoRoomForPieces = errors.New("the spool has no room for a transaction that is still open, so that will be received after its commit")

// refusePieces ends the stream, for a spool that is full although the twin keeps to its terms, as when the disk has filled.
func (s *Spool) refusePieces() error {
	s.refusedPieces, s.stream = true, nil
	s.discardOpen()
	s.freeSpent()
	return ErrNoRoomForPieces
}
