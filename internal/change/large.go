package change

import "bytes"

// An update that keeps a row's key may omit the large values that it left alone, from both of its images. The images of one
// row then differ in which values they carry, but they have one outline. The primary omits values only where no other row of
// the table can have that outline, so a reader needs no key to follow the row.

// LargeAbove is the length of text above which a value is large.
const LargeAbove = 512

// IsLarge reports whether the entry has a large value, or omits one.
func (e Entry) IsLarge() bool { return e.Kind == OmittedEntry || len(e.Text) > LargeAbove }

// Omits reports whether the row has a value that the image does not carry.
func (im Image) Omits() bool {
	return bytes.Contains(im, []byte{0, byte(OmittedEntry)}) && im.has(func(e Entry) bool { return e.Kind == OmittedEntry })
}

// HasLarge reports whether the row has a large value, whether or not the image carries it.
func (im Image) HasLarge() bool {
	if len(im) <= LargeAbove {
		return im.Omits()
	}
	return im.has(Entry.IsLarge)
}

func (im Image) has(wanted func(Entry) bool) bool {
	for e := range im.Entries() {
		if wanted(e) {
			return true
		}
	}
	return false
}

// AppendOutline appends the image with every large value omitted.
func (im Image) AppendOutline(outline Image) Image {
	for e := range im.Entries() {
		if e.IsLarge() {
			outline = outline.AppendOmitted(e.ID)
		} else {
			outline = append(outline, e.Raw...)
		}
	}
	return outline
}

// Filled gives the image with those of its omitted values that another image of the row carries.
func (im Image) Filled(from Image) Image {
	if !im.Omits() {
		return im
	}
	filled := make(Image, 0, len(im))
	other, from, more := from.Cut()
	for e := range im.Entries() {
		for more && other.ID < e.ID {
			other, from, more = from.Cut()
		}
		if e.Kind == OmittedEntry && other.ID == e.ID && other.IsLarge() {
			e = other
		}
		filled = append(filled, e.Raw...)
	}
	return filled
}

// Then joins two changes to one row. It gives false if next does not begin where p ends.
func (p Pair) Then(next Pair) (Pair, bool) {
	if p.New == nil || next.Old == nil || !bytes.Equal(p.New.Filled(next.Old), next.Old.Filled(p.New)) {
		return p, false
	}
	return Pair{p.Old.Filled(next.Old), next.New.Filled(p.New)}, true
}

// Without gives the change less some columns.
func (p Pair) Without(columns map[ColumnID]bool) Pair {
	if len(columns) == 0 {
		return p
	}
	return Pair{p.Old.without(columns), p.New.without(columns)}
}

func (im Image) without(columns map[ColumnID]bool) Image {
	if !im.has(func(e Entry) bool { return columns[e.ID] }) {
		return im
	}
	rest := make(Image, 0, min(len(im), LargeAbove))
	for e := range im.Entries() {
		if !columns[e.ID] {
			rest = append(rest, e.Raw...)
		}
	}
	return rest
}
