package topology

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func parsedView(t *testing.T, topology *Topology, site string) *config.Config {
	text, err := yaml.Marshal(topology.View(site))
	pgtest.Must(t, err)
	c, err := config.Parse(text)
	pgtest.Must(t, err)
	return c
}

func TestExactlyWhatCrossesSitesGoesOverTheLink(t *testing.T) {
	topology, err := OneMachine(Shape{Nodes: 3, Replicas: 1})
	pgtest.Must(t, err)
	topology.AssignPorts(10000)
	for _, site := range []string{"", East, West} {
		view := parsedView(t, topology, site)
		for _, p := range topology.Processes {
			var direct bool
			switch p.Kind {
			case Server:
				server, _ := view.Server(fleet.ServerName(p.Name))
				direct = strings.Contains(server.Conninfo, fmt.Sprintf("port=%d ", p.Port))
			case Agent:
				server, _ := view.Server(fleet.ServerName(p.Name))
				direct = server.Address == server.Listen
			case Coordinator:
				coordinator, _ := view.Coordinator(p.Name)
				direct = coordinator.Address == coordinator.Listen
			case Etcd:
				member, _ := view.EtcdMember(p.Name)
				direct = member.Client == member.ListenClient
				if member.Peer != p.Address(p.LinkPeerPort) || member.Peer == member.ListenPeer {
					t.Errorf("from %q, the peer address of %s is %s", site, p.ID(), member.Peer)
				}
			}
			if direct != (site == "" || site == p.Site) {
				t.Errorf("from %q, is %s reached directly: %v", site, p.ID(), direct)
			}
		}
	}
}

func TestAThousandMachinesFitBelowThePortLimit(t *testing.T) {
	hosts := func(prefix string) (h Hosts) {
		for i := range 498 {
			h.Servers = append(h.Servers, fmt.Sprint(prefix, i))
		}
		h.Control = []string{prefix + "control"}
		return h
	}
	topology, err := Spread(Shape{Nodes: 249, Replicas: 1}, hosts("e"), hosts("w"), "x", 7000)
	pgtest.Must(t, err)
	parsedView(t, topology, East)
	ports, servers := map[int]bool{}, map[string]int{}
	topology.eachPort(func(port int) int {
		if ports[port] || port >= PortLimit {
			t.Errorf("port %d is taken or too high", port)
		}
		ports[port] = true
		return port
	})
	for _, server := range topology.Where(func(p Process) bool { return p.Kind == Server }) {
		if servers[server.Host]++; servers[server.Host] > 1 {
			t.Errorf("%s has two servers", server.Host)
		}
	}
	if _, err := Spread(Shape{Nodes: 249}, hosts("e"), hosts("w"), "x", 16000); err == nil {
		t.Error("ports beyond the limit were accepted")
	}
}

func TestEverySiteGetsTheTopologysInterval(t *testing.T) {
	topology, err := Spread(Shape{Nodes: 1}, Hosts{Servers: []string{"e"}}, Hosts{Servers: []string{"w"}}, "x", 7000)
	pgtest.Must(t, err)
	topology.Interval = 100 * time.Millisecond
	for _, site := range Sites() {
		if got := parsedView(t, topology, site).Interval; got != topology.Interval {
			t.Errorf("%s has the interval %v", site, got)
		}
	}
}
