package handoff

import (
	"reflect"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestTheRoleRecordNamesTheLastFailoverAfterAnySwitchovers(t *testing.T) {
	role := fleet.Role{Epoch: 1, Reign: 1, Primary: "east", Standby: "west", Nodes: []fleet.NodeName{"a"}}
	handOver := func(kind fleet.HandoffKind, want fleet.Loss) {
		t.Helper()
		s := situation{Machine: &Machine{Epoch: role.Epoch}}
		s.Role = role
		s.Handoff = fleet.Handoff{Kind: kind, To: role.Standby}
		s.Head.Marker = fleet.Marker{Number: uint64(role.Epoch), Epoch: role.Epoch, Nodes: 1}
		move := store.Move{Role: role}
		swap(s, &move)
		if role = move.Role; !reflect.DeepEqual(role.LastLoss(), want) {
			t.Fatalf("in reign %d the last loss is %+v", role.Reign, role.LastLoss())
		}
	}
	handOver(fleet.Switchover, fleet.Loss{})
	first := fleet.Loss{Loser: "west", Since: 3, Through: 3}
	handOver(fleet.Failover, first)
	handOver(fleet.Switchover, first)
	handOver(fleet.Switchover, first)
	second := fleet.Loss{Loser: "east", Since: 6, Through: 6}
	handOver(fleet.Failover, second)
	handOver(fleet.Switchover, second)
}
