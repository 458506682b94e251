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

const (
	// stoppedAfter is the gap between two steps which shows that this process did not run.
	stoppedAfter = 4 * step
	// caughtUpWithin is how long it may then take to hear of a new marker, if there is one.
	caughtUpWithin = 10 * time.Second
)

// ages keeps the highest age in each step. Age peaks just before a marker arrives, so it is measured then: a sample on a
// timer would flatter it.
type ages struct {
	// blind is set while etcd does not answer. Sync points may go on without our hearing of them, so their age is not known.
	blind atomic.Bool
	// silent counts the steps since a marker last arrived. It goes by no wall clock, since this machine's may be wrong.
	silent atomic.Int64

	// These belong to follow.
	head fleet.Marker
	peak time.Duration
	ran  time.Time
	woke time.Time // zero unless the process has been stopped, and has not caught up

	mu     sync.Mutex
	millis []*int64
}

type series struct {
	StepMillis int64    `json:"step_ms"`
	Millis     []*int64 `json:"ms"` // oldest first, and null where it is not known
}

func (a *ages) follow(ctx context.Context, heads <-chan fleet.Marker) {
	for tick := time.Tick(step); ; {
		select {
		case <-ctx.Done():
			return
		case next := <-heads:
			a.hear(next, time.Now())
		case <-tick:
			a.tick(time.Now())
		}
	}
}

func (a *ages) hear(next fleet.Marker, now time.Time) {
	a.noteRunning(now)
	if a.woke.IsZero() {
		a.peak = max(a.peak, status.Age(a.head, now))
	} else if next.Time.After(a.woke) {
		a.woke = time.Time{}
	}
	a.head = next
	a.silent.Store(0)
}

func (a *ages) tick(now time.Time) {
	a.noteRunning(now)
	a.silent.Add(1)
	switch {
	case a.head.Number == 0:
	case a.blind.Load() || !a.woke.IsZero():
		a.add(nil)
	default:
		a.add(new(max(a.peak, status.Age(a.head, now)).Milliseconds()))
	}
	a.peak = 0
}

// noteRunning notices that this process was stopped, or that its machine slept. The markers that it has, and those that have queued up
// for it, are then old through no fault of the fleet's. It goes by the wall clock, since the monotonic one stands still in a sleep.
func (a *ages) noteRunning(now time.Time) {
	now = now.Round(0)
	if away := now.Sub(a.ran); away > stoppedAfter && a.head.Number != 0 {
		for range min(away/step-1, keptSteps) {
			a.add(nil)
		}
		a.woke = now
	} else if now.Sub(a.woke) > caughtUpWithin {
		a.woke = time.Time{}
	}
	a.ran = now
}

func (a *ages) silence() time.Duration { return step * time.Duration(a.silent.Load()) }

func (a *ages) add(millis *int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.millis = append(a.millis[max(0, len(a.millis)+1-keptSteps):], millis)
}

func (a *ages) series() series {
	a.mu.Lock()
	defer a.mu.Unlock()
	return series{step.Milliseconds(), slices.Clone(a.millis)}
}
