package session

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

// backfill gives a node that is new, has lost its disk or was the primary the markers that etcd no longer has. It takes them
// from the other nodes, newest first, so what the node lists grows backwards and never has a gap. There may be millions, so
// replication does not wait for it.
func (b *books) backfill(ctx context.Context) error {
	conn, err := database.ConnectUnsynced(ctx, b.Server, "markers")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	for {
		from, first, err := history.NewestGap(ctx, conn)
		if err != nil || from >= first {
			return err
		}
		known, err := history.Markers(ctx, conn, first, 1)
		if err != nil || len(known) == 0 {
			return err
		}
		var page []fleet.Marker
		from = first - min(first-from, known[0].Skipped+markersPage)
		if err := ledger.NewCursor(b.ledger(), ledger.NewTables(b.Config), from).ReadThrough(ctx, known[0], func(m fleet.Marker) error {
			page = append(page, m)
			return nil
		}); problem.Has(err, problem.NoSuchPoint) {
			return nil // they are past retention everywhere
		} else if err != nil {
			return err
		}
		// In one transaction, because a page that is stored is never fetched again, so nothing would lower first_point later.
		if err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			if err := history.SaveMarkers(ctx, tx, page); err != nil {
				return err
			}
			_, err := tx.Exec(ctx, `UPDATE tidemark.copy SET first_point = $1 WHERE first_point > $1`, int64(page[0].Number))
			return err
		}); err != nil {
			return err
		}
	}
}
