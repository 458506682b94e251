package lease

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// An aborted switchover gives the same primary a new epoch, while nodes that had not drained still hold leases in the old one. If
// each node changed over at its next renewal, one would accept the old epoch after another had opened the new. So no server gets
// its first lease in such an epoch until every node refuses the old one, or the old leases have run out.

// reopened reports whether an epoch began with an abort. A swap or a rebuild has fenced the epoch before it in its own way.
func reopened(role fleet.Role) bool {
	return role.Epoch != role.Reign && role.Epoch != role.Identity.Since
}

// sighting says when a keeper first acted on an epoch. By then etcd allowed no more leases in earlier ones.
type sighting struct {
	epoch fleet.Epoch
	at    time.Time
}

// awaitOldEpoch does this server's part in ending the epoch before a reopened one, and fails with Withheld until it has ended everywhere.
func (k *keeper) awaitOldEpoch(ctx context.Context, o Observation) error {
	// An operator steps in only after all leases have lapsed, and has one round in which to do it.
	if !reopened(k.role) || o.Epoch >= k.role.Epoch || k.env.ByOperator {
		return nil
	}
	if k.sighted.epoch != k.role.Epoch {
		k.sighted = sighting{k.role.Epoch, steadyNow()}
	}
	if steadyNow().Sub(k.sighted.at) >= Outlast(k.role.Lease) {
		return nil
	}
	old := k.role.Epoch - 1
	if _, err := k.conn.Exec(ctx, `SELECT tidemark.lease_end($1)`, int64(old)); err != nil {
		return err
	}
	unfenced, err := k.env.Store.ReportFenced(ctx, k.role, k.node, o.Leader)
	if err != nil || len(unfenced) == 0 {
		return err
	}
	return problem.New(Withheld, "no lease for server %q in epoch %d: node %q may still take writes in epoch %d", o.Leader.Server, k.role.Epoch, unfenced[0], old)
}
