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
	seed.SetTable(7, &checksum.Sum{Rows: 1})
	f.Add(seed.FullSummary())
	f.Add((&checksum.Sum{Rows: 1}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, summary []byte) {
		if sum, err := checksum.ParseSum(summary); err == nil && string(sum.AppendTo(nil)) != string(summary) {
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
