package change

import (
	"encoding/hex"
	"encoding/json"
	"iter"
	"strconv"
	"unicode/utf8"
)

// Field is one column of a row, as people are shown it.
type Field struct {
	Column
	Text []byte // nil if it is NULL or omitted
	// Omitted says that the image does not carry the value, because it is large and the update left it alone.
	Omitted bool
}

// Fields yields every column of a row, in rising order of id. It loses nothing if the definition is unknown or out of date: "#" and
// the id then stand in for a name.
func (d *Definition) Fields(im Image) iter.Seq[Field] {
	return func(yield func(Field) bool) {
		e, rest, more := im.Cut()
		for columns := d.Columns; more || len(columns) > 0; {
			var f Field
			if len(columns) > 0 && (!more || columns[0].ID <= e.ID) {
				f.Column, columns = columns[0], columns[1:]
			} else {
				f.Column = Column{ID: e.ID, Name: "#" + strconv.FormatUint(uint64(e.ID), 10)}
			}
			if more && e.ID == f.ID {
				f.Text, f.Omitted = e.Text, e.Kind == OmittedEntry
				e, rest, more = rest.Cut()
			} else if f.Birth.Valid {
				f.Text = []byte(f.Birth.Text)
			}
			if !yield(f) {
				return
			}
		}
	}
}

// Operation is insert, update or delete.
func (p Pair) Operation() string {
	switch {
	case p.Old == nil:
		return "insert"
	case p.New == nil:
		return "delete"
	}
	return "update"
}

// AppendJSON appends a value as a JSON string, or as {"hex": "..."} if it is not UTF-8. In a string each stray byte would become U+FFFD.
func AppendJSON[Text string | []byte](b []byte, text Text) []byte {
	for i := range len(text) {
		if c := text[i]; c >= ' ' && c < utf8.RuneSelf && c != '"' && c != '\\' {
			continue
		}
		if !utf8.ValidString(string(text)) {
			return append(hex.AppendEncode(append(b, `{"hex":"`...), []byte(text)), `"}`...)
		}
		quoted, _ := json.Marshal(string(text)) // a string always encodes
		return append(b, quoted...)
	}
	return append(append(append(b, '"'), text...), '"')
}

// Statements gives each statement of the change, or none if it is not meant for the twin. The first alone can mislead: that of a new
// user mapping drops any old one.
func (s SchemaChange) Statements() []string {
	if s.OnlyForRestores() {
		return nil
	}
	return append([]string{s.SQL}, s.Then...)
}
