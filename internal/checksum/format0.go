package checksum

import (
	"encoding/binary"

	"github.com/tidemark-db/tidemark/internal/change"
)

// Format 0 added the rows' hashes in 1,024 lanes of 16 bits, in which any 65,536 equal rows add up to zero. It also had no headings, so
// its checksums do not cover the names of columns. Both are kept only to read old archives and proofs, when a person asks for that.

// NewTableFor gives the checksum of an empty table, in the form that its definition calls for.
func NewTableFor(d change.Definition) *Table { return &Table{binding: d.Binding, narrow: d.Format0} }

func (l *lanes) combineNarrow(other *lanes, add bool) {
	le := binary.LittleEndian
	for i := 0; i < len(l); i += 2 {
		lane := le.Uint16(other[i:])
		if !add {
			lane = -lane
		}
		le.PutUint16(l[i:], le.Uint16(l[i:])+lane)
	}
}

// changeNarrow is Change for format 0, which had no bindings.
func (t *Table) changeNarrow(p change.Pair) {
	var stretched lanes
	if p.Old != nil {
		stretch(&stretched, p.Old)
		t.count(noColumn, &stretched, false)
	}
	if p.New != nil {
		stretch(&stretched, p.New)
		t.count(noColumn, &stretched, true)
	}
}
