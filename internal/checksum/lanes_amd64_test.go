package checksum

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
)

func TestAProcessorWithoutAVX2GivesTheSameSums(t *testing.T) {
	defer func(avx2, avx512 bool) { hasAVX2, hasAVX512 = avx2, avx512 }(hasAVX2, hasAVX512)
	hasAVX2, hasAVX512 = false, false
	TestTheVectorsOfTheReferencePage(t)
	TestChangesThatOmitValuesGiveTheSumsOfTheRows(t)
}

func TestAProcessorWithoutAVX512GivesTheSameShares(t *testing.T) {
	had := hasAVX512
	defer func() { hasAVX512 = had }()
	sumWith := func(avx512 bool) []byte {
		hasAVX512 = avx512
		table := NewTableByColumn([]change.ColumnID{1})
		var old change.Image
		for size := range 1100 {
			row := change.Image{}.AppendText(1, []byte{byte(size / 2)}).AppendText(change.ColumnID(2+size%3), bytes.Repeat([]byte{byte(size)}, size))
			table.Change(change.Pair{Old: old, New: row})
			table.Change(change.Pair{New: row})
			old = row
		}
		return table.AppendTo(nil)
	}
	if !bytes.Equal(sumWith(had), sumWith(false)) {
		t.Error("the sums differ")
	}
}
