package rig

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// Server is one PostgreSQL server and its agent, as lab.json lists them. A pid is 0 while there is no such process here.
type Server struct {
	Name          string `json:"name"`
	Cluster       string `json:"cluster"`
	Node          string `json:"node"`
	Leader        bool   `json:"leader"`
	Pid           int    `json:"pid"`
	AgentPid      int    `json:"agent_pid"`
	MetricsURL    string `json:"metrics_url"`
	Conninfo      string `json:"conninfo"`
	AdminConninfo string `json:"admin_conninfo"`
	DataDir       string `json:"data_dir"`
}

// The states of a process that is gone.
const (
	// Stopped is one that the lab ended, or has not started.
	Stopped process.State = "stopped"
	// Crashed is one that ended without the lab's doing.
	Crashed process.State = "crashed"
)

// Process is one of the deployment's processes that run from this folder.
type Process struct {
	ID         string        `json:"id"`
	Kind       topology.Kind `json:"kind"`
	Name       string        `json:"name"`
	Site       string        `json:"site"`
	State      process.State `json:"state"`
	Pid        int           `json:"pid"`
	MetricsURL string        `json:"metrics_url,omitempty"`
	Log        string        `json:"log"`
}

// Servers lists every server as it is now: east before west, and in the order of their nodes.
func (l *Lab) Servers() []Server {
	var servers []Server
	leaders := map[string]string{} // read once, so that a node has exactly one even in the midst of a move
	for _, p := range l.Topology.Where(func(p topology.Process) bool { return p.Kind == topology.Server && l.InService(p) }) {
		if leaders[p.Place()] == "" {
			leaders[p.Place()] = l.leader(p.Place()).Name
		}
		agent, _ := l.Topology.Find(topology.Agent, p.Name)
		server := Server{
			Name: p.Name, Cluster: p.Site, Node: p.Node, Leader: leaders[p.Place()] == p.Name,
			MetricsURL: metricsURL(agent), DataDir: l.dataDir(p),
			Conninfo: l.Topology.Conninfo(p, AppRole, ""), AdminConninfo: l.Topology.Conninfo(p, pgserver.Superuser, ""),
		}
		server.Pid, _ = l.look(p.ID())
		server.AgentPid, _ = l.look(agent.ID())
		servers = append(servers, server)
	}
	return servers
}

// Leaders lists the leader of each of a cluster's nodes, in the order of the nodes.
func (l *Lab) Leaders(cluster string) []Server {
	return slices.DeleteFunc(l.Servers(), func(s Server) bool { return !s.Leader || s.Cluster != cluster })
}

// ConninfoFrom connects the superuser to a server as a process at the given site would: over the link, if that lies between.
func (l *Lab) ConninfoFrom(site, server string) string {
	p, _ := l.Topology.Find(topology.Server, server)
	return l.Topology.Conninfo(p, pgserver.Superuser, site)
}

// Processes lists the servers, agents, coordinators and etcd members as they are now.
func (l *Lab) Processes() []Process {
	var processes []Process
	for _, p := range l.Topology.Where(l.runs) {
		pid, state := l.look(p.ID())
		processes = append(processes, Process{
			ID: p.ID(), Kind: p.Kind, Name: p.Name, Site: p.Site, State: state, Pid: pid, MetricsURL: metricsURL(p), Log: l.LogPath(p.ID()),
		})
	}
	return processes
}

func metricsURL(p topology.Process) string {
	if p.HTTPPort == 0 {
		return ""
	}
	return "http://" + p.Address(p.HTTPPort) + "/metrics"
}

func (l *Lab) look(id string) (pid int, state process.State) {
	identity, recorded := l.table.Lookup(id)
	switch state = identity.State(); {
	case state != process.Gone:
		return identity.Pid, state
	case !recorded || l.table.Dismissed(id, identity):
		return 0, Stopped
	default:
		return 0, Crashed
	}
}

// leader is the server that the lab has made a node's leader.
func (l *Lab) leader(place string) topology.Process {
	if name, err := os.ReadFile(l.path("run", place+".leader")); err == nil {
		p, _ := l.Topology.Find(topology.Server, string(name))
		return p
	}
	return l.Topology.Members(place)[0]
}

// setLeader syncs, because a loss of power would leave the file empty, and a replica with nobody to follow. The caller
// holds the node's lock.
func (l *Lab) setLeader(server topology.Process) error {
	path := l.path("run", server.Place()+".leader")
	sync := func(path string) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}
	if err := errors.Join(os.WriteFile(path+".new", []byte(server.Name), 0o644), sync(path+".new")); err != nil {
		return err
	}
	return errors.Join(os.Rename(path+".new", path), sync(l.path("run")))
}

func (l *Lab) leads(server topology.Process) bool {
	return l.leader(server.Place()).Name == server.Name
}

// describe rewrites lab.json. It looks while it holds the lock, so the last writer has the newest facts.
func (l *Lab) describe(ctx context.Context) error {
	return l.locked(context.WithoutCancel(ctx), "describe", func() error {
		return writeJSON(l.path("lab.json"), map[string]any{
			"config": l.ConfigPath(), "shards": l.Shards(), "servers": l.Servers(), "processes": l.Processes(),
		})
	})
}
