package change

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"iter"
	"maps"
	"slices"
)

// An image of a row that has large values starts with a prefix: the row's key, and then those large values that the image
// carries. An update that keeps the key omits the values that it left alone, from both of its images. The prefix names its
// own key, so that an image can be hashed without its table's definition.
const (
	keyTag   = "\x00K"
	valueTag = "\x00V"
)

// LargeAbove is the length of text above which a value may be large.
const LargeAbove = 512

// Value is one large value.
type Value struct {
	ID   ColumnID
	Text []byte
}

// Wide is an image with a prefix, taken apart.
type Wide struct {
	Key    Image   // the entries of the binding's columns
	Values []Value // those that it carries, in rising order of id
	// Row is the image as the checksum knows it, with a LargeEntry for each large value. It is empty if the image is only
	// some values of a row.
	Row Image
}

// IsWide reports whether the image has a prefix.
func (im Image) IsWide() bool { return len(im) >= 2 && im[0] == keyTag[0] && im[1] == keyTag[1] }

// Widen takes an image apart. It gives false if the image has no prefix, or a malformed one.
func (im Image) Widen() (w Wide, ok bool) {
	if !im.IsWide() {
		return w, false
	}
	c := cursor{rest: im[len(keyTag):]}
	w.Key = c.take(c.uvarint())
	for bytes.HasPrefix(c.rest, []byte(valueTag)) {
		c.take(uint64(len(valueTag)))
		w.Values = append(w.Values, Value{ColumnID(c.uvarint()), c.take(c.uvarint())})
	}
	w.Row = c.rest
	return w, !c.short
}

// Image is the inverse of Widen.
func (w Wide) Image() Image {
	size := len(w.Key) + len(w.Row) + 8
	for _, v := range w.Values {
		size += len(v.Text) + 12
	}
	b := append(binary.AppendUvarint(append(make(Image, 0, size), keyTag...), uint64(len(w.Key))), w.Key...)
	for _, v := range w.Values {
		b = binary.AppendUvarint(append(b, valueTag...), uint64(v.ID))
		b = append(binary.AppendUvarint(b, uint64(len(v.Text))), v.Text...)
	}
	return append(b, w.Row...)
}

// Text gives a value that the image carries, or nil.
func (w Wide) Text(id ColumnID) []byte {
	for _, v := range w.Values {
		if v.ID == id {
			return v.Text
		}
	}
	return nil
}

// entries is Row, or if that is empty a row of just the key and the values.
func (w Wide) entries() Image {
	if len(w.Row) > 0 || w.Key.IsWide() {
		return w.Row
	}
	all := slices.Collect(w.Key.Entries())
	for _, v := range w.Values {
		all = append(all, Entry{ID: v.ID, Raw: binary.AppendUvarint([]byte{0, byte(LargeEntry)}, uint64(v.ID))})
	}
	slices.SortFunc(all, func(a, b Entry) int { return cmp.Compare(a.ID, b.ID) })
	var row Image
	for _, e := range all {
		row = append(row, e.Raw...)
	}
	return row
}

// Omitted counts the large values of the row that the image does not carry.
func (w Wide) Omitted() (n int) {
	for e := range w.Row.Entries() {
		if e.Kind == LargeEntry && w.Text(e.ID) == nil {
			n++
		}
	}
	return n
}

// Add puts values in their places among those that the image carries.
func (w *Wide) Add(values ...Value) {
	w.Values = append(slices.Clip(w.Values), values...)
	slices.SortStableFunc(w.Values, func(a, b Value) int { return cmp.Compare(a.ID, b.ID) })
}

// Row is the image without its prefix. It is the same whichever values the image carries.
func (im Image) Row() Image {
	if !im.IsWide() {
		return im
	}
	return im.wideRow()
}

func (im Image) wideRow() Image {
	if w, ok := im.Widen(); ok {
		return w.Row
	}
	return im
}

// BindingKey is the key of a row that has large values, and nil for any other.
func (im Image) BindingKey() Image {
	w, _ := im.Widen()
	return w.Key
}

// OmitsValues reports whether the row has a large value that the image does not carry.
func (im Image) OmitsValues() bool {
	w, ok := im.Widen()
	return ok && w.Omitted() > 0
}

// AppendElementHead appends what comes before a large value's text in its element of the checksum.
func AppendElementHead(b []byte, id ColumnID, key Image) []byte {
	b = binary.AppendUvarint(append(b, valueTag...), uint64(id))
	return append(binary.AppendUvarint(b, uint64(len(key))), key...)
}

// Parts yields one image for each element of the checksum that an image holds: the row with no values, and each value with
// no row. Their sums add up to the image's. Images of one row differ in which values they carry, so only parts may be
// compared, counted or cancelled against each other by their bytes.
func (im Image) Parts() iter.Seq[Image] {
	return func(yield func(Image) bool) {
		w, ok := im.Widen()
		if !ok || len(w.Values) == 0 {
			if im != nil {
				yield(im)
			}
			return
		}
		for i := range w.Values {
			if !yield(Wide{Key: w.Key, Values: w.Values[i : i+1]}.Image()) {
				return
			}
		}
		if len(w.Row) > 0 {
			yield(Wide{Key: w.Key, Row: w.Row}.Image())
		}
	}
}

// Rejoin takes the parts that one table has and another lacks, and the reverse, and gives the changes that make the first
// table the second. Parts that share a key become one pair. A pair for a row that differs only in large values has just
// those, and so can be applied whatever has become of the row's other columns.
func Rejoin(old, new []Image) (pairs []Pair) {
	var byKey [2]map[string]Wide
	for side, parts := range [2][]Image{old, new} {
		byKey[side] = map[string]Wide{}
		for _, part := range parts {
			w, ok := part.Widen()
			sofar := byKey[side][string(w.Key)]
			// A damaged table can have a key twice. Its second row stays apart.
			if ok && (len(w.Row) == 0 || len(sofar.Row) == 0) {
				if w.Add(sofar.Values...); len(w.Row) == 0 {
					w.Row = sofar.Row
				}
				byKey[side][string(w.Key)] = w
			} else if side == 0 {
				pairs = append(pairs, Pair{Old: part})
			} else {
				pairs = append(pairs, Pair{New: part})
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey[0])) {
		p := Pair{Old: byKey[0][key].Image()}
		if w, found := byKey[1][key]; found {
			p.New = w.Image()
			delete(byKey[1], key)
		}
		pairs = append(pairs, p)
	}
	for _, key := range slices.Sorted(maps.Keys(byKey[1])) {
		pairs = append(pairs, Pair{New: byKey[1][key].Image()})
	}
	return pairs
}

// Then joins two changes to one row, where next.Old has the same Row as p.New. A value that only one of them carries was
// left alone by the other, which thus kept the key too. It gives false if they disagree about a value in between.
func (p Pair) Then(next Pair) (Pair, bool) {
	joined := Pair{p.Old, next.New}
	if !p.New.IsWide() || bytes.Equal(p.New, next.Old) {
		return joined, true
	}
	stored, _ := p.New.Widen()
	replaced, _ := next.Old.Widen()
	var before, after []Value
	for _, v := range replaced.Values {
		if text := stored.Text(v.ID); text == nil {
			before = append(before, v)
		} else if !bytes.Equal(text, v.Text) {
			return p, false
		}
	}
	for _, v := range stored.Values {
		if replaced.Text(v.ID) == nil {
			after = append(after, v)
		}
	}
	return Pair{joined.Old.carrying(before), joined.New.carrying(after)}, true
}

func (im Image) carrying(values []Value) Image {
	w, ok := im.Widen()
	if !ok || len(values) == 0 {
		return im
	}
	w.Add(values...)
	return w.Image()
}

// Project gives the image with only some of its columns, which must include those of the binding. It gives nil if the
// image was only values, and none is left.
func (im Image) Project(keep func(ColumnID) bool) Image {
	if im == nil {
		return nil
	}
	w, _ := im.Widen()
	row, wide := make(Image, 0, len(im.Row())), false
	for e := range im.Row().Entries() {
		if keep(e.ID) {
			row, wide = append(row, e.Raw...), wide || e.Kind == LargeEntry
		}
	}
	w.Values = slices.DeleteFunc(w.Values, func(v Value) bool { return !keep(v.ID) })
	switch {
	case wide || len(w.Values) > 0:
		w.Row = row
		return w.Image()
	case im.IsWide() && len(w.Row) == 0:
		return nil
	}
	return row
}

// Piece is one element of an image that is not held whole.
type Piece struct {
	Wide    bool
	Key     Image    // if Wide
	ValueOf ColumnID // 0 if this is the row
	Size    int64    // of Body
	Body    io.Reader
}

// maxKey bounds what EachPiece holds. An index entry has under 3 KB, but may be compressed 255 times, and print longer.
const maxKey = 64 << 20

// EachPiece is Parts for an image that is read as it is used. visit must read all of each Body.
func EachPiece(image io.Reader, size int64, visit func(Piece) error) error {
	limited := &io.LimitedReader{R: image, N: size}
	in := bufio.NewReader(limited)
	left := func() int64 { return limited.N + int64(in.Buffered()) }
	skip := func(tag string) bool {
		if next, _ := in.Peek(len(tag)); string(next) != tag {
			return false
		}
		_, _ = in.Discard(len(tag))
		return true
	}
	number := func(most int64) (int64, error) {
		n, err := binary.ReadUvarint(in)
		if err == io.EOF || err == io.ErrUnexpectedEOF || err == nil && n > uint64(most) {
			err = malformed("row image", int(size))
		}
		return int64(n), err
	}
	p := Piece{Wide: skip(keyTag)}
	if p.Wide {
		n, err := number(min(left(), maxKey))
		if err != nil {
			return err
		}
		p.Key = make(Image, n)
		if _, err := io.ReadFull(in, p.Key); err != nil {
			return err
		}
	}
	for p.Wide && skip(valueTag) {
		id, err := number(1 << 31)
		if err != nil {
			return err
		}
		n, err := number(left())
		if err != nil {
			return err
		}
		if err := visit(Piece{true, p.Key, ColumnID(id), n, io.LimitReader(in, n)}); err != nil {
			return err
		}
	}
	if p.Size, p.Body = left(), in; p.Wide && p.Size == 0 {
		return nil
	}
	return visit(p)
}

// Part gives the piece as Parts would.
func (p Piece) Part() (part io.Reader, size int64) {
	var head []byte
	if p.Wide {
		head = Wide{Key: p.Key}.Image()
	}
	if p.ValueOf != 0 {
		head = binary.AppendUvarint(binary.AppendUvarint(append(head, valueTag...), uint64(p.ValueOf)), uint64(p.Size))
	}
	return io.MultiReader(bytes.NewReader(head), p.Body), int64(len(head)) + p.Size
}

// Rebound gives a whole image with only some of its columns, as a table with another binding has it.
func (im Image) Rebound(keep func(ColumnID) bool, binding []ColumnID) Image {
	w := Wide{Row: Image{}}
	for e := range im.Entries() {
		start, inKey := len(w.Row), slices.Contains(binding, e.ID)
		switch {
		case !keep(e.ID):
		case len(e.Text) > LargeAbove && len(binding) > 0 && !inKey:
			w.Row = binary.AppendUvarint(append(w.Row, 0, byte(LargeEntry)), uint64(e.ID))
			w.Values = append(w.Values, Value{e.ID, e.Text})
		case e.Kind == LargeEntry:
			w.Row = append(binary.AppendUvarint(binary.AppendUvarint(w.Row, uint64(e.ID)), uint64(len(e.Text))), e.Text...)
		default:
			w.Row = append(w.Row, e.Raw...)
		}
		if inKey {
			w.Key = append(w.Key, w.Row[start:]...)
		}
	}
	if len(w.Values) == 0 {
		return w.Row
	}
	return w.Image()
}
