package spool

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// syncNow makes durable what can be, and does not wait for more.
func syncNow(s fixture) {
	ended, end := context.WithCancel(context.Background())
	end()
	_ = s.Sync(ended)
}

// After another node's copy, the first target lies beyond the whole backlog.
func TestABatchOfManyCutsPassesThroughASmallSpool(t *testing.T) {
	passBacklog(t, func(t *testing.T) fixture { return create(t, 4000) })
}

func TestABatchOfManyCutsPassesThroughADiskThatIsSmallerThanTheSpool(t *testing.T) {
	passBacklog(t, func(t *testing.T) fixture {
		s := create(t, 4<<30)
		s.freeRoom = func(string) (int64, bool) { return 8000 - s.bytes, true }
		return s
	})
}

// passBacklog fails if the spool takes over 8,000 bytes.
func passBacklog(t *testing.T, start func(*testing.T) fixture) {
	synctest.Test(t, func(t *testing.T) {
		s := start(t)
		var backlog []*wire.Frame
		for i := range int64(100) {
			backlog = append(backlog, frame(uint64(i), 10*i+5, 10*i+5, 10*i+10))
		}
		appended := appendAll(t, s, backlog...)
		var largest int64
		err := s.Read(t.Context(), 1000, func(*wire.Frame) error {
			synctest.Wait()
			syncNow(s)
			largest = max(largest, s.Size())
			return nil
		})
		<-appended
		if err != nil || largest > 8000 {
			t.Fatalf("the spool held up to %d bytes: %v", largest, err)
		}
		durable := s.Holding().Durable
		s.Follow(lineage, fleet.Position{}, grid, func() {})
		if left := s.Holding().Received; durable == 0 || left < durable {
			t.Fatalf("%v was durable, and the next session finds %v", durable, left)
		}
	})
}

func TestASecondLargeTransactionBeforeTheCutIsFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, frameSize, frames = 4 << 20, 1 << 20, 100
		large := func(at int64) []*wire.Frame {
			return slices.Repeat([]*wire.Frame{{Records: make([]byte, frameSize), RecordsSize: frameSize, Low: at, High: at}}, frames)
		}
		s := create(t, limit)
		appended := appendAll(t, s, slices.Concat(large(5)[:10], large(15), []*wire.Frame{frame(1, 0, 0, 10)})...)
		err := s.Read(t.Context(), 10, func(*wire.Frame) error { return nil })
		<-appended
		if err != nil || s.Size() > 70<<20 {
			t.Fatalf("the spool holds %d MiB: %v", s.Size()>>20, err)
		}
		if offer, _ := s.Offer(10, 1<<20); offer > 10 {
			t.Fatalf("it offers %v, which has a hole", offer)
		}
		s.Release(lineage, position(10))
		if err := s.Watch(t.Context()); !errors.Is(err, ErrRewound) || s.Begin().From != position(10) {
			t.Fatalf("the next stream starts from %+v, after %v", s.Begin().From, err)
		}
	})
}

// The stream waits for room on the disk, which only a reader that applies the transaction can make.
func TestANewSessionOffersWhatFillsTheDisk(t *testing.T) {
	s := create(t, 1<<20, frame(1, 15, 15, 0))
	s.diskFull = true
	reader := s.Follow(lineage, fleet.Position{}, grid, func() {})
	if offer, _ := reader.Offer(0, 1<<20); offer != 20 || reader.isStarved() {
		t.Fatalf("it offers %v, so the stream gives up", offer)
	}
}

func TestASpoolIsNotFullWhileItHasRoom(t *testing.T) {
	const frames = 300_000 // 100 minutes of an idle node
	s := create(t, 4<<30)
	for u := range int64(frames) {
		if s.Holding().Full {
			t.Fatalf("it is full after %d frames, with %d MiB", u, s.Size()>>20)
		}
		if err := s.Append(t.Context(), &wire.Frame{Cuts: []*wire.Cut{{Position: &wire.Position{U: u + 1}}}}); err != nil {
			t.Fatal(err)
		}
	}
	var next int64 = 1
	for _, through := range []fleet.Timestamp{1001, frames} {
		err := s.Read(t.Context(), through, func(f *wire.Frame) error {
			if u := f.Cuts[0].Position.U; u != next {
				t.Fatalf("read the cut at %d where that at %d was due", u, next)
			}
			next++
			return nil
		})
		if err != nil || next != int64(through)+1 {
			t.Fatalf("reading through %v stopped before %d: %v", through, next, err)
		}
	}
}

// Nothing else wakes the stream while sync points are held.
func TestASpoolNoticesThatItsDiskHasRoomAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var free atomic.Int64
		s := create(t, 4<<30)
		s.freeRoom = func(string) (int64, bool) { return free.Load(), true }
		appended := appendAll(t, s, frame(1, 5, 5, 10), frame(2, 15, 15, 20))
		if synctest.Wait(); !s.Holding().Full || s.Holding().Received != 10 {
			t.Fatalf("on a full disk the spool has %+v", s.Holding())
		}
		free.Store(1 << 30)
		select {
		case <-appended:
		case <-time.After(time.Hour):
			t.Fatal("the stream still waits")
		}
		if s.Holding().Full || s.Holding().Received != 20 {
			t.Fatalf("with room on the disk the spool has %+v", s.Holding())
		}
	})
}
