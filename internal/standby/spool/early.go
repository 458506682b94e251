package spool

import (
	"context"
	"errors"
	"io"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

var errGone = errors.New("the transaction was rolled back, or its stream has ended")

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

// ID is the one that its pieces and its outcome have.
func (t *Transaction) ID() uint64 { return t.id }

// Pieces is how many have arrived.
func (t *Transaction) Pieces() int {
	t.spool.mu.Lock()
	defer t.spool.mu.Unlock()
	return len(t.pieces)
}

// Watch returns once no batch will come to the transaction any more.
func (t *Transaction) Watch(ctx context.Context) error {
	s := t.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.waitUntil(ctx, func() bool { return !t.counts(s.final.U) }); err != nil {
		return err
	}
	return errGone
}

// Piece waits for a piece, and gives it with the highest timestamp among the commits that came before it. It gives io.EOF if
// the transaction has committed without that piece.
func (t *Transaction) Piece(ctx context.Context, i int) (*wire.Frame, fleet.Timestamp, error) {
	p, err := t.await(ctx, i)
	if err != nil {
		return nil, 0, err
	}
	frames, err := p.read()
	if err != nil {
		return nil, 0, err
	}
	return frames[0], p.after, nil
}

func (t *Transaction) await(ctx context.Context, i int) (piece, error) {
	s := t.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	switch err := s.waitUntil(ctx, func() bool { return i < len(t.pieces) || t.state != running }); {
	case err != nil:
		return piece{}, err
	case !t.counts(s.final.U):
		return piece{}, errGone
	case i >= len(t.pieces):
		return piece{}, io.EOF
	}
	return t.pieces[i], nil
}
