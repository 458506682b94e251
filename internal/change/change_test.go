package change

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestAnEmptyImageIsNotAnAbsentOne(t *testing.T) {
	var got Pair
	if err := Delta(nil).Append(Pair{New: Image{}}).Each(func(p Pair) { got = p }); err != nil {
		t.Fatal(err)
	}
	if got.Old != nil || got.New == nil {
		t.Fatalf("an insert of a row of NULLs came back as %#v", got)
	}
}

func TestARowOutsideATransactionIsRefused(t *testing.T) {
	message := Record{Kind: KindRow, Table: 1, Row: Pair{New: Image("x")}}.AppendTo(nil)
	if EachRecord(message, func(*Record) error { return nil }) == nil {
		t.Fatal("a row with no timestamp was accepted")
	}
}

func FuzzParsers(f *testing.F) {
	var seed []byte
	for _, r := range []Record{
		{Kind: KindBegin, Commit: Commit{1, 2, 3}},
		{Kind: KindRow, Table: 7, Row: Pair{Old: Image("\x01\x01a"), New: Image("\x01\x01b")}},
		{Kind: KindSchema, Schema: []byte(`{"defined":[{"id":"7"}]}`)},
		{Kind: KindMark, Mark: fleet.Mark{Resolved: 4, LSN: 5}},
	} {
		seed = r.AppendTo(seed)
	}
	f.Add(seed)
	f.Add(Record{Kind: KindRow, Row: Pair{New: Image("a")}}.AppendTo(Kept{Kind: KindBegin}.AppendTo(Kept{Kind: KindSample}.AppendTo(nil))))
	f.Fuzz(func(t *testing.T, input []byte) {
		_ = EachKept(bytes.NewReader(input), func(*Kept) error { return nil })
		covered := 0
		err := EachRecord(input, func(r *Record) error {
			covered += len(r.Raw)
			_, _ = ParseSchemaChange(r.Schema)
			return nil
		})
		if err == nil && covered != len(input) {
			t.Fatalf("records cover %d of %d bytes", covered, len(input))
		}
		_ = Delta(input).Each(func(Pair) {})
		for range Image(input).Columns() {
		}
	})
}
