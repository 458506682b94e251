package config

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"time"

	"github.com/tidemark-db/tidemark/internal/release"
)

// Names become parts of etcd keys, paths and transaction identifiers.
var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

const nameRule = "a name of up to 63 letters, digits, '_', '.' and '-'"

// ValidName reports whether a process or a person may have this name.
func ValidName(name string) bool { return validName.MatchString(name) }

// checker keeps the first thing that is wrong with a file, with its line.
type checker struct {
	text   []byte
	places map[any]place // of each *Coordinator, *Node and *Server
	seen   map[[2]string]bool
	filled map[[2]string]place // by key and value; the place is nil if a pattern gave the value
	err    error
}

func newChecker(text []byte) *checker {
	return &checker{text: text, places: map[any]place{}, seen: map[[2]string]bool{}, filled: map[[2]string]place{}}
}

func (k *checker) fail(at place, format string, args ...any) {
	if k.err != nil {
		return
	}
	k.err = fmt.Errorf(format, args...)
	if line := at.line(k.text); line > 0 {
		k.err = fmt.Errorf("line %d: %w", line, k.err)
	}
}

func (k *checker) require(at place, ok bool, format string, args ...any) {
	if !ok {
		k.fail(at, format, args...)
	}
}

// setting is require for a key outside the lists.
func (k *checker) setting(key string, value any, ok bool, rule string) {
	k.require(place{key}, ok, "%s must be %s, not %v", key, rule, value)
}

func atLeast[T cmp.Ordered](k *checker, key string, value, least T) {
	k.setting(key, value, value >= least, fmt.Sprint("at least ", least))
}

func (k *checker) isFirst(kind, value string) bool {
	before := k.seen[[2]string{kind, value}]
	k.seen[[2]string{kind, value}] = true
	return !before
}

func (k *checker) name(at place, kind, name string) {
	k.require(at, ValidName(name), "%s %q needs %s", kind, name, nameRule)
	k.require(at, k.isFirst(kind, name), "%s %q appears twice", kind, name)
}

// process also keeps the kinds apart, because a name finds a certificate.
func (k *checker) process(entry place, kind, name string) {
	at := entry.in("name")
	k.name(at, kind, name)
	k.require(at, k.isFirst("process", name), "%s %q has the name of another process", kind, name)
	k.require(at, name != "operator" && name != "viewer", "%s %q has a name that is kept for people", kind, name)
}

func (k *checker) address(at place, owner, address string) {
	_, _, err := net.SplitHostPort(address)
	k.require(at, err == nil, "%q needs an address of the form host:port, not %q", owner, address)
}

func (c *Config) checkSettings(k *checker) {
	k.setting("format", c.Format, c.Format == 0 || c.Format == release.Format, fmt.Sprint("0 or ", release.Format))
	k.name(place{"deployment"}, "deployment", c.Deployment)
	k.setting("interval", c.Interval, c.Interval >= time.Millisecond && c.Interval <= 10*time.Second && c.Interval%time.Millisecond == 0,
		"whole milliseconds from 1ms to 10s")
	atLeast(k, "lease", c.Lease, time.Second)
	atLeast(k, "agent.memory_mib", c.Agent.MemoryMiB, 64)
	atLeast(k, "agent.spool_mib", c.Agent.SpoolMiB, 1)
	atLeast(k, "agent.second_spool_mib", c.Agent.SecondSpoolMiB, 1)
	atLeast(k, "agent.apply_workers", c.Agent.ApplyWorkers, 1)
	atLeast(k, "agent.copy_workers", c.Agent.CopyWorkers, 1)
	k.setting("agent.reader_patience", c.Agent.ReaderPatience, c.Agent.ReaderPatience > 0, "above 0")
	atLeast(k, "retention.history", c.Retention.History, time.Second)
	atLeast(k, "retention.archive", c.Retention.Archive, time.Second)
	atLeast(k, "archive.every", c.Archive.Every, 100*time.Millisecond)
	atLeast(k, "archive.base_every", c.Archive.BaseEvery, time.Second)
	atLeast(k, "archive.rate_mib", c.Archive.RateMiB, 1)
	atLeast(k, "archive.merge_after", c.Archive.MergeAfter, time.Second)
	atLeast(k, "verify.every", c.Verify.Every, time.Second)
	atLeast(k, "verify.rate_mib", c.Verify.RateMiB, 1)
	k.setting("hooks.timeout", c.Hooks.Timeout, c.Hooks.Timeout > 0, "above 0")
	c.checkWaivers(k)
	c.checkFailover(k)
}

func (c *Config) checkEtcd(k *checker) {
	k.require(place{"etcd"}, len(c.Etcd) > 0, "etcd lists no members")
	for i, member := range c.Etcd {
		at := place{"etcd"}.in(i)
		k.process(at, "etcd member", member.Name)
		k.address(at.in("client"), member.Name, member.Client)
	}
}

// checkClusterNames comes before the names are put into patterns, which would otherwise get the blame.
func (c *Config) checkClusterNames(k *checker) {
	k.require(place{"clusters"}, len(c.Clusters) == 2, "clusters must list two clusters, not %d", len(c.Clusters))
	for i, cluster := range c.Clusters {
		k.name(place{"clusters"}.in(i, "name"), "cluster", string(cluster.Name))
	}
}

// checkClusters looks at the long form.
func (c *Config) checkClusters(k *checker) {
	for i, cluster := range c.Clusters {
		at, other := place{"clusters"}.in(i), c.Clusters[len(c.Clusters)-1-i]
		k.require(at.in("coordinators"), len(cluster.Coordinators) > 0, "cluster %q has no coordinator", cluster.Name)
		for j, coordinator := range cluster.Coordinators {
			at := k.places[&cluster.Coordinators[j]]
			k.process(at, "coordinator", coordinator.Name)
			k.address(at.in("address"), coordinator.Name, coordinator.Address)
		}
		k.require(at.in("nodes"), len(cluster.Nodes) > 0, "cluster %q has no nodes", cluster.Name)
		for j, node := range cluster.Nodes {
			at := k.places[&cluster.Nodes[j]]
			k.name(at.in("name"), string(cluster.Name)+" node", string(node.Name))
			k.require(at, len(node.Servers) > 0, "node %q of %q has no servers", node.Name, cluster.Name)
			k.require(at, other.Node(node.Name).Name != "", "node %q has no twin in %q", node.Name, other.Name)
			for n, server := range node.Servers {
				at := k.places[&node.Servers[n]]
				k.process(at, "server", string(server.Name))
				k.address(at.in("address"), string(server.Name), server.Address)
				k.require(at.in("conninfo"), server.Conninfo != "", "server %q has no conninfo", server.Name)
			}
		}
	}
}
