package history

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/database"
)

// HandChanges are a server's notes of schema changes that were made with tidemark.internal on, and so are in no history.
type HandChanges struct {
	// Pending are the transactions whose changes no base snapshot has, in order.
	Pending []uint64
	// Ever says that there has been any.
	Ever bool
}

// ReadHandChanges reads them.
func ReadHandChanges(ctx context.Context, q database.Querier) (h HandChanges, err error) {
	err = q.QueryRow(ctx, `SELECT array_agg(DISTINCT made_by ORDER BY made_by) FILTER (WHERE NOT archived), count(*) > 0 FROM tidemark.hand_changes`).
		Scan(&h.Pending, &h.Ever)
	return h, err
}
