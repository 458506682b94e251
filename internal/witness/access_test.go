package witness

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startFleet runs one member of etcd for two clusters of three nodes. East is the primary, in epoch 3 of reign 2.
func startFleet(t *testing.T) (as func(name string) *clientv3.Client) {
	cfg := runFleetsMember(t)
	return func(name string) *clientv3.Client {
		return rawClient(t, cfg, presenting(t, identity.File(cfg.TLS.Dir, name)))
	}
}

func runFleetsMember(t *testing.T, changes ...func(*config.Config)) *config.Config {
	cfg := newConfig(t)
	cfg.Etcd, cfg.Clusters = cfg.Etcd[:1], nil
	nodes := []fleet.NodeName{"n0", "n1", "n2"}
	for _, name := range []fleet.ClusterName{"east", "west"} {
		cluster := config.Cluster{Name: name}
		for _, node := range nodes {
			cluster.Nodes = append(cluster.Nodes, config.Node{Name: node, Servers: []config.Server{{Name: fleet.ServerName(fmt.Sprint(name, "-", node))}}})
		}
		cfg.Clusters = append(cfg.Clusters, cluster)
	}
	for _, change := range changes {
		change(cfg)
	}
	_, err := identity.Provide(cfg, time.Hour, false)
	pgtest.Must(t, err)
	var member sync.WaitGroup
	t.Cleanup(member.Wait)
	member.Go(func() { _ = Run(t.Context(), cfg, cfg.Etcd[0], false, slog.New(slog.DiscardHandler)) })
	operator := openStore(t, cfg, "operator")
	pgtest.Eventually(t, "an operator has written the role record", func() bool {
		_, err := operator.SwapRole(t.Context(), fleet.Role{Epoch: 3, Reign: 2, Primary: "east", Standby: "west", Nodes: nodes})
		return err == nil
	})
	return cfg
}

func TestAnAgentMayReportThatItsNodeHasEndedTheOldEpoch(t *testing.T) {
	t.Parallel()
	cfg := runFleetsMember(t)
	ctx := t.Context()
	agent := openStore(t, cfg, "east-n0")
	role, err := agent.Role(ctx)
	pgtest.Must(t, err)
	leader := store.Leader{Server: "east-n0", Timeline: 1}
	_, err = agent.Replace(ctx, role, "east", "n0", store.Incumbent{}, leader)
	pgtest.Must(t, err)
	if unfenced, err := agent.ReportFenced(ctx, role, "n0", leader); err != nil || !slices.Equal(unfenced, role.Nodes) {
		t.Errorf("after the report of a server that never had the lease, %v are not fenced: %v", unfenced, err)
	}
	_, err = agent.Renew(ctx, store.Renewal{Role: role, Node: "n0", Leader: leader, Ceiling: 1})
	pgtest.Must(t, err)
	if unfenced, err := agent.ReportFenced(ctx, role, "n0", leader); err != nil || !slices.Equal(unfenced, role.Nodes[1:]) {
		t.Errorf("after the report of the lease's holder, %v are not fenced: %v", unfenced, err)
	}
}

func TestAnAgentWritesOnlyTheKeysOfItsOwnNode(t *testing.T) {
	t.Parallel()
	as, ctx := startFleet(t), t.Context()
	epoch := func(n int, rest string) string { return fmt.Sprintf("epochs/%020d/%s", n, rest) }
	agents := map[string]*clientv3.Client{}
	for _, name := range []string{"east-n0", "east-n1", "east-n2", "west-n0", "west-n1", "west-n2"} {
		agents[name] = as(name)
	}
	for _, c := range []struct{ key, value, writers string }{
		{"leaders/east/n1", "{}", "east-n1"},
		{"leaders/west/n1", "{}", "west-n1"},
		{"leaders/west/n1", `{"server": "west-n1"}`, "west-n1"},
		{"leaders/west/n1", `{"server": "west-n0"}`, ""},
		{"leaders/west/n1", `{"server": "east-n1"}`, ""},
		{"leaders/west/n1", "not JSON", ""},
		{"leaders/west/n1/more", "{}", ""},
		{epoch(3, "sealed/n1"), "{}", "east-n1"},
		{epoch(4, "sealed/n1"), "{}", ""}, // a drain that is forged ahead of its epoch
		{"epochs/3/sealed/n1", "{}", ""},
		{epoch(3, "opened/n1"), "{}", "east-n1"},
		{epoch(3, "opened/n1/obstacle"), `{"obstacle": {}}`, "east-n1"},
		{epoch(2, "holders/n1"), "{}", "east-n1"},
		{epoch(2, "ceilings/east/n1"), `"1"`, "east-n1"},
		{epoch(2, "following/n1"), "{}", "west-n1"},
		{epoch(2, "quarantine/n1"), `[{"node": "n1"}]`, "west-n1"},
		{epoch(2, "quarantine/n1"), `[{"node": "n0"}]`, ""},
		{epoch(2, "rejoin"), "{}", ""},
		{"last-points/n1", "{}", ""},
		{"a key of a later release", "{}", ""},
	} {
		for name, agent := range agents {
			_, err := agent.Put(ctx, "/tidemark/d/"+c.key, c.value)
			allowed := slices.Contains(strings.Fields(c.writers), name)
			if allowed && err != nil || !allowed && !problem.Has(wire.FromStatus(err), problem.Forbidden) {
				t.Errorf("%s putting %s = %s: %v", name, c.key, c.value, err)
			}
		}
	}
	for name, agent := range agents {
		if _, err := agent.Delete(ctx, "/tidemark/d/leaders/east/n1"); !problem.Has(wire.FromStatus(err), problem.Forbidden) {
			t.Errorf("%s deleting a leader: %v", name, err)
		}
	}
}
