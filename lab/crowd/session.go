package crowd

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A cut arrives half a round trip after its grid line and up to cutSpread later. A batch takes from one to two
// batchTimes. So a node's reports of the two seldom share a message, which is the dearer case for the coordinator.
const (
	cutSpread = 5 * time.Millisecond
	batchTime = 3 * time.Millisecond
)

// session is internal/standby/session with timers in place of the twin and the applier.
func (a *standIn) session(ctx context.Context, role fleet.Role) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	if _, err := pin(ctx, end, a.store.WatchLeader(ctx, role.Primary, a.server.Node)); err != nil {
		return err
	}
	elected, err := pin(ctx, end, a.store.WatchCoordinator(ctx, role.Standby))
	if err != nil {
		return err
	}
	coordinator, err := a.config.Coordinator(elected.Name)
	if err != nil {
		return err
	}
	conn, err := a.transport.Dial(coordinator.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := wire.NewBarrierClient(conn).Attend(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(&wire.Report{Node: string(a.server.Node), Term: elected.Term}) // Recv gives the reason for a failure
	welcome, err := stream.Recv()
	if err != nil {
		return err
	}
	head, err := a.store.HeadUnder(ctx, store.Authority{Role: role, Term: elected.Term})
	if err != nil {
		return err
	}
	a.journal.settled(a.server.Node, head.U)

	// A former primary has the markers of its reign from its twin.
	for a.stored = max(a.stored, role.Base.Number); a.stored < head.Number; {
		missed, err := a.store.Markers(ctx, a.stored+1, 1000)
		if err != nil || len(missed) == 0 {
			return errors.Join(errors.New("could not read the markers that were missed"), err)
		}
		a.stored = missed[len(missed)-1].Number
	}
	directives := make(chan *wire.Directive, barrier.MaxTargets)
	directives <- welcome
	go func() {
		for {
			directive, err := stream.Recv()
			if err != nil {
				end(err)
				return
			}
			select {
			case directives <- directive:
			case <-ctx.Done():
			}
		}
	}()
	return a.apply(ctx, role, head, stream, directives)
}

// apply sends a report at each cut and each seal.
func (a *standIn) apply(ctx context.Context, role fleet.Role, head fleet.Marker, stream wire.Barrier_AttendClient, directives <-chan *wire.Directive) error {
	grid := role.Grid
	var targets []fleet.Timestamp
	var received fleet.Timestamp
	var sealed <-chan time.Time
	cut := time.NewTimer(roundTrip) // for the twin to answer
	for heard := head.Number; ; {
		report := &wire.Report{Copied: true, Earliest: int64(grid.Ceil(head.U + 1))}
		due := true
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-cut.C:
			received = grid.Floor(fleet.TimestampAt(time.Now().Add(-roundTrip / 2)))
			cut.Reset(time.Until(grid.Ceil(received+1).Time()) + roundTrip/2 + rand.N(cutSpread))
		case <-sealed:
			digest := a.journal.seal(a.server.Node, targets[0])
			frame := &wire.Frame{Cuts: []*wire.Cut{{Position: wire.NewPosition(fleet.Position{U: targets[0]})}}}
			err := (&word.Signer{Keys: a.twin, Reign: role.Reign}).Sign(frame)
			if err != nil {
				return err
			}
			report.Seals = []*wire.Seal{{U: int64(targets[0]), Digest: digest[:], Word: frame.Word}}
			targets, sealed = targets[1:], nil
		case directive := <-directives:
			due = false
			for _, u := range directive.Targets {
				targets = append(targets, fleet.Timestamp(u))
			}
			for _, m := range directive.Published {
				if m.Number > heard+1 {
					a.journal.violate(Skipped, "%s heard of marker %d after %d", a.server.Name, m.Number, heard)
				}
				heard, a.stored = max(heard, m.Number), max(a.stored, m.Number)
			}
		}
		if sealed == nil && len(targets) > 0 && targets[0] <= received {
			sealed = time.After(batchTime + rand.N(batchTime))
		}
		report.Sound = fleet.Runs{{Life: 1, Through: received}, {Life: 2, Through: received}, {Life: 3, Through: received}}.Encode()
		if report.Received, report.Offer, report.StoredMarker = int64(received), int64(received), a.stored; due {
			_ = stream.Send(report) // the reader learns the reason for a failure
		}
	}
}

// pin waits for a value that is not zero, and ends the session when it changes.
func pin[T comparable](ctx context.Context, end context.CancelCauseFunc, values <-chan T) (value T, err error) {
	for zero := value; value == zero && err == nil; {
		value, err = receive(ctx, values)
	}
	go func() {
		_, _ = receive(ctx, values)
		end(errors.New("the twin or the coordinator has changed"))
	}()
	return value, err
}
