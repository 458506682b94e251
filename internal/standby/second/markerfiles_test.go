package second

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// chain gives n markers after one. Each has its number as its U.
func chain(last fleet.Marker, n int) (markers []fleet.Marker) {
	for range n {
		last = last.Next(1, fleet.Timestamp(last.Number+1), 1, fleet.Digest{}, time.Now())
		markers = append(markers, last)
	}
	return markers
}

func sourceOf(markers []fleet.Marker) ledger.Source {
	return ledger.SourceFunc(func(_ context.Context, from uint64, limit int) ([]fleet.Marker, error) {
		later := slices.DeleteFunc(slices.Clone(markers), func(m fleet.Marker) bool { return m.Number < from })
		return later[:min(len(later), limit)], nil
	})
}

func TestMarkersAreKeptForAsLongAsTheirFrames(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	published := chain(fleet.Marker{}, 3000)
	var files *markerFiles
	restart := func(held span) {
		files = &markerFiles{dir: dir, limit: 1 << 20}
		pgtest.Must(t, files.keepOnly([]span{held}))
	}
	expect := func(from uint64, want []fleet.Marker) {
		t.Helper()
		got, err := files.Markers(ctx, from, math.MaxInt)
		if pgtest.Must(t, err); !slices.Equal(got, want) {
			t.Fatalf("from %d on the folder has %d markers, and should have %d", from, len(got), len(want))
		}
	}
	all := span{100, math.MaxInt64}

	t.Log("a new partner gets the newest from etcd, and the rest from the leader once that answers")
	restart(all)
	pgtest.Must(t, files.fill(ctx, published[1999], 100, sourceOf(published[1500:])))
	expect(101, published[1500:1999])
	pgtest.Must(t, files.fill(ctx, published[2999], 100, ledger.Any(sourceOf(published[1900:]), sourceOf(published[:1600]))))
	expect(101, published[100:2999])

	t.Log("a damaged file is not handed out, and is not replaced by markers that lead elsewhere")
	path := filepath.Join(dir, fileName(1999))
	content, err := os.ReadFile(path)
	pgtest.Must(t, err)
	content[len(content)/2] ^= 0xff
	pgtest.Must(t, os.WriteFile(path, content, 0o600))
	expect(101, published[100:1599])
	restart(all)
	pgtest.Must(t, files.fill(ctx, published[2999], 100, sourceOf(chain(fleet.Marker{}, 3000))))
	expect(101, published[100:1599])
	pgtest.Must(t, files.fill(ctx, published[2999], 100, sourceOf(published)))
	expect(101, published[100:2999])

	t.Log("an etcd that has gone back takes nothing away")
	pgtest.Must(t, files.fill(ctx, published[1000], 100, sourceOf(published[:1001])))
	expect(101, published[100:2999])

	t.Log("the archive catches up")
	restart(span{2700, math.MaxInt64})
	expect(1, published[2599:2999])
	pgtest.Must(t, files.keepOnly(nil))
	expect(1, nil)

	files.limit = 1000
	if files.fill(ctx, published[2999], 100, sourceOf(published)) == nil {
		t.Error("the folder has grown past its limit")
	}
}
