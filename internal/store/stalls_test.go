package store_test

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheRecordOfStallsIsBounded(t *testing.T) {
	s, _, _ := openLedger(t, 0)
	ctx, first := t.Context(), time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)
	nth := func(i int) store.Stall {
		return store.Stall{Began: first.Add(time.Duration(i) * time.Minute), Seconds: 30}
	}
	expect := func(since time.Time, count int, oldest store.Stall) {
		t.Helper()
		kept, err := s.Stalls(ctx, since)
		if pgtest.Must(t, err); len(kept) != count || kept[0] != oldest {
			t.Fatalf("%d are kept since %v, from %+v on", len(kept), since, kept[0])
		}
	}
	var filling errgroup.Group
	filling.SetLimit(32)
	for i := range store.MostStalls {
		filling.Go(func() error { return s.PutStall(ctx, nth(i)) })
	}
	pgtest.Must(t, filling.Wait())
	pgtest.Must(t, s.PutStall(ctx, nth(store.MostStalls)))
	expect(first, store.MostStalls, nth(1))
	expect(nth(store.MostStalls-1).Began.Add(29*time.Second), 2, nth(store.MostStalls-1))
	expect(nth(store.MostStalls-1).Began.Add(31*time.Second), 1, nth(store.MostStalls))

	late := store.Stall{Began: nth(store.MostStalls).Began.Add(store.StallsKeptFor)}
	pgtest.Must(t, s.PutStall(ctx, late))
	expect(first, 2, nth(store.MostStalls))
}
