package promote

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/stale"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
)

// RequireUnrestored must pass before a node opens a reign, unless its agent has watched etcd without a break since before the swap.
// It must always pass before a refill, which takes far longer than this.
//
// In a snapshot of etcd from just after the swap, the node has had no lease yet. If its disk is empty or old, then nothing on the node
// shows that it has taken writes since, and it would open at the base although later sync points hold its rows.
// The coordinators remember those, and so do the agents of a few nodes. stale.Opening says whose word is enough.
func RequireUnrestored(ctx context.Context, env lease.Env, role fleet.Role) error {
	own := env.Config.Cluster(role.Primary)
	var listening []config.Server
	for _, node := range coordinator.Listeners(role) {
		listening = append(listening, own.Node(node).Servers...)
	}
	witnesses := coordinator.AskOverheard(ctx, env.Transport, own.Coordinators, listening)
	now, err := env.Store.Standing(ctx, role.Reign-1)
	if err != nil {
		return err
	}
	if err := (database.Pins{Role: role.Version()}).CheckRole(now.Role); err != nil { // the agent has outlived the restore
		return err
	}
	firstHand := slices.ContainsFunc(witnesses, func(w stale.Witness) bool { return w.Node == "" })
	judge := func() stale.Verdict {
		return stale.Judge(stale.Etcd{Role: now.Role, Head: now.Head.Marker}, stale.Opening(), witnesses...)
	}
	if judge().OneShort {
		for _, w := range coordinator.AskOverheard(ctx, env.Transport, env.Config.Cluster(role.Standby).Coordinators, nil) {
			w.Far = true
			witnesses = append(witnesses, w)
		}
		if now, err = env.Store.Standing(ctx, role.Reign-1); err != nil {
			return err
		}
	}
	verdict := judge()
	if !verdict.Stale {
		return nil
	}
	refusal := stale.Refuse(verdict.Fact())
	if !firstHand {
		refusal = refusal.WithHint("%s If etcd is well, that claim is forged: start a coordinator of %s, whose word then counts instead.", stale.RebuildHint, role.Primary)
	}
	return Explain(ctx, env, role.Epoch, store.Opened, refusal)
}
