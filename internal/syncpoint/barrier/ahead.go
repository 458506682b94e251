package barrier

import "github.com/tidemark-db/tidemark/internal/fleet"

// In a large fleet some node stalls in nearly every batch, and it is another one each time. If the rest run ahead, those stalls overlap.
// But a node that is always the slowest gains nothing by that: it would work through a queue of old targets, where it could have
// taken one larger batch. So the barrier is strict for as long as one node keeps coming last. journal/running-ahead.md has the figures.

// straggler is the node that has sealed last, and for how many targets in a row.
type straggler struct {
	node  fleet.NodeName
	times int
}

func (s *straggler) cameLast(node fleet.NodeName) {
	if s.node != node {
		*s = straggler{node: node}
	}
	s.times++
}

// room gives how many targets may be in the works now. A single stall makes a node the last for all that were in the works meanwhile.
func (b *Barrier) room() int {
	if b.straggler.times > b.depth {
		return 1
	}
	return b.depth
}
