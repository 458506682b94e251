package verify

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestASketchFindsTheValuesThatTheLogOmits(t *testing.T) {
	row := func(key, n, large string) change.Image {
		return change.Image{}.AppendText(1, []byte(key)).AppendText(2, []byte(n)).AppendText(3, bytes.Repeat([]byte(large), 600))
	}
	omitting := func(key, from, to string) change.Pair {
		return change.Pair{Old: row(key, from, "x").AppendOutline(nil), New: row(key, to, "x").AppendOutline(nil)}
	}
	sketchOf := func(since []change.Pair, stored ...change.Image) sketch {
		tally := newTally(&wire.ScanRequest{Tables: []int64{1}, Salt: []byte("salt"), Cells: 64, Bindings: map[int64]*wire.Binding{1: {Columns: []uint64{1}}}})
		count := func(p change.Pair, back bool) {
			if err := tally.count(1, change.Delta{}.Append(p), back); err != nil {
				t.Fatal(err)
			}
		}
		for _, p := range since {
			count(p, true)
		}
		for _, image := range stored {
			count(change.Pair{New: image}, false)
		}
		return tally.sketch
	}
	corrected := sketchOf([]change.Pair{
		omitting("1", "0", "1"), omitting("2", "0", "1"), omitting("3", "0", "1"), omitting("1", "1", "2"),
		{Old: row("2", "1", "b"), New: row("2", "1", "B")}, omitting("2", "1", "2"), {Old: row("3", "1", "c")},
	}, row("1", "2", "a"), row("2", "2", "B"))
	if !slices.Equal(corrected, sketchOf(nil, row("1", "0", "a"), row("2", "0", "b"), row("3", "0", "c"))) {
		t.Error("the corrected sketch is not that of the rows before the changes")
	}
}

func TestASketchTakesALargeValueOfATableWithNoBinding(t *testing.T) {
	tally := newTally(&wire.ScanRequest{Tables: []int64{1}, Salt: []byte("salt"), Cells: 64})
	if err := tally.count(1, change.Delta{}.Append(change.Pair{New: change.Image{}.AppendText(1, bytes.Repeat([]byte("x"), 600))}), false); err != nil {
		t.Fatal(err)
	}
	if rows, _ := tally.sketch.list(); len(rows) != 1 {
		t.Errorf("the sketch lists %v", rows)
	}
}

func TestARowThatIsFoundWholeAndMovedIsMendedOnce(t *testing.T) {
	tally := newTally(&wire.ScanRequest{Tables: []int64{1}, Salt: []byte("salt"), Bindings: map[int64]*wire.Binding{1: {Columns: []uint64{1}}}})
	row := func(key, n string) change.Image {
		return change.Image{}.AppendText(1, []byte(key)).AppendText(2, []byte(n))
	}
	left := tally.withoutRowsOf(1, []change.Pair{{Old: row("1", "cut"), New: row("1", "0")}}, []change.Pair{{New: row("1", "1")}, {New: row("2", "1")}})
	if len(left) != 1 || !bytes.Equal(left[0].New, row("2", "1")) {
		t.Errorf("the moved rows are %v", left)
	}
}
