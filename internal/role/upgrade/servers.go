package upgrade

import (
	"context"
	"slices"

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
