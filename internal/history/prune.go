package history

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Prune gives up the ability to read below some batch at or below limit. It never passes the checkpoint, and keeps a
// full summary as the oldest batch. A running read is safe, because it sees batches and history in one snapshot.
func Prune(ctx context.Context, q database.Querier, term Term, limit fleet.Timestamp) error {
	var oldest int64
	err := q.QueryRow(ctx, `
		SELECT u FROM tidemark.batches
		WHERE is_full AND u <= least($1, (SELECT u FROM tidemark.sums WHERE table_id = 0))
		ORDER BY u DESC LIMIT 1`, int64(limit)).Scan(&oldest)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	statements := term.Statements()
	statements.Queue(`DELETE FROM tidemark.batches WHERE u < $1`, oldest)
	statements.Queue(`DELETE FROM tidemark.history WHERE u <= $1`, oldest)
	return q.SendBatch(ctx, statements).Close()
}
