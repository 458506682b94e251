package apply

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/change"
)

// A generation whose rows are sent starts empty, in the batch's own transaction. While it gets only inserts its indexes are
// switched off, and they are then built in one go. Apply is right either way: with no index, it would find a row by a scan.

// startLoads switches off the indexes of the generations that a schema change has just begun, if their rows are to follow.
func (b *batch) startLoads(ctx context.Context, s change.SchemaChange) error {
	for _, d := range s.Defined {
		if d.Follows == nil || d.Follows.Rows != change.RowsSent {
			continue
		}
		if _, err := b.conn.Exec(ctx, `SELECT tidemark.suspend_indexes($1)`, int64(d.ID)); err != nil {
			return err
		}
		b.loading = append(b.loading, d.ID)
	}
	return nil
}

// finishLoads stores the rows that have come so far, and builds the indexes that are switched off.
func (b *batch) finishLoads(ctx context.Context) error {
	if len(b.loading) == 0 {
		return nil
	}
	if err := b.flush(ctx); err != nil {
		return err
	}
	if err := b.join(); err != nil {
		return err
	}
	for _, id := range b.loading {
		if _, err := b.conn.Exec(ctx, `SELECT tidemark.resume_indexes($1)`, int64(id)); err != nil {
			return err
		}
	}
	b.loading = nil
	return nil
}
