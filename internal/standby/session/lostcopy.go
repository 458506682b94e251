package session

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/initcopy"
)

// passLostCopy is for a salvage that starts before a copy of which the archive has nothing. The twin's log may lead across that. But the copy
// began a new chain of commits, which the later markers have. So the node applies up to the outline that the copy left, and takes its link.
func (s *session) passLostCopy(ctx context.Context) error {
	from, err := initcopy.SalvagedFrom(ctx, s.conn)
	if err != nil || from >= s.keptFrom(s.head) || s.role.CatchingUp {
		return err // a second spool begins after the last copy, and a failover cannot ask the twin
	}
	outlines, err := s.Archive.Outlines(ctx, s.role)
	outline := firstOutline(outlines, from+1, s.head.U)
	if outline == nil {
		return err
	}
	at := positionOf(outline).U
	if err := s.replayUpTo(ctx, at); err != nil {
		return err
	}
	statements := s.term.Statements()
	statements.Queue(`UPDATE tidemark.batches SET link = $2, has_commits = false WHERE u = $1 AND link <> $2`, int64(at), outline.Batch.Link)
	return s.conn.SendBatch(ctx, statements).Close()
}

// replayUpTo seals a batch at each sync point below u, and at u.
func (s *session) replayUpTo(ctx context.Context, u fleet.Timestamp) error {
	for {
		batch, _, err := history.Settle(ctx, s.conn, s.term, s.head.U)
		if err != nil || batch.U >= u {
			return err
		}
		missed, err := s.missedPoints(ctx, batch.U)
		if err != nil || len(missed) == 0 {
			return err
		}
		if err := history.SaveMarkers(ctx, s.conn, missed); err != nil {
			return err
		}
		if i := slices.IndexFunc(missed, func(m fleet.Marker) bool { return m.U >= u }); i >= 0 {
			if missed = missed[:i+1]; missed[i].U > u {
				missed[i] = fleet.Marker{U: u}
			}
		}
		if err := s.replay(ctx, batch, missed); err != nil {
			return err
		}
	}
}
