package coordinator

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
)

func TestAnIdleFleetHasFewerSyncPointsUntilItChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const grid = 20 * time.Millisecond
		role := fleet.Role{Epoch: 1, Reign: 1, Grid: fleet.Grid(grid), Nodes: []fleet.NodeName{"n0"}}
		r := newRound(t.Context(), nil, slog.New(slog.DiscardHandler), store.Authority{Role: role}, fleet.Marker{Number: 1, U: 1})
		r.now, r.mostSecured = time.Now, new(highest)
		// pointsIn plays a node that seals each target by the next line of the grid.
		pointsIn := func(span time.Duration, digest byte) uint64 {
			before := r.tail.Number
			for range span / grid {
				time.Sleep(grid)
				select {
				case <-r.restEnds:
					r.step(barrier.Rested{})
				default:
				}
				report := barrier.Reported{Node: "n0", Report: barrier.Report{Copied: true, Earliest: 2, Offer: fleet.TimestampAt(time.Now())}}
				r.step(report)
				for _, u := range r.barrier.Standing().Targets {
					report.Seals = append(report.Seals, barrier.Seal{U: u, Digest: fleet.Digest{digest}})
				}
				for r.step(report); len(r.proposals) > 0; <-r.proposals {
					r.step(barrier.Published{})
				}
			}
			return r.tail.Number - before
		}
		pointsIn(idleAfter+time.Second, 1)
		if idle := pointsIn(time.Second, 1); idle < 5 || idle > 10 {
			t.Errorf("an idle fleet has %d sync points a second", idle)
		}
		pointsIn(2*idleRest, 2)
		if busy := pointsIn(time.Second, 2); busy != 50 {
			t.Errorf("after a change there are %d sync points a second", busy)
		}
	})
}
