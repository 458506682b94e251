package coordinator

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/syncpoint/barrier"
)

// Each sync point costs every node of the standby two or three commits, even if nothing has changed. So once the fleet's checksum has stood
// still for idleAfter, the barrier rests between sync points. The first write after that is published up to idleRest later.
const (
	idleAfter = time.Minute
	idleRest  = 100 * time.Millisecond
)

// restIfIdle is called with the effects of each step, before a new marker becomes the tail.
func (r *round) restIfIdle(out barrier.Effects) {
	if out.Publish != nil && out.Publish.Checksum != r.tail.Checksum || r.changedAt.IsZero() {
		r.changedAt = time.Now()
	}
	if len(out.Orders.Targets) > 0 && time.Since(r.changedAt) > idleAfter {
		r.barrier.Rest()
		r.restEnds = time.After(idleRest)
	}
}
