package spool

import (
	"context"
	"io"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// NextOpen waits for an open transaction that this reader has not given before, and gives the largest. Several goroutines may
// call it, while another reads.
func (r *Reader) NextOpen(ctx context.Context) (largest *Transaction, err error) {
	s := r.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.waitUntil(ctx, func() bool {
		for _, t := range s.open {
			if t.givenBy != r && (largest == nil || t.weight > largest.weight) {
				largest = t
			}
		}
		return largest != nil
	}); err != nil {
		return nil, err
	}
	largest.givenBy = r
	return largest, nil
}

// Name is the PiecesFile that the transaction's outcome has, or will have.
func (t *Transaction) Name() uint64 { return t.file.number }

// Discarded is closed once the pieces are gone.
func (t *Transaction) Discarded() <-chan struct{} { return t.gone }

// Has reports whether Piece would answer at once.
func (t *Transaction) Has(i int) bool {
	t.spool.mu.Lock()
	defer t.spool.mu.Unlock()
	return t.has(i)
}

func (t *Transaction) has(i int) bool { return i < len(t.pieces) || t.state != running }

// Piece waits for a piece, and gives it with the highest timestamp among the commits that came before it. It gives io.EOF if
// the transaction has committed without that piece.
func (t *Transaction) Piece(ctx context.Context, i int) (*wire.Frame, fleet.Timestamp, error) {
	s := t.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.waitUntil(ctx, func() bool { return t.has(i) }); err != nil {
		return nil, 0, err
	}
	if t.state == committed && i >= len(t.pieces) {
		return nil, 0, io.EOF
	}
	if t.state != discarded {
		if frame := t.read(i); frame != nil {
			return frame, t.pieces[i].after, nil
		}
	}
	return nil, 0, ErrRewound
}
