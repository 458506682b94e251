package topology

import (
	"cmp"
	"net"
	"strconv"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver"
)

// View is the deployment's configuration as a site sees it: whatever lies at another site has an address on the link.
// With no site it is the operator's view, which reaches everything directly.
func (t *Topology) View(site string) *config.Config {
	c := &config.Config{Deployment: t.Deployment, Interval: t.Interval, Archive: config.Archive{URL: t.Archive}}
	c.Verify.Every, c.Archive.BaseEvery = t.JobsEvery, t.JobsEvery
	for _, p := range t.Where(func(p Process) bool { return p.Kind == Etcd }) {
		c.Etcd = append(c.Etcd, config.EtcdMember{
			Name: p.Name, Site: p.Site,
			Client: p.AddressFrom(site), ListenClient: t.listen(p.Port),
			Peer: p.Address(cmp.Or(p.LinkPeerPort, p.PeerPort)), ListenPeer: t.listen(p.PeerPort),
		})
	}
	for _, name := range Clusters() {
		c.Clusters = append(c.Clusters, t.clusterView(name, site))
	}
	return c
}

func (t *Topology) clusterView(name, site string) config.Cluster {
	cluster := config.Cluster{Name: fleet.ClusterName(name)}
	nodes := map[string]int{}
	for _, p := range t.Where(func(p Process) bool { return p.Site == name }) {
		endpoint := config.Endpoint{Address: p.AddressFrom(site), Listen: t.listen(p.Port), HTTP: p.Address(p.HTTPPort)}
		switch p.Kind {
		case Coordinator:
			cluster.Coordinators = append(cluster.Coordinators, config.Coordinator{Name: p.Name, Endpoint: endpoint})
		case Agent:
			if _, ok := nodes[p.Node]; !ok {
				nodes[p.Node] = len(cluster.Nodes)
				cluster.Nodes = append(cluster.Nodes, config.Node{Name: fleet.NodeName(p.Node)})
			}
			server, _ := t.Find(Server, p.Name)
			node := &cluster.Nodes[nodes[p.Node]]
			node.Servers = append(node.Servers, config.Server{
				Name: fleet.ServerName(p.Name), Conninfo: t.Conninfo(server, pgserver.Superuser, site), Endpoint: endpoint,
			})
		}
	}
	return cluster
}

func (t *Topology) listen(port int) string { return net.JoinHostPort(t.Listen, strconv.Itoa(port)) }
