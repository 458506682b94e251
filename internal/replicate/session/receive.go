package session

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/spool"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// patience is how long the twin may be silent. It sends a heartbeat four times a second.
	patience     = 3 * time.Second
	confirmEvery = 200 * time.Millisecond
)

// receive moves frames from the twin to the spool. While the spool is full it does not read, so the stream's credit runs
// out and the twin waits.
func (s *session) receive(ctx context.Context, from fleet.Position, frames *spool.Spool, confirmable func() fleet.LSN) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	silence := time.AfterFunc(patience, func() {
		fail(problem.New(problem.Unreachable, "could not hear from the twin of node %q for %v", s.Server.Node, patience).
			WithHint("Check the link, and the agent and the server of that node in %q.", s.role.Primary))
	})
	defer silence.Stop()
	explain := func(err error) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return fmt.Errorf("the stream from the twin ended: %w", wire.FromStatus(err))
	}

	stream, err := wire.NewFeedClient(s.twin).Ship(ctx)
	if err != nil {
		return explain(err)
	}
	// A failed send shows its reason at the next receive.
	_ = stream.Send(&wire.ShipRequest{Request: &wire.ShipRequest_Open{
		Open: &wire.ShipOpen{Twin: s.twinID(), From: wire.NewPosition(from), Overlap: s.overlap},
	}})
	var confirmed fleet.LSN
	go supervise.Every(ctx, confirmEvery, func(context.Context) error {
		if lsn := confirmable(); lsn > confirmed {
			confirmed = lsn
			return stream.Send(&wire.ShipRequest{Request: &wire.ShipRequest_Confirm{Confirm: uint64(lsn)}})
		}
		return nil
	})

	for number := uint64(1); ; number++ {
		silence.Reset(patience)
		frame, err := stream.Recv()
		silence.Stop()
		if err != nil {
			return explain(err)
		}
		if frame.Number != number || frame.Checksum != frame.Sum() {
			return problem.New(problem.Corrupt, "could not use frame %d from the twin: it is damaged or missing", number).
				WithHint("Nothing is lost: the primary sends it again. If this repeats, check what lies on the link.")
		}
		if frame.RecordsSize > 0 || len(frame.Cuts) > 0 {
			if frames.Full() {
				s.Monitor.update(func(m *Progress) { m.SpoolFull = true })
			}
			if err := frames.Append(ctx, frame); err != nil {
				return err
			}
		}
		s.Monitor.update(func(m *Progress) {
			m.Stage, m.Heard, m.Received = Streaming, time.Now(), max(m.Received, frame.LastCut())
			m.SpoolBytes, m.SpoolFull = frames.Size(), false
		})
	}
}
