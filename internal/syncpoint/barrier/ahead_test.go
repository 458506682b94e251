package barrier

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

func TestNodesRunAheadOfAStallButNotOfANodeThatIsAlwaysLast(t *testing.T) {
	const depth = 3
	nodes := []fleet.NodeName{"a", "b"}
	b := New(nodes, 1, depth)
	received := fleet.Timestamp(1)
	var inWorks []fleet.Timestamp
	report := func(node fleet.NodeName, seals ...Seal) {
		out := b.Step(Reported{Node: node, Report: Report{Copied: true, Earliest: 2, Received: received, Offer: received}, Seals: seals})
		inWorks = append(inWorks, out.Orders.Targets...)
		if out.Publish != nil {
			b.Step(Published{})
		}
	}
	// round lets more cuts arrive than can be in the works, and has the nodes seal the oldest target in an order.
	round := func(first, last fleet.NodeName) (targets int) {
		for range depth + 1 {
			received++
			report("a")
			report("b")
		}
		targets = len(inWorks)
		oldest := Seal{U: inWorks[0]}
		inWorks = inWorks[1:]
		report(first, oldest)
		report(last, oldest)
		return targets
	}
	for i := range 10 {
		if targets := round(nodes[i%2], nodes[1-i%2]); targets != depth {
			t.Fatalf("while the nodes take turns to be last, %d targets are in the works", targets)
		}
	}
	for range 3 * depth {
		round("a", "b")
	}
	if targets := round("b", "a"); targets != 1 {
		t.Errorf("while one node is always last, %d targets are in the works", targets)
	}
	if targets := round("a", "b"); targets != depth {
		t.Errorf("once it has caught up, %d targets are in the works", targets)
	}
}
