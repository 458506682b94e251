package handoff

import (
	"fmt"
	"strings"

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
	lines := ws.describeLackingKeys()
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
