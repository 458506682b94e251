package history

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
)

// A summary that is accepted means the same when it is written out again.
func FuzzSummary(f *testing.F) {
	seed := NewContents()
	seed.Redefine(change.SchemaChange{Defined: []change.Definition{{ID: 7, Kind: "table", Schema: "s", Name: "t"}}})
	seed.SetTable(7, sumOf("row"))
	f.Add(seed.FullSummary())
	f.Add(sumOf("row").AppendTo(nil))
	bound := checksum.NewTableByColumn([]change.ColumnID{1})
	bound.Change(change.Pair{New: change.Image("\x01\x017\x02\x01x")})
	f.Add(bound.AppendTo(nil))
	f.Fuzz(func(t *testing.T, summary []byte) {
		if sum, err := checksum.ParseTable(summary); err == nil && string(sum.AppendTo(nil)) != string(summary) {
			t.Fatal("a sum has changed")
		}
		first, again := NewContents(), NewContents()
		if first.Advance(Batch{Full: true, Summary: summary}) != nil {
			return
		}
		if err := again.Advance(Batch{Full: true, Summary: first.FullSummary()}); err != nil || len(again.Definitions) != len(first.Definitions) {
			t.Fatalf("%+v came back as %+v, %v", first, again, err)
		}
		first.Digest()
	})
}
