package change

import "iter"

// EntryKind is what an image says of a column.
type EntryKind byte

// The kinds. The last two are written as a zero byte, this letter and the column's id.
const (
	TextEntry  EntryKind = 0
	NullEntry  EntryKind = 'N' // the column is NULL, and its birth value is not
	LargeEntry EntryKind = 'L' // its value is an element of its own
)

// Entry is one column of an image. A column that equals its birth value has none.
type Entry struct {
	ID   ColumnID
	Kind EntryKind
	Text []byte // nil for NULL, and for a large value that the image omits
	Raw  []byte // all of its bytes in the Row, which are equal if two entries say the same or are both large
}

// Entries yields an image's entries, in rising order of id. It stops early on a malformed image. An image that is only
// some large values of a row gives the row's key and those values.
func (im Image) Entries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		row := im
		w, wide := im.Widen()
		if wide {
			row = w.entries()
		}
		for c := (cursor{rest: row}); len(c.rest) > 0; {
			e, start := Entry{}, c.rest
			if start[0] != 0 {
				e.ID = ColumnID(c.uvarint())
				e.Text = c.take(c.uvarint())
			} else if head := c.take(2); head != nil {
				e.Kind, e.ID = EntryKind(head[1]), ColumnID(c.uvarint())
				c.short = c.short || e.Kind != NullEntry && e.Kind != LargeEntry
				e.Text = w.Text(e.ID)
			}
			e.Raw = start[:len(start)-len(c.rest)]
			if c.short || !yield(e) {
				return
			}
		}
	}
}

// Columns yields the texts that an image itself holds. Definition.Values also knows of birth values.
func (im Image) Columns() iter.Seq2[ColumnID, []byte] {
	return func(yield func(ColumnID, []byte) bool) {
		for e := range im.Entries() {
			if e.Text != nil && !yield(e.ID, e.Text) {
				return
			}
		}
	}
}

// Values yields the text of each column of a row that is neither NULL nor omitted, in rising order of id. A column with no
// entry has its birth value. The columns of a definition are in rising order of id too.
func (d Definition) Values(im Image) iter.Seq2[ColumnID, []byte] {
	return func(yield func(ColumnID, []byte) bool) {
		columns := d.Columns
		yieldBirthsBelow := func(id ColumnID) bool {
			for ; len(columns) > 0 && columns[0].ID <= id; columns = columns[1:] {
				if c := columns[0]; c.ID < id && c.Birth != nil && !yield(c.ID, *c.Birth) {
					return false
				}
			}
			return true
		}
		for e := range im.Entries() {
			if !yieldBirthsBelow(e.ID) || e.Text != nil && !yield(e.ID, e.Text) {
				return
			}
		}
		yieldBirthsBelow(^ColumnID(0))
	}
}
