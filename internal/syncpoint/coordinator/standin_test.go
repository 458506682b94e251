package coordinator

import (
	"math"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
)

func TestAPartnerCountsOnlyWhileItsNodeHasNotGivenUp(t *testing.T) {
	var h holdings
	expect := func(when string, want fleet.Timestamp) {
		t.Helper()
		if got, _ := h.judge([]fleet.NodeName{"n0"}, 0, barrier.Order{}); got != want {
			t.Errorf("%s, the watermark comes to %d, and not %d", when, got, want)
		}
	}
	h.set("n0", 1, barrier.Secured{Earliest: 1, Through: 10})
	h.setStandIn(2, standIn{node: "n0", through: 20})
	expect("while the partner stands in", 20)
	h.endStandIn(2)
	expect("once it has gone", 10)
	h.setStandIn(3, standIn{node: "n0", through: 30})
	h.set("n0", 1, barrier.Secured{Earliest: math.MaxInt64})
	expect("while the node is being copied", 0)
	h.forget("n0", 3)
	if h.setStandIn(3, standIn{node: "n0", through: 40}) {
		t.Error("a stream from before the withdrawal goes on")
	}
	expect("after a withdrawal", 0)
}
