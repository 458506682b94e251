package config

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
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
			hint = "A time needs its unit, as in 7s, 500ms or 0s. " + hint
		} else if strings.Contains(err.Error(), "into int") {
			hint = "A number has no quotes and no unit, as in 512. " + hint
		}
		return nil, problem.New(problem.BadConfig, "cannot use the configuration in %s", path).WithDetail("%v", withSlip(err, text)).WithHint("%s", hint)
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

// Parse is Load for text that is already in memory. Unknown keys are errors.
func Parse(text []byte) (*Config, error) {
	c := &Config{
		Shards:    "shard_*",
		StateDir:  "/var/lib/tidemark",
		Interval:  20 * time.Millisecond,
		Lease:     6 * time.Second,
		Agent:     Agent{MemoryMiB: 512, SpoolMiB: 4096, SecondSpoolMiB: 32768, ApplyWorkers: 4, CopyWorkers: 4, ReaderPatience: 2 * time.Second},
		Retention: Retention{History: time.Hour, Archive: 35 * 24 * time.Hour},
		Archive:   Archive{Every: 5 * time.Second, BaseEvery: 24 * time.Hour, RateMiB: 64, MergeAfter: 3 * time.Minute},
		Verify:    Verify{Every: time.Hour, RateMiB: 8},
		Hooks:     Hooks{Timeout: time.Minute},
		TLS:       TLS{Dir: "/etc/tidemark/tls"},
		Failover:  DefaultFailover(),
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(c); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	k := newChecker(text)
	c.checkSettings(k)
	c.checkEtcd(k)
	c.checkClusterNames(k)
	c.Defaults.writeOut(k, c.Clusters)
	c.Defaults = Defaults{}
	c.derive()
	c.checkClusters(k)
	return c, k.err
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

func (c *Config) unknown(kind, name string) error {
	return problem.New(problem.BadConfig, "cannot find %s %q in %s", kind, name, c.Path).
		WithHint("Use one of the names in that file, or add this one to it.")
}
