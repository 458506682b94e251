package handoff_test

import (
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// A leader that was replaced is out of recovery too. Here it is the only one that answers.
func TestNoReportIsReadFromALeaderThatWasReplaced(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1})
	o.awaitPoint("east")
	o.expect("west", 2, "failover --yes --accept-loss")
	_, err := o.Output(t.Context(), "rejoin", "--yes")
	pgtest.Must(t, err)
	o.awaitPoint("west")
	pgtest.Must(t, o.Kill(t.Context(), "agent:east-n0-a"))
	for _, server := range o.Servers() {
		if server.Name != "east-n0-b" {
			continue
		}
		pgtest.Must(t, trial.Exec(t.Context(), server.AdminConninfo, "SELECT pg_promote(true, 120)"))
		pgtest.Eventually(t, "the replica is admitted", func() bool {
			leader, _ := o.store.Leader(t.Context(), "east", "n0")
			return leader.Server == fleet.ServerName(server.Name)
		})
		pgtest.Must(t, o.Kill(t.Context(), server.Name))
	}
	file := filepath.Join(t.TempDir(), "report")
	o.expectError("east-n0-b", "rejoin --yes --lost-writes "+file)
}
