package lease

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
)

// Wards are the servers that an agent backs up: those of the next node, in a ring. With the cluster's coordinators,
// which back up every server, each has a few watchers however large the cluster is.
func Wards(cfg *config.Config, self config.Server) []config.Server {
	return slices.DeleteFunc(slices.Clone(cfg.Cluster(self.Cluster).NodeAfter(self.Node).Servers), func(s config.Server) bool { return s.Name == self.Name })
}

// BackUp renews the lease of any ward whose own agent has missed a renewal, until ctx ends. While the agents are well it
// asks nothing of etcd. env.Server is the agent's own server, or zero for a coordinator.
func BackUp(ctx context.Context, env Env, wards []config.Server) error {
	own := env.Server.Node
	tenures := make([]Tenure, len(wards))
	defer func() {
		for i := range tenures {
			tenures[i].End()
		}
	}()
	var handoffs handoffFollower
	defer handoffs.end()
	for roles := env.Store.WatchRole(ctx); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case role := <-roles:
			handoffs.follow(ctx, env, role)
			for i, ward := range wards {
				if tenures[i].Follow(role); ward.Cluster == role.Primary {
					env.Server = ward.As(database.LeaseLogin)
					tenures[i].start(ctx, env, role, func(k *keeper, ctx context.Context) {
						k.neighbour = own != "" && own != ward.Node
						k.standBy(ctx)
					})
				}
			}
		}
	}
}

func (k *keeper) standBy(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(k.role.Lease / RenewalsPerLease):
		}
		if k.runningLow(ctx) {
			k.renew(ctx)
		}
	}
}

func (k *keeper) runningLow(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, k.role.Lease)
	defer cancel()
	if k.connect(ctx) != nil {
		return false
	}
	var replica bool
	if err := k.conn.QueryRow(ctx, `SELECT pg_is_in_recovery()`).Scan(&replica); err != nil || replica {
		return false
	}
	asked := time.Now()
	o, err := Observe(ctx, k.conn, k.env.Server.Name)
	k.env.Memory.sawLease(k.role, asked, o.State)
	return err == nil && o.LeaseLeft < k.role.Lease*2/3
}
