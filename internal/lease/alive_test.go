package lease_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestAPrimaryWhoseLeasesLapseBehindACutLinkIsNotDeposed(t *testing.T) {
	t.Parallel()
	patient := func(c *config.Config) { c.Failover.After = 30 * time.Second } // a primary that stalls for so long is rightly deposed
	lab, ctx := labtest.Start(t, rig.Options{Nodes: 1, Shards: 1, AutomaticFailover: true, Tune: patient}), t.Context()
	pgtest.Must(t, lab.Kill(ctx, "coordinator:east", "etcd:west", "etcd:witness"))
	pgtest.Must(t, lab.Partition(ctx, "east", "west"))
	pgtest.Eventually(t, "the lease has lapsed", func() bool { return !writable(t, lab) })
	pgtest.Must(t, lab.Start(ctx, "etcd:west", "etcd:witness"))
	pgtest.Eventually(t, "the standby knows that the primary runs", func() bool {
		status, _ := lab.Output(ctx, "--config", lab.SiteConfigPath("west"), "status", "--json")
		return strings.Contains(string(status), "told etcd that its server runs")
	})
	pgtest.Must(t, lab.Heal(ctx))
	pgtest.Eventually(t, "the primary takes writes again", func() bool { return writable(t, lab) })
}
