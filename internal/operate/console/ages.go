package console

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
)

// The chart has one value for each step, and reaches back five minutes.
const (
	step      = 250 * time.Millisecond
	keptSteps = 1200
)

// ages keeps the highest age in each step. Age peaks just before a marker arrives, so it is measured then: a sample on a
// timer would flatter it.
type ages struct {
	// blind is set while etcd does not answer. Sync points may go on without our hearing of them, so their age is not known.
	blind atomic.Bool
	// silent counts the steps since a marker last arrived. It goes by no wall clock, since this machine's may be wrong.
	silent atomic.Int64

	mu     sync.Mutex
	millis []*int64
}

type series struct {
	StepMillis int64    `json:"step_ms"`
	Millis     []*int64 `json:"ms"` // oldest first, and null where it is not known
}

func (a *ages) follow(ctx context.Context, heads <-chan fleet.Marker) {
	var head fleet.Marker
	var peak time.Duration
	for tick := time.Tick(step); ; {
		select {
		case <-ctx.Done():
			return
		case next := <-heads:
			peak, head = max(peak, status.Age(head, time.Now())), next
			a.silent.Store(0)
		case <-tick:
			a.silent.Add(1)
			if head.Number != 0 {
				a.add(max(peak, status.Age(head, time.Now())))
			}
			peak = 0
		}
	}
}

func (a *ages) silence() time.Duration { return step * time.Duration(a.silent.Load()) }

func (a *ages) add(age time.Duration) {
	var known *int64
	if !a.blind.Load() {
		known = new(age.Milliseconds())
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.millis = append(a.millis[max(0, len(a.millis)+1-keptSteps):], known)
}

func (a *ages) series() series {
	a.mu.Lock()
	defer a.mu.Unlock()
	return series{step.Milliseconds(), slices.Clone(a.millis)}
}
