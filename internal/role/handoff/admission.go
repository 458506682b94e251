package handoff

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// connectAdmissible connects to one of some servers of a node that is out of recovery, and that leads the node or would be
// admitted. What another holds is of no use to a failover, because its agent would never open it.
func (p Planner) connectAdmissible(ctx context.Context, role fleet.Role, node config.Node) (*pgx.Conn, error) {
	var refusal error
	for len(node.Servers) > 0 {
		connecting, cancel := context.WithTimeout(ctx, checkTimeout)
		conn, server, err := database.ConnectLeader(connecting, node, "failover")
		cancel()
		if err != nil && refusal != nil {
			return nil, refusal
		}
		if err != nil || len(p.Config.Cluster(server.Cluster).Node(server.Node).Servers) == 1 {
			return conn, err
		}
		asking, cancel := context.WithTimeout(ctx, 3*checkTimeout)
		refusal = lease.MayLead(asking, lease.Env{Config: p.Config, Server: server, Store: p.Store}, conn, role)
		cancel()
		if !notAdmitted(refusal) {
			return conn, nil // whatever else is wrong with it, the questions that follow will find
		}
		database.Close(conn)
		node.Servers = slices.DeleteFunc(slices.Clone(node.Servers), func(s config.Server) bool { return s.Name == server.Name })
	}
	return nil, refusal
}

func notAdmitted(err error) bool { return problem.Has(err, lease.Deposed) }
