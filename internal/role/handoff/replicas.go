package handoff

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// LackingReplicas has a sentence for each of some nodes whose leader commits nothing, because no synchronous replica confirms. Such a
// node cannot record why it waits, so a command that gives up on it asks the agents. That works after ctx has ended.
func (p Planner) LackingReplicas(ctx context.Context, name fleet.ClusterName, nodes []fleet.NodeName) (sentences string) {
	cluster := p.Config.Cluster(name)
	return describeLoneLeaders(cluster, nodes, p.askAgents(context.WithoutCancel(ctx), cluster))
}

// loneLeaders is LackingReplicas for the nodes that a plan would open.
func (p Planner) loneLeaders(ctx context.Context, plan Plan) string {
	cluster := p.Config.Cluster(plan.promoted())
	if plan.statuses == nil {
		plan.statuses = p.askAgents(ctx, cluster)
	}
	return describeLoneLeaders(cluster, plan.Role.Nodes, plan.statuses)
}

func describeLoneLeaders(cluster config.Cluster, nodes []fleet.NodeName, statuses map[fleet.ServerName]*wire.ProcessStatus) (sentences string) {
	commits := func(server config.Server) bool {
		db := statuses[server.Name].GetDatabase()
		return db != nil && db.Failure == nil && !db.Replica && !db.LacksReplica
	}
	for _, node := range nodes {
		servers := cluster.Node(node).Servers
		leader := slices.IndexFunc(servers, func(server config.Server) bool { return statuses[server.Name].GetDatabase().GetLacksReplica() })
		if leader < 0 || slices.ContainsFunc(servers, commits) { // a deposed leader may still be up beside the present one
			continue
		}
		var replicas []string
		for _, server := range slices.Concat(servers[:leader], servers[leader+1:]) {
			replicas = append(replicas, string(server.Name))
		}
		sentences += fmt.Sprintf("%s commits nothing until it has a synchronous replica", servers[leader].Name)
		if len(replicas) > 0 {
			sentences += ": start or resume " + strings.Join(replicas, " or ")
		}
		sentences += ". "
	}
	return sentences
}
