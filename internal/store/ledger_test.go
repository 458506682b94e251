package store_test

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// openLedger gives an empty ledger, and a chain of markers for it, each at the index of its number.
func openLedger(t *testing.T, markers int) (*store.Store, store.Authority, []fleet.Marker) {
	_, s := smallEtcd(t)
	role, err := s.SwapRole(t.Context(), fleet.Role{Epoch: 1, Phase: fleet.Open})
	pgtest.Must(t, err)
	chain := []fleet.Marker{{}}
	for i := range markers {
		chain = append(chain, chain[i].Next(1, chain[i].U+1, 1, fleet.Digest{1}, time.Now()))
	}
	return s, store.Authority{Role: role}, chain
}

func TestAppendsMayArriveInAnyOrder(t *testing.T) {
	s, authority, chain := openLedger(t, 113)
	ctx := t.Context()
	for _, step := range []struct {
		first, last, head uint64
		refused           bool
	}{
		{2, 3, 0, true},
		{1, 3, 3, false},
		{1, 1, 3, false},
		{1, 2, 3, false},
		{2, 5, 5, false},
		{7, 8, 5, true},
		{4, 8, 8, false},
		{8, 11, 11, false},
		{110, 113, 11, true}, // as text, 11 lies between 109 and 112
	} {
		err := s.Append(ctx, authority, chain[step.first:step.last+1]...)
		if step.refused != problem.Has(err, problem.Superseded) || !step.refused && err != nil {
			t.Fatalf("%+v: %v", step, err)
		}
		head, err := s.Head(ctx)
		pgtest.Must(t, err)
		stored, err := s.Markers(ctx, 1, len(chain))
		pgtest.Must(t, err)
		if head.Hash() != chain[step.head].Hash() || len(stored) != int(step.head) {
			t.Fatalf("%+v: the head is %d, and %d markers are stored", step, head.Number, len(stored))
		}
		for i, m := range stored {
			if m.Hash() != chain[i+1].Hash() {
				t.Fatalf("%+v: %+v is stored in place %d", step, m, i+1)
			}
		}
	}
	rival := chain[10].Next(1, chain[10].U+2, 1, fleet.Digest{2}, time.Now())
	if err := s.Append(ctx, authority, chain[10], rival); !problem.Has(err, problem.Superseded) {
		t.Errorf("a rival of the head gave %v", err)
	}
}

func TestAFollowerSeesEachMarkerOfARunOnce(t *testing.T) {
	s, authority, chain := openLedger(t, 6)
	ctx := t.Context()
	pgtest.Must(t, s.Append(ctx, authority, chain[1]))
	markers := s.WatchMarkers(ctx)
	<-markers
	for _, run := range [][]fleet.Marker{chain[2:5], chain[2:4], chain[3:7]} {
		pgtest.Must(t, s.Append(ctx, authority, run...))
	}
	for _, want := range chain[2:] {
		if m := <-markers; m.Hash() != want.Hash() {
			t.Fatalf("marker %d came in the place of %d", m.Number, want.Number)
		}
	}
}
