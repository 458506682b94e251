package handoff

import (
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// requireCurrent refuses an etcd that knows less than a server of the standby does. One node may be the only one that has
// heard of a handoff, or its machine may be stolen. The records cannot tell which, so the operator decides.
func (p Planner) requireCurrent(servers []config.Server, known map[fleet.ServerName]database.Pins, etcd store.Standing) error {
	var refusal error
	var names []string
	nodes := map[fleet.NodeName]bool{}
	for _, server := range servers {
		err := known[server.Name].Check(etcd.Role, etcd.Head.Marker)
		if err != nil && !slices.Contains(p.Disbelieved, server.Name) {
			refusal, names, nodes[server.Node] = err, append(names, string(server.Name)), true
		}
	}
	if len(nodes) != 1 {
		return refusal
	}
	return problem.New(database.StaleEtcd, "%w", refusal).WithDetail("Only one node says so, on %s.", strings.Join(names, " and ")).
		WithHint("%s If you are certain that etcd is well and that those records are forged, pass --disbelieve %s.", database.RebuildHint, strings.Join(names, ","))
}
