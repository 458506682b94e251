package fleet

import (
	"slices"
	"testing"
)

func TestUncoveredAreTheLastAdded(t *testing.T) {
	role := Role{Nodes: []NodeName{"a", "b", "c", "d"}, Added: []NodeName{"d", "b"}}
	for covered, want := range map[int][]NodeName{5: nil, 4: nil, 3: {"b"}, 2: {"d", "b"}, 0: {"d", "b"}} {
		if got := role.Uncovered(Marker{Nodes: covered}, 0); !slices.Equal(got, want) {
			t.Errorf("a head of %d nodes leaves out %v, not %v", covered, got, want)
		}
	}
	after := role.Retire("b")
	if got := after.Uncovered(Marker{Nodes: 2}, 0); !slices.Equal(got, []NodeName{"d"}) || len(role.Nodes) != 4 || role.Added[1] != "b" {
		t.Errorf("retiring b gave %+v, and left %+v", after, role)
	}
}

// Every order of additions, retirements and sync points, against the list of names that a marker does not have.
func TestUncoveredAreThoseThatTheHeadLacks(t *testing.T) {
	var play func(story string, role Role, covered []NodeName, under int64)
	play = func(story string, role Role, covered []NodeName, under int64) {
		want := slices.DeleteFunc(slices.Clone(role.Added), func(n NodeName) bool { return slices.Contains(covered, n) })
		if got := role.Uncovered(Marker{Nodes: len(covered)}, under); !slices.Equal(got, want) {
			t.Fatalf("after %q the head leaves out %v, not %v", story, got, want)
		}
		if len(story) == 7 {
			return
		}
		play(story+"p", role, role.Nodes, role.Revision)
		store := func(step string, next Role) {
			next.Revision++
			play(story+step, next, covered, under)
		}
		store("+", role.Add(NodeName(rune('c'+len(story)))))
		for _, node := range role.Nodes {
			store(string(node), role.Retire(node))
		}
	}
	first := Role{}.Add("a", "b")
	first.Revision = 1
	play("", first, first.Nodes, first.Revision)
}
