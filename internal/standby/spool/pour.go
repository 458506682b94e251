package spool

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Numbered gives a visitor for Relay that sends the frames on one connection.
func Numbered(send func(*wire.Frame) error) func(*wire.Frame) error {
	var number uint64
	return func(frame *wire.Frame) error {
		number++
		frame.Number = number
		frame.Checksum = frame.Sum()
		return send(frame)
	}
}

// ErrEnough is what a source of frames gives when no more are wanted.
var ErrEnough = errors.New("enough frames")

// Pour checks that the frames of one connection have come whole and in order, and stores all but the heartbeats.
func Pour(ctx context.Context, source string, next func() (*wire.Frame, error), store func(context.Context, *wire.Frame) error) error {
	for number := uint64(1); ; number++ {
		frame, err := next()
		if errors.Is(err, ErrEnough) {
			return nil
		}
		if err != nil {
			return StreamError(ctx, source, err)
		}
		if frame.Number != number || frame.Checksum != frame.Sum() {
			return problem.New(problem.Corrupt, "could not use frame %d from %s: it is damaged or missing", number, source).
				WithHint("Nothing is lost: it is sent again. If this repeats, check what lies on the link.")
		}
		if !frame.IsHeartbeat() {
			if err := store(ctx, frame); err != nil {
				return err
			}
		}
	}
}

// StreamError says why a connection's frames have ended.
func StreamError(ctx context.Context, source string, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("the stream from %s ended: %w", source, wire.FromStatus(err))
}
