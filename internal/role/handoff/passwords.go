package handoff

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A node that is restored from the archive gets the secrets that it had at the sync point. The plan says what follows from that. It
// asks for no flag, since an operator can set a password again.

// noteEarlierSecrets is for ways to a sync point before the newest. A node that gets there by its tables has seen no statement since.
func (ws Ways) noteEarlierSecrets() {
	for i := range ws {
		ws[i].EarlierSecrets = ws[i].Source == FromArchive
	}
}

// findLackingKeys asks the agents of the nodes that are to be refilled. The other nodes open all the same, and such a node once it has the key.
func (p Planner) findLackingKeys(ctx context.Context, ways Ways, cluster config.Cluster) {
	var refilled config.Cluster
	for _, w := range ways {
		if len(w.keysNeeded) > 0 {
			refilled.Nodes = append(refilled.Nodes, cluster.Node(w.Node))
		}
	}
	statuses := p.askAgents(ctx, refilled)
	for i, w := range ways {
		for _, server := range refilled.Node(w.Node).Servers {
			status := statuses[server.Name]
			if status != nil && slices.ContainsFunc(w.keysNeeded, func(id string) bool { return !slices.Contains(status.NodeKeys, id) }) {
				ways[i].LacksKey = append(ways[i].LacksKey, server.Name)
			}
		}
	}
}

func (ws Ways) nodesWhere(is func(Way) bool) (nodes []fleet.NodeName) {
	for _, w := range ws {
		if is(w) {
			nodes = append(nodes, w.Node)
		}
	}
	return nodes
}

func (ws Ways) lackingPasswords() []fleet.NodeName {
	return ws.nodesWhere(func(w Way) bool { return w.LacksPasswords })
}

// DescribePasswords names the nodes whose passwords an operator must see to afterwards. It is empty if there are none.
func (ws Ways) DescribePasswords() string {
	var lines []string
	for _, w := range ws {
		for _, server := range w.LacksKey {
			lines = append(lines, fmt.Sprintf(`The agent of %s lacks a key to the secrets of %s, and cannot refill it. Run "tidemark certs", and copy %[1]s.pem to its machine.`,
				server, w.Node))
		}
	}
	if nodes := ws.nodesWhere(func(w Way) bool { return w.EarlierSecrets }); len(nodes) > 0 {
		lines = append(lines, fmt.Sprintf("On %s, passwords, options of foreign objects and custom settings go back to that sync point too. "+
			"A password that has been changed or revoked since may log in again, until you change it once more.", NameNodes(nodes)))
	}
	if nodes := ws.lackingPasswords(); len(nodes) > 0 {
		lines = append(lines, fmt.Sprintf("%s may open without the passwords of roles, user mappings and foreign servers: that part of the archive is "+
			"from before the upgrade and has none, so the server keeps those that it holds. When it ends, this command names the roles that have none.",
			NameNodes(nodes)))
	}
	return strings.Join(lines, "\n")
}
