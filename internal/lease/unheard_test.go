package lease_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// asEmptyServer gives what the primary's agent would ask with, in a reign in which its node has had no lease. Its clock is not running yet.
func (n oneNode) asEmptyServer() (env lease.Env, role fleet.Role) {
	t := n.t
	cfg, err := config.Load(n.ConfigPath())
	pgtest.Must(t, err)
	server, err := cfg.Server(primary)
	pgtest.Must(t, err)
	network, err := transport.New(cfg, primary)
	pgtest.Must(t, err)
	t.Cleanup(network.Close)
	etcd, err := store.Open(cfg, "", network)
	pgtest.Must(t, err)
	t.Cleanup(etcd.Close)
	pgtest.Eventually(t, "etcd answers", func() bool {
		role, err = etcd.Role(t.Context())
		return err == nil
	})
	role.Reign = role.Epoch + 1
	return lease.Env{Config: cfg, Server: server, Store: etcd, Transport: network, Time: truetime.New(cfg, network)}, role
}

// expectAnswer judges the first answer that is not "ask again". The code is "" if the server may be filled.
func expectAnswer(t *testing.T, env lease.Env, role fleet.Role, want problem.Code) {
	t.Helper()
	var err error
	pgtest.Eventually(t, "etcd and the clocks answer", func() bool {
		err = lease.RequireUnheard(t.Context(), env, role)
		return err == nil || problem.Has(err, lease.Unconfirmed) || problem.Has(err, lease.OldDisk)
	})
	if (err == nil) != (want == "") || err != nil && !problem.Has(err, want) {
		t.Fatalf("the empty server should be told %q, and is told: %v", want, err)
	}
}

func TestOnlyAnEtcdThatHasNotRestartedVouchesForAnEmptyServer(t *testing.T) {
	n := startOneNode(t, 0)
	ctx := t.Context()
	env, role := n.asEmptyServer()
	pgtest.Eventually(t, "it asks for the agreed time", func() bool {
		err := lease.RequireUnheard(ctx, env, role)
		if err == nil {
			t.Fatal("etcd's run was judged by this machine's own clock")
		}
		return problem.Has(err, truetime.Unagreed)
	})
	go env.Time.Run(ctx)

	pgtest.Must(t, n.Kill(ctx, "coordinator:all"))
	expectAnswer(t, env, role, "")
	pgtest.Must(t, n.Restart(ctx, "etcd:all"))
	expectAnswer(t, env, role, lease.Unconfirmed)
	pgtest.Must(t, n.Start(ctx, "coordinator:all")) // etcd itself may have heard of the commits, while these were down
	expectAnswer(t, env, role, lease.Unconfirmed)
}

func TestTheFounderOfAnEtcdVouchesForAnEmptyServerOnlyWhileItIsAMajority(t *testing.T) {
	n := startOneNode(t, 0)
	ctx := t.Context()
	pgtest.Must(t, n.Kill(ctx, "etcd:west", "etcd:witness"))
	pgtest.Eventually(t, "etcd is made anew", func() bool { return n.Tidemark(ctx, "rebuild", "--yes").Run() == nil })
	env, role := n.asEmptyServer()
	go env.Time.Run(ctx)
	pgtest.Eventually(t, "the founder's word is enough", func() bool { return lease.RequireUnheard(ctx, env, role) == nil })

	// Once they have joined, these two are a quorum, which could be restored and go on without the founder.
	pgtest.Must(t, n.Start(ctx, "etcd:all"))
	pgtest.Eventually(t, "it is no longer enough", func() bool { return problem.Has(lease.RequireUnheard(ctx, env, role), lease.Unconfirmed) })
}
