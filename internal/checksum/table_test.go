package checksum

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/change/changetest"
)

func sumOfRows(blank *Table, rows []change.Image) *Table {
	for _, row := range rows {
		blank.Change(change.Pair{New: row})
	}
	return blank
}

func TestChangesThatOmitValuesGiveTheSumsOfTheRows(t *testing.T) {
	table := changetest.NewTable(rand.New(rand.NewPCG(1, 0)))
	held, streamed := &Effect{Table: NewTableByColumn(changetest.Binding)}, &Effect{Table: NewTableByColumn(changetest.Binding)}
	byImage := NewTableByColumn(changetest.Binding)
	var primary Sum
	for range 500 {
		p := table.Change()
		delta := change.Delta{}.Append(p)
		primary.Change(p)
		if held.Apply(delta) != nil || streamed.ApplyFrom(bytes.NewReader(delta)) != nil ||
			p.Old != nil && byImage.ChangeFrom(bytes.NewReader(p.Old), false) != nil ||
			p.New != nil && byImage.ChangeFrom(bytes.NewReader(p.New), true) != nil {
			t.Fatalf("cannot hash %q", p)
		}
	}
	want := sumOfRows(NewTableByColumn(changetest.Binding), table.Rows())
	for way, got := range map[string]*Table{"held": held.Table, "streamed": streamed.Table, "entry by entry": byImage} {
		if !bytes.Equal(got.AppendTo(nil), want.AppendTo(nil)) {
			t.Errorf("%s, the changes give %d rows with %v, and not %d with %v", way, got.Rows(), got.Digest(), want.Rows(), want.Digest())
		}
	}
	if held.Tag != primary.Tag() || streamed.Tag != primary.Tag() {
		t.Errorf("the tags are %x and %x, and the primary's is %x", held.Tag, streamed.Tag, primary.Tag())
	}
}

func TestAColumnLeavesTheChecksumWithoutTheRows(t *testing.T) {
	table := changetest.NewTable(rand.New(rand.NewPCG(2, 0)))
	for range 100 {
		table.Change()
	}
	books, err := ParseTable(sumOfRows(NewTableByColumn(changetest.Binding), table.Rows()).AppendTo(nil))
	if err != nil {
		t.Fatal(err)
	}
	before, dropped := books.Digest(), map[change.ColumnID]bool{1: true, 4: true}
	books.DropColumns(dropped)
	want := sumOfRows(NewTable(changetest.Binding).Ignoring(dropped), table.Rows())
	if books.Digest() != want.Digest() || books.Digest() == before {
		t.Errorf("the digest went from %v to %v, and the rows have %v", before, books.Digest(), want.Digest())
	}
}

// No digest covers the columns' shares until one of them is dropped.
func TestDamageToAStoredShareIsNoticed(t *testing.T) {
	stored := sumOfRows(NewTableByColumn([]change.ColumnID{1}), []change.Image{change.Image("\x01\x017\x02\x01x")}).AppendTo(nil)
	for i := SumSize; i < len(stored); i++ {
		damaged := bytes.Clone(stored)
		damaged[i] ^= 4
		if _, err := ParseTable(damaged); err == nil {
			t.Fatalf("a change of byte %d of %d passed", i, len(stored))
		}
	}
}

func TestTwoRowsCannotExchangeAValue(t *testing.T) {
	digest := func(a, b string) any {
		return sumOfRows(NewTable([]change.ColumnID{1}), []change.Image{change.Image(a), change.Image(b)}).Digest()
	}
	// The second row's key equals its birth value, and so is empty.
	if digest("\x01\x017\x02\x01x", "\x02\x01y") == digest("\x01\x017\x02\x01y", "\x02\x01x") {
		t.Error("the digest is the same")
	}
}

func BenchmarkScan(b *testing.B) {
	for name, binding := range map[string][]change.ColumnID{"by row": nil, "by column": {1}} {
		b.Run("20 columns "+name, func(b *testing.B) {
			var row change.Image
			for id := range change.ColumnID(20) {
				row = row.AppendText(id+1, []byte("12345678"))
			}
			for sum := NewTableByColumn(binding); b.Loop(); {
				sum.Change(change.Pair{New: row})
			}
		})
	}
}
