package session

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

// A server lacks published sync points if it has an old disk, or was promoted while its leader went on without it. It seals a batch at
// each of them again. But it may also hold a batch that was taken back later, and that reaches past one of those sync points.

// lastInStep gives a timestamp up to which the node has a batch at every sync point, and so where it must settle.
func (s *session) lastInStep(ctx context.Context) (fleet.Timestamp, error) {
	var known fleet.Timestamp
	if err := s.conn.QueryRow(ctx, `
		SELECT coalesce((SELECT u FROM tidemark.markers m WHERE (SELECT true FROM tidemark.batches b WHERE b.u = m.u) ORDER BY number DESC LIMIT 1), 0)`).
		Scan(&known); err != nil {
		return 0, err
	}
	since, err := s.missedPoints(ctx, max(known, s.readyAt, s.role.Base.U))
	if err != nil || len(since) == 0 {
		return s.head.U, err
	}
	// A batch that is prepared does not show. Settling at its U commits it, and no other can follow it.
	var lacking fleet.Timestamp
	if err := s.conn.QueryRow(ctx, `
		SELECT coalesce(min(point), $2) FROM unnest($1::bigint[]) point WHERE (SELECT true FROM tidemark.batches WHERE u = point) IS NULL`,
		timestampsOf(since), int64(s.head.U)).Scan(&lacking); err != nil || lacking == s.head.U {
		return lacking, err
	}
	reach, err := history.ReachOf(ctx, s.conn, lacking)
	if reach.U == 0 {
		return s.head.U, err // it has passed over that one for good
	}
	return lacking, err
}

// storeIfTrimmed stores the markers that a session is about to seal again, unless etcd still has them. The session copies the others from
// etcd, and older ones from other nodes' tables, but these may have come from a partner. The archive cannot take a sync point without its marker.
func (s *session) storeIfTrimmed(ctx context.Context, missed []fleet.Marker) error {
	if len(missed) == 0 {
		return nil
	}
	oldest, err := s.Store.Markers(ctx, missed[0].Number, 1)
	if err != nil || len(oldest) > 0 && oldest[0].Number == missed[0].Number {
		return err
	}
	return history.SaveMarkers(ctx, s.conn, missed)
}
