package reign

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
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
// node or machine of the old primary can keep this one closed. Only if none of those answers are the others asked who follow the ledger.
func RequireUnrestored(ctx context.Context, env lease.Env, role fleet.Role) error {
	seen := coordinator.AskOverheard(ctx, env.Transport, env.Config.Cluster(role.Primary).Coordinators, nil)
	secondHand := len(seen) == 0
	if secondHand {
		var listeners []config.Server
		for _, node := range coordinator.Listeners(role) {
			listeners = append(listeners, env.Config.Cluster(role.Primary).Node(node).Servers...)
		}
		seen = coordinator.AskOverheard(ctx, env.Transport, env.Config.Cluster(role.Standby).Coordinators, listeners)
	}
	now, err := env.Store.Standing(ctx, role.Reign-1)
	if err != nil {
		return err
	}
	if err := (database.Pins{Role: role.Version()}).CheckRole(now.Role); err != nil { // the agent has outlived the restore
		return err
	}
	err = seen.Check(now.Role, now.Head.Marker)
	if err != nil && secondHand {
		err = problem.New(database.StaleEtcd, "%w", err).
			WithHint("%s If etcd is well, that claim is forged: start a coordinator of %s, whose word then counts instead.", database.RebuildHint, role.Primary)
	}
	return Explain(ctx, env, role.Epoch, store.Opened, err)
}
