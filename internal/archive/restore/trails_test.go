package restore

import (
	"bytes"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/change/changetest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func byBytes(a, b change.Image) int { return bytes.Compare(a, b) }

func TestTheSieveFindsOmittedValuesAndLeavesDroppedOnesOut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		table := changetest.NewTable(rand.New(rand.NewPCG(seed, 0)))
		var deltas []change.Delta
		for i := range 300 {
			table.Keyless = seed%3 == 0 && i > 200
			deltas = append(deltas, change.Delta{}.Append(table.Change()))
		}
		l := &lineage{fixed: changetest.Binding, dropped: map[change.ColumnID]bool{3: seed%2 == 0}}
		var want []change.Image
		for _, image := range table.Rows() {
			want = append(want, change.Pair{New: image}.Without(l.dropped).New)
		}
		slices.SortFunc(want, byBytes)
		for _, limit := range []int{40, 1 << 20} {
			s := overflowing(t, seed, limit)
			s.overflows = seed%4 < 2
			s.lineages = map[change.TableID]*lineage{1: l}
			var got []change.Image
			for s.nextPass() {
				for _, delta := range slices.Backward(deltas) {
					pgtest.Must(t, s.sift(1, delta, nil, func(r row) { got = append(got, r.image) }))
					if s.remembered > limit {
						t.Fatalf("seed %d: it remembers %d of at most %d", seed, s.remembered, limit)
					}
				}
				if _, found := s.unexplained(); found {
					t.Fatalf("seed %d, limit %d: a row is unexplained", seed, limit)
				}
			}
			if slices.SortFunc(got, byBytes); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, limit %d: it left %d rows, which are not the table's %d", seed, limit, len(got), len(want))
			}
		}
	}
}

func TestALongValueIsFoundInItsFile(t *testing.T) {
	t.Parallel()
	image := func(status string, long []byte) change.Image {
		im := change.Image{}.AppendText(1, []byte("7")).AppendText(2, []byte(status))
		if long == nil {
			return append(im, "\x00L\x03"...)
		}
		return im.AppendText(3, long)
	}
	value := bytes.Repeat([]byte("x"), change.Long)
	s := newSieve(0, 1<<20)
	s.lineages = map[change.TableID]*lineage{1: {fixed: []change.ColumnID{1}}}
	s.nextPass()
	var given []row
	for _, p := range []change.Pair{{Old: image("open", nil), New: image("paid", nil)}, {New: image("open", value)}} {
		long := longValues{}
		delta, err := long.shorten(bytes.NewReader(change.Delta{}.Append(p)), t.TempDir())
		pgtest.Must(t, err)
		pgtest.Must(t, s.sift(1, delta, long, func(r row) { given = append(given, r) }))
	}
	if len(given) != 1 || len(given[0].image) > 1000 {
		t.Fatalf("it gave %d rows, or held the value", len(given))
	}
	long := given[0].long.open(given[0].image)
	if got, err := io.ReadAll(long); err != nil || !bytes.Equal(got, image("paid", value)) || long.size != int64(len(got)) {
		t.Errorf("it gave %d bytes of %d, %.30q: %v", len(got), long.size, got, err)
	}
}
