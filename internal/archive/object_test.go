package archive

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive/bucket"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// shelf is a bucket in memory, for tests that try thousands of damages or orders of events.
type shelf struct {
	mu      sync.Mutex
	objects map[string][]byte
	before  func() // each operation
}

func newShelf() (*shelf, *Archive) {
	s := &shelf{objects: map[string][]byte{}, before: func() {}}
	return s, New(s, "d")
}

func (s *shelf) enter() func() {
	s.before()
	s.mu.Lock()
	return s.mu.Unlock
}

func (s *shelf) Put(_ context.Context, key string, content io.Reader, _ int64) error {
	object, err := io.ReadAll(content)
	defer s.enter()()
	if _, exists := s.objects[key]; !exists && err == nil {
		s.objects[key] = object
	}
	return err
}

func (s *shelf) Get(_ context.Context, key string) (io.ReadCloser, error) {
	defer s.enter()()
	if content, exists := s.objects[key]; exists {
		return io.NopCloser(bytes.NewReader(content)), nil
	}
	return nil, fs.ErrNotExist
}

func (s *shelf) GetRange(_ context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	defer s.enter()()
	if content, exists := s.objects[key]; exists {
		return io.NopCloser(io.NewSectionReader(bytes.NewReader(content), offset, length)), nil
	}
	return nil, fs.ErrNotExist
}

func (s *shelf) ListBetween(ctx context.Context, folder, after, before string) ([]bucket.Entry, error) {
	entries, err := s.List(ctx, folder)
	return slices.DeleteFunc(entries, func(e bucket.Entry) bool { return e.Name <= after || e.Name >= before }), err
}

func (s *shelf) List(_ context.Context, folder string) (entries []bucket.Entry, _ error) {
	defer s.enter()()
	for _, key := range slices.Sorted(maps.Keys(s.objects)) {
		if rest, inside := strings.CutPrefix(key, folder+"/"); inside {
			name, _, isFolder := strings.Cut(rest, "/")
			entry := bucket.Entry{Name: name}
			if !isFolder {
				entry.Size = int64(len(s.objects[key]))
			}
			entries = append(entries, entry)
		}
	}
	return slices.Compact(entries), nil
}

func (s *shelf) Delete(_ context.Context, key string) error {
	defer s.enter()()
	delete(s.objects, key)
	return nil
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var sampleDeltas = []string{"first", "second", "third"}

func writeSample(t testing.TB, a *Archive, key string) {
	w, err := a.Create(key, t.TempDir())
	must(t, err)
	defer w.Close()
	for _, delta := range sampleDeltas {
		must(t, w.Block(&wire.ArchivedChanges{Changes: []*wire.ArchivedChange{{Delta: []byte(delta)}}}))
	}
	must(t, w.Store(context.Background()))
}

func readSample(a *Archive, key string) (deltas []string, err error) {
	r, err := a.Read(context.Background(), key)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	for more := true; more && err == nil; {
		var block wire.ArchivedChanges
		more, err = r.Next(&block)
		for _, c := range block.Changes {
			deltas = append(deltas, string(c.Delta))
		}
	}
	return deltas, err
}

func TestAnyDamageToAnObjectIsAnErrorBeforeItsBytesAreUsed(t *testing.T) {
	t.Parallel()
	s, a := newShelf()
	writeSample(t, a, "x")
	writeSample(t, a, "y")
	good := s.objects["d/x"]
	if deltas, err := readSample(a, "x"); err != nil || !slices.Equal(deltas, sampleDeltas) {
		t.Fatalf("it read %q, with error %v", deltas, err)
	}
	damages := [][]byte{s.objects["d/y"], append(slices.Clone(good), 0)}
	for i := range good {
		for bit := range 8 {
			flipped := slices.Clone(good)
			flipped[i] ^= 1 << bit
			damages = append(damages, flipped)
		}
		for j := i + 1; j <= len(good); j++ {
			damages = append(damages, slices.Concat(good[:i], good[j:])) // among them each whole block, and each tail
		}
	}
	for _, damaged := range damages {
		s.objects["d/x"] = damaged
		if deltas, err := readSample(a, "x"); !problem.Has(err, Damaged) || !slices.Equal(deltas, sampleDeltas[:len(deltas)]) {
			t.Fatalf("%x gave %q, with error %v", damaged, deltas, err)
		}
	}
}

func FuzzObject(f *testing.F) {
	s, a := newShelf()
	writeSample(f, a, "x")
	f.Add(s.objects["d/x"])
	f.Fuzz(func(t *testing.T, content []byte) {
		s.objects["d/x"] = content
		if _, err := readSample(a, "x"); err != nil && !problem.Has(err, Damaged) {
			t.Error(err)
		}
	})
}

// FuzzBlocks gets past the checksums, as someone who rewrites an object could.
func FuzzBlocks(f *testing.F) {
	f.Add([]byte{0x0a, 4, 0x08, 1, 0x18, 10, 0x0a, 4, 0x08, 2, 0x18, 20}, []byte{0x0a, 4, 0x08, 20, 0x18, 1})
	s, a := newShelf()
	scratch := f.TempDir()
	segment, base := Segment{Node: "n", From: Point{1, 10}, To: Point{2, 20}}, Base{Node: "n", At: Point{1, 10}}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		clear(s.objects)
		for _, key := range []string{segment.Key(), base.Key()} {
			w, err := a.Create(key, scratch)
			must(t, err)
			defer w.Close()
			for _, plain := range [][]byte{first, second} {
				must(t, w.frame(a.codec.encoder.EncodeAll(plain, make([]byte, blockPrefix))))
			}
			must(t, w.Store(t.Context()))
		}
		_, _ = a.Index(t.Context(), segment)
		_, _ = a.ContentsAt(t.Context(), segment, 20)
		_, _ = a.Follow(t.Context(), Route{Point: 2, Base: base, Segments: []Segment{segment}})
	})
}

func FuzzNames(f *testing.F) {
	f.Add(path.Base(Segment{From: Point{1, 10}, To: Point{2, 20}}.Key()))
	f.Fuzz(func(t *testing.T, name string) {
		if s, ok := (Segment{Node: "n"}).named(name); ok && s.Key() != "nodes/n/segments/"+name {
			t.Errorf("%q was read as %+v", name, s)
		}
	})
}
