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
	one := map[fleet.NodeName]bool{"a": true}
	for _, c := range []struct {
		name              string
		said              testimony
		lapse             time.Duration
		known, byOperator bool
		want              problem.Code
	}{
		{"the standby confirms", testimony{confirmed: one}, 0, false, false, ""},
		{"one node of the standby knows better", testimony{confirmed: one, denied: "w"}, time.Second, true, false, database.StaleEtcd},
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

// The node that is silent may be the only one that has opened the next reign.
func TestOnlyTheWholeStandbyRulesOutARestore(t *testing.T) {
	role := fleet.Role{Nodes: []fleet.NodeName{"a", "b"}}
	both := map[fleet.NodeName]bool{"a": true, "b": true}
	if err := judgeRestore(role, testimony{confirmed: both}); err != nil {
		t.Errorf("every node confirms: %v", err)
	}
	if err := judgeRestore(role, testimony{confirmed: map[fleet.NodeName]bool{"a": true}}); !problem.Has(err, Lapsed) {
		t.Errorf("one node is silent: %v", err)
	}
	if err := judgeRestore(role, testimony{confirmed: both, denied: "w"}); !problem.Has(err, database.StaleEtcd) {
		t.Errorf("a replica knows better: %v", err)
	}
}

// An etcd that is restored from the middle of a switchover aborts it, although it may have ended.
func TestTheLeaseOfADrainedServerDoesNotCoverItsReopening(t *testing.T) {
	draining := fleet.Role{Epoch: 1, Reign: 1, Identity: fleet.Identity{ID: "etcd", Since: 1}}
	aborted := draining
	aborted.Epoch = 2
	writing := database.State{Epoch: 1, LeaseLeft: time.Hour}
	drained := database.State{Epoch: 1, SealedEpoch: 1, LeaseLeft: time.Hour}
	var m Memory
	lastWriting := time.Now().Add(-time.Second)
	m.sawLease(draining, lastWriting, writing)
	m.sawLease(draining, time.Now(), drained)
	if _, settled, _ := m.recallProof(draining, drained); !settled {
		t.Error("a lease that allows no writes needs a proof")
	}
	if since, settled, _ := m.recallProof(aborted, drained); settled || !since.Equal(lastWriting) {
		t.Errorf("the reopening needs no proof (%v), or one since %v and not %v", settled, since, lastWriting)
	}
}
