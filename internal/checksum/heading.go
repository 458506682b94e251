package checksum

import (
	"cmp"
	"encoding/binary"
	"slices"

	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Heading is the hash of what says how a table's rows are read: the name and the birth value of each column id, the
// binding, and the tables whose queries show the rows.
//
// An image has only ids and values. Without the heading, two columns could exchange their names, and so their values, under one checksum.
type Heading struct {
	// Version is 2 for a table with a birth value or a binding, and 1 for any other. It is 0 in format 0, which had no headings.
	Version int
	hash    fleet.Digest
}

// What a heading of version 2 says of a column, as bits.
const (
	inBinding = 1 << iota
	hasBirth
)

// NewHeading takes a definition's columns, parents and binding in any order.
func NewHeading(d change.Definition) Heading {
	if d.Format0 {
		return Heading{}
	}
	h := Heading{Version: 1}
	if len(d.Binding) > 0 || slices.ContainsFunc(d.Columns, func(c change.Column) bool { return c.Birth.Valid }) {
		h.Version = 2
	}
	byID := func(a, b change.Column) int { return cmp.Compare(a.ID, b.ID) }
	b := binary.BigEndian.AppendUint32(h.appendPrefix(nil, "tidemark heading "), uint32(len(d.Columns)))
	for _, column := range slices.SortedFunc(slices.Values(d.Columns), byID) {
		b = binary.BigEndian.AppendUint32(b, uint32(column.ID))
		b = appendName(b, column.Name)
		if h.Version == 2 {
			b = appendTraits(b, column, d.Binding)
		}
	}
	for _, parent := range slices.Sorted(slices.Values(d.Parents)) {
		b = appendName(b, parent)
	}
	h.hash = blake3.Sum256(b)
	return h
}

func appendTraits(b []byte, column change.Column, binding []change.ColumnID) []byte {
	var flags byte
	if slices.Contains(binding, column.ID) {
		flags = inBinding
	}
	if !column.Birth.Valid {
		return append(b, flags)
	}
	return appendName(append(b, flags|hasBirth), column.Birth.Text)
}

func (h Heading) appendPrefix(b []byte, words string) []byte {
	return append(append(b, words...), '0'+byte(h.Version), 0)
}

// Entry gives what stands for a table in the roll-up of its schema. The table's digest covers its count of rows too. The count
// comes again here so that it can be checked by somebody who does not have the rows.
func (h Heading) Entry(rows int64, digest fleet.Digest) fleet.Digest {
	if h.Version == 0 {
		return digest
	}
	b := h.appendPrefix(make([]byte, 0, 128), "tidemark table ")
	b = append(b, h.hash[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(rows))
	return blake3.Sum256(append(b, digest[:]...))
}

func appendName(b []byte, name string) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(name))), name...)
}
