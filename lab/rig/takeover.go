package rig

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// When a node's servers are on several machines, no folder sees all of a leader move. The replica's machine promotes it,
// and every other folder finds that out from the servers.

// askPatience keeps a machine that is gone from holding up the question of who leads.
const askPatience = 2 * time.Second

// Promote makes the only replica of a node its leader, wherever the old leader is. That one follows once its machine
// is mended or made anew. Until then the node commits nothing.
func (l *Lab) Promote(ctx context.Context, name string) error {
	replica, _ := l.Topology.Find(topology.Server, name)
	if !l.runs(replica) || len(l.Topology.Members(replica.Place())) != 2 || l.leads(replica) {
		return problem.New(problem.Refused, "cannot promote %q: it is not the only replica of a node, on this host", name).
			WithHint("Name a server like east-n0-b, on the machine that runs it.")
	}
	err := l.locked(ctx, replica.Place(), func() error {
		_, err := l.promoteBest(ctx, []topology.Process{replica})
		return err
	})
	return errors.Join(err, l.describe(ctx))
}

// FindLeaders brings this folder's idea of these nodes' leaders up to date, or of every node's if none is named.
func (l *Lab) FindLeaders(ctx context.Context, nodes ...string) error {
	firsts := l.Topology.Where(func(p topology.Process) bool {
		return p.Kind == topology.Server && l.Topology.Members(p.Place())[0].Name == p.Name && (nodes == nil || slices.Contains(nodes, p.Place()))
	})
	return inParallel(ctx, firsts, l.findLeader)
}

// findLeader notes who leads this server's node. If none does, nothing changes.
func (l *Lab) findLeader(ctx context.Context, server topology.Process) error {
	leader, found := l.askWhoLeads(ctx, server.Place())
	if !found || l.leads(leader) {
		return nil
	}
	return l.locked(context.WithoutCancel(ctx), server.Place(), func() error { return l.setLeader(leader) })
}

// askWhoLeads gives the server of a node that writes on the highest timeline.
func (l *Lab) askWhoLeads(ctx context.Context, node string) (leader topology.Process, found bool) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	members := l.Topology.Members(node)
	segments := make([]string, len(members)) // a segment's name starts with its timeline, and a replica refuses to give one
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() {
			_ = l.connected(ctx, member, func(conn *pgx.Conn) error {
				return conn.QueryRow(ctx, "SELECT pg_walfile_name(pg_current_wal_lsn())").Scan(&segments[i])
			})
		})
	}
	asking.Wait()
	best := 0
	for i := range members {
		if segments[i] > segments[best] {
			best = i
		}
	}
	return members[best], segments[best] != ""
}

// reboot is what a machine needs after it went down, before its processes start. A leader that was replaced meanwhile
// is rewound.
func (l *Lab) reboot(ctx context.Context) error {
	if err := l.supervise(l.tethered); err != nil {
		return err
	}
	err := inParallel(ctx, l.local(topology.Server), func(ctx context.Context, server topology.Process) error {
		led := l.leads(server)
		if err := l.findLeader(ctx, server); err != nil || !led || l.leads(server) {
			return err
		}
		return l.rewind(ctx, server)
	})
	if err != nil || l.setup.Mode != Replicated {
		return err
	}
	return l.startKeeper(ctx)
}
