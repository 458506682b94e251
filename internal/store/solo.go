package store

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Solo says that the leader of a standby node applies without its replica. It is zero while the replica keeps up.
type Solo struct {
	Reign fleet.Epoch `json:"reign"`
	// From is the U of the last batch that the replica can be expected to have.
	From fleet.Timestamp `json:"from"`
}

func (s *Store) soloKey(cluster fleet.ClusterName, node fleet.NodeName) string {
	return s.prefix + "solos/" + string(cluster) + "/" + string(node)
}

// NoteSolo replaces a node's Solo. If the caller has never heard from the replica, one that began earlier still stands.
func (s *Store) NoteSolo(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName, solo Solo, unheard bool) error {
	return amend(ctx, s, s.soloKey(cluster, node), func(stored Solo) Solo {
		if unheard && stored.Reign == solo.Reign && stored.From < solo.From {
			return stored
		}
		return solo
	})
}

// Solo reads one node's.
func (s *Store) Solo(ctx context.Context, cluster fleet.ClusterName, node fleet.NodeName) (solo Solo, err error) {
	_, err = s.get(ctx, s.soloKey(cluster, node), &solo)
	return solo, err
}
