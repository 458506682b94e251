package change_test

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
)

func FuzzSplitLong(f *testing.F) {
	f.Add([]byte("B"), []byte("a row"), uint16(3))
	f.Add(change.Record{Kind: change.KindMark}.AppendTo(nil), bytes.Repeat([]byte("R"), 300), uint16(200))
	f.Fuzz(func(t *testing.T, junk, image []byte, cut uint16) {
		change.SplitLong(junk, int64(cut))

		commit, pair := change.Commit{Timestamp: 1, LSN: 2, XID: 3}, change.Pair{Old: junk, New: image}
		before := change.Record{Kind: change.KindBegin, Commit: commit}.AppendTo(nil)
		before = change.Record{Kind: change.KindRow, Table: 4, Row: pair}.AppendTo(before)
		message := change.Record{Kind: change.KindRow, Table: 5, Row: pair}.AppendTo(bytes.Clone(before))
		delta := change.Delta{}.Append(pair)
		inHead := int(cut) % len(delta)
		got, row := change.SplitLong(message[:len(message)-len(delta)+inHead], int64(len(message)))
		if !bytes.Equal(got, before) || row.Commit != commit || row.Table != 5 || row.Size != int64(len(delta)) || !bytes.Equal(row.Delta.Head, delta[:inHead]) {
			t.Fatalf("split into %d bytes and %+v", len(got), row)
		}
	})
}
