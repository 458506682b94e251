package lease

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

// sight says that a renewal had been made by a time on this process's raw clock. So its lease has ended one lease later. That stays
// true however late the news came, and whatever the process has missed since: a later renewal is another one.
type sight struct {
	store.LastRenewal
	at time.Time
}

// TimeRenewals notes when the lease of env.Server's node is renewed, until ctx ends. If the server is then promoted, it waits only for
// what is left of that lease.
func TimeRenewals(ctx context.Context, env Env, role fleet.Role) error {
	if role.Primary != env.Server.Cluster || len(WardsOfAgent(env.Config, env.Server)) == 0 {
		return nil
	}
	for renewals := env.Store.WatchRenewal(ctx, role, env.Server.Node); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case last := <-renewals:
			if seen := env.Memory.ownNode.Load(); seen == nil || seen.LastRenewal != last.LastRenewal {
				env.Memory.ownNode.Store(&sight{last.LastRenewal, steadyNow()})
			}
		}
	}
}

// endOfRivalsLease gives the time by which the last lease of a node has ended. The verdict is one that shows the observed server as
// the leader, so the renewal that it names was the rival's last. seen may be nil. model/succession.pml checks this rule.
func endOfRivalsLease(now time.Time, o Observation, v store.Verdict, lease time.Duration, seen *sight) time.Time {
	switch {
	case o.HandedBackBy != "" && o.HandedBackBy == v.Leased.Incarnation:
		return now
	case seen != nil && seen.Revision != 0 && seen.LastRenewal == v.Last:
		return seen.at.Add(Outlast(lease))
	}
	return now.Add(Outlast(lease))
}
