package enrol

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// parallelServers is high because the work is the servers', and each table takes a round trip.
const parallelServers = 256

// Deployment enrols every configured node that is not a member yet, and then records it in etcd, which sets its agents
// to work. primary names the primary of a new deployment; if it is empty, that is the first cluster.
func Deployment(ctx context.Context, cfg *config.Config, s *store.Store, primary fleet.ClusterName) (role fleet.Role, added []fleet.NodeName, err error) {
	if role, added, err = Plan(ctx, cfg, s, primary); err != nil || len(added) == 0 {
		return role, nil, err
	}
	// The standby goes first: it is refused if it holds data, which is what naming the wrong primary comes to.
	for _, cluster := range []fleet.ClusterName{role.Standby, role.Primary} {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(parallelServers)
		for _, node := range added {
			group.Go(func() error {
				conn, server, err := database.ConnectLeader(ctx, cfg.Cluster(cluster).Node(node), "init")
				if err != nil {
					return err
				}
				defer database.Close(conn)
				if err := database.CheckReserve(ctx, conn, cfg.Agent, server); err != nil {
					return err
				}
				return Server(ctx, conn, cfg, server, role)
			})
		}
		if err := group.Wait(); err != nil {
			return role, nil, err
		}
	}
	stored, err := s.SwapRole(ctx, role)
	if err == nil && (stored.Primary != role.Primary || !slices.Equal(stored.Nodes, role.Nodes)) {
		err = problem.New(problem.Superseded, "could not record the nodes: the role record changed meanwhile").WithHint(`Run "tidemark init" again.`)
	}
	return stored, added, err
}

// Plan gives the role record that Deployment would store, and the nodes that it would add.
func Plan(ctx context.Context, cfg *config.Config, s *store.Store, primary fleet.ClusterName) (role fleet.Role, added []fleet.NodeName, err error) {
	if role, err = s.Role(ctx); problem.Has(err, store.NotInitialised) {
		role, err = firstRole(cfg, cmp.Or(primary, cfg.Clusters[0].Name))
	}
	if err != nil {
		return role, nil, err
	}
	if role.Revision != 0 && len(role.Nodes) == 0 {
		return role, nil, problem.New(problem.Refused, "cannot add nodes: the deployment is half removed").WithHint(`Run "tidemark remove" again.`)
	}
	for _, node := range cfg.Cluster(role.Primary).Nodes {
		if !slices.Contains(role.Nodes, node.Name) && !slices.Contains(role.Retired, node.Name) {
			added = append(added, node.Name)
		}
	}
	if len(added) > 0 && role.Phase != fleet.Open {
		return role, nil, problem.New(problem.Refused, "cannot add nodes during a handoff").WithHint("Try again when it has ended.")
	}
	return role.Add(added...), added, nil
}

func firstRole(cfg *config.Config, primary fleet.ClusterName) (fleet.Role, error) {
	i := slices.IndexFunc(cfg.Clusters, func(c config.Cluster) bool { return c.Name == primary })
	if i < 0 {
		return fleet.Role{}, problem.New(problem.BadConfig, "cannot find cluster %q in %s", primary, cfg.Path).
			WithHint("Give --primary the name of the cluster that holds the data.")
	}
	return fleet.Role{
		Epoch: 1, Reign: 1, Phase: fleet.Open, Primary: primary, Standby: cfg.Clusters[1-i].Name,
		Grid: fleet.Grid(cfg.Interval), Lease: cfg.Lease,
	}, nil
}
