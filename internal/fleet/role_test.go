package fleet

import (
	"slices"
	"testing"
)

func TestUncoveredAreTheLastAdded(t *testing.T) {
	role := Role{Nodes: []NodeName{"a", "b", "c", "d"}, Added: []NodeName{"d", "b"}}
	for covered, want := range map[int][]NodeName{5: nil, 4: nil, 3: {"b"}, 2: {"d", "b"}, 0: {"d", "b"}} {
		if got := role.Uncovered(Marker{Nodes: covered}); !slices.Equal(got, want) {
			t.Errorf("a head of %d nodes leaves out %v, not %v", covered, got, want)
		}
	}
	after := role.Retire("b")
	if got := after.Uncovered(Marker{Nodes: 2}); !slices.Equal(got, []NodeName{"d"}) || len(role.Nodes) != 4 || role.Added[1] != "b" {
		t.Errorf("retiring b gave %+v, and left %+v", after, role)
	}
}
