package lease

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A leader that has been replaced may run on with a replica of its own, and log marks above its successor's commits. The record of the takeover
// keeps those out of sync points, but it can be lost with etcd, and a forced failover then applies all that the spools hold. So an agent ships
// a mark only if no successor can have committed below it. Any one of these shows that:
//
//   - The mark lies within the server's lease, which a successor waits out unless the twin has turned to it. So this holds only for the
//     twin, and not for a partner that stands in for it.
//   - Since the mark was logged, every other server of the node has said that it was never promoted.
//   - Since the mark was logged, etcd has named this life as the node's leader.

// Unrivalled finds that out for the streams of one duty.
type Unrivalled struct {
	env  Env
	role fleet.Role
	// turns paces the questions to other machines.
	turns <-chan time.Time
}

// NewUnrivalled is for the agent of env.Server.
func NewUnrivalled(env Env, role fleet.Role) Unrivalled {
	return Unrivalled{env, role, time.Tick(retryAfter)}
}

// Await returns once it is known of a mark which q's server has logged. It gives the time up to which it is known.
func (u Unrivalled) Await(ctx context.Context, q database.Querier, mark fleet.Timestamp, toStandIn bool) (fleet.Timestamp, error) {
	env := u.env
	if fresh, err := env.Config.Reload(); err == nil { // a replica may have been added
		env.Config = fresh
	}
	if len(WardsOfAgent(env.Config, env.Server)) == 0 {
		return fleet.TimestampAt(mark.Time().Add(u.role.Lease)), nil
	}
	for told := false; ; told = true {
		o, err := Observe(ctx, q, env.Server.Name)
		if err != nil {
			return 0, err
		}
		if o.LeaseLeft > 0 && !toStandIn {
			return max(mark, fleet.TimestampAt(o.Clock.Time().Add(o.LeaseLeft))), nil
		}
		select {
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		case <-u.turns:
		}
		if isUnrivalled(ctx, env, o) {
			return max(mark, o.Clock), nil
		}
		if !told && ctx.Err() == nil {
			env.Log.Warn("holding back the log: neither etcd nor the server's replicas say that it still leads its node")
		}
	}
}

// isUnrivalled asks etcd and the node's other servers at once, and takes the first yes.
func isUnrivalled(ctx context.Context, env Env, o Observation) bool {
	ctx, cancel := context.WithTimeout(ctx, otherTimeout)
	defer cancel()
	answers := make(chan bool, 2)
	go func() {
		leader, err := env.Store.Leader(ctx, env.Server.Cluster, env.Server.Node)
		answers <- err == nil && leader.Is(o.Leader)
	}()
	go func() {
		answers <- !slices.ContainsFunc(askEachOther(ctx, env, askReplayed), func(r replayed) bool { return r.timeline == 0 || r.timeline > o.Leader.Timeline })
	}()
	first := <-answers
	return first || <-answers
}
