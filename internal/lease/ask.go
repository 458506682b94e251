package lease

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// askTimeout leaves time for a TLS handshake across an ocean.
const askTimeout = 1500 * time.Millisecond

// askPatience is how long a question may take. A round has one lease for all of its questions.
func askPatience(role fleet.Role) time.Duration { return min(askTimeout, role.Lease/3) }

// testimony sums up what the standby's agents said of a role record.
type testimony struct {
	confirmed map[fleet.NodeName]bool // by the leaders of these nodes, which follow the same etcd and know no later one
	denied    fleet.ServerName        // by this server, which does, or takes writes
}

// hear adds what the agents of one node of the standby say of their servers. A server that is silent has no entry.
//
// A leader that was replaced is out of recovery too, and knows nothing of what its successor has done. A restored etcd may still name
// it. So a leader speaks for servers that are silent only while it has its synchronous replica, which no successor can then have had.
func (t *testimony) hear(role fleet.Role, node config.Node, answers map[fleet.ServerName]*wire.Database) {
	allAnswer := !slices.ContainsFunc(node.Servers, func(s config.Server) bool { return answers[s.Name] == nil || answers[s.Name].Failure != nil })
	for _, server := range node.Servers {
		db := answers[server.Name]
		switch known := db.GetPins().Version(); {
		case known.Epoch == 0: // it is silent, or has a new disk and knows nothing
		case db.Pins.Outdates(role), holdsLease(db) && slices.Contains(role.Nodes, node.Name):
			t.denied = server.Name
		case known.Identity != role.Identity.ID: // it may still get leases from another etcd
		case !db.Replica && (allAnswer || !db.LacksReplica):
			if t.confirmed == nil {
				t.confirmed = map[fleet.NodeName]bool{}
			}
			t.confirmed[node.Name] = true
		}
	}
}

// holdsLease is false for a server that takes writes only because it has never had a lease, and so is not fenced yet.
func holdsLease(db *wire.Database) bool { return db.GetWritable() && db.GetLeaseMs() > 0 }

// askStandby waits for all of the standby's agents, and not only for a majority: the one that answers last may be the only
// one that has opened a new epoch.
func askStandby(ctx context.Context, env Env, role fleet.Role) (said testimony) {
	ctx, cancel := context.WithTimeout(ctx, askPatience(role))
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	standby := env.Config.Cluster(role.Standby)
	answers := map[fleet.ServerName]*wire.Database{}
	for _, server := range standby.Servers() {
		all.Go(func() {
			conn, err := env.Transport.Shared(server.Address)
			if err != nil {
				return
			}
			status, err := wire.NewStatusClient(conn).Describe(ctx, &wire.StatusRequest{})
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			answers[server.Name] = status.GetDatabase()
		})
	}
	all.Wait()
	for _, node := range standby.Nodes {
		said.hear(role, node, answers)
	}
	return said
}

// anotherNodeWrites reports whether another node of the primary takes writes under this role record. Its lease needed a proof
// too, and no handoff has ended since. This serves a process that has seen no lease itself, such as the agent of a new node.
func anotherNodeWrites(ctx context.Context, env Env, role fleet.Role) bool {
	ctx, cancel := context.WithTimeout(ctx, askPatience(role))
	defer cancel()
	var writes atomic.Bool
	var all sync.WaitGroup
	for _, server := range env.Config.Cluster(role.Primary).Servers() {
		// A switchover does not wait for a node that is no member.
		if server.Node == env.Server.Node || !slices.Contains(role.Nodes, server.Node) {
			continue
		}
		all.Go(func() {
			conn, err := env.Transport.Shared(server.Address)
			if err != nil {
				return
			}
			if writesNow(ctx, wire.NewStatusClient(conn), role) {
				writes.Store(true)
				cancel()
			}
		})
	}
	all.Wait()
	return writes.Load()
}

// writesNow needs two looks at a server. An agent shares its last look among all who ask, and one that was paused may give a look from
// before a handoff. A look with another clock was begun after the first answer.
func writesNow(ctx context.Context, agent wire.StatusClient, role fleet.Role) bool {
	for first := int64(0); ; {
		status, err := agent.Describe(ctx, &wire.StatusRequest{})
		db := status.GetDatabase()
		if err != nil || !holdsLease(db) || db.GetLeaseInDoubt() || db.GetPins().Version() != role.Version() {
			return false
		}
		first = cmp.Or(first, db.Clock)
		if db.Clock != first {
			return true
		}
		if supervise.Pause(ctx, retryAfter) != nil {
			return false
		}
	}
}
