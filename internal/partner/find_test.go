package partner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func fleetOf(nodes ...fleet.NodeName) *config.Config {
	cfg := &config.Config{}
	for _, name := range []fleet.ClusterName{"west", "east"} {
		cluster := config.Cluster{Name: name, Coordinators: []config.Coordinator{{Name: string(name) + "-c0"}}}
		for _, node := range nodes {
			server := config.Server{Name: fleet.ServerName(fmt.Sprint(name, "-", node)), Cluster: name, Node: node}
			cluster.Nodes = append(cluster.Nodes, config.Node{Name: node, Servers: []config.Server{server}})
		}
		cfg.Clusters = append(cfg.Clusters, cluster)
	}
	return cfg
}

func TestCandidatesAreTheNextMembersAndThenTheCoordinators(t *testing.T) {
	cfg := fleetOf("a", "b", "c", "d")
	for _, c := range []struct {
		node    fleet.NodeName
		members []fleet.NodeName
		want    []string
	}{
		{"a", []fleet.NodeName{"a"}, []string{"east-c0", "west-c0"}},
		{"b", []fleet.NodeName{"a", "b"}, []string{"east-a", "east-c0", "west-c0"}},
		{"c", []fleet.NodeName{"a", "b", "c", "d", "unlisted"}, []string{"east-d", "east-a", "east-c0", "west-c0"}},
	} {
		var names []string
		for _, candidate := range Candidates(cfg, fleet.Role{Nodes: c.members}, config.Server{Cluster: "east", Node: c.node}) {
			names = append(names, candidate.Name)
		}
		if !slices.Equal(names, c.want) {
			t.Errorf("node %s of %v has %v, want %v", c.node, c.members, names, c.want)
		}
	}
}

func TestTheFirstCandidateSharesNeitherTheServersMachineNorItsZone(t *testing.T) {
	for _, c := range []struct {
		servers, coordinators, want []string // hosts
	}{
		{[]string{"db"}, []string{"db", "other"}, []string{"other", "west-c0"}},
		{[]string{"db"}, []string{"DB"}, []string{"DB", "west-c0"}},
		{[]string{"127.0.0.1"}, []string{"localhost", "other"}, []string{"other", "west-c0"}},
		{[]string{"db1", "db2"}, []string{"zone1", "zone2", "zone3"}, []string{"zone2", "zone3", "zone1", "west-c0"}},
	} {
		cfg := fleetOf("a")
		east := &cfg.Clusters[1]
		east.Coordinators, east.Nodes[0].Servers = nil, nil
		for _, host := range c.servers {
			server := config.Server{Name: fleet.ServerName(host), Cluster: "east", Node: "a"}
			server.Address = host + ":7400"
			east.Nodes[0].Servers = append(east.Nodes[0].Servers, server)
		}
		for _, host := range c.coordinators {
			east.Coordinators = append(east.Coordinators, config.Coordinator{Name: host, Endpoint: config.Endpoint{Address: host + ":7410"}})
		}
		var names []string
		for _, candidate := range Candidates(cfg, fleet.Role{Nodes: []fleet.NodeName{"a"}}, east.Nodes[0].Servers[0]) {
			names = append(names, candidate.Name)
		}
		if !slices.Equal(names, c.want) {
			t.Errorf("the first server of %v has %v, want %v", c.servers, names, c.want)
		}
	}
}

func TestNodesOnTheServersOwnHostArePassedOver(t *testing.T) {
	members := []fleet.NodeName{"a", "b", "c", "d"}
	cfg := fleetOf(members...)
	east := &cfg.Clusters[1]
	east.Coordinators[0].Address = "one:7410"
	for i, host := range []string{"one", "one", "one", "two"} {
		east.Nodes[i].Servers[0].Address = fmt.Sprint(host, ":", 7400+i)
	}
	got := Candidates(cfg, fleet.Role{Nodes: members}, east.Nodes[0].Servers[0])
	if want := []Candidate{{Name: "east-d", Address: "two:7403"}, {Name: "west-c0", Far: true}}; !slices.Equal(got, want) {
		t.Errorf("the candidates are %v, want %v", got, want)
	}
}

func TestASearchPassesOverTheDeadAndTheSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dead, hangs = -1, time.Hour
		candidates := []Candidate{{Name: "a"}, {Name: "b"}, {Name: "far", Far: true}}
		var finder Finder
		expect := func(delays map[string]time.Duration, want string, wantAsked ...string) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			var mu sync.Mutex
			var asked []string
			found := finder.first(ctx, candidates, func(ctx context.Context, c Candidate) (*wire.Attendance, error) {
				mu.Lock()
				asked = append(asked, c.Name)
				mu.Unlock()
				if delays[c.Name] == dead {
					return nil, errors.New("refused")
				}
				select {
				case <-time.After(delays[c.Name]):
					return &wire.Attendance{Secret: 1}, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			mu.Lock()
			defer mu.Unlock()
			if found.Name != want || !slices.Equal(asked, wantAsked) {
				t.Errorf("with %v it asked %v and found %q, want %v and %q", delays, asked, found.Name, wantAsked, want)
			}
		}
		expect(nil, "a", "a")
		expect(map[string]time.Duration{"a": dead}, "b", "a", "b")
		expect(map[string]time.Duration{"a": dead, "b": 300 * time.Millisecond}, "b", "a", "b")
		expect(map[string]time.Duration{"a": hangs}, "b", "a", "b")
		expect(nil, "b", "b")
		time.Sleep(demotedFor)
		expect(nil, "a", "a")
		expect(map[string]time.Duration{"a": hangs, "b": dead}, "far", "a", "b", "far")
		expect(map[string]time.Duration{"a": hangs, "b": dead, "far": dead}, "", "b", "a", "far")
	})
}

func TestAServerStaysWithANeighbourButNotWithACoordinator(t *testing.T) {
	members := []fleet.NodeName{"a", "b", "c"}
	cfg := fleetOf(members...)
	east := &cfg.Clusters[1]
	east.Coordinators = append(east.Coordinators, config.Coordinator{Name: "east-c1"})
	for _, c := range []struct {
		node          int
		present, want string
	}{
		{0, "", "[east-b east-c east-c0 east-c1 west-c0]"},
		{0, "east-c", "[east-c east-b east-c0 east-c1 west-c0]"},
		{0, "east-c1", "[east-b east-c east-c0 east-c1 west-c0]"},
		{1, "west-c0", "[east-c east-a east-c1 east-c0 west-c0]"},
	} {
		var names []string
		for _, candidate := range StayingWith(c.present, Candidates(cfg, fleet.Role{Nodes: members}, east.Nodes[c.node].Servers[0])) {
			names = append(names, candidate.Name)
		}
		if fmt.Sprint(names) != c.want {
			t.Errorf("node %d with the partner %q asks %v, want %v", c.node, c.present, names, c.want)
		}
	}
}

func TestACandidateOnTheServersMachineUnderAnotherNameIsPassedOver(t *testing.T) {
	cfg := fleetOf("a", "b")
	east := &cfg.Clusters[1]
	east.Nodes[0].Servers[0].Address, east.Nodes[1].Servers[0].Address, east.Coordinators[0].Address = "pod-a:7400", "pod-b:7400", "pod-c:7410"
	candidates := Candidates(cfg, fleet.Role{Nodes: []fleet.NodeName{"a", "b"}}, east.Nodes[0].Servers[0])
	for _, c := range []struct {
		own      string
		machines map[string]string // one that is missing is down
		want     string
	}{
		{"1", map[string]string{"east-b": "2", "east-c0": "3"}, "east-b"},
		{"1", map[string]string{"east-b": "1", "east-c0": "3"}, "east-c0"},
		{"1", map[string]string{"east-b": "1", "west-c0": "4"}, "west-c0"},
		{"1", map[string]string{"east-b": "1", "east-c0": "1", "west-c0": "4"}, "east-b"},
		{"", map[string]string{"east-b": "", "east-c0": "3"}, "east-b"},
	} {
		f := Finder{Machine: c.own}
		var found Found
		for range 2 { // the first search finds out where they all are
			synctest.Test(t, func(t *testing.T) {
				found = f.first(t.Context(), candidates, func(_ context.Context, asked Candidate) (*wire.Attendance, error) {
					if machine, up := c.machines[asked.Name]; up {
						return &wire.Attendance{Machine: machine}, nil
					}
					return nil, errors.New("it is down")
				})
			})
		}
		if found.Name != c.want {
			t.Errorf("on machine %q, beside %v, the partner is %q and not %q", c.own, c.machines, found.Name, c.want)
		}
	}
}
