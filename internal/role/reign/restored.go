package reign

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/lease"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
)

// RequireUnrestored must pass before a node opens a reign, unless its agent has watched etcd without a break since before the swap.
// It must always pass before a refill, which takes far longer than this.
//
// In a snapshot of etcd from just after the swap, the node has had no lease yet. If its disk is empty or old, then nothing on the node
// shows that it has taken writes since, and it would open at the base although later sync points hold its rows.
//
// The coordinators remember those. Only its own cluster's are asked, whose word the handoff's plan has taken too, so that no stolen
// node or machine of the old primary can keep this one closed. The other cluster's are asked only if none of those answers.
func RequireUnrestored(ctx context.Context, env lease.Env, role fleet.Role) error {
	seen := coordinator.AskOverheard(ctx, env.Transport, env.Config.Cluster(role.Primary).Coordinators, nil)
	if len(seen) == 0 {
		seen = coordinator.AskOverheard(ctx, env.Transport, env.Config.Cluster(role.Standby).Coordinators, nil)
	}
	now, err := env.Store.Standing(ctx, role.Reign-1)
	if err != nil {
		return err
	}
	return Explain(ctx, env, role.Epoch, store.Opened, seen.Check(now.Role, now.Head.Marker))
}
