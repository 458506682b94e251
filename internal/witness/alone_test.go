package witness

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Raft's clock is slowed so that no election can begin by itself before its first tick.
func TestAMemberThatIsAloneDoesNotWaitForAnElectionTimeout(t *testing.T) {
	t.Parallel()
	cfg := newConfig(t)
	cfg.Etcd = cfg.Etcd[:1]
	settings, err := configure(cfg, cfg.Etcd[0])
	pgtest.Must(t, err)
	const tick = 10 * time.Second // the longest that etcd allows
	settings.TickMs, settings.ElectionMs = uint(tick.Milliseconds()), 5*uint(tick.Milliseconds())
	for range 2 { // a first start, and a restart
		etcd, err := embed.StartEtcd(settings)
		pgtest.Must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), tick-time.Second)
		err = awaitLeader(ctx, etcd.Server)
		cancel()
		etcd.Close()
		pgtest.Must(t, err)
	}
}
