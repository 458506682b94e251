package coordinator

import (
	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// trace notes the time of a step of the barrier.
func (r *round) trace(event barrier.Event, orders barrier.Orders) {
	now := r.now()
	switch e := event.(type) {
	case barrier.Reported:
		r.traces.Received(now, e.Node, e.Received)
		for _, seal := range e.Seals {
			r.traces.Sealed(now, e.Node, seal.U)
		}
	case barrier.Published:
		r.traces.Published(now, r.head.U)
	}
	r.traces.Doubts(now, r.barrier.Doubter())
	for _, u := range orders.Targets {
		r.traces.Aimed(now, u)
	}
}

// SlowPoints gives the slowest of the sync points that this coordinator has lately published, if it is publishing.
func (c *Coordinator) SlowPoints() []*wire.SlowPoint {
	if r := c.round.Load(); r != nil {
		return r.traces.Slowest()
	}
	return nil
}

// LatePoints gives those that have just ended an age of over a second.
func (c *Coordinator) LatePoints() []*wire.SlowPoint {
	if r := c.round.Load(); r != nil {
		return r.traces.Late(c.Now())
	}
	return nil
}
