package apply

import (
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
)

// noteGenerations is called for each schema change, once it has been replayed.
func (b *batch) noteGenerations(s change.SchemaChange) {
	if len(s.Discarded) > 0 {
		b.generations = append(b.generations, s)
	}
}

// endGenerations throws away the sums of the ids that the batch discarded. It comes after the batch's changes have been compared with
// the primary's and added to the sums, so each discarded id has the sum that it had when its statement ran.
func (b *batch) endGenerations() {
	for _, s := range b.generations {
		for _, d := range s.Defined {
			if d.Follows != nil && d.Follows.Rows == change.RowsKept {
				b.carryRows(d)
			}
		}
		for _, id := range s.Discarded {
			sum := b.state.Sums.Of(id)
			*sum = checksum.Sum{}
			delete(b.state.Tables, id)
			delete(b.provisional, id)
			b.unsaved[id] = true
		}
	}
}
