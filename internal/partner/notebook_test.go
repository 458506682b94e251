package partner

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestANoteOutlivesItsProcessAndIsNeverMisread(t *testing.T) {
	path := filepath.Join(t.TempDir(), "agent", "partner", "east-n0")
	if n, err := newNotebook(path).read(); n != (page{}) || err != nil {
		t.Fatalf("with no file it read %v, %v", n, err)
	}
	notes := newNotebook(path)
	defer notes.close()
	for through := range int64(5) {
		want := Note{1, 2, through, -6}
		notes.take(want, nil, Serial{})
		pgtest.Must(t, notes.sync())
		if got, err := newNotebook(path).read(); got.Note != want || int64(got.Edition) != notes.synced.Load() {
			t.Fatalf("another process would read %v, %v", got, err)
		}
	}
	// A failure is reported, and the next try begins afresh.
	for range slots {
		s := <-notes.free
		s.file.Close()
		notes.free <- s
	}
	notes.take(Note{1, 2, 9, -6}, nil, Serial{})
	for range slots {
		if notes.sync() == nil {
			t.Fatal("a note that could not be written counts as synced")
		}
	}
	pgtest.Must(t, notes.sync())

	sound, err := os.ReadFile(path)
	pgtest.Must(t, err)
	for i := range sound { // the version, too
		damaged := append([]byte(nil), sound...)
		damaged[i] ^= 2
		for _, text := range [][]byte{damaged, sound[:max(i, 1)], append(sound, 0)} {
			pgtest.Must(t, os.WriteFile(path, text, 0o600))
			if n, err := newNotebook(path).read(); !problem.Has(err, problem.Corrupt) {
				t.Fatalf("it read %x as %v, %v", text, n, err)
			}
		}
	}
}

func TestOfNotesThatAreSyncedAtOnceTheNewestCountsAndNoDamageIsPassedOver(t *testing.T) {
	path := filepath.Join(t.TempDir(), "agent", "partner", "east-n0")
	notes := newNotebook(path)
	defer notes.close()
	pgtest.Must(t, notes.sync())
	stuck := <-notes.free // as if its sync had not returned
	var all sync.WaitGroup
	for number := int64(1); number <= 5*slots; number++ {
		notes.take(Note{1, 2, number, -6}, numbered(2, number, 0), Serial{})
		all.Go(func() {
			if err := notes.sync(); err != nil {
				t.Error(err)
			}
			notes.writing.Lock() // a read beside a write could see half of it
			defer notes.writing.Unlock()
			if got, err := newNotebook(path).read(); got.Note.Through < number || int64(got.Edition) < notes.synced.Load() {
				t.Errorf("after note %d another process would read %v, %v", number, got, err)
			}
		})
	}
	all.Wait()
	notes.free <- stuck
	for number := int64(5*slots + 1); number <= 6*slots; number++ {
		notes.take(Note{1, 2, number, -6}, numbered(2, number, 0), Serial{})
		pgtest.Must(t, notes.sync())
	}

	sound, err := os.ReadFile(path)
	pgtest.Must(t, err)
	if got, _ := decodeFile(sound); got != notes.newest() || len(sound) <= (slots-1)*slotSpacing {
		t.Fatalf("a file of %d bytes has %v", len(sound), got)
	}
	for i := range sound {
		sound[i] ^= 2
		if got, taken := decodeFile(sound); taken {
			t.Fatalf("with byte %d damaged it read %v", i, got)
		}
		sound[i] ^= 2
	}
}
