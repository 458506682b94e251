package doctor

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A library that was built on a newer minor release can need a symbol that the server lacks, and then stops it from starting.
func TestALibraryThatWouldStopTheServerIsFoundBeforeTheRestart(t *testing.T) {
	s := pgtest.New(t)
	pgtest.Must(t, s.Init())
	pgtest.Must(t, s.Configure(s.Install.Settings...))
	pgtest.Must(t, s.Configure("shared_preload_libraries = ''", "fsync = off"))
	s.Boot()
	cfg := &config.Config{Clusters: []config.Cluster{
		{Name: "east", Nodes: []config.Node{{Name: "n0", Servers: []config.Server{{Name: "a", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}}}}},
		{Name: "west"},
	}}
	says := func(text string) bool {
		report := &Report{}
		report.checkServers(cfg, survey(t.Context(), cfg, nil))
		return slices.ContainsFunc(report.Findings, func(f Finding) bool { return strings.Contains(f.Fact, text) })
	}
	if !says("the library is not loaded") || says("cannot be loaded") {
		t.Error("a good library was not just called not loaded")
	}

	library := filepath.Join(s.Install.ExtensionDir, "tidemark.so")
	pgtest.Must(t, os.Remove(library))
	compile := exec.Command("cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-")
	compile.Stdin = strings.NewReader("void from_a_newer_release(void); void f(void) { from_a_newer_release(); }")
	pgtest.Must(t, compile.Run())
	if !says("undefined symbol: from_a_newer_release") {
		t.Error("the missing symbol was not named")
	}
}
