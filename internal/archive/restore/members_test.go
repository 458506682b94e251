package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The server has a new disk and no agent, so only the configuration knows that applications may find it.
func TestARestoreDoesNotOpenAServerOfTheDeployment(t *testing.T) {
	s, ctx := startSite(t, rig.Options{}), t.Context()
	point, member := s.archived(), s.Leaders("west")[0]
	pgtest.Must(t, s.Kill(ctx, "agent:"+member.Name))
	pgtest.Must(t, s.EmptyDisk(ctx, "server:"+member.Name))
	into := filepath.Join(t.TempDir(), "into.yaml")
	pgtest.Must(t, os.WriteFile(into, fmt.Appendf(nil, "clusters: [{nodes: [{name: n0, servers: [{conninfo: %q}]}, {name: n1, servers: [{conninfo: %q}]}]}]",
		strings.Replace(member.AdminConninfo, "127.0.0.1", "localhost", 1), s.spare.Leaders("east")[1].AdminConninfo), 0o600))

	var r restore.Result
	s.run(&r, "restore --point", point.Number, "--into", into)
	if err := trial.Exec(ctx, member.AdminConninfo, `CREATE TABLE public.second_writer ()`); database.ServerError(err).Code != "25006" {
		t.Errorf("a write beside the primary gave %v", err)
	}
	pgtest.Must(t, trial.Exec(ctx, s.spare.Leaders("east")[1].AdminConninfo, `CREATE TABLE public.notes ()`))
	if !slices.Equal(r.Fenced, []fleet.NodeName{"n0"}) {
		t.Errorf("the restore says that %v refuse writes", r.Fenced)
	}
}
