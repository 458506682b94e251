package doctor

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAnExtensionFromAnotherBuildIsNamed(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	cfg := &config.Config{Clusters: []config.Cluster{
		{Name: "east", Nodes: []config.Node{{Name: "n0", Servers: []config.Server{{Name: "a", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}}}}},
		{Name: "west"},
	}}
	says := func(text string) bool {
		report := &Report{}
		report.checkServers(cfg, survey(t.Context(), cfg, nil))
		return slices.ContainsFunc(report.Findings, func(f Finding) bool { return strings.Contains(f.Fact, text) })
	}
	if says("another build") {
		t.Error("the extension of this build was not accepted")
	}
	s.Exec(`ALTER FUNCTION tidemark.hold_roles RENAME TO from_another_build; ALTER TABLE tidemark.forks RENAME TO spoons`)
	pgtest.Eventually(t, "doctor names both", func() bool { return says("it lacks tidemark.forks, tidemark.hold_roles") })
}
