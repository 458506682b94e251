// Package topology says which processes a lab has, on which host each runs, and at which ports.
//
// A Topology is plain data and never changes while the lab runs. Every machine that reads the same one derives the
// same configuration, so the machines need no other agreement.
package topology

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// The sites. The first two are also the names of the clusters.
const (
	East    = "east"
	West    = "west"
	Witness = "witness"
)

// Clusters lists the regions, with the first primary first.
func Clusters() []string { return []string{East, West} }

// Sites lists the regions and the witness site.
func Sites() []string { return []string{East, West, Witness} }

// Kind is what a process runs.
type Kind string

// The kinds of process.
const (
	Server      Kind = "server"
	Agent       Kind = "agent"
	Coordinator Kind = "coordinator"
	Etcd        Kind = "etcd"
)

// Process is one process of the deployment. An agent has the name of its server, and an etcd member that of its site.
type Process struct {
	Kind Kind   `json:"kind"`
	Name string `json:"name"`
	Site string `json:"site"`
	Node string `json:"node,omitempty"`
	Host string `json:"host"`

	Port     int `json:"port"`
	HTTPPort int `json:"http_port,omitempty"`
	PeerPort int `json:"peer_port,omitempty"`

	// LinkPorts gives, for each other site, the port of the link that leads from there to Port.
	LinkPorts map[string]int `json:"link_ports,omitempty"`
	// LinkPeerPort leads to PeerPort from every site. etcd derives its cluster's identity from the peer addresses, so
	// all members must see the same ones.
	LinkPeerPort int `json:"link_peer_port,omitempty"`
	// NearPort leads to Port from the other machines of its own region, in a lab that gives a region a round trip.
	NearPort int `json:"near_port,omitempty"`
}

// ID names the process among all kinds, such as "agent:east-n0-a".
func (p Process) ID() string { return string(p.Kind) + ":" + p.Name }

// Place is the process's node, such as "east-n0", or its site if it belongs to none.
func (p Process) Place() string {
	if p.Node == "" {
		return p.Site
	}
	return p.Site + "-" + p.Node
}

// Address joins the process's host to a port.
func (p Process) Address(port int) string { return net.JoinHostPort(p.Host, strconv.Itoa(port)) }

// AddressFrom is where a process at the given site reaches this one. With no site, the address is the direct one.
// So is a server's from its own site, since an agent shares its server's machine. The lab writes a configuration for each process if that matters.
func (p Process) AddressFrom(site string) string {
	if port, ok := p.LinkPorts[site]; ok {
		return p.Address(port)
	}
	if site == p.Site && p.Kind != Server {
		return p.Address(cmp.Or(p.NearPort, p.Port))
	}
	return p.Address(p.Port)
}

// Topology is a whole lab.
type Topology struct {
	Deployment string `json:"deployment"`
	Shards     int    `json:"shards"`
	// Listen is the address that every process binds.
	Listen string `json:"listen"`
	// Password protects PostgreSQL's roles when the servers can be reached from other machines.
	Password string `json:"password,omitempty"`
	// Authority is the files of the TLS authority, by name, when several machines must share one.
	Authority map[string][]byte `json:"authority,omitempty"`
	// Archive is the archive's URL. A lab on one machine uses a folder of its own when this is empty.
	Archive string `json:"archive,omitempty"`
	// Interval is the grid of sync points, or 0 for Tidemark's default.
	Interval time.Duration `json:"interval_ns,omitempty"`
	// LocalRTT is the round trip that a lab on one machine adds inside each region.
	LocalRTT time.Duration `json:"local_rtt_ns,omitempty"`
	// JobsEvery, if not 0, is the time between background verifications, and between base snapshots.
	JobsEvery time.Duration `json:"jobs_every_ns,omitempty"`
	// AutomaticFailover and Settings are as in rig.Options, for every host.
	AutomaticFailover bool     `json:"automatic_failover,omitempty"`
	Settings          []string `json:"settings,omitempty"`

	Processes []Process `json:"processes"`
}

// Load reads a topology file.
func Load(path string) (*Topology, error) {
	var t Topology
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &t)
	}
	if err == nil && len(t.Processes) == 0 {
		err = fmt.Errorf("%s lists no processes", path)
	}
	if err != nil {
		return nil, problem.New(problem.BadConfig, "cannot read the topology: %w", err).
			WithHint(`"tidemark-lab topology" writes one.`)
	}
	return &t, nil
}

// Where lists the processes that pass a test, in the topology's order.
func (t *Topology) Where(keep func(Process) bool) []Process {
	var kept []Process
	for _, p := range t.Processes {
		if keep(p) {
			kept = append(kept, p)
		}
	}
	return kept
}

// Find gives the process of this kind and name.
func (t *Topology) Find(kind Kind, name string) (Process, bool) {
	for _, p := range t.Processes {
		if p.Kind == kind && p.Name == name {
			return p, true
		}
	}
	return Process{}, false
}

// Members lists the servers of the node at a place. The first is its first leader.
func (t *Topology) Members(place string) []Process {
	return t.Where(func(p Process) bool { return p.Kind == Server && p.Place() == place })
}

// Conninfo connects a role to a server from a site, or directly if the site is empty.
func (t *Topology) Conninfo(server Process, role, site string) string {
	host, port, _ := net.SplitHostPort(server.AddressFrom(site))
	conninfo := fmt.Sprintf("host=%s port=%s user=%s dbname=postgres sslmode=disable", host, port, role)
	if t.Password != "" {
		conninfo += " password=" + t.Password
	}
	return conninfo
}
