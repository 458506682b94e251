package doctor

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Ending the worker that waits for the replica would not help.
func TestAMissingReplicaIsNotBlamedOnAWorker(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	s.Exec(`ALTER SYSTEM SET synchronous_standby_names = 'gone'`)
	s.Exec(`SELECT pg_reload_conf()`)
	cfg := &config.Config{Clusters: []config.Cluster{
		{Name: "east", Nodes: []config.Node{{Name: "n0", Servers: []config.Server{{Name: "a", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}}}}},
		{Name: "west"},
	}}
	pgtest.Eventually(t, "doctor names the replica", func() bool {
		report := &Report{}
		report.checkServers(cfg, survey(t.Context(), cfg, nil))
		return slices.ContainsFunc(report.Findings, func(f Finding) bool { return strings.Contains(f.Fact, "waiting for a synchronous replica") })
	})
}
