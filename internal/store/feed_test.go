package store

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadersShareAWatchThatOutlastsThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var watches []context.Context
		var offer offerFunc
		fs := feeds{life: t.Context(), byKey: map[string]*feed{}, source: func(ctx context.Context, _ string, o offerFunc) {
			watches, offer = append(watches, ctx), o
		}}
		// read follows the key while something happens.
		read := func(meanwhile func(), want ...int64) {
			t.Helper()
			var heard []int64
			ctx, cancel := context.WithCancel(t.Context())
			fs.follow(ctx, "key", func(revision int64, _ []byte) { heard = append(heard, revision) })
			meanwhile()
			cancel()
			synctest.Wait()
			if !slices.Equal(heard, want) {
				t.Errorf("heard revisions %v, want %v", heard, want)
			}
		}

		// Absent; written; the same from a second member; a member that lags; deleted.
		read(func() { offer(1, 0, nil); offer(5, 5, nil); offer(6, 5, nil); offer(4, 3, nil); offer(7, 0, nil) }, 0, 5, 0)
		offer(8, 8, nil)
		time.Sleep(feedLingers / 2)
		read(func() { time.Sleep(2 * feedLingers); offer(9, 9, nil) }, 8, 9)
		if len(watches) != 1 || watches[0].Err() != nil {
			t.Fatalf("two readers in turn took %d watches, and the first has ended with %v", len(watches), watches[0].Err())
		}

		time.Sleep(feedLingers + time.Second)
		read(func() {})
		if len(watches) != 2 || watches[0].Err() == nil {
			t.Errorf("a watch with no reader was kept")
		}
	})
}
