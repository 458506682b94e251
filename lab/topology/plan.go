package topology

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const (
	// Loopback is the only host of a lab on one machine.
	Loopback = "127.0.0.1"
	// PortLimit is above every port of a topology for several machines. It keeps clear of any system's ephemeral range.
	PortLimit = 16384

	coordinatorsPerCluster = 2
	maxReplicas            = 4
)

// Shape is the size of a lab. Both clusters have the same.
type Shape struct {
	Nodes    int
	Shards   int
	Replicas int // of each node, beside its leader
	// ReplicasOf overrides Replicas for the nodes with these numbers.
	ReplicasOf map[int]int
}

func (s Shape) replicas(node int) int {
	if n, listed := s.ReplicasOf[node]; listed {
		return n
	}
	return s.Replicas
}

// Hosts lists the machines of one region.
type Hosts struct {
	// Servers take the servers in turn, each with its agent.
	Servers []string
	// Control take the etcd member and then the coordinators in turn. Without any, Servers do.
	Control []string
}

// OneMachine plans a lab on loopback, with a link between its sites. Ports are still to be assigned.
func OneMachine(shape Shape) (*Topology, error) {
	here := Hosts{Servers: []string{Loopback}}
	t, err := plan(shape, here, here, Loopback)
	if err != nil {
		return nil, err
	}
	t.Listen = Loopback
	for i := range t.Processes {
		p := &t.Processes[i]
		p.LinkPorts = map[string]int{}
		for _, site := range Sites() {
			if site != p.Site && (site != Witness || p.Kind == Etcd) { // the witness site calls nobody but its peers
				p.LinkPorts[site] = 0
			}
		}
	}
	return t, nil
}

// Spread plans a lab over real machines, whose own network is the link. No port is used twice, so several host names
// may mean one machine.
func Spread(shape Shape, east, west Hosts, witness string, firstPort int) (*Topology, error) {
	if len(east.Servers) == 0 || len(west.Servers) == 0 || witness == "" {
		return nil, problem.New(problem.BadConfig, "cannot plan a lab without a host in each of east, west and witness").
			WithHint("Give --east, --west and --witness.")
	}
	t, err := plan(shape, east, west, witness)
	if err != nil {
		return nil, err
	}
	t.Listen, t.Password = "0.0.0.0", rand.Text()
	if count := t.PortCount(); firstPort < 1024 || firstPort+count > PortLimit {
		return nil, problem.New(problem.BadConfig, "cannot fit %d ports from %d on between 1024 and %d", count, firstPort, PortLimit).
			WithHint("Choose another --first-port.")
	}
	t.AssignPorts(firstPort)
	return t, t.makeAuthority()
}

func (t *Topology) makeAuthority() error {
	dir, err := os.MkdirTemp("", "tidemark-authority-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if _, err := identity.OpenAuthority(dir, t.Deployment); err != nil {
		return err
	}
	t.Authority = map[string][]byte{}
	for _, name := range []string{identity.AuthorityFile, identity.TrustFile, identity.RevokedFile} {
		if t.Authority[name], err = os.ReadFile(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return nil
}

func plan(shape Shape, east, west Hosts, witness string) (*Topology, error) {
	if shape.Nodes < 1 || shape.Shards < 0 || shape.Replicas < 0 || shape.Replicas > maxReplicas {
		return nil, problem.New(problem.BadConfig, "cannot plan %d nodes with %d shards and %d replicas", shape.Nodes, shape.Shards, shape.Replicas).
			WithHint("A lab needs at least one node, and a node can have up to %d replicas.", maxReplicas)
	}
	t := &Topology{Deployment: "lab", Shards: shape.Shards}
	t.planCluster(East, shape, east)
	t.planCluster(West, shape, west)
	t.Processes = append(t.Processes, Process{Kind: Etcd, Name: Witness, Site: Witness, Host: witness})
	return t, nil
}

func (t *Topology) planCluster(site string, shape Shape, hosts Hosts) {
	placed := 0
	for n := range shape.Nodes {
		for r := range shape.replicas(n) + 1 {
			server := Process{
				Kind: Server, Name: fmt.Sprintf("%s-n%d-%c", site, n, 'a'+r), Site: site, Node: fmt.Sprintf("n%d", n),
				Host: hosts.Servers[placed%len(hosts.Servers)],
			}
			placed++
			agent := server
			agent.Kind = Agent
			t.Processes = append(t.Processes, server, agent)
		}
	}
	control := hosts.Control
	if len(control) == 0 {
		control = hosts.Servers
	}
	t.Processes = append(t.Processes, Process{Kind: Etcd, Name: site, Site: site, Host: control[0]})
	for c := range coordinatorsPerCluster {
		t.Processes = append(t.Processes,
			Process{Kind: Coordinator, Name: fmt.Sprintf("%s-c%d", site, c), Site: site, Host: control[(c+1)%len(control)]})
	}
}

// PortCount is how many ports AssignPorts uses.
func (t *Topology) PortCount() int {
	count := 0
	t.eachPort(func(old int) int { count++; return old })
	return count
}

// AssignPorts numbers every port, from first on.
func (t *Topology) AssignPorts(first int) {
	next := first - 1
	t.eachPort(func(int) int { next++; return next })
}

func (t *Topology) eachPort(replace func(old int) int) {
	for i := range t.Processes {
		p := &t.Processes[i]
		p.Port = replace(p.Port)
		switch p.Kind {
		case Agent, Coordinator:
			p.HTTPPort = replace(p.HTTPPort)
		case Etcd:
			p.PeerPort = replace(p.PeerPort)
			if p.LinkPorts != nil {
				p.LinkPeerPort = replace(p.LinkPeerPort)
			}
		}
		if t.LocalRTT > 0 && p.Site != Witness {
			p.NearPort = replace(p.NearPort)
		}
		for _, site := range Sites() {
			if old, ok := p.LinkPorts[site]; ok {
				p.LinkPorts[site] = replace(old)
			}
		}
	}
}
