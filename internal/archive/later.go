package archive

import (
	"context"
	"slices"
)

// SchemaChangesAfter visits those that a node's segments have above a sync point. It may visit one twice, since segments can overlap.
func (a *Archive) SchemaChangesAfter(ctx context.Context, c *Catalog, point Point, visit func(text []byte)) error {
	members, err := inParallel(ctx, c.Segments[c.endingFrom(point.Number+1):], a.Members)
	if err != nil {
		return err
	}
	notable := slices.DeleteFunc(slices.Concat(members...), func(s Segment) bool { return s.To.Number <= point.Number || s.canBePassed() })
	return a.eachIndex(ctx, notable, func(index *Index) error {
		for _, change := range index.SchemaChanges {
			if change.U > int64(point.U) {
				visit(change.Delta)
			}
		}
		return nil
	})
}
