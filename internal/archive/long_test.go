package archive_test

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestLongDeltasAreReadBackWhole(t *testing.T) {
	t.Parallel()
	a, err := archive.Open(&config.Config{Deployment: "d", UnencryptedArchive: true, Archive: config.Archive{URL: "file://" + t.TempDir()}})
	pgtest.Must(t, err)
	w, err := a.Create("object", t.TempDir())
	pgtest.Must(t, err)
	defer w.Close()
	var want []change.Delta
	// The second size makes a delta of exactly two blocks.
	for _, size := range []int{10, 2<<20 - 7, 5 << 20, 10} {
		for _, inverse := range []bool{false, true} {
			p := change.Pair{Old: []byte("old"), New: bytes.Repeat([]byte{byte(len(want))}, size)}
			flow := change.Flow{Head: change.Delta{}.Append(p)}
			if size > 10 {
				flow = change.Flow{Rest: flow.Reader()}
			}
			_, err := w.Delta(1, 2, flow, inverse)
			pgtest.Must(t, err)
			if inverse {
				p.Old, p.New = p.New, p.Old
			}
			want = append(want, change.Delta{}.Append(p))
		}
	}
	pgtest.Must(t, w.Store(t.Context()))

	r, err := a.Read(t.Context(), "object")
	pgtest.Must(t, err)
	defer r.Close()
	for more := true; more; {
		var block wire.ArchivedChanges
		more, err = r.Next(&block)
		pgtest.Must(t, err)
		for _, c := range block.Changes {
			if !bytes.Equal(c.Delta, want[0]) {
				t.Fatalf("read a delta of %d bytes that is not the one of %d", len(c.Delta), len(want[0]))
			}
			want = want[1:]
		}
	}
	if len(want) > 0 {
		t.Fatalf("%d deltas are missing", len(want))
	}
}
