package lease

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// etcd knows of no lease before a node's first, and none after a rebuild from nothing.
func TestADiskThatIsKnownToBeShortIsRefusedWhateverEtcdKnows(t *testing.T) {
	role := fleet.Role{Epoch: 1, Reign: 1, Phase: fleet.Open, Primary: "east", Nodes: []fleet.NodeName{"n"}}
	o := Observation{State: database.State{Side: fleet.Primary, Reign: 1, Ceiling: 9}, Vouched: 9, CutShort: []string{"7"}}
	if v := (evidence{reign: 1, disk: o}).verdict(); v.Finding != Lacking {
		t.Errorf("a rejoin or the way back would trust it: %+v", v)
	}
	r := renewer{cluster: "east", node: "n", role: role}
	if _, err := r.ask(time.Now(), o); !problem.Has(err, OldDisk) {
		t.Errorf("it may ask for a lease: %v", err)
	}
	if err := (evidence{reign: 2, disk: o}).verdict().Refusal(o, store.Incumbent{}); err != nil {
		t.Errorf("it cannot be admitted to rejoin after a failover: %v", err)
	}
}
