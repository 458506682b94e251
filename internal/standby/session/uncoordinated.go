package session

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/store"
)

// A node hears from the coordinator that a sync point is published. Only then does it store the marker, and commit the batch if that has a
// schema change. Its readers are refused until it has (extension/src/past/late.c). If the coordinator is lost just then, no other may come
// for a long time. So a node that finds none asks etcd.

// awaitCoordinator gives the elected one, and ends the session when that changes.
func (s *session) awaitCoordinator(ctx context.Context) (store.Elected, error) {
	return pinOr(ctx, s.end, s.Store.WatchCoordinator(ctx, s.role.Standby), "the coordinator has changed", func() { s.finishPublished(ctx) })
}

// finishPublished only does early what the next settling would do, so a failure is of no harm.
func (s *session) finishPublished(ctx context.Context) {
	err := database.CommitLocally(ctx, s.conn) // see replica.go
	if err == nil {
		err = s.storeSealedMarkers(ctx)
	}
	if err == nil {
		err = history.CommitHeldIfPublished(ctx, s.conn)
	}
	if _, unset := s.conn.Exec(ctx, `RESET synchronous_commit`); (err != nil || unset != nil) && ctx.Err() == nil {
		s.Log.Debug("could not take in the last sync points without a coordinator", "error", err, "reset", unset)
	}
}

// storeSealedMarkers goes on from the node's last marker for as long as it has sealed a batch at each.
func (s *session) storeSealedMarkers(ctx context.Context) error {
	head, err := s.Store.Head(ctx)
	if err != nil {
		return err
	}
	if err := database.RequireCurrent(ctx, s.conn, s.role, head); err != nil {
		return err
	}
	stored, err := history.LastMarker(ctx, s.conn)
	if err != nil || stored >= head.Number {
		return err
	}
	since, err := s.Store.Markers(ctx, stored+1, markersPage)
	if err != nil || len(since) == 0 || since[0].Predecessor() != stored {
		return err
	}
	var sealed []fleet.Marker
	for _, m := range since {
		if has, err := history.HasSealedInStep(ctx, s.conn, m.U); err != nil {
			return err
		} else if !has {
			break
		}
		sealed = append(sealed, m)
	}
	return history.SaveMarkers(ctx, s.conn, sealed)
}
