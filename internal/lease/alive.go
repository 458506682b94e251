package lease

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// Behind a cut link, the standby knows of the primary only through etcd. A sound primary may renew nothing there, as when its leases
// have lapsed and it needs the standby's word to resume them. So an agent whose node has gone without renewals leaves a sign of life
// in etcd, for as long as its server answers. A sign gives no lease, and holds up no failover but the automatic one.

// ShowLife leaves those signs for env.Server until ctx ends, if that is a server of role's primary.
func ShowLife(ctx context.Context, env Env, role fleet.Role) error {
	if env.Server.Cluster != role.Primary || role.Phase == fleet.Revoked || !slices.Contains(role.Nodes, env.Server.Node) {
		return nil
	}
	return supervise.Every(ctx, role.Lease/RenewalsPerLease, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, role.Lease/2)
		defer cancel()
		overdue := time.Until(env.Memory.lapseBefore(role, database.State{}).leasesEnded) < role.Lease/3
		if overdue && serverAnswers(ctx, env) {
			_ = env.Store.NoteSignOfLife(ctx, role, env.Server.Node) // the next round tries again
		}
		return nil
	})
}

// serverAnswers is also true of a server that refuses the connection itself, as while it starts up.
func serverAnswers(ctx context.Context, env Env) bool {
	conn, err := database.Connect(ctx, env.Server, "sign of life")
	if err != nil {
		return database.ServerError(err).Code != ""
	}
	database.Close(conn)
	return true
}
