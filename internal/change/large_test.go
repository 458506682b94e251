package change

import (
	"bytes"
	"io"
	"slices"
	"testing"
)

func paper(n byte, values ...Value) Image {
	return Wide{Key: Image{1, 1, '7'}, Values: values, Row: Image{1, 1, '7', 2, 1, n, 0, 'L', 3, 0, 'L', 4}}.Image()
}

func long(id ColumnID, letter byte) Value {
	return Value{id, bytes.Repeat([]byte{letter}, LargeAbove+1)}
}

func TestJoinedChangesCarryWhatEitherChanged(t *testing.T) {
	first := Pair{paper('0', long(3, 'a')), paper('1', long(3, 'b'))}
	joined, ok := first.Then(Pair{paper('1', long(4, 'x')), paper('2', long(4, 'y'))})
	if !ok || !bytes.Equal(joined.Old, paper('0', long(3, 'a'), long(4, 'x'))) || !bytes.Equal(joined.New, paper('2', long(3, 'b'), long(4, 'y'))) {
		t.Fatalf("got %q and %q", joined.Old, joined.New)
	}
	if _, ok := first.Then(Pair{Old: paper('1', long(3, 'z'), long(4, 'x'))}); ok {
		t.Fatal("joined a change that removes another value than the one before it stored")
	}
}

func TestPartsRejoin(t *testing.T) {
	old, new := paper('0', long(3, 'a'), long(4, 'x')), paper('1', long(3, 'b'), long(4, 'y'))
	pairs := Rejoin(slices.Collect(old.Parts()), slices.Collect(new.Parts()))
	if len(pairs) != 1 || !bytes.Equal(pairs[0].Old, old) || !bytes.Equal(pairs[0].New, new) {
		t.Fatalf("got %q", pairs)
	}
}

// The two ways of reading an image must agree, and neither may trust a length.
func FuzzPieces(f *testing.F) {
	f.Add([]byte(paper('0', long(3, 'a'), long(4, 'x'))))
	f.Add([]byte(paper('0')))
	f.Add([]byte(Wide{Key: Image{}, Values: []Value{long(3, 'a')}}.Image()))
	f.Add([]byte{1, 1, '7'})
	f.Fuzz(func(t *testing.T, data []byte) {
		var streamed []Image
		err := EachPiece(bytes.NewReader(data), int64(len(data)), func(p Piece) error {
			part, _ := p.Part()
			held, err := io.ReadAll(part)
			streamed = append(streamed, held)
			return err
		})
		image := Image(data)
		for range image.Entries() {
		}
		w, wide := image.Widen()
		regular := wide && bytes.Equal(w.Image(), image) && len(w.Row) > 0 && !slices.ContainsFunc(w.Values, func(v Value) bool { return v.ID == 0 || v.ID > 1<<31 })
		if regular && (err != nil || !slices.EqualFunc(streamed, slices.Collect(image.Parts()), func(a, b Image) bool { return bytes.Equal(a, b) })) {
			t.Fatalf("the pieces are %q: %v", streamed, err)
		}
	})
}
