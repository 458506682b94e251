package timekeeper

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestWhicheverServerLeadsTheFirstNodeKeepsTime(t *testing.T) {
	for want, c := range map[string]struct{ nodes, servers, coordinators int }{
		"":                {1, 2, 2},
		"n0a c0 c1":       {3, 1, 3},
		"n0a n0b c0":      {3, 2, 2},
		"n0a c0 n1a":      {3, 1, 1},
		"n0a n0b n0c n0d": {2, 4, 2},
	} {
		cfg, role := &config.Config{}, fleet.Role{Primary: "east"}
		cluster := config.Cluster{Name: "east"}
		for n := range c.nodes {
			node := config.Node{Name: fleet.NodeName(fmt.Sprint("n", n))}
			for s := range c.servers {
				node.Servers = append(node.Servers, config.Server{Name: fleet.ServerName(fmt.Sprintf("n%d%c", n, 'a'+s))})
			}
			cluster.Nodes, role.Nodes = append(cluster.Nodes, node), append(role.Nodes, node.Name)
		}
		for n := range c.coordinators {
			cluster.Coordinators = append(cluster.Coordinators, config.Coordinator{Name: fmt.Sprint("c", n)})
		}
		cfg.Clusters = []config.Cluster{cluster}
		var names []string
		for _, p := range Of(cfg, role) {
			names = append(names, p.Name)
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("%+v: got %q, want %q", c, got, want)
		}
	}
}
