package handoff

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestOnlyALoneClaimAgainstTheSameEtcdIsOutvoted(t *testing.T) {
	etcd := store.Standing{Role: fleet.Role{Epoch: 1, Reign: 1, Identity: fleet.Identity{ID: "first", Since: 1}}}
	honest := database.Pins{Role: etcd.Role.Version()}
	later := database.Pins{Role: fleet.RoleVersion{Identity: "first", Since: 1, Epoch: 99, Reign: 99}}
	rebuilt := database.Pins{Role: fleet.RoleVersion{Identity: "second", Since: 2, Epoch: 2, Reign: 1}}
	var silent database.Pins
	for name, c := range map[string]struct {
		pins              []database.Pins
		outvoted, refused bool
	}{
		"all agree":                {[]database.Pins{honest, honest, honest}, false, false},
		"one against two":          {[]database.Pins{honest, later, honest}, true, false},
		"one against one":          {[]database.Pins{honest, later, silent}, true, false},
		"one against nobody":       {[]database.Pins{silent, later, silent}, false, true},
		"two against two":          {[]database.Pins{honest, later, honest, later}, false, true},
		"one has a later point":    {[]database.Pins{honest, {Role: honest.Role, Point: 7}, honest}, false, true},
		"one has been the primary": {[]database.Pins{honest, {Role: honest.Role, Led: fleet.Led{Reign: 9}}, honest}, false, true},
		"one knows of another":     {[]database.Pins{honest, rebuilt, honest}, false, true},
	} {
		var servers []config.Server
		known := map[fleet.ServerName]database.Pins{}
		for i, pins := range c.pins {
			node := string(rune('a' + i))
			servers = append(servers, config.Server{Name: fleet.ServerName(node), Node: fleet.NodeName(node)})
			known[fleet.ServerName(node)] = pins
		}
		// To disbelieve a node that claims nothing changes nothing.
		for _, disbelieved := range []fleet.NodeName{"", "a"} {
			if d, err := judgePins(servers, known, etcd, disbelieved); (d != nil) != c.outvoted || (err != nil) != c.refused {
				t.Errorf("%s: %v, %v", name, d, err)
			}
		}
		lone := name != "all agree" && name != "one against nobody" && name != "two against two"
		if d, err := judgePins(servers, known, etcd, "b"); (d != nil) != lone || (err != nil) != (c.refused && !lone) {
			t.Errorf("%s, if the operator disbelieves it: %v, %v", name, d, err)
		}
	}
}
