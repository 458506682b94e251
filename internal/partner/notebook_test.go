package partner

import (
	"context"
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
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- notes.store(ctx) }()
	stored := func(want Note) bool {
		n, _ := newNotebook(path).read()
		return n.Note == want
	}
	notes.take(Note{1, 2, 3, 4})
	pgtest.Eventually(t, "the note is stored", func() bool { return stored(Note{1, 2, 3, 4}) })
	// What another process can read outlives this one, however it ends.
	for signature := range int64(5) {
		if notes.extend(Note{1, 2, 4, signature}); !stored(Note{1, 2, 4, signature}) {
			t.Fatal("a note would be lost if the process were killed")
		}
	}
	notes.take(Note{1, 2, 5, -6})
	pgtest.Must(t, os.WriteFile(path+jotterSuffix, []byte("what a loss of power has left"), 0o600))
	stop()
	if <-stopped; !stored(Note{1, 2, 5, -6}) {
		t.Fatal("the last note was not stored at the end")
	}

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
