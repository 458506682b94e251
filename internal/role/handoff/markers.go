package handoff

import (
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

// A node that is refilled from a second spool makes the sync points that the archive lacks again. It can make only those whose markers it
// finds. Without the operator's consent it waits for the others, so a failover that did not ask first would leave it closed.

// findUnreadMarkers reads the markers that each such node will need on its way to a sync point. It asks nothing of the other cluster.
func (s *scout) findUnreadMarkers(ctx context.Context, ways Ways, point fleet.Marker) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	for i, w := range ways {
		if w.Source != FromArchive || w.archived == 0 {
			continue
		}
		var sources []ledger.Source
		for _, holder := range w.seconds {
			sources = append(sources, second.MarkersAt(s.Transport, holder.Candidate))
		}
		for _, n := range s.nodes {
			if n.conn != nil {
				sources = append(sources, ledger.SourceFunc(func(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
					return history.Markers(ctx, n.conn, from, limit)
				}))
			}
		}
		if view, err := s.view(); err == nil {
			sources = append(sources, view)
		}
		cursor := ledger.NewCursor(s.Store, ledger.Any(sources...), w.archived+1)
		ways[i].unreadMarkers = cursor.ReadThrough(ctx, point, func(fleet.Marker) error { return nil })
	}
}

func (f Facts) findUnreadMarkers() *problem.Error {
	for _, w := range f.ways {
		if w.unreadMarkers != nil {
			why := fmt.Sprintf("%s must make the sync points after %d again, and needs their markers: %v.", w.Node, w.archived, w.unreadMarkers)
			return refusal("cannot fail over to %q yet: some published sync points could then never be restored", f.Promoted).WithDetail("%s %s", why, notBegun).
				WithHint("Start the servers, agents and coordinators of %s that are down, since any may have them. "+
					"If none does, pass --accept-unarchived. The new primary loses no rows by that.", f.Promoted)
		}
	}
	return nil
}
