package spool

import (
	"io"
	"os"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// reopened is a spool of three cuts that an earlier process has synced.
func reopened(t *testing.T) fixture {
	first := create(t, 1<<20, frame(1, 5, 5, 10), frame(2, 15, 15, 20), frame(3, 25, 25, 30))
	if err := first.Sync(t.Context()); err != nil {
		t.Fatal(err)
	}
	s, err := Open(first.dir, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return fixture{Spool: s, Reader: s.Follow(lineage, fleet.Position{}, grid, func() {})}
}

// failSync makes one Sync fail, by putting a file that cannot be synced in the place of the spool's first.
func failSync(t *testing.T, s fixture) {
	pipe, other, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	defer other.Close()
	first := s.segments[0]
	file := first.file
	first.file = pipe
	err = s.Sync(t.Context())
	first.file = file
	if !problem.Has(err, DiskTrouble) || s.Holding().Durable != 0 {
		t.Fatalf("the sync gave %v, and %v is durable", err, s.Holding().Durable)
	}
}

func TestAFailedSyncDeletesNothingThatCanBeRead(t *testing.T) {
	s := reopened(t)
	failSync(t, s)
	if received := s.Holding().Received; received != 30 {
		t.Fatalf("the spool ends at %v", received)
	}
	if err := s.Sync(t.Context()); err != nil || s.Holding().Durable != 30 {
		t.Fatalf("the next sync gave %v, and %v is durable", err, s.Holding().Durable)
	}
	expect(t, s, 30, 1, 2, 3)
}

func TestWhatAFailedSyncHasLostIsNotCalledDurable(t *testing.T) {
	s := reopened(t)
	failSync(t, s)
	if len(s.index) != 3 {
		t.Fatalf("%d frames are left", len(s.index))
	}
	lost := s.index[1] // the kernel has dropped its page, so it reads as what the disk held before
	if _, err := lost.segment.file.WriteAt(make([]byte, lost.size), lost.offset); err != nil {
		t.Fatal(err)
	}
	for s.Holding().Durable == 0 {
		if err := s.Sync(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if held := s.Holding(); held.Durable != 10 || held.Received != 10 {
		t.Fatalf("%v is durable, of %v", held.Durable, held.Received)
	}
}

// failsOnce is a disk whose first read fails.
type failsOnce struct {
	io.ReaderAt
	failed bool
}

func (f *failsOnce) ReadAt(b []byte, offset int64) (int, error) {
	if !f.failed {
		f.failed = true
		return 0, syscall.EIO
	}
	return f.ReaderAt.ReadAt(b, offset)
}

func TestOneFailedReadIsNotDamage(t *testing.T) {
	e := reopened(t).index[0]
	record := make([]byte, e.size)
	if _, err := (retryingReader{&failsOnce{ReaderAt: e.segment.file}}).ReadAt(record, e.offset); err != nil {
		t.Fatal(err)
	}
}
