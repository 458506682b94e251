package handoff

import (
	"context"
	"fmt"
	"sync"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/initcopy"
)

// The archive has no passwords, so a node that is filled from it has only those that its server held before. The plan says which
// nodes may lack some. It asks for no flag: an operator can set a password again, and a primary that is lost cannot supply it.

// findLackingSecrets sets LacksPasswords in the ways to a sync point. A node that is to be refilled and fails to answer counts as
// lacking them.
func (s *scout) findLackingSecrets(ctx context.Context, ways Ways, point fleet.Marker) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for i, n := range s.nodes {
		w := &ways[i]
		w.LacksPasswords = w.Source == FromArchive
		if n.conn == nil || w.silent {
			continue
		}
		asking.Go(func() {
			if w.Source == FromArchive {
				current, err := initcopy.HasCurrentSecrets(ctx, n.conn, point.U)
				w.LacksPasswords = err != nil || !current
			}
			// An earlier refill, or the salvage after a lost disk, may have left it without them.
			if roles, _ := initcopy.Passwordless(ctx, n.conn); len(roles) > 0 {
				w.LacksPasswords = true
			}
		})
	}
	asking.Wait()
}

func (ws Ways) lackingPasswords() (nodes []fleet.NodeName) {
	for _, w := range ws {
		if w.LacksPasswords {
			nodes = append(nodes, w.Node)
		}
	}
	return nodes
}

// DescribePasswords names the nodes that may open without their passwords, and says what to do. It is empty if there are none.
func (ws Ways) DescribePasswords() string {
	nodes := ws.lackingPasswords()
	if len(nodes) == 0 {
		return ""
	}
	return fmt.Sprintf("%s may open without the passwords of roles, user mappings and foreign servers: the archive has none, and the server "+
		"is not known to hold the current ones. Until you set them again, a role there may have no password, or an earlier one that still logs in. "+
		"When it ends, this command names only the roles that have none. The old primary keeps its own through a rejoin.", NameNodes(nodes))
}
