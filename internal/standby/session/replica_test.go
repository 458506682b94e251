package session

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestANodeIsSoloFromALateSealUntilItsReplicaHasCaughtUp(t *testing.T) {
	r := newReplica(5)
	for _, step := range []struct {
		u          fleet.Timestamp // whose seal ends at the position 10 * u
		replicated fleet.LSN
		solo       bool
		has        fleet.Timestamp
	}{
		{6, 0, true, 0},
		{7, 60, false, 6},
		{8, 80, false, 8},
		{9, 80, true, 8},
		{10, 80, true, 8},
		{11, 85, true, 8},
		{12, 95, true, 9},
		{13, 120, false, 12},
		{14, 130, true, 13},
	} {
		r.note(flush{step.u, fleet.LSN(10 * step.u)}, &step.replicated)
		if r.solo != step.solo || r.through() != step.has {
			t.Fatalf("after batch %d, solo is %v and the replica has %d; wanted %+v", step.u, r.solo, r.through(), step)
		}
	}
	if kept := r.storedMarker(markersForReplica + 7); kept != 7 {
		t.Errorf("etcd may trim the markers up to %d, which the replica lacks", kept)
	}
	if r.note(flush{15, 150}, nil); r.solo || r.through() != 13 {
		t.Errorf("with the replica taken out, solo is %v and it has %d", r.solo, r.through())
	}
}

func TestTheSlotKeepsWhatTheReplicaLacks(t *testing.T) {
	for _, archived := range []bool{false, true} {
		h := newTestHoldback(t, -1, true)
		h.onReplica = func() fleet.Timestamp { return 3 * aSecond }
		if h.Through = 1000 * aSecond; !archived {
			h.copies = nil
		}
		for i := range 100 {
			h.add(fleet.Position{U: fleet.Timestamp(i+1) * aSecond, Resume: fleet.LSN(i + 1)})
		}
		h.expect("with the replica away", 3)
		h.add(fleet.Position{U: 101 * aSecond, Resume: 50 + mostHeld})
		h.expect("with the replica away for too long", 50)
	}
}
