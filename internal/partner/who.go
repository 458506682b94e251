// Package partner has a second machine hear of every commit on a primary's server.
//
// A server cannot tell that it was frozen with its clocks, or that its disk has lost its last moment. So it holds each reply until
// its partner, a nearby agent or coordinator, has noted how far its log reaches and has read its own clock. Whoever renews the lease
// finds the partner (Finder), the partner calls the server (Service), and a server that has started anew is judged by the notes
// (Recall). extension/src/node/hearing.c has the server's part.
package partner

import (
	"net"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// neighbours is how many other nodes may stand by a node.
const neighbours = 2

// Neighbours gives the nodes on whose machines a node keeps what must outlive its own, the first choice first. They are the members
// that follow it, in a ring, so that each node is the first choice of one other. A cluster of one node has none.
func Neighbours(cluster config.Cluster, members []fleet.NodeName, node fleet.NodeName) (next []config.Node) {
	place := slices.Index(members, node)
	for _, name := range slices.Concat(members[place+1:], members[:max(place, 0)]) {
		// The configuration of a running process may not have a node that was just added.
		if other := cluster.Node(name); len(other.Servers) > 0 {
			if next = append(next, other); len(next) == neighbours {
				break
			}
		}
	}
	return next
}

// Candidate is a process that may be a server's partner.
type Candidate struct {
	Name    string
	Address string
	// Far says that it is in the other region, so that each commit would wait for the link.
	Far bool
	// Fallback says that it is a coordinator of the own region. Those are few, and every node may turn to them.
	Fallback bool
	// apart says that it is in the own region, and that the configuration has it on another host than the server.
	apart bool
}

// Candidates lists a server's possible partners, the first choice first. Agents come before coordinators, because a fleet has as many
// of them as it needs. The other region's coordinators come last: they keep the writes going, slowly, when nothing else is left.
//
// A process on the server's own host would be frozen, or lose its disk, together with it. So it is a candidate only if the
// configuration has no other host in the region.
func Candidates(cfg *config.Config, role fleet.Role, server config.Server) []Candidate {
	near := nearby(cfg, role, server, func(address string) bool { return hostOf(address) != hostOf(server.Address) })
	for i := range near {
		near[i].apart = true
	}
	if len(near) == 0 {
		near = nearby(cfg, role, server, anywhere)
	}
	for _, cluster := range cfg.Clusters {
		for _, c := range cluster.Coordinators {
			if cluster.Name != server.Cluster {
				near = append(near, Candidate{Name: c.Name, Address: c.Address, Far: true})
			}
		}
	}
	return near
}

// nearby lists the neighbours' agents and the coordinators of the server's region, of those whose address fits.
//
// Where nodes have replicas, their first servers often share a zone. A replica is promoted when its leader's zone is lost, and must
// then ask the partner. So that is the neighbour's server, or the coordinator, at the next place in its list.
func nearby(cfg *config.Config, role fleet.Role, server config.Server, fits func(address string) bool) (all []Candidate) {
	own := cfg.Cluster(server.Cluster)
	servers := own.Node(server.Node).Servers
	place := (1 + slices.IndexFunc(servers, func(s config.Server) bool { return s.Name == server.Name })) % max(len(servers), 1)
	members := slices.DeleteFunc(slices.Clone(role.Nodes), func(name fleet.NodeName) bool {
		others := own.Node(name).Servers
		return name != server.Node && len(others) > 0 && !fits(others[place%len(others)].Address)
	})
	for _, node := range Neighbours(own, members, server.Node) {
		beside := node.Servers[place%len(node.Servers)]
		all = append(all, Candidate{Name: string(beside.Name), Address: beside.Address})
	}
	// A node without replicas has no such zone to avoid, so those nodes spread over the coordinators.
	if len(servers) == 1 && server.Name != "" {
		place = max(slices.Index(role.Nodes, server.Node), 0)
	}
	for i := range own.Coordinators {
		if c := own.Coordinators[(place+i)%len(own.Coordinators)]; fits(c.Address) {
			all = append(all, Candidate{Name: c.Name, Address: c.Address, Fallback: true})
		}
	}
	return all
}

func anywhere(string) bool { return true }

// hostOf gives one name for all the ways to write a loopback address.
func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if net.ParseIP(host).IsLoopback() {
		return "localhost"
	}
	return strings.ToLower(host)
}

// ThisMachine is the same for all processes of one running kernel, whatever their names and addresses. It is empty if the system does not tell.
var ThisMachine = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
})

// named finds a process by its name, unless it has been taken out of the configuration.
func named(cfg *config.Config, name string) (Candidate, bool) {
	if server, err := cfg.Server(fleet.ServerName(name)); err == nil {
		return Candidate{Name: name, Address: server.Address}, true
	}
	coordinator, err := cfg.Coordinator(name)
	return Candidate{Name: name, Address: coordinator.Address}, err == nil
}
