package session

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/second"
)

const aSecond = fleet.Timestamp(1e6)

// testHoldback is a holdback whose archive the test moves.
type testHoldback struct {
	*testing.T
	holdback
	archiver.Copies
	standing second.Standing
}

func newTestHoldback(t *testing.T, keep int64, replicated bool) *testHoldback {
	h := &testHoldback{T: t}
	h.holdRules = holdRules{span: 15 * time.Second, keep: keep, copies: func() archiver.Copies { return h.Copies }}
	h.partners = func() second.Standing { return h.standing }
	if replicated {
		h.onReplica = func() fleet.Timestamp { return endOfTime }
	}
	return h
}

func (h *testHoldback) expect(when string, want fleet.LSN) {
	h.Helper()
	if got := h.confirmable(); got != want {
		h.Fatalf("%s, the primary may forget up to %d, and not %d", when, got, want)
	}
}

func (h *testHoldback) expectStrain(when string, wantUrgent, wantWait bool) {
	h.Helper()
	if urgent, why := h.strain(h.standing); urgent != wantUrgent || problem.Has(why, archiver.Awaited) != wantWait {
		h.Fatalf("%s, urgent is %v, and sync points wait for %v", when, urgent, why)
	}
}

func TestWithAReplicaTheLogIsHeldForTheArchiveWithinBounds(t *testing.T) {
	h := newTestHoldback(t, -1, true)
	for i := range 10 {
		h.add(fleet.Position{U: fleet.Timestamp(i+1) * aSecond, Resume: fleet.LSN(i + 1)})
	}
	h.expect("with nothing archived", 0)
	h.Through = 4 * aSecond
	h.expect("with four seconds archived", 2)
	h.resume(10 * aSecond)
	h.add(fleet.Position{U: 21 * aSecond, Resume: 21})
	h.expect("with the archive away for long", 6)
	h.add(fleet.Position{U: 22 * aSecond, Resume: 10 + mostHeld})
	h.expect("after a bulk load", 10)
	h.standing.Full = true
	h.expectStrain("with no room in the second spool", false, false)
	h.resume(20 * aSecond)
	h.Through = 30 * aSecond
	h.expect("on an old disk", 0)

	h.holdback = holdback{}
	h.add(fleet.Position{U: aSecond, Resume: 1})
	h.expect("with no archive", 1)
	h.expectStrain("with no archive", false, false)
}

func TestTheSlotPassesNoCommitThatHasOnlyOneCopy(t *testing.T) {
	h := newTestHoldback(t, -1, false)
	const points = 5 * maxPositions
	for i := range points {
		h.add(fleet.Position{U: fleet.Timestamp(i+1) * aSecond, Resume: fleet.LSN(i+1) << 30})
	}
	h.expect("with the archive away for hours", 0)
	h.expectStrain("with no limit on the slot", false, false)
	for h.Through = 0; h.Through < points*aSecond; h.Through += 997 * aSecond {
		if free := h.confirmable(); fleet.Timestamp(free>>30)*aSecond > h.Through {
			t.Fatalf("with copies through %d, the primary may forget up to %d", h.Through, free>>30)
		}
	}
	h.Through = points * aSecond
	h.expect("with all but the margin archived", (points-1)<<30)
}

func TestSyncPointsWaitBeforeThereIsNoRoomForTheirSecondCopy(t *testing.T) {
	h := newTestHoldback(t, 1<<30, false)
	h.twinsKeep = 6400 // which is the one that counts
	h.add(fleet.Position{U: 1, Resume: 1000})
	h.add(fleet.Position{U: 2, Resume: 1100})
	h.expectStrain("at a 64th of the limit", false, false)
	h.add(fleet.Position{U: 3, Resume: 1101})
	h.expectStrain("beyond that", true, false)
	h.add(fleet.Position{U: 4, Resume: 9000})
	h.expectStrain("after a transaction that is larger than the limit", true, true)
	h.Through = 4
	h.expectStrain("once that is archived", false, false)
	h.add(fleet.Position{U: 5, Resume: 9001})
	h.expectStrain("while it is kept only for the margin", false, false)
	h.standing.Full = true
	h.expectStrain("with little room in the second spool", true, true)
}

func TestTheSlotPassesOnlyWhatAPartnerHasSynced(t *testing.T) {
	h := newTestHoldback(t, -1, false)
	for i := range 100 {
		h.add(fleet.Position{U: fleet.Timestamp(i+1) * aSecond, Resume: fleet.LSN(i + 1)})
	}
	h.standing.Partners = second.Sources{{Kept: second.Kept{Starts: 10 * aSecond, Durable: 50 * aSecond, Received: 60 * aSecond}}}
	h.expect("with a gap before the partner's spool", 0)
	h.Through = 10 * aSecond
	h.expect("once the archive has closed that gap", 50)
}
