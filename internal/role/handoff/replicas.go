package handoff

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// LackingReplicas has a sentence for each of some nodes whose leader commits nothing, because no synchronous replica confirms. Such a
// node cannot record why it waits, so a command that gives up on it asks the agents. That works after ctx has ended.
func (p Planner) LackingReplicas(ctx context.Context, name fleet.ClusterName, nodes []fleet.NodeName) (sentences string) {
	cluster := p.Config.Cluster(name)
	statuses := p.askAgents(context.WithoutCancel(ctx), cluster)
	for _, leader := range cluster.Servers() {
		if !slices.Contains(nodes, leader.Node) || !statuses[leader.Name].GetDatabase().GetLacksReplica() {
			continue
		}
		var replicas []string
		for _, server := range cluster.Node(leader.Node).Servers {
			if server.Name != leader.Name {
				replicas = append(replicas, string(server.Name))
			}
		}
		sentences += fmt.Sprintf("%s commits nothing until it has a synchronous replica", leader.Name)
		if len(replicas) > 0 {
			sentences += ": start or resume " + strings.Join(replicas, " or ")
		}
		sentences += ". "
	}
	return sentences
}
