package agent

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestWhatAReplicaMustHaveReachedToBeRead(t *testing.T) {
	const head, ceiling = 100, 200
	open := fleet.Role{Primary: "east", Standby: "west", Reign: 3, Phase: fleet.Open}
	revoked, swapped := open, fleet.Role{Primary: "west", Standby: "east", Reign: 4, Phase: fleet.Open}
	revoked.Phase = fleet.Revoked
	for name, c := range map[string]struct {
		cluster fleet.ClusterName
		replica replayed
		inEtcd  fleet.Role
		want    fleet.Timestamp
	}{
		"of the standby":               {"west", replayed{fleet.Standby, 3, ""}, open, head},
		"of the standby, in failover":  {"west", replayed{fleet.Standby, 3, ""}, revoked, head},
		"that missed its step down":    {"west", replayed{fleet.Primary, 2, "7"}, open, history.Unreachable},
		"of the primary":               {"east", replayed{fleet.Primary, 3, "7"}, open, ceiling},
		"that missed its promotion":    {"east", replayed{fleet.Standby, 2, "7"}, open, history.Unreachable},
		"that missed two handoffs":     {"east", replayed{fleet.Primary, 1, "7"}, open, history.Unreachable},
		"of a leader that is refused":  {"east", replayed{fleet.Primary, 3, "8"}, open, history.Unreachable},
		"of a primary being deposed":   {"east", replayed{fleet.Primary, 3, "7"}, revoked, history.Unreachable},
		"whose agent missed a handoff": {"east", replayed{fleet.Primary, 3, "7"}, swapped, history.Unreachable},
	} {
		progress := store.NodeProgress{Role: c.inEtcd, Leader: store.Leader{Incarnation: "7"}, Head: head, Ceiling: ceiling}
		if got := c.replica.mustReach(open, c.cluster, progress); got != c.want {
			t.Errorf("a replica %s must reach %d, and not %d", name, c.want, got)
		}
	}
}
