package config

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Defaults says once what both clusters have. Its coordinators and servers are patterns, with placeholders such as <node>.
//
// Parse writes all of it out into Clusters, and then clears it, so nothing else knows of the short form. Only patterns have
// placeholders, and only Ranges have ranges: whatever is written out is taken as it stands. See journal/a-short-configuration.md.
type Defaults struct {
	Nodes        Ranges        `yaml:"nodes,omitempty"`
	Without      Ranges        `yaml:"without,omitempty"` // those of Nodes that have been retired
	Coordinators []Coordinator `yaml:"coordinators,omitempty"`
	Servers      []Server      `yaml:"servers,omitempty"` // of each node
}

// ClustersOf reads only the clusters of a file, in either form. It does not demand that they make a whole deployment.
func ClustersOf(text []byte) ([]Cluster, error) {
	var file struct {
		Defaults Defaults
		Clusters []Cluster
	}
	if err := yaml.Unmarshal(text, &file); err != nil {
		return nil, err
	}
	k := newChecker(text)
	file.Defaults.writeOut(k, file.Clusters)
	return file.Clusters, k.err
}

// placed is an entry of a list, with where it was written.
type placed[T any] struct {
	entry T
	at    place
}

func placeEach[T any](entries []T, list place) (all []placed[T]) {
	for i, entry := range entries {
		all = append(all, placed[T]{entry, list.in(i)})
	}
	return all
}

// settle gives the bare entries, and leaves their places with the checker.
func settle[T any](k *checker, all []placed[T]) []T {
	entries := make([]T, len(all))
	for i, p := range all {
		entries[i], k.places[&entries[i]] = p.entry, p.at
	}
	return entries
}

// writeOut turns the clusters into their long form.
func (d Defaults) writeOut(k *checker, clusters []Cluster) {
	common := d.nodes(k)
	for i := range clusters {
		cluster, at := &clusters[i], place{"clusters"}.in(i)
		coordinators := d.coordinatorsOf(k, cluster.Name, placeEach(cluster.Coordinators, at.in("coordinators")))
		patterns := placeEach(d.Servers, place{"defaults.servers"})
		if cluster.ServerPatterns != nil {
			patterns = placeEach(cluster.ServerPatterns, at.in("servers"))
		}
		nodes := placeEach(cluster.Nodes, at.in("nodes"))
		if d.Nodes != nil {
			nodes = withExceptions(k, common, nodes)
		}
		for j, node := range nodes {
			if k.err != nil {
				return
			}
			nodes[j].entry = Node{Name: node.entry.Name, Servers: settle(k, serversOf(k, cluster.Name, node, patterns))}
		}
		*cluster = Cluster{Name: cluster.Name, Coordinators: settle(k, coordinators), Nodes: settle(k, nodes)}
	}
}

// coordinatorsOf gives a cluster's own coordinators, or else those of the patterns.
func (d Defaults) coordinatorsOf(k *checker, cluster fleet.ClusterName, own []placed[Coordinator]) (all []placed[Coordinator]) {
	if len(d.Coordinators) == 0 {
		return own
	}
	add := func(at place, own, pattern Coordinator) {
		f := filler{k, at, map[string]string{"<cluster>": string(cluster)}}
		own.Name, own.Endpoint = f.distinct("name", own.Name, pattern.Name), f.endpoint(own.Endpoint, pattern.Endpoint)
		all = append(all, placed[Coordinator]{own, at})
	}
	for _, c := range own {
		add(c.at, c.entry, Coordinator{})
	}
	if len(own) == 0 {
		for _, pattern := range placeEach(d.Coordinators, place{"defaults.coordinators"}) {
			add(pattern.at, Coordinator{}, pattern.entry)
		}
	}
	return all
}

// nodes gives those that both clusters have, with no servers yet.
func (d Defaults) nodes(k *checker) []placed[Node] {
	nodes := d.Nodes.nodes(k, place{"defaults.nodes"})
	for _, gone := range d.Without.nodes(k, place{"defaults.without"}) {
		k.require(gone.at, slices.ContainsFunc(nodes, sameNode(gone)), "defaults.without has %q, which is not among defaults.nodes", gone.entry.Name)
		nodes = slices.DeleteFunc(nodes, sameNode(gone))
	}
	return nodes
}

func (r Ranges) nodes(k *checker, list place) (nodes []placed[Node]) {
	for _, item := range placeEach(r, list) {
		names, err := namesIn(item.entry)
		k.require(item.at, err == nil, "%v", err)
		k.require(item.at, len(nodes)+len(names) <= maxNodes, "%q is too much: ranges may give at most %d nodes", item.entry, maxNodes)
		if k.err != nil {
			return nil
		}
		for _, name := range names {
			k.name(item.at, "in "+list[0]+", node", string(name))
			nodes = append(nodes, placed[Node]{Node{Name: name}, item.at})
		}
	}
	return nodes
}

func sameNode(a placed[Node]) func(placed[Node]) bool {
	return func(b placed[Node]) bool { return a.entry.Name == b.entry.Name }
}

// withExceptions refuses an exception for an unknown node. Otherwise a misspelt name would add a node, and a retired one would live on.
func withExceptions(k *checker, common, exceptions []placed[Node]) []placed[Node] {
	nodes := slices.Clone(common)
	for n, exception := range exceptions {
		i, name := slices.IndexFunc(nodes, sameNode(exception)), exception.entry.Name
		k.require(exception.at.in("name"), i >= 0, "node %q is not among defaults.nodes, or is in defaults.without; add it there, or delete this entry", name)
		k.require(exception.at.in("name"), !slices.ContainsFunc(exceptions[:n], sameNode(exception)), "node %q appears twice", name)
		if i >= 0 {
			nodes[i] = exception
		}
	}
	return nodes
}

// serversOf gives a node one server for each pattern. An entry of the node's own with the same name overrides single keys,
// and one with another name is a further server. No server goes unless "without" names it.
func serversOf(k *checker, cluster fleet.ClusterName, node placed[Node], patterns []placed[Server]) (servers []placed[Server]) {
	own := placeEach(node.entry.Servers, node.at.in("servers"))
	values := map[string]string{"<cluster>": string(cluster), "<node>": string(node.entry.Name), "<number>": cutNumber(string(node.entry.Name)).digits}
	var names []fleet.ServerName
	for _, pattern := range patterns {
		f := filler{k, pattern.at, values}
		name := fleet.ServerName(f.distinct("name", "", string(pattern.entry.Name)))
		if names = append(names, name); slices.Contains(node.entry.Without, name) {
			continue
		}
		server := placed[Server]{Server{Name: name}, pattern.at}
		if i := slices.IndexFunc(own, func(s placed[Server]) bool { return s.entry.Name == name }); i >= 0 {
			server = placed[Server]{own[i].entry, slices.Concat(own[i].at, pattern.at)}
			own = slices.Delete(own, i, i+1)
		}
		f.at = server.at
		servers = append(servers, placed[Server]{f.server(server.entry, pattern.entry), server.at})
	}
	for _, gone := range placeEach(node.entry.Without, node.at.in("without")) {
		k.require(gone.at, slices.Contains(names, gone.entry), "without has %q, but the patterns give node %q only %q", gone.entry, node.entry.Name, names)
	}
	if len(patterns) == 0 {
		return own
	}
	for _, further := range own {
		s := further.entry
		k.require(further.at, !slices.Contains(names, s.Name), "server %q appears twice, or is also in without", s.Name)
		k.require(further.at, s.Conninfo != "" && s.Address != "", "server %q is none of %q, so it needs a conninfo and an address of its own", s.Name, names)
		servers = append(servers, placed[Server]{filler{k, further.at, values}.server(s, Server{}), further.at})
	}
	return servers
}

// filler makes one process from a pattern.
type filler struct {
	k      *checker
	at     place
	values map[string]string // by placeholder
}

// placeholder also matches how other tools spell ours, so that those are refused and do not end up in a host's name.
var placeholder = regexp.MustCompile(`<\w+>|[<{$]+ *(?:cluster|node|number)\b *[>}]*`)

// fill gives the process's own value of a key, or else the pattern's.
func (f filler) fill(key, own, pattern string) string {
	if own != "" {
		if found := placeholder.FindString(own); f.values[found] != "" {
			f.k.fail(f.at.in(key), "%s has %s, but this entry is no pattern; write %s", key, found, f.values[found])
		}
		return own
	}
	return placeholder.ReplaceAllStringFunc(pattern, func(found string) string {
		value, known := f.values[found]
		if !known {
			f.k.fail(f.at.in(key), "%s has %s, but the placeholders here are %s", key, found, f.placeholders())
		} else if value == "" && found == "<number>" {
			f.k.fail(f.at.in(key), "%s has <number>, but the name of node %q has no digits", key, f.values["<node>"])
		}
		return value
	})
}

func (f filler) placeholders() string { return strings.Join(slices.Sorted(maps.Keys(f.values)), ", ") }

// distinct is fill for a key that tells processes apart. A pattern that lacks <cluster> would make a server its own twin.
// The message leaves the value out, since a conninfo may hold a password.
func (f filler) distinct(key, own, pattern string) string {
	value := f.fill(key, own, pattern)
	if value == "" {
		return ""
	}
	earlier, taken := f.k.filled[[2]string{key, value}]
	var exception place
	if own != "" {
		exception = f.at.in(key)
	}
	f.k.filled[[2]string{key, value}] = exception
	switch {
	case !taken:
	case exception != nil || earlier != nil:
		f.k.fail(slices.Concat(exception, earlier), "another process has this %s too", key)
	default:
		f.k.fail(f.at.in(key), "this pattern gives %s the %s of another process; tell them apart with %s",
			strings.TrimSpace(f.values["<cluster>"]+" "+f.values["<node>"]), key, f.placeholders())
	}
	return value
}

func (f filler) endpoint(own, pattern Endpoint) Endpoint {
	return Endpoint{
		Address: f.distinct("address", own.Address, pattern.Address),
		Listen:  f.fill("listen", own.Listen, pattern.Listen),
		HTTP:    f.fill("http", own.HTTP, pattern.HTTP),
	}
}

func (f filler) server(own, pattern Server) Server {
	own.Conninfo, own.Endpoint = f.distinct("conninfo", own.Conninfo, pattern.Conninfo), f.endpoint(own.Endpoint, pattern.Endpoint)
	return own
}
