package partner

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/transport"
)

// Keepers lists the processes that may keep a node's second spool, the first choice first. They are all in its own region, since that
// spool is for the day when the other is lost.
func Keepers(cfg *config.Config, role fleet.Role, cluster fleet.ClusterName, node fleet.NodeName) []Candidate {
	return nearby(cfg, role, config.Server{Cluster: cluster, Node: node}, anywhere)
}

// IsFromKeeper reports whether a call was made by one of those.
func IsFromKeeper(ctx context.Context, cfg *config.Config, role fleet.Role, cluster fleet.ClusterName, node fleet.NodeName) bool {
	if fresh, err := cfg.Reload(); err == nil {
		cfg = fresh // the caller's node may have just been added
	}
	return slices.ContainsFunc(Keepers(cfg, role, cluster, node), func(c Candidate) bool { return transport.IsFrom(ctx, fleet.ServerName(c.Name)) })
}
