package checksum

import (
	"cmp"
	"encoding/binary"
	"slices"

	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Heading is the hash of what says how a table's rows are read: the name of each column id, and the tables whose queries show the rows.
//
// An image has only ids and values. Without the heading, two columns could exchange their names, and so their values, under one checksum.
type Heading fleet.Digest

// NewHeading takes the columns and the parents in any order.
func NewHeading(columns []change.Column, parents []string) Heading {
	byID := func(a, b change.Column) int { return cmp.Compare(a.ID, b.ID) }
	b := binary.BigEndian.AppendUint32([]byte("tidemark heading 1\x00"), uint32(len(columns)))
	for _, column := range slices.SortedFunc(slices.Values(columns), byID) {
		b = binary.BigEndian.AppendUint32(b, uint32(column.ID))
		b = appendName(b, column.Name)
	}
	for _, parent := range slices.Sorted(slices.Values(parents)) {
		b = appendName(b, parent)
	}
	return blake3.Sum256(b)
}

// Entry gives what stands for a table in the roll-up of its schema. The table's digest covers its count of rows too. The count
// comes again here so that it can be checked by somebody who does not have the rows.
func (h Heading) Entry(rows int64, digest fleet.Digest) fleet.Digest {
	b := append(make([]byte, 0, 128), "tidemark table 1\x00"...)
	b = append(b, h[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(rows))
	return blake3.Sum256(append(b, digest[:]...))
}

func appendName(b []byte, name string) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(name))), name...)
}
