package lease_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// With no etcd there is no record of the takeover, and a forced failover would apply all that the twin has spooled.
func TestALeaderWithoutALeaseShipsNothingOnceItMayHaveASuccessor(t *testing.T) {
	const heir, twin = "east-n0-b", "west-n0-a"
	n, ctx := startOneNode(t, 2), t.Context()
	cfg, err := config.Load(n.ConfigPath())
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	server, err := cfg.Server(twin)
	pgtest.Must(t, err)
	agent, err := network.Shared(server.Address)
	pgtest.Must(t, err)
	spooled := func() (cut int64) {
		pgtest.Eventually(t, "the twin's agent answers", func() bool {
			status, err := wire.NewStatusClient(agent).Describe(ctx, &wire.StatusRequest{})
			cut = status.GetApplying().GetSpooled()
			return err == nil
		})
		return cut
	}
	n.awaitPoint(primary)

	pgtest.Must(t, n.Kill(ctx, "etcd:all"))
	pgtest.Eventually(t, "the lease has ended", func() bool { return n.is(primary, "coalesce(lease_ms, 0) <= 0 FROM tidemark.state()") })
	lapsed := n.number(primary, "SELECT tidemark.clock()")
	pgtest.Eventually(t, "marks are shipped on the word of the replicas", func() bool { return spooled() > lapsed+1e6 })

	n.promote(heir)
	promoted := n.number(primary, "SELECT tidemark.clock()")
	pgtest.Eventually(t, "the rival has marked well beyond that", func() bool {
		if cut := spooled(); cut > promoted {
			t.Fatalf("the twin has a mark from %v after the promotion", time.Duration(cut-promoted)*time.Microsecond)
		}
		return n.is(primary, "resolved > $1 FROM tidemark.state()", promoted+3e6) && n.says(primary, "holding back the log")
	})
}

// cancelling ends a context at the first line that is logged.
type cancelling context.CancelFunc

func (c cancelling) Write(line []byte) (int, error) { c(); return len(line), nil }

// A successor opens within its rival's lease once the twin has turned to it, of which the twin's partner may know nothing.
func TestALeaseDoesNotLetAPartnerThatStandsInHaveTheMarksOfALeaderWithASuccessor(t *testing.T) {
	n := startTuned(t, 2, func(c *config.Config) { c.Lease = 10 * time.Minute })
	cfg, err := config.Load(n.ConfigPath())
	pgtest.Must(t, err)
	server, err := cfg.Server(primary)
	pgtest.Must(t, err)
	conn, err := database.Connect(t.Context(), server, "ship")
	pgtest.Must(t, err)
	defer database.Close(conn)
	ships := func(toStandIn bool) bool {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		env := lease.Env{Config: cfg, Server: server, Store: n.etcd, Log: slog.New(slog.NewTextHandler(cancelling(cancel), nil))}
		_, err := lease.NewUnrivalled(env, fleet.Role{}).Await(ctx, conn, 1, toStandIn)
		return err == nil
	}
	n.awaitWritable(primary)
	pgtest.Must(t, n.Kill(t.Context(), "etcd:all"))
	pgtest.Eventually(t, "the replicas vouch for the leader", func() bool { return ships(true) })
	n.promote("east-n0-b")
	if toTwin, toStandIn := ships(false), ships(true); !toTwin || toStandIn {
		t.Errorf("marks go to the twin: %t, and to its partner: %t", toTwin, toStandIn)
	}
}
