package archiver

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/audit/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

// StoreMarkersThrough gives a retired node's standby the markers that its session did not live to store, up to the last
// that covers it. The others have gone on without it, so etcd may no longer have them.
func StoreMarkersThrough(ctx context.Context, cfg *config.Config, recent ledger.Recent, q database.Querier, last fleet.Marker) error {
	stored, err := history.LastMarker(ctx, q)
	if err != nil || stored >= last.Number {
		return err
	}
	// A session seals only a few hundred batches ahead of its markers. Any that lie further back are not of its batches.
	from := last.Number + 1 - min(last.Number-stored, archive.MaxSegmentMarkers)
	var missed []fleet.Marker
	if err := ledger.NewCursor(recent, ledger.NewOlder(cfg), from).OrLater().ReadThrough(ctx, last, func(m fleet.Marker) error {
		missed = append(missed, m)
		return nil
	}); err != nil {
		return err
	}
	return history.SaveMarkers(ctx, q, missed)
}
