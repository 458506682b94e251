package doctor

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func TestAnAgentThatLacksAKeyOfItsTwinsIsNamed(t *testing.T) {
	cfg := &config.Config{TLS: config.TLS{Dir: t.TempDir()}}
	for _, cluster := range []string{"east", "west"} {
		var nodes []config.Node
		for _, node := range []fleet.NodeName{"n0", "n1", "n2"} {
			nodes = append(nodes, config.Node{Name: node, Servers: []config.Server{{Name: fleet.ServerName(cluster + "-" + string(node)), Node: node}}})
		}
		cfg.Clusters = append(cfg.Clusters, config.Cluster{Nodes: nodes})
	}
	has := func(ids ...string) status.Answer { return status.Answer{Status: &wire.ProcessStatus{NodeKeys: ids}} }
	var r Report
	// n1 has yet to get the new key on either side, and east-n2 does not answer.
	r.checkNodeKeys(cfg, map[fleet.ServerName]status.Answer{
		"east-n0": has("old", "new"), "west-n0": has("old"), "east-n1": has("old"), "west-n1": has("old"), "west-n2": has(),
	}, keysByNode{})
	var named [][]string
	for _, f := range r.Findings {
		named = append(named, f.Subjects)
	}
	if got := fmt.Sprint(named); got != "[[west-n0] [west-n2]]" {
		t.Errorf("it finds %+v", r.Findings)
	}
}

func TestAKeyThatOnlyTheArchiveKnowsOfIsMissedEverywhere(t *testing.T) {
	cfg := &config.Config{TLS: config.TLS{Dir: "desk"}, Archive: config.Archive{URL: "file:///unused"}, Clusters: make([]config.Cluster, 2)}
	cfg.Clusters[0].Nodes = []config.Node{{Name: "n0", Servers: []config.Server{{Name: "east-n0", Node: "n0"}}}}
	has := status.Answer{Status: &wire.ProcessStatus{NodeKeys: []string{"new"}}}
	var r Report
	r.checkKeys(cfg, &status.Survey{
		Agents: map[fleet.ServerName]status.Answer{"east-n0": has}, Coordinators: map[string]status.Answer{"east-c0": has},
	}, keysByNode{"n0": {"lost"}})
	var named []string
	for _, f := range r.Findings {
		named = append(named, f.Subjects...)
	}
	if fmt.Sprint(named) != "[east-n0 east-c0 desk]" {
		t.Errorf("it finds %+v", r.Findings)
	}
}
