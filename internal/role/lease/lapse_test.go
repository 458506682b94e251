package lease

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestWhoMayResumeLapsedLeases(t *testing.T) {
	role := fleet.Role{Lease: 6 * time.Second}
	for _, c := range []struct {
		name              string
		said              testimony
		lapse             time.Duration
		known, byOperator bool
		want              problem.Code
	}{
		{"the standby confirms", testimony{confirmed: true}, 0, false, false, ""},
		{"one node of the standby knows better", testimony{confirmed: true, denied: "w"}, time.Second, true, false, database.StaleEtcd},
		{"an operator against the standby", testimony{denied: "w"}, 0, false, true, database.StaleEtcd},
		{"silence, after a short lapse", testimony{}, 17 * time.Second, true, false, ""},
		{"silence, after a long one", testimony{}, 18 * time.Second, true, false, Lapsed},
		{"silence, after a restart of everything", testimony{}, 0, false, false, Lapsed},
		{"silence, and an operator's word", testimony{}, 0, false, true, ""},
	} {
		err := judgeLapse(role, c.said, c.lapse, c.known, c.byOperator)
		if (err == nil) != (c.want == "") || err != nil && !problem.Has(err, c.want) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
	}
}

func TestALeaseFromAnotherEtcdCoversNobody(t *testing.T) {
	old := fleet.Role{Epoch: 2, Identity: fleet.Identity{ID: "old", Since: 1}}
	rebuilt := fleet.Role{Epoch: 12, Identity: fleet.Identity{ID: "new", Since: 12}}
	for _, c := range []struct {
		role    fleet.Role
		lease   fleet.Epoch
		covered bool
	}{{old, 2, true}, {old, 12, false}, {rebuilt, 2, false}, {rebuilt, 12, true}} {
		var m Memory
		m.sawLease(c.role, time.Now(), database.State{Epoch: c.lease, LeaseLeft: time.Hour})
		if covered, _ := m.recall(c.role); covered != c.covered {
			t.Errorf("under the record of epoch %d, a lease of epoch %d covers the cluster: %v", c.role.Epoch, c.lease, covered)
		}
	}
}
