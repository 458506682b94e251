package identity

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

func TestTwinsShareTheirNodesKeysAndKeepTheOldOnes(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	servers := []config.Server{{Name: "east-n0", Node: "n0"}, {Name: "west-n0", Node: "n0"}, {Name: "west-n1", Node: "n1"}}
	cfg := &config.Config{Deployment: "d", TLS: config.TLS{Dir: t.TempDir()}}
	for _, s := range servers {
		cfg.Clusters = append(cfg.Clusters, config.Cluster{Name: "c", Nodes: []config.Node{{Name: s.Node, Servers: []config.Server{s}}}})
	}
	provide := func(renew bool) int {
		written, err := Provide(cfg, DefaultLifetime, renew)
		must(err)
		return len(written)
	}
	keysOf := func(i int) sealing.Ring {
		ring, err := NodeKeys(cfg, servers[i])
		must(err)
		return ring
	}
	provide(false)

	// The folder is left as it was before there were such keys.
	files, _ := filepath.Glob(filepath.Join(cfg.TLS.Dir, "*.pem"))
	for _, file := range append(files, filepath.Join(cfg.TLS.Dir, AuthorityFile)) {
		text, err := os.ReadFile(file)
		must(err)
		must(os.WriteFile(file, credentialsIn(text), 0o600))
	}
	holders, err := List(cfg.TLS.Dir)
	must(err)
	if len(keysOf(0)) != 0 || provide(false) != len(files) || provide(false) != 0 {
		t.Fatal("each holder's file should be written once")
	}
	if after, _ := List(cfg.TLS.Dir); !slices.EqualFunc(holders, after, func(a, b Holder) bool { return a.Has(b.certificate) }) {
		t.Error("a certificate was replaced")
	}
	first := keysOf(0)
	if len(first) != 1 || !slices.Equal(first, keysOf(1)) || slices.Equal(first, keysOf(2)) {
		t.Fatal("a node and its twin, and no other node, should have the same key")
	}

	a, err := OpenAuthority(cfg.TLS.Dir, "d")
	must(err)
	must(a.AddMaster())
	must(a.Replace())
	provide(true)
	if now := keysOf(1); len(now) != 3 || now[0] != first[0] {
		t.Errorf("after a new key and a new authority the agent has %v, and had %v", now, first)
	}
	_, err = Open(cfg.TLS.Dir, "west-n0")
	must(err)

	// An operator's desk has only ca.key, and an auditor's not even that.
	found := func(node fleet.NodeName) bool { return slices.Contains(FindNodeKeys(cfg.TLS.Dir, node), first[0]) }
	for _, file := range files {
		must(os.Remove(file))
	}
	if !found("n0") || found("n1") {
		t.Error("ca.key should give each node its own keys")
	}
	must(os.Remove(filepath.Join(cfg.TLS.Dir, AuthorityFile)))
	if found("n0") {
		t.Error("a key is found without ca.key")
	}
}
