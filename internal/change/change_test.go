package change

import (
	"bytes"
	"slices"
	"testing"
	"testing/iotest"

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
		{Kind: KindBegin, Commit: Commit{1, 2, 3, Home{}}},
		{Kind: KindBegin, Commit: Commit{1, 2, 4, Home{Known: true}}},
		{Kind: KindBegin, Commit: Commit{1, 2, 5, Home{true, "n1"}}},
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

func TestKeptCommitsOfBothFormatsKeepTheirHomes(t *testing.T) {
	homes := []Home{{}, {Known: true}, {true, "n1"}, {}}
	var records []byte
	for _, home := range homes {
		records = Kept{Kind: KindBegin, At: 7, Home: home}.AppendTo(records)
		records = Record{Kind: KindRow, Row: Pair{New: Image("H")}}.AppendTo(records)
	}
	records = Kept{Kind: KindBegin, At: 8}.AppendTo(records)
	var got []Home
	err := EachKept(iotest.OneByteReader(bytes.NewReader(records)), func(k *Kept) error {
		if k.Kind == KindRow {
			got = append(got, HomeNamed(k.Home.Name()))
		}
		return nil
	})
	if err != nil || !slices.Equal(got, homes) {
		t.Fatalf("got %v, %v", got, err)
	}
}
