package probe

import (
	"context"
	"sync"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// keptPoints is well above the number that can be published and not yet stored by any node.
const keptPoints = 128

// recentPoints remembers the last markers that etcd has shown to this process, or that this process has sent to it.
//
// When etcd dies, its last few may have reached those who follow the ledger, while the coordinator that published them never
// got its answer, and so told no node. A rebuild takes them from here.
type recentPoints struct {
	mu     sync.Mutex
	points []*wire.Marker
}

// KeepRecentPoints follows the ledger until ctx ends.
func (s *Service) KeepRecentPoints(ctx context.Context, from *store.Store) error {
	for markers := from.WatchMarkers(ctx); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case m := <-markers:
			s.recent.add(m)
		}
	}
}

// NoteProposal must be told of a marker before etcd is, so that nobody can learn of a sync point that this process does not know.
func (s *Service) NoteProposal(m fleet.Marker) { s.proposed.add(m) }

func (r *recentPoints) add(m fleet.Marker) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.points = append(r.points[max(0, len(r.points)-keptPoints+1):], wire.NewMarker(m))
}

// list may share its array with later calls, since points are only ever appended.
func (r *recentPoints) list() []*wire.Marker {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.points
}
