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
		var offer func(storeRevision, keyRevision int64, text []byte)
		fs := feeds{life: t.Context(), byKey: map[string]*feed{}, source: func(ctx context.Context, _ string, o offerFunc) {
			watches = append(watches, ctx)
			offer = func(storeRevision, keyRevision int64, text []byte) { o(storeRevision, keyRevision, text, time.Time{}) }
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

func TestOnlySomeKeysFollowARestoredEtcdBack(t *testing.T) {
	t.Parallel()
	s := &Store{prefix: "/d/"}
	for key, want := range map[string][]string{
		s.coordinatorKey("west"):  {"lost", "restored", "written", "written again"},
		s.leaderKey("west", "n0"): {"lost", "restored", "written", "written again"},
		s.roleKey():               {"lost", "written again"},
		s.headKey():               {"lost", "written again"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var offer offerFunc
			fs := feeds{life: t.Context(), mayGoBack: s.namesAProcess, byKey: map[string]*feed{}, source: func(_ context.Context, _ string, o offerFunc) {
				offer = o
			}}
			var heard []string
			fs.follow(t.Context(), key, func(_ int64, text []byte) { heard = append(heard, string(text)) })
			read := func(storeRevision, keyRevision int64, text string) {
				time.Sleep(time.Millisecond)
				offer(storeRevision, keyRevision, []byte(text), time.Now())
			}
			event := func(revision int64, text string) { offer(revision, revision, []byte(text), time.Time{}) }

			early := time.Now()
			read(90, 50, "lost")
			offer(40, 10, []byte("a slow answer"), early)
			event(45, "a late event")
			beforeRestore := offer
			read(20, 10, "restored") // this one has the members asked anew
			beforeRestore(95, 95, []byte("an event from before the restore"), time.Time{})
			read(20, 10, "restored")
			event(30, "written")
			event(50, "written again")
			if !slices.Equal(heard, want) {
				t.Errorf("of %s a reader heard %q, want %q", key, heard, want)
			}
		})
	}
}
