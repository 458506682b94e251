package upgrade

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// servers lists those of both clusters whose nodes are members, or else the others.
func (u *Upgrade) servers(role fleet.Role, members bool) []config.Server {
	return slices.DeleteFunc(slices.Concat(u.Config.Clusters[0].Servers(), u.Config.Clusters[1].Servers()),
		func(s config.Server) bool { return slices.Contains(role.Nodes, s.Node) != members })
}

func unlisted(cfg *config.Config, node fleet.NodeName) error {
	return problem.New(problem.BadConfig, "cannot find node %q in %s", node, cfg.Path).WithHint("Use the deployment's current file.")
}

// requireOurs fails if a server of either format is enrolled as another node than the configuration takes it for.
func requireOurs(ctx context.Context, q database.Querier, cfg *config.Config, server config.Server) error {
	var is string
	err := q.QueryRow(ctx, `SELECT coalesce((SELECT concat_ws('/', deployment, cluster, name) FROM tidemark.node), '')`).Scan(&is)
	if is == "" && (err == nil || database.ServerError(err).Code == "42P01") {
		return nil
	} else if err != nil {
		return err
	}
	return database.RequireIdentity(is, cfg.Deployment, server)
}

// connectLeader takes the server that etcd has admitted. A deposed one may still be running.
func (u *Upgrade) connectLeader(ctx context.Context, cluster fleet.ClusterName, name fleet.NodeName) (*pgx.Conn, error) {
	node := u.Config.Cluster(cluster).Node(name)
	if node.Name == "" {
		return nil, unlisted(u.Config, name)
	}
	leader, err := u.Store.Leader(ctx, cluster, name)
	if err != nil {
		return nil, err
	}
	if admitted, err := u.Config.Server(leader.Server); err == nil {
		node.Servers = []config.Server{admitted}
	}
	conn, _, err := database.ConnectLeader(ctx, node, "upgrade")
	return conn, err
}
