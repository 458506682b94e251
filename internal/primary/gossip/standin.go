package gossip

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A server takes writes while its agent is down, since coordinators renew its lease. Nobody would then compare its clock, and every
// new clock would have to allow for the worst. So the coordinators of its region gossip in that agent's place.

const lookForSilentEvery = time.Second

// standIns are the services that one coordinator runs.
type standIns struct {
	config    *config.Config
	transport *transport.Transport
	time      *truetime.Clock
	members   []fleet.NodeName
	running   sync.Map // by the server's name
}

// StandIn is the part of a coordinator of this cluster, until ctx ends.
func StandIn(ctx context.Context, cfg *config.Config, cluster fleet.ClusterName, roles <-chan fleet.Role, t *transport.Transport, agreed *truetime.Clock) error {
	return supervise.Follow(ctx, roles, func(ctx context.Context, role fleet.Role) error {
		if role.Primary != cluster || role.Upgraded() {
			return nil
		}
		all := &standIns{config: cfg, transport: t, time: agreed, members: role.Nodes}
		var nodes sync.WaitGroup
		for _, node := range role.Nodes {
			nodes.Go(func() { all.watch(ctx, cluster, node) })
		}
		nodes.Wait()
		return nil
	})
}

// watch stands in for a node's agents whenever none of them steers.
func (all *standIns) watch(ctx context.Context, cluster fleet.ClusterName, name fleet.NodeName) {
	for supervise.Pause(ctx, lookForSilentEvery) == nil {
		cfg, err := all.config.Reload()
		if err != nil {
			cfg = all.config
		}
		node := cfg.Cluster(cluster).Node(name)
		if all.isSteered(ctx, node) {
			continue
		}
		absence, end := context.WithCancel(ctx)
		var servers sync.WaitGroup
		for _, server := range node.Servers {
			servers.Go(func() { all.run(absence, cfg, server) })
		}
		for supervise.Pause(ctx, lookForSilentEvery) == nil && !all.isSteered(ctx, node) {
		}
		end()
		servers.Wait()
	}
}

func (all *standIns) isSteered(ctx context.Context, node config.Node) bool {
	return slices.ContainsFunc(node.Servers, func(server config.Server) bool {
		reply, err := call(ctx, all.transport, server, &wire.ClockReading{})
		return err == nil && reply.Steering
	})
}

// run reports no failure. A server that is down has its own warning.
func (all *standIns) run(ctx context.Context, cfg *config.Config, server config.Server) {
	s := NewService(cfg, server.As(database.LeaseLogin), all.transport, all.time)
	s.beside = &all.running
	all.running.Store(server.Name, s)
	defer all.running.Delete(server.Name)
	for ctx.Err() == nil {
		if hasLease(ctx, s.server) {
			_ = s.Run(ctx, all.members)
		}
		_ = supervise.Pause(ctx, lookForSilentEvery)
	}
}

// hasLease tells the node's leader from its replicas, and from one that was deposed.
func hasLease(ctx context.Context, server config.Server) (leased bool) {
	conn, err := database.Connect(ctx, server, "gossip")
	if err != nil {
		return false
	}
	defer database.Close(conn)
	err = conn.QueryRow(ctx, `
		SELECT CASE WHEN pg_is_in_recovery() THEN false ELSE (tidemark.lease_facts() #>> '{state,lease_ms}')::bigint > 0 END`).Scan(&leased)
	return err == nil && leased
}
