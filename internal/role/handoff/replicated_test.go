package handoff

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestASwitchoverLeavesNoDataBehind(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`SELECT tidemark.enrol('d', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	s.Exec(`SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')`)
	s.Exec(`SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)`)
	node := config.Node{Name: "n0", Servers: []config.Server{{Name: "east-n0", Cluster: "east", Node: "n0", Conninfo: s.Conninfo(pgserver.Superuser)}}}
	p := Planner{Config: &config.Config{Clusters: []config.Cluster{{Name: "east", Nodes: []config.Node{node}}}}}
	for _, step := range []struct{ unseen, want string }{
		{"CREATE TABLE payments AS SELECT 1", "payments"},
		{"DROP TABLE payments; SELECT lo_create(777)", "large objects"},
		{"SELECT lo_unlink(777)", "<nil>"},
		{"ALTER FUNCTION tidemark.hold_roles RENAME TO from_another_build", "it lacks tidemark.hold_roles"},
	} {
		s.Exec("BEGIN; SET LOCAL tidemark.internal = on;" + step.unseen + "; COMMIT")
		// A look has a time limit of its own, which a busy machine can exceed.
		pgtest.Eventually(t, "the look gives "+step.want, func() bool {
			_, err := p.checkNode(t.Context(), fleet.Role{Primary: "east", Standby: "west"}, "east", "n0", "east-n0")
			return strings.Contains(fmt.Sprint(err), step.want)
		})
	}
}
