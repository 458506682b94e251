package session

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// keepsHandChanges reports whether the archive may need a dump after a change by hand. From format 4 on, history has such changes.
func (s *session) keepsHandChanges() bool { return !s.role.Upgraded() && !s.skipsDumps }

// keepHandChanges comes between the batch at u and the next. If the dump fails, sync points wait for it, but a failover does not.
func (s *session) keepHandChanges(ctx context.Context, u fleet.Timestamp) error {
	if !s.keepsHandChanges() {
		return nil
	}
	err := s.Archive.KeepHandChanges(ctx, s.conn, s.term, u)
	if s.skipsDumps = err != nil && s.role.CatchingUp && ctx.Err() == nil; s.skipsDumps {
		s.Log.Warn("the failover goes on without a dump of the schema, so its last sync points may not restore", "error", err)
		return nil
	}
	return err
}
