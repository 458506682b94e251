package spool

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const grid = fleet.Grid(10 * time.Microsecond)

// frame has 1,000 bytes of commits from low to high, and a cut unless that is 0.
func frame(number uint64, low, high, cut int64) *wire.Frame {
	f := &wire.Frame{Number: number, Records: make([]byte, 1000), RecordsSize: 1000, Low: low, High: high}
	if cut != 0 {
		f.Cuts = []*wire.Cut{{Position: &wire.Position{U: cut}}}
	}
	return f
}

var lineage = Lineage{Reign: 1}

// fixture is a spool with a stream and a reader, both from 0.
type fixture struct {
	*Spool
	*Stream
	*Reader
}

func (f fixture) Size() int64 { return f.Holding().Bytes }

func create(t *testing.T, limit int64, frames ...*wire.Frame) fixture {
	s, err := Open(filepath.Join(t.TempDir(), "spool"), limit)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	reader := s.Follow(lineage, fleet.Position{}, grid, func() {})
	stream := s.Begin()
	for _, f := range frames {
		if err := stream.Append(t.Context(), f); err != nil {
			t.Fatal(err)
		}
	}
	return fixture{s, stream, reader}
}

// expect reads a batch, and publishes it.
func expect(t *testing.T, s fixture, through fleet.Timestamp, want ...uint64) {
	t.Helper()
	var got []uint64
	err := s.Read(t.Context(), through, func(f *wire.Frame) error { got = append(got, f.Number); return nil })
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("through %v: read frames %v (%v), not %v", through, got, err, want)
	}
	s.Release(lineage, fleet.Position{U: through})
}

func TestABatchReadsOnlyTheFramesThatConcernIt(t *testing.T) {
	s := create(t, 1<<20, frame(1, 5, 15, 0), frame(2, 25, 28, 0), frame(3, 8, 8, 10), frame(4, 18, 19, 20), frame(5, 45, 45, 50))
	if offer, received := s.Offer(0, 2500); offer != 10 || received != 50 {
		t.Fatalf("offered %v of %v", offer, received)
	}
	expect(t, s, 10, 1, 3)
	expect(t, s, 20, 1, 4)
	expect(t, s, 30, 2, 5) // no cut falls on 30: frame 5 shows that nothing more lies below it
	expect(t, s, 50, 5)
	if s.Size() != 0 {
		t.Fatalf("%d bytes were never freed", s.Size())
	}
}

func TestABacklogOfSchemaChangesIsOfferedInParts(t *testing.T) {
	s := create(t, 1<<20)
	for i := range int64(100) {
		f := frame(uint64(i+1), 10*i+5, 10*i+5, 10*i+10)
		f.SchemaChanges = 10
		if err := s.Append(t.Context(), f); err != nil {
			t.Fatal(err)
		}
	}
	if offer, received := s.Offer(0, 32<<20); offer != 130 || received != 1000 {
		t.Fatalf("offered %v of %v", offer, received)
	}
}

func TestAFullSpoolWaitsButNeverStarvesTheBarrier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The cut for 10 lies behind a transaction of the next interval, which is larger than the whole spool.
		s := create(t, 1500, frame(1, 5, 5, 0), frame(2, 15, 15, 0))
		appended := appendAll(t, s, frame(3, 15, 15, 0), frame(4, 15, 15, 10), frame(5, 15, 15, 20))
		if synctest.Wait(); s.Size() > 2500 {
			t.Fatal("a full spool took a frame that the reader did not need yet")
		}
		expect(t, s, 10, 1, 4)
		expect(t, s, 20, 2, 3, 4, 5)
		<-appended
	})
}

func appendAll(t *testing.T, s fixture, frames ...*wire.Frame) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for _, f := range frames {
			if err := s.Append(t.Context(), f); err != nil {
				t.Error(err)
			}
		}
	}()
	return done
}

func TestATransactionLargerThanTheSpoolPassesThroughIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := create(t, 4000)
		appended := appendAll(t, s, append(slices.Repeat([]*wire.Frame{frame(1, 15, 15, 0)}, 100), frame(2, 0, 0, 30))...)
		if err := s.WaitBeyond(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		if offer, received := s.Offer(0, 1<<20); offer != 20 || received != 0 {
			t.Fatalf("offered %v of %v", offer, received)
		}
		read := 0
		err := s.Read(t.Context(), 20, func(*wire.Frame) error {
			if synctest.Wait(); s.Size() > 5100 {
				t.Errorf("the spool holds %d bytes", s.Size())
			}
			read++
			return nil
		})
		if <-appended; err != nil || read != 101 {
			t.Fatalf("read %d frames: %v", read, err)
		}
		// Its frames are gone, so its cut must not count as durable, and another session has to receive them again.
		ended, end := context.WithCancel(t.Context())
		end()
		if _ = s.Sync(ended); s.Holding().Durable != 0 {
			t.Fatalf("%v is durable, behind a hole", s.Holding().Durable)
		}
		if s.Follow(lineage, fleet.Position{}, grid, func() {}); s.Begin().From.U != 0 {
			t.Fatal("the next stream starts after the hole")
		}
	})
}

func TestDamageIsFound(t *testing.T) {
	s := create(t, 1<<20, frame(1, 5, 5, 10))
	if _, err := s.segments[0].file.WriteAt([]byte{1}, 500); err != nil {
		t.Fatal(err)
	}
	err := s.Read(context.Background(), 10, func(*wire.Frame) error { t.Error("a damaged frame was passed on"); return nil })
	if !problem.Has(err, problem.Corrupt) || problem.From(err).Hint == "" {
		t.Fatalf("got %v", err)
	}
}

func TestSpentFilesAreRemoved(t *testing.T) {
	s := create(t, 8000)
	for u := range int64(100) {
		if err := s.Append(t.Context(), frame(uint64(u), u+1, u+1, u+1)); err != nil {
			t.Fatal(err)
		}
		if u >= 4 {
			expect(t, s, fleet.Timestamp(u-3), uint64(u-4))
		}
	}
	if files, _ := os.ReadDir(s.dir); len(files) > 4 {
		t.Fatalf("%d files hold 4 frames", len(files))
	}
}
