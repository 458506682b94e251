package promote

import (
	"context"
	"sync"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
)

// RequireUnrestored must pass before a node opens a reign, unless its agent has watched etcd without a break since before the swap.
// It must always pass before a refill, which takes far longer than this.
//
// In a snapshot of etcd from just after the swap, the node has had no lease yet. If its disk is empty or old, then nothing on the node
// shows that it has taken writes since, and it would open at the base although later sync points hold its rows.
//
// The coordinators remember those, and so do the agents of a few nodes. The word of its own cluster's coordinators is enough, since the
// handoff's plan has taken it too. But they may have been away, or have old disks. So a node's word counts once another node or the old
// primary's coordinators confirm it. Neither a stolen node nor the whole old primary can then keep this node closed. Only if none of its
// own coordinators answers does any one word count.
func RequireUnrestored(ctx context.Context, env lease.Env, role fleet.Role) error {
	own, listeners := env.Config.Cluster(role.Primary), coordinator.Listeners(role)
	nodes := make([]coordinator.Overheard, len(listeners))
	var asking sync.WaitGroup
	for i, node := range listeners {
		asking.Go(func() { nodes[i] = coordinator.AskOverheard(ctx, env.Transport, nil, own.Node(node).Servers) })
	}
	firstHand := coordinator.AskOverheard(ctx, env.Transport, own.Coordinators, nil)
	asking.Wait()
	now, err := env.Store.Standing(ctx, role.Reign-1)
	if err != nil {
		return err
	}
	if err := (database.Pins{Role: role.Version()}).CheckRole(now.Role); err != nil { // the agent has outlived the restore
		return err
	}
	if err := firstHand.Check(now.Role, now.Head.Marker); err != nil {
		return Explain(ctx, env, role.Epoch, store.Opened, err)
	}

	needed := 2
	if len(firstHand) == 0 {
		needed = 1
	}
	claims := claimsAgainst(now, nodes...)
	if len(claims) == needed-1 {
		far := coordinator.AskOverheard(ctx, env.Transport, env.Config.Cluster(role.Standby).Coordinators, nil)
		if now, err = env.Store.Standing(ctx, role.Reign-1); err != nil {
			return err
		}
		claims = append(claims, claimsAgainst(now, far)...)
	}
	if len(claims) < needed {
		return nil
	}
	err = claims[0]
	if len(firstHand) == 0 {
		err = problem.New(database.StaleEtcd, "%w", err).
			WithHint("%s If etcd is well, that claim is forged: start a coordinator of %s, whose word then counts instead.", database.RebuildHint, role.Primary)
	}
	return Explain(ctx, env, role.Epoch, store.Opened, err)
}

// claimsAgainst has an error for each witness that has seen a sync point which etcd lacks. etcd must have been read after they were asked.
func claimsAgainst(etcd store.Standing, witnesses ...coordinator.Overheard) (claims []error) {
	for _, seen := range witnesses {
		if err := seen.Check(etcd.Role, etcd.Head.Marker); err != nil {
			claims = append(claims, err)
		}
	}
	return claims
}
