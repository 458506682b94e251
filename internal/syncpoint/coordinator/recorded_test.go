package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// playedRound has one node, and is driven on the test's goroutine. What it gives to the publisher stays in its queue.
type playedRound struct {
	*round
	node *attendee
}

func playRound(t *testing.T, onPropose func(fleet.Marker, ...fleet.Marker) error) *playedRound {
	role := fleet.Role{Epoch: 1, Reign: 1, Nodes: []fleet.NodeName{"a"}}
	r := &playedRound{round: newRound(t.Context(), nil, slog.New(slog.DiscardHandler), store.Authority{Role: role}, fleet.Marker{})}
	r.mostSecured, r.onPropose = new(highest), onPropose
	r.rejoin()
	return r
}

func (r *playedRound) rejoin() {
	r.node = &attendee{node: "a", outbox: make(chan *wire.Directive, outboxSize), end: func(error) {}, notes: true}
	r.join(r.node)
}

// seal gives the marker that is then proposed.
func (r *playedRound) seal(u int64) fleet.Marker {
	time.Sleep(time.Millisecond)
	r.report(r.node, &wire.Report{Copied: true, Earliest: 1, Received: u, Offer: u})
	r.report(r.node, &wire.Report{Copied: true, Earliest: 1, Received: u, Offer: u, Seals: []*wire.Seal{{U: u}}})
	r.settle()
	return r.tail
}

func (r *playedRound) note(m fleet.Marker) {
	r.noted("a", m.Hash())
	r.settle()
}

func (r *playedRound) settle() {
	for synctest.Wait(); len(r.inbox) > 0; synctest.Wait() {
		(<-r.inbox)()
	}
}

func TestOnlyTheFirstMarkerOfARunWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	for hangsFrom, want := range map[uint64]int{1: 0, 2: 3} {
		synctest.Test(t, func(t *testing.T) {
			r := playRound(t, func(m fleet.Marker, _ ...fleet.Marker) error {
				if m.Number >= hangsFrom {
					return problem.New(problem.Unreachable, "the disk hangs")
				}
				return nil
			})
			for u := range int64(3) {
				r.note(r.seal(u + 1))
			}
			if err := context.Cause(r.ctx); len(r.proposals) != want || (err == nil) != (want > 0) {
				t.Errorf("with a disk that hangs from marker %d on, %d were sent, then: %v", hangsFrom, len(r.proposals), err)
			}
		})
	}
}

func TestAMarkerThatIsRefusedIsNeitherRecordedNorSent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var recorded []uint64
		r := playRound(t, func(m fleet.Marker, _ ...fleet.Marker) error {
			recorded = append(recorded, m.Number)
			return nil
		})
		r.vet = func(_ context.Context, previous, m fleet.Marker) error {
			if m.Number == 2 && m.Follows(previous) {
				return problem.New(problem.Refused, "the ledger has gone back")
			}
			return nil
		}
		r.seal(1)
		r.seal(2)
		r.note(r.seal(3))
		if len(r.proposals) != 1 || !slices.Equal(recorded, []uint64{1}) || r.ctx.Err() == nil {
			t.Errorf("%d markers were sent, and %v recorded, then: %v", len(r.proposals), recorded, context.Cause(r.ctx))
		}
	})
}

func TestAMarkerIsSentOnlyOnceTheDiskHasItAndNoRival(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		onDisk, flush := map[fleet.Digest]bool{}, make(chan struct{})
		r := playRound(t, func(m fleet.Marker, retracted ...fleet.Marker) error {
			<-flush
			for _, gone := range retracted {
				delete(onDisk, gone.Hash())
			}
			onDisk[m.Hash()] = true
			return nil
		})
		finishWrite := func() {
			flush <- struct{}{}
			r.settle()
		}
		r.seal(1)
		if finishWrite(); len(onDisk) != 1 || len(r.proposals) != 0 {
			t.Fatalf("before the node has stored a marker, %d are recorded and %d sent", len(onDisk), len(r.proposals))
		}
		t.Log("one marker is taken back after its write, and one during it")
		r.rejoin()
		r.seal(1)
		r.rejoin()
		last := r.seal(1)
		r.note(last)
		if finishWrite(); len(r.proposals) != 0 {
			t.Fatal("a marker was sent before it was recorded")
		}
		if finishWrite(); len(r.proposals) != 1 || len(onDisk) != 1 || !onDisk[last.Hash()] {
			t.Errorf("%d markers were sent, and the disk has %v", len(r.proposals), onDisk)
		}
	})
}

// A rebuild would find only the marker that was taken back, and adopt it in place of the one that was published.
func TestAMarkerIsNotSentWhileAHungDiskKeepsItsRival(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hangs := false
		r := playRound(t, func(fleet.Marker, ...fleet.Marker) error {
			if hangs {
				return problem.New(problem.Unreachable, "the disk hangs")
			}
			return nil
		})
		r.note(r.seal(1))
		r.seal(2)
		r.rejoin()
		hangs = true
		// The node is welcomed once the first marker is in the ledger.
		r.step(barrier.Published{})
		r.note(r.seal(2))
		if len(r.proposals) != 1 {
			t.Errorf("%d markers were sent, want only the first", len(r.proposals))
		}
	})
}
