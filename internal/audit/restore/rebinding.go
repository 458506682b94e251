package restore

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/audit/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A new primary key also gives a large table a new id and logs no rows. Its former deltas cannot be brought forward one by one,
// as they are for a dropped column: an update may have changed a column of the new key, and omitted the large values that are
// now bound to it. So the former generations go through a sieve of their own, and the whole rows that they leave are imaged
// under the new binding. Those come as inserts, like the rows of a base.

// lastRebinding gives the place of the newest generation that began with a new binding, or 0.
func (l lineage) lastRebinding() int {
	for i, g := range slices.Backward(l) {
		if g.rebinds {
			return i
		}
	}
	return 0
}

// openingRows is a source of the rows with which the generation l[i], which rebinds, began. It gives the same blocks every time.
func (l lineage) openingRows(it *archive.Itinerary, i int) source {
	g, former := l[i], l[:i]
	only := lineages{}
	for _, earlier := range former {
		only[earlier.id] = former
	}
	sources := slices.DeleteFunc(only.sources(it), func(s source) bool { return s.tables != nil && !slices.Contains(s.tables, int64(former.last())) })
	keep := func(id change.ColumnID) bool { return g.columns[id] }
	n := &node{Itinerary: it}

	return source{tables: []int64{int64(g.id)}, derive: func(ctx context.Context, a *archive.Archive, give func(*wire.ArchivedChange) error) error {
		for rows := newSieve(uint64(g.id), proofSieveRows); rows.nextPass(); {
			if err := fetch(ctx, a, sources, func(b block) error {
				var inserts change.Delta
				insert := func(image change.Image) { inserts = inserts.Append(change.Pair{New: image.Rebound(keep, g.binding)}) }
				for _, c := range b.changes {
					if change.TableID(c.Table) == former.last() && rows.sift(g.present, c.Delta, insert) != nil {
						return n.inconsistent(g.present, "A delta cannot be parsed.")
					}
				}
				if len(inserts) == 0 {
					return nil
				}
				return give(&wire.ArchivedChange{Table: int64(g.id), Delta: inserts})
			}); err != nil {
				return err
			}
			if err := n.checkLeftovers(rows); err != nil {
				return err
			}
		}
		return nil
	}}
}
