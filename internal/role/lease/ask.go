package lease

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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

// hear adds what the agent of one server of the standby says of that server.
func (t *testimony) hear(role fleet.Role, node fleet.NodeName, server fleet.ServerName, db *wire.Database) {
	switch known := db.GetPins().Version(); {
	case known.Epoch == 0: // a server with a new disk knows nothing
	case db.GetPins().Outdates(role), db.GetWritable() && db.GetLeaseMs() > 0 && slices.Contains(role.Nodes, node):
		t.denied = server
	case known.Identity != role.Identity.ID: // it may still get leases from another etcd
	case !db.GetReplica():
		if t.confirmed == nil {
			t.confirmed = map[fleet.NodeName]bool{}
		}
		t.confirmed[node] = true
	}
}

// askStandby waits for all of the standby's agents, and not only for a majority: the one that answers last may be the only
// one that has opened a new epoch.
func askStandby(ctx context.Context, env Env, role fleet.Role) (said testimony) {
	ctx, cancel := context.WithTimeout(ctx, askPatience(role))
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, server := range env.Config.Cluster(role.Standby).Servers() {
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
			said.hear(role, server.Node, server.Name, status.GetDatabase())
		})
	}
	all.Wait()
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
		if err != nil || !db.GetWritable() || db.GetPins().Version() != role.Version() {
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
