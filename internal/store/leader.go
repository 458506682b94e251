package store

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Leader names the server that has been admitted as a node's leader. It is zero until one has been.
type Leader struct {
	Server fleet.ServerName `json:"server"`

	Term int64 `json:"-"` // the key's revision
}

func (s *Store) leaderKey(cluster fleet.ClusterName, node fleet.NodeName) string {
	return s.prefix + "leaders/" + string(cluster) + "/" + string(node)
}

// Leader reads a node's leader.
func (s *Store) Leader(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName) (l Leader, err error) {
	l.Term, err = s.get(ctx, s.leaderKey(cluster, node), &l)
	return l, err
}

// WatchLeader yields a node's leader as it changes.
func (s *Store) WatchLeader(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName) <-chan Leader {
	return watch(ctx, s, s.leaderKey(cluster, node), func(l *Leader, revision int64) { l.Term = revision })
}
