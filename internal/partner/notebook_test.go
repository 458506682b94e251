package partner

import (
	"os"
	"path/filepath"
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
	notes.file.Close()
	notes.take(Note{1, 2, 9, -6}, nil, Serial{})
	if notes.sync() == nil {
		t.Fatal("a note that could not be written counts as synced")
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
