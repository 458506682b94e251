package lease_test

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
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
