package session

import (
	"context"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

type wholeLedger struct {
	ledger.Recent
	all []fleet.Marker
}

func (l wholeLedger) Markers(_ context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	return l.all[from-1 : min(int(from)-1+limit, len(l.all))], nil
}

func TestANodeThatHasMissedVeryManySyncPointsBeginsWithTheOldest(t *testing.T) {
	var kept wholeLedger
	s := &session{}
	for number := range uint64(maxMissed + 10) {
		at := fleet.Timestamp(number + 1)
		s.head = fleet.Marker{Number: number + 1, Epoch: 1, U: at, D: at + 1, Time: at.Time(), Previous: s.head.Hash()}
		kept.all = append(kept.all, s.head)
	}
	applied := fleet.Timestamp(3)
	for more := true; more; {
		missed, err := firstAbove(t.Context(), ledger.NewCursor(kept, kept, uint64(applied)), s.head, applied, maxMissed)
		if err != nil || len(missed) == 0 || missed[0].U != applied+1 {
			t.Fatalf("after U = %d come %d markers that do not follow it (%v)", applied, len(missed), err)
		}
		applied, more = missed[len(missed)-1].U, s.goesOn(missed)
	}
	if applied != s.head.U {
		t.Errorf("it ends at U = %d", applied)
	}
}
