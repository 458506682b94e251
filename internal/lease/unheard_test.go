package lease_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAnEmptyServerWaitsForASilentCandidateOnlyIfEtcdHasRestarted(t *testing.T) {
	n := startOneNode(t, 0)
	ctx := t.Context()
	cfg, err := config.Load(n.ConfigPath())
	pgtest.Must(t, err)
	server, err := cfg.Server(primary)
	pgtest.Must(t, err)
	network, err := transport.New(cfg, primary)
	pgtest.Must(t, err)
	t.Cleanup(network.Close)
	role, err := n.etcd.Role(ctx)
	pgtest.Must(t, err)
	role.Reign++ // of which nobody has notes
	env := lease.Env{Config: cfg, Server: server, Store: n.etcd, Transport: network}
	mayFill := func() bool { return lease.RequireUnheard(ctx, env, role) == nil }

	pgtest.Must(t, n.Kill(ctx, "coordinator:all"))
	pgtest.Eventually(t, "etcd's word is enough", mayFill)

	pgtest.Must(t, n.Restart(ctx, "etcd:all"))
	pgtest.Eventually(t, "etcd answers", func() bool {
		_, err := n.etcd.Role(ctx)
		return err == nil
	})
	err = lease.RequireUnheard(ctx, env, role)
	if !problem.Has(err, lease.Unconfirmed) || !strings.Contains(err.Error(), `"east-c0" does not answer`) {
		t.Fatalf("etcd may have been restored and the coordinators are silent, but the empty server is told: %v", err)
	}

	pgtest.Must(t, n.Start(ctx, "coordinator:east"))
	pgtest.Eventually(t, "the word of its own region is enough", mayFill)
}
