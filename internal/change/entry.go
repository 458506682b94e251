package change

import (
	"encoding/binary"
	"iter"
)

// EntryKind is what an image says of a column.
type EntryKind byte

// The kinds. The last two are written as a zero byte, this letter and the column's id.
const (
	TextEntry    EntryKind = 0
	NullEntry    EntryKind = 'N' // the column is NULL, and has a birth value
	OmittedEntry EntryKind = 'L' // it has a large value, which the update left alone
)

// Entry is one column of an image. A column has none if it equals its birth value, or is NULL and has no birth value.
type Entry struct {
	ID   ColumnID
	Kind EntryKind
	Text []byte // of a TextEntry
	Raw  []byte // all of its bytes
}

// Cut takes the first entry off an image. It gives false at the end, where rest is empty, and at a malformed entry.
func (im Image) Cut() (e Entry, rest Image, ok bool) {
	if len(im) == 0 {
		return e, im, false
	}
	c := cursor{rest: im}
	if im[0] != 0 {
		e.ID = ColumnID(c.uvarint())
		e.Text = c.take(c.uvarint())
	} else if head := c.take(2); head != nil {
		e.Kind = EntryKind(head[1])
		e.ID = ColumnID(c.uvarint())
		c.short = c.short || e.Kind != NullEntry && e.Kind != OmittedEntry
	}
	if c.short {
		return Entry{}, im, false
	}
	e.Raw = im[:len(im)-len(c.rest)]
	return e, c.rest, true
}

// Entries yields the entries in rising order of id. It stops early on a malformed image.
func (im Image) Entries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for e, rest, ok := im.Cut(); ok && yield(e); {
			e, rest, ok = rest.Cut()
		}
	}
}

// Columns yields the texts that the image itself holds. Definition.Values also knows of birth values.
func (im Image) Columns() iter.Seq2[ColumnID, []byte] {
	return func(yield func(ColumnID, []byte) bool) {
		for e := range im.Entries() {
			if e.Kind == TextEntry && !yield(e.ID, e.Text) {
				return
			}
		}
	}
}

// Values yields the text of each column of a row that is neither NULL nor omitted, in rising order of id.
func (d Definition) Values(im Image) iter.Seq2[ColumnID, []byte] {
	return func(yield func(ColumnID, []byte) bool) {
		columns := d.Columns // in rising order of id too
		yieldBirthsBelow := func(id ColumnID) bool {
			for ; len(columns) > 0 && columns[0].ID <= id; columns = columns[1:] {
				if c := columns[0]; c.ID < id && c.Birth.Valid && !yield(c.ID, []byte(c.Birth.Text)) {
					return false
				}
			}
			return true
		}
		for e := range im.Entries() {
			if !yieldBirthsBelow(e.ID) || e.Kind == TextEntry && !yield(e.ID, e.Text) {
				return
			}
		}
		yieldBirthsBelow(^ColumnID(0))
	}
}

func appendTextless(im Image, kind EntryKind, id ColumnID) Image {
	return binary.AppendUvarint(append(im, 0, byte(kind)), uint64(id))
}

// AppendOmitted adds the entry of a value that the image does not carry.
func (im Image) AppendOmitted(id ColumnID) Image { return appendTextless(im, OmittedEntry, id) }

// AppendText adds the entry of a value.
func (im Image) AppendText(id ColumnID, text []byte) Image {
	return append(binary.AppendUvarint(binary.AppendUvarint(im, uint64(id)), uint64(len(text))), text...)
}

// AppendValue adds the entry that a column needs, if any, to have this text. nil stands for NULL.
func (im Image) AppendValue(c Column, text *string) Image {
	switch {
	case text == nil && c.Birth.Valid:
		return appendTextless(im, NullEntry, c.ID)
	case text == nil || c.Birth == Birth{*text, true}:
		return im
	}
	return im.AppendText(c.ID, []byte(*text))
}
