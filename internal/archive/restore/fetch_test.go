package restore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/bucket"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// brittle breaks off each download a little later than the one before.
type brittle struct {
	bucket.Bucket
	gets atomic.Int64
}

func (b *brittle) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	content, err := b.Bucket.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	whole, err := io.ReadAll(content)
	if n := b.gets.Add(1) * 1500_000; n < int64(len(whole)) {
		return io.NopCloser(io.MultiReader(bytes.NewReader(whole[:n]), iotest.ErrReader(errors.New("connection reset")))), err
	}
	return io.NopCloser(bytes.NewReader(whole)), err
}

func TestADownloadThatBreaksOffGivesEachDeltaOnce(t *testing.T) {
	t.Parallel()
	folder, err := bucket.Open("file://" + t.TempDir())
	pgtest.Must(t, err)
	store := &brittle{Bucket: folder}
	a := archive.New(store, "d")
	w, err := a.Create("x", t.TempDir())
	pgtest.Must(t, err)
	defer w.Close()
	pgtest.Must(t, w.Block(&wire.SegmentIndex{}))
	var want, got [][]byte
	for _, size := range []int{1 << 20, 3 << 20, 10, 1 << 20, 2 << 20, 10} { // the long ones take several blocks
		delta := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(len(want))}).Read(delta)
		_, err := w.Delta(0, 1, change.Flow{Rest: bytes.NewReader(delta)}, false)
		pgtest.Must(t, err)
		want = append(want, delta)
	}
	pgtest.Must(t, w.Store(t.Context()))

	pgtest.Must(t, fetch(t.Context(), a, []source{{"x", w.Size(), 1, func(*wire.ArchivedChange) bool { return true }, nil, "", nil}}, func(b block) error {
		for _, c := range b.changes {
			got = append(got, c.Delta)
		}
		return nil
	}))
	if !slices.EqualFunc(got, want, bytes.Equal) || store.gets.Load() < 4 {
		t.Errorf("%d downloads gave %d deltas, or the wrong ones", store.gets.Load(), len(got))
	}
}
