package config

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
)

// Load reads and checks a configuration file, and fills in the defaults.
func Load(path string) (*Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, problem.New(problem.BadConfig, "cannot read the configuration: %w", err).
			WithHint("Name the file with -c. tidemark.example.yaml is a commented one to start from.")
	}
	c, err := Parse(text)
	if err != nil {
		if found := formatOf(text); found > release.Format {
			return nil, problem.Newer(path).WithDetail("It has format %d, and this release has %d.", found, release.Format)
		}
		hint := "Compare it with tidemark.example.yaml."
		if strings.Contains(err.Error(), "time.Duration") {
			hint = "A time needs one of the units ms, s, m and h, as in 500ms or 0s. Write days in hours: 35 days are 840h. " + hint
		}
		return nil, problem.New(problem.BadConfig, "cannot use the configuration in %s", path).WithDetail("%v", err).WithHint("%s", hint)
	}
	c.Path, c.digest = path, sha256.Sum256(text)
	if !filepath.IsAbs(c.TLS.Dir) {
		c.TLS.Dir = filepath.Join(filepath.Dir(path), c.TLS.Dir)
	}
	return c, nil
}

// Reload gives the configuration that the file now holds, which is c itself if the file has not changed. Agents do this
// inside a switchover's gap in writes, and a large fleet's file is slow to parse.
func (c *Config) Reload() (*Config, error) {
	if text, err := os.ReadFile(c.Path); err == nil && sha256.Sum256(text) == c.digest {
		return c, nil
	}
	fresh, err := Load(c.Path)
	if err == nil {
		fresh.Process = c.Process
	}
	return fresh, err
}

const defaultShards = "shard_*"

// Parse is Load for text that is already in memory. Unknown keys are errors.
func Parse(text []byte) (*Config, error) {
	c := &Config{
		Shards:    defaultShards,
		StateDir:  "/var/lib/tidemark",
		Interval:  20 * time.Millisecond,
		Lease:     6 * time.Second,
		Agent:     Agent{MemoryMiB: 512, SpoolMiB: 4096, SecondSpoolMiB: 32768, CopyWorkers: 4, ReaderPatience: 2 * time.Second},
		Retention: Retention{History: time.Hour, Archive: 35 * 24 * time.Hour},
		Archive:   Archive{Every: 5 * time.Second, BaseEvery: 24 * time.Hour, RateMiB: 64, MergeAfter: 3 * time.Minute},
		Verify:    Verify{Every: time.Hour, RateMiB: 8},
		Hooks:     Hooks{Timeout: time.Minute},
		TLS:       TLS{Dir: "/etc/tidemark/tls"},
		Failover:  DefaultFailover(),
	}
	if err := CheckDocument(text); err != nil {
		return nil, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(c); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, withCause(text, err)
	}
	c.derive()
	return c, c.check()
}

func (c *Config) derive() {
	for i := range c.Etcd {
		member := &c.Etcd[i]
		member.ListenClient = cmp.Or(member.ListenClient, member.Client)
		member.ListenPeer = cmp.Or(member.ListenPeer, member.Peer)
	}
	for _, cluster := range c.Clusters {
		for i := range cluster.Coordinators {
			coordinator := &cluster.Coordinators[i]
			coordinator.Cluster = cluster.Name
			coordinator.Listen = cmp.Or(coordinator.Listen, coordinator.Address)
		}
		for _, node := range cluster.Nodes {
			for i := range node.Servers {
				server := &node.Servers[i]
				server.Cluster, server.Node = cluster.Name, node.Name
				server.Listen = cmp.Or(server.Listen, server.Address)
			}
		}
	}
}

// Names become parts of etcd keys, paths and transaction identifiers.
var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

// ValidName reports whether a process or a person may have this name.
func ValidName(name string) bool { return validName.MatchString(name) }

// checker keeps the first thing that is wrong.
type checker struct {
	seen map[string]bool
	err  error
}

func (k *checker) require(ok bool, format string, args ...any) {
	if !ok && k.err == nil {
		k.err = fmt.Errorf(format, args...)
	}
}

func (k *checker) name(kind, name string) {
	k.require(validName.MatchString(name), "%s %q needs a name of up to 63 letters, digits, '_', '.' and '-'", kind, name)
	k.require(!k.seen[kind+" "+name], "%s %q appears twice", kind, name)
	k.seen[kind+" "+name] = true
}

// process also keeps the kinds apart, because a name finds a certificate.
func (k *checker) process(kind, name string) {
	k.name(kind, name)
	k.require(!k.seen["process "+name], "%s %q has the name of another process", kind, name)
	k.require(name != "operator" && name != "viewer", "%s %q has a name that is kept for people", kind, name)
	k.seen["process "+name] = true
}

func (k *checker) address(owner, address string) {
	_, _, err := net.SplitHostPort(address)
	k.require(err == nil, "%q needs an address of the form host:port, not %q", owner, address)
}

func (c *Config) check() error {
	k := checker{seen: map[string]bool{}}
	k.require(c.Format == 0 || c.Format >= release.FileFormat && c.Format <= release.Format,
		"format must be 0, or from %d to %d, not %d", release.FileFormat, release.Format, c.Format)
	k.name("deployment", c.Deployment)
	k.require(c.Interval >= time.Millisecond && c.Interval <= 10*time.Second && c.Interval%time.Millisecond == 0,
		"interval must be whole milliseconds from 1ms to 10s, not %v", c.Interval)
	k.require(c.Lease >= time.Second, "lease must be at least 1s, not %v", c.Lease)
	k.require(c.Agent.MemoryMiB >= 64, "agent.memory_mib must be at least 64")
	k.require(c.Agent.SpoolMiB >= 1 && c.Agent.ApplyWorkers >= 0 && c.Agent.CopyWorkers >= 1,
		"agent.spool_mib and copy_workers must be at least 1, and apply_workers at least 0")
	k.require(c.Agent.ReaderPatience > 0, "agent.reader_patience must be above 0")
	k.require(c.Retention.History >= time.Second, "retention.history must be at least 1s")
	k.require(c.Retention.Archive >= time.Second, "retention.archive must be at least 1s")
	k.require(c.Archive.Every >= 100*time.Millisecond && c.Archive.BaseEvery >= time.Second && c.Archive.RateMiB >= 1,
		"archive.every must be at least 100ms, archive.base_every at least 1s, and archive.rate_mib at least 1")
	k.require(c.Archive.MergeAfter >= time.Second, "archive.merge_after must be at least 1s")
	k.require(c.Agent.SecondSpoolMiB >= 1, "agent.second_spool_mib must be at least 1")
	k.require(c.Verify.Every >= time.Second && c.Verify.RateMiB >= 1, "verify.every must be at least 1s, and verify.rate_mib at least 1")
	k.require(c.Hooks.Timeout > 0, "hooks.timeout must be above 0")
	c.checkWaivers(&k)
	c.checkSlots(&k)
	c.checkFailover(&k)
	c.checkSites(&k)
	k.require(len(c.Etcd) > 0, "etcd lists no members")
	for _, member := range c.Etcd {
		k.process("etcd member", member.Name)
		k.address(member.Name, member.Client)
	}
	k.require(len(c.Clusters) == 2, "clusters must list two clusters, not %d", len(c.Clusters))
	for i, cluster := range c.Clusters {
		k.name("cluster", string(cluster.Name))
		k.require(len(cluster.Coordinators) > 0, "cluster %q has no coordinator", cluster.Name)
		for _, coordinator := range cluster.Coordinators {
			k.process("coordinator", coordinator.Name)
			k.address(coordinator.Name, coordinator.Address)
		}
		k.require(len(cluster.Nodes) > 0, "cluster %q has no nodes", cluster.Name)
		other := c.Clusters[len(c.Clusters)-1-i]
		for _, node := range cluster.Nodes {
			k.name(string(cluster.Name)+" node", string(node.Name))
			k.require(len(node.Servers) > 0, "node %q of %q has no servers", node.Name, cluster.Name)
			k.require(other.Node(node.Name).Name != "", "node %q has no twin in %q", node.Name, other.Name)
			for _, server := range node.Servers {
				k.process("server", string(server.Name))
				k.address(string(server.Name), server.Address)
				k.require(server.Conninfo != "", "server %q has no conninfo", server.Name)
			}
		}
	}
	return k.err
}

func (c *Config) unknown(kind, name string) error {
	return problem.New(problem.BadConfig, "cannot find %s %q in %s", kind, name, c.Path).
		WithHint("Use one of the names in that file, or add this one to it.")
}
