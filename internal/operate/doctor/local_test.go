package doctor

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestColumnsThatHoldTransactionIdsAreNamed(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE TABLE outbox (id bigserial, writer bigint DEFAULT txid_current(), seen pg_snapshot, short xid, at timestamptz DEFAULT now())`)
	cfg := &config.Config{Clusters: []config.Cluster{
		{Name: "east", Nodes: []config.Node{{Name: "n0", Servers: []config.Server{{Name: "a", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}}}}},
		{Name: "west"},
	}}
	report := &Report{}
	report.checkServers(cfg, survey(t.Context(), cfg, nil))
	const want = "32-bit transaction ids stay local, so after a handoff new ones may be lower than those in these columns: public.outbox.short"
	if !slices.ContainsFunc(report.Findings, func(f Finding) bool { return f.Fact == want }) {
		t.Errorf("doctor found %+v", report.Findings)
	}
}
