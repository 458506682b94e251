package apply

import (
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

// TakeOpeningsFrom names the source of opening sums. Without one, a provisional table stays so until it is empty.
func (a *Applier) TakeOpeningsFrom(openings *history.Openings) {
	a.openings = openings
	if openings != nil {
		openings.Want(a.state.Contents)
	}
}

// carryRows begins a generation that keeps the rows of the one before. The former id must have the sum that it had when the
// statement ran. Whatever the batch did to the new id afterwards is in that id's sum already.
func (b *batch) carryRows(d change.Definition) {
	former := d.Follows.ID
	if rows := b.state.Sums.Rows(former); rows != 0 {
		b.adjust(d.ID, &checksum.Sum{Rows: rows}, b.state.RowsDigest(former))
		b.provisional[d.ID] = true
	}
}

// recordOpenings ends the provisional state of each table whose opening sum is known. That of an empty table needs no scan:
// it is whatever makes the sum zero.
func (b *batch) recordOpenings() {
	for id := range b.provisional {
		var opening *checksum.Sum
		if sum := b.state.Sums.Of(id); sum.Rows == 0 {
			opening = new(checksum.Sum)
			opening.Subtract(sum)
		} else if b.openings != nil {
			opening = b.openings.Of(id)
		}
		if opening != nil {
			b.adjust(id, opening, fleet.Digest{})
			delete(b.provisional, id)
		}
	}
	if b.openings != nil && (b.inTransaction || b.adjustments != nil) {
		b.openings.Want(b.state.Contents)
	}
}

// adjust adds to a table's sum what no delta accounts for.
func (b *batch) adjust(id change.TableID, by *checksum.Sum, origin fleet.Digest) {
	if b.adjustments == nil {
		b.adjustments = checksum.Sums{}
	}
	b.adjustments.Of(id).Add(by)
	sum := b.state.Sums.Of(id)
	sum.Add(by)
	b.state.SetOrigin(id, sum, origin)
	b.unsaved[id] = true
}
