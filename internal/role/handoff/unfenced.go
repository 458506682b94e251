package handoff

import (
	"cmp"
	"context"
	"sync"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A failover stops the old primary by letting its leases run out. That does nothing to a server which needs none: one that has been
// released, or has lost its enrolment or the library. So the primary's servers are asked. One that does not answer holds nothing up
// beyond checkTimeout, which passes while the leases are watched.
//
// Each gets all of that time, even if the coordinators have long tried in vain. This machine may have another way to it, and a slow one.

// askForFences begins to ask the primary's servers. The channel then gives the refusal of a failover, or nil.
func (p Planner) askForFences(ctx context.Context, role fleet.Role) <-chan error {
	var servers []config.Server
	for _, node := range role.Nodes {
		servers = append(servers, p.Config.Cluster(role.Primary).Node(node).Servers...)
	}
	verdict := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		refusals := make([]error, len(servers))
		var asking sync.WaitGroup
		for i, server := range servers {
			asking.Go(func() { refusals[i] = p.requireFence(ctx, server) })
		}
		asking.Wait()
		verdict <- cmp.Or(refusals...)
	}()
	return verdict
}

// requireFence fails only for a server that answers, and says that it has no fence. A failover exists to get past servers that are
// lost or hang, so it cannot wait for one that does not say (N73e).
func (p Planner) requireFence(ctx context.Context, server config.Server) error {
	conn, err := database.Connect(ctx, server, "failover")
	if err != nil {
		return nil
	}
	defer database.Close(conn)
	why, _ := database.Unfenced(ctx, conn, p.Config.ExcludeSchemas)
	if why == "" {
		return nil
	}
	return database.RefuseUnfenced("fail over", server, why)
}

// requireFences waits for the answers, if the plan would depose the primary. A handoff that has begun cannot be called off.
func (plan Plan) requireFences() error {
	if plan.fences == nil || plan.Begun || plan.Needless || plan.Course == fleet.Again {
		return nil
	}
	return <-plan.fences
}
