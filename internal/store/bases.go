package store

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// BaseNote is what a node of the standby has said about the base snapshot that its history needs. A failover goes by it if the node's
// server is silent. It is zero if the node has said nothing, as after a rebuild of etcd.
type BaseNote struct {
	Reign fleet.Epoch `json:"reign"`
	// Needed says that the node's sync points from this U on need a base snapshot at or above it. It is 0 if they need none.
	Needed fleet.Timestamp `json:"needed"`
	// Stored is the U of a base snapshot that the node has stored.
	Stored fleet.Timestamp `json:"stored"`
}

// merge only moves forward, so a writer that is late cannot hide a newer copy, or bring back an older one.
func (n BaseNote) merge(news BaseNote) BaseNote {
	switch {
	case news.Reign < n.Reign:
		return n
	case news.Reign > n.Reign:
		return news
	}
	return BaseNote{Reign: n.Reign, Needed: max(n.Needed, news.Needed), Stored: max(n.Stored, news.Stored)}
}

func (s *Store) baseNoteKey(cluster fleet.ClusterName, node fleet.NodeName) string {
	return s.prefix + "bases/" + string(cluster) + "/" + string(node)
}

// NoteBase adds to a node's BaseNote. It writes only if that changes.
func (s *Store) NoteBase(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName, news BaseNote) error {
	return amend(ctx, s, s.baseNoteKey(cluster, node), func(stored BaseNote) BaseNote { return stored.merge(news) })
}

// BaseNote reads one node's.
func (s *Store) BaseNote(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName) (note BaseNote, err error) {
	_, err = s.get(ctx, s.baseNoteKey(cluster, node), &note)
	return note, err
}
