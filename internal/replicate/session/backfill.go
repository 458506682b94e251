package session

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

// backfill gives a node that is new, or that lost its disk, the markers that etcd no longer has. It takes them from the
// other nodes, newest first, and moves the node's first point down as it goes. Replication does not wait for it.
func (b *books) backfill(ctx context.Context) error {
	conn, err := database.ConnectUnsynced(ctx, b.Server, "markers")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	for {
		var first uint64
		if err := conn.QueryRow(ctx, `
			SELECT first_point FROM tidemark.copy JOIN tidemark.markers ON number = first_point
			WHERE first_point > 1 AND NOT EXISTS (SELECT FROM tidemark.markers WHERE number = first_point - 1)`).Scan(&first); errors.Is(err, pgx.ErrNoRows) {
			return nil
		} else if err != nil {
			return err
		}
		known, err := history.Markers(ctx, conn, first, 1)
		if err != nil || len(known) == 0 {
			return err
		}
		var page []fleet.Marker
		from := first - min(first-1, markersPage)
		if err := ledger.NewCursor(b.ledger(), ledger.NewTables(b.Config), from).ReadThrough(ctx, known[0], func(m fleet.Marker) error {
			page = append(page, m)
			return nil
		}); problem.Has(err, problem.NoSuchPoint) {
			return nil // they are past retention everywhere
		} else if err != nil {
			return err
		}
		if err := history.SaveMarkers(ctx, conn, page); err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, `UPDATE tidemark.copy SET first_point = $1 WHERE first_point = $2`, int64(from), int64(first)); err != nil {
			return err
		}
	}
}
