package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/bucket"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// forgetful is a store whose listings of one folder leave out their first entry.
type forgetful struct {
	*shelf
	folder string
}

func (f *forgetful) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	entries, err := f.shelf.List(ctx, folder)
	if f.folder != "" && strings.HasSuffix(folder, f.folder) {
		entries = slices.Delete(entries, 0, min(1, len(entries)))
	}
	return entries, err
}

func TestAShortListingDeletesNoHeldPoint(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"bases", "holds", "segments"} {
		s, honest := agedShelf()
		store := &forgetful{shelf: s}
		expirer := New(store, "d")
		must(t, honest.Place(t.Context(), Hold{Point: point(5), Name: "h"}))
		for _, short := range []string{"", folder} {
			store.folder = short
			_, err := expirer.Expire(t.Context(), "n", 10*time.Second, time.Now())
			must(t, err)
		}
		if !restorable(t, s, honest, 5) {
			t.Errorf("a short listing of %s has cost the held point", folder)
		}
	}
}

func TestStrayFilesAreIgnored(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	for _, name := range []string{"nodes/.DS_Store", "nodes/README", "holds/.DS_Store"} {
		file := filepath.Join(root, "d", name)
		must(t, os.MkdirAll(filepath.Dir(file), 0o700))
		must(t, os.WriteFile(file, nil, 0o600))
	}
	folder, err := bucket.Open("file://" + root)
	must(t, err)
	a := New(folder, "d")
	_, err = a.View(t.Context())
	must(t, err)
	must(t, os.Symlink("gone", filepath.Join(root, "d/holds/link")))
	must(t, a.RequireKept(t.Context(), point(1)))

	must(t, os.Symlink("gone", filepath.Join(root, "d", Hold{Point: point(1), Name: "h"}.key())))
	if _, err := a.Holds(t.Context()); !problem.Has(err, Damaged) {
		t.Errorf("a hold that cannot be opened gave %v", err)
	}
}

func TestAHorizonWithinRetentionIsAFinding(t *testing.T) {
	t.Parallel()
	for age, want := range map[time.Duration]bool{48 * time.Hour: false, time.Hour: true, -24 * time.Hour: true} {
		s, a := agedShelf()
		s.add(nodeKey("n", "horizon", fmt.Sprintf(horizonName, time.Now().Add(-age).UnixMicro())))
		view, err := a.View(t.Context())
		must(t, err)
		audit, err := view.Check(t.Context(), Expected{Retention: 24 * time.Hour}, nil)
		must(t, err)
		if got := strings.Contains(fmt.Sprint(audit), "Its horizon"); got != want {
			t.Errorf("with a horizon %v ago, the check found %v", age, audit)
		}
	}
}
