package promote

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// diskSQL names an emptied disk. To be emptied again, the server has to restart or its database to be made anew.
const diskSQL = `SELECT concat(extract(epoch FROM pg_postmaster_start_time()), '/', oid) FROM pg_database WHERE datname = current_database()`

// RequireNeverLeased must pass before a server that has lost its disk is taken to its reign's base. If its node may have had a lease
// in this reign, and nobody knows, it asks in etcd for the consent that "tidemark unfence" gives.
func RequireNeverLeased(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role) error {
	refusal := lease.RequireUnheard(ctx, env, role)
	if problem.Has(refusal, lease.Unconfirmed) {
		var disk string
		if err := conn.QueryRow(ctx, diskSQL).Scan(&disk); err != nil {
			return err
		}
		if accepted, err := env.Store.AcceptsEmptied(ctx, role, env.Server.Node, disk); accepted || err != nil {
			return err
		}
		problem.From(refusal).Detail += store.EmptiedDiskIs + disk + "."
	}
	return Explain(ctx, env, role.Epoch, store.Opened, refusal)
}

// RequireNeverLeasedIfEmptied is that for an enrolled server which is about to open. If etcd is restored from amid a failover, an
// empty server is enrolled as a standby's, with no question asked, and the failover is then finished a second time.
func RequireNeverLeasedIfEmptied(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role) error {
	var emptied bool
	if err := conn.QueryRow(ctx, `SELECT emptied_in >= $1 FROM tidemark.pins`, int64(role.Reign)).Scan(&emptied); err != nil || !emptied {
		return err
	}
	return RequireNeverLeased(ctx, env, conn, role)
}
