package checksum

import (
	"cmp"
	"encoding/binary"
	"slices"

	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Shape hashes what gives a table's images their meaning. Changes name tables and columns by id alone, so without this a
// proof could swap the names of two columns, or move a partition to another parent, unseen.
func Shape(d change.Definition) fleet.Digest {
	b := binary.BigEndian.AppendUint64([]byte("tidemark shape 2\x00"), uint64(d.ID))
	b = binary.BigEndian.AppendUint32(b, uint32(len(d.Parents)))
	for _, parent := range slices.Sorted(slices.Values(d.Parents)) {
		b = appendText(b, parent)
	}
	for _, c := range slices.SortedFunc(slices.Values(d.Columns), func(a, b change.Column) int { return cmp.Compare(a.ID, b.ID) }) {
		b = binary.BigEndian.AppendUint64(b, uint64(c.ID))
		b = appendText(appendText(b, c.Name), c.Type)
		b = appendFlag(b, slices.Contains(d.Binding, c.ID))
		b = appendFlag(b, c.Birth != nil)
		if c.Birth != nil {
			b = appendText(b, string(*c.Birth))
		}
	}
	return blake3.Sum256(b)
}

// Table gives a table's digest, from the digest of its Sum and from its Shape.
func Table(rows, shape fleet.Digest) fleet.Digest {
	b := append(make([]byte, 0, 96), "tidemark table 2\x00"...)
	return blake3.Sum256(append(append(b, rows[:]...), shape[:]...))
}

func appendText(b []byte, text string) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(text))), text...)
}

func appendFlag(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}
