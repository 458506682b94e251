// Package trace finds out which node and which stage the slowest sync points waited for.
//
// A sync point is slow if the one before it had become old by the time that it was published. Its own age says less: a mark that was
// held for a second is followed by a fresh one. The coordinator sees when changes have arrived, been sealed and been published (Tail).
// Only the primary's agent can tell why they arrived late (Departures), and status puts the two together.
package trace

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// Window is how far back from the newest sync point the others count.
	Window = 2 * time.Minute
	// lateWindow outlasts the look at the fleet that follows a stall.
	lateWindow = 10 * time.Second
	// maxArrivals bounds what is remembered while nothing is published.
	maxArrivals = 4096
)

// passage says when every node had got through a stage up to a timestamp, and which was the last.
type passage struct {
	through fleet.Timestamp
	at      time.Time
	node    fleet.NodeName
}

// batch is a target, when it was named, and its last seal.
type batch struct {
	passage
	began time.Time
	doubt wait // for a sound line, before it could be named
}

type wait struct {
	span time.Duration
	node fleet.NodeName
}

type point struct {
	after fleet.Timestamp
	at    time.Time
	waits [wire.SlowPoint_VERDICT + 1]wait
}

func (p point) age() time.Duration { return p.at.Sub(p.after.Time()) }

// Tail follows the sync points of one barrier. Slowest may be called at any time, and the rest belongs to one goroutine.
type Tail struct {
	received map[fleet.NodeName]fleet.Timestamp
	// byAll is the least of those, and lagging is how many nodes are there. So the nodes are searched once for each sync point.
	byAll    fleet.Timestamp
	lagging  int
	arrivals []passage // rising, all above the head
	batches  []batch   // likewise
	head     passage
	// doubts say for how long the next target has waited for each node's verdict. It has waited for doubter's since doubted.
	doubts  map[fleet.NodeName]time.Duration
	doubter fleet.NodeName
	doubted time.Time

	mu     sync.Mutex
	points []point
}

// NewTail starts from the ledger's head.
func NewTail(nodes []fleet.NodeName, head fleet.Timestamp) *Tail {
	t := &Tail{received: map[fleet.NodeName]fleet.Timestamp{}, head: passage{through: head}, doubts: map[fleet.NodeName]time.Duration{}}
	for _, node := range nodes {
		t.received[node] = head
	}
	t.findLeast()
	return t
}

func (t *Tail) findLeast() {
	t.byAll, t.lagging = math.MaxInt64, 0
	for _, through := range t.received {
		if through < t.byAll {
			t.byAll, t.lagging = through, 0
		}
		if through == t.byAll {
			t.lagging++
		}
	}
}

// Received notes how far a node has its changes.
func (t *Tail) Received(now time.Time, node fleet.NodeName, through fleet.Timestamp) {
	had, before := t.received[node], t.byAll
	if through <= had {
		return
	}
	if t.received[node] = through; had == before {
		t.lagging--
	}
	if t.lagging == 0 {
		t.findLeast()
	}
	switch all := t.byAll; {
	case all <= max(before, t.head.through):
	case len(t.arrivals) == maxArrivals:
		t.arrivals[maxArrivals-1].through = all
	default:
		t.arrivals = append(t.arrivals, passage{all, now, node})
	}
}

// Doubts notes whose verdict the barrier lacks now, if anybody's.
func (t *Tail) Doubts(now time.Time, node fleet.NodeName) {
	if t.doubter != "" {
		t.doubts[t.doubter] += now.Sub(t.doubted)
	}
	t.doubter, t.doubted = node, now
}

// Aimed notes a new target.
func (t *Tail) Aimed(now time.Time, u fleet.Timestamp) {
	var doubt wait
	for node, span := range t.doubts {
		if doubt.span += span; span >= t.doubts[doubt.node] {
			doubt.node = node
		}
	}
	clear(t.doubts)
	t.batches = append(slices.DeleteFunc(t.batches, func(b batch) bool { return b.through >= u }), batch{passage{through: u}, now, doubt})
}

// Sealed notes a node's seal.
func (t *Tail) Sealed(now time.Time, node fleet.NodeName, u fleet.Timestamp) {
	if b := t.batchAt(u); b != nil {
		b.at, b.node = now, node
	}
}

func (t *Tail) indexOf(u fleet.Timestamp) int {
	return slices.IndexFunc(t.batches, func(b batch) bool { return b.through == u })
}

func (t *Tail) batchAt(u fleet.Timestamp) *batch {
	if i := t.indexOf(u); i >= 0 {
		return &t.batches[i]
	}
	return nil
}

// Published shares out the time that the oldest change in a sync point has been under way.
func (t *Tail) Published(now time.Time, u fleet.Timestamp) {
	b := t.batchAt(u)
	if b == nil {
		return
	}
	before, sealed := t.head, b.passage
	arrival := passage{at: b.began, node: sealed.node} // a large transaction is applied while it arrives
	if len(t.arrivals) > 0 && t.arrivals[0].at.Compare(b.began) <= 0 {
		arrival = t.arrivals[0]
	}
	// A batch begins once the one before is sealed, unless too many wait for etcd.
	queued, applying := max(before.at.Sub(arrival.at), 0), sealed.at.Sub(b.began)
	if queued > applying {
		sealed.node = before.node
	}
	p := point{after: before.through, at: now}
	p.waits[wire.SlowPoint_ARRIVE] = wait{arrival.at.Sub(before.through.Time()), arrival.node}
	p.waits[wire.SlowPoint_APPLY] = wait{queued + applying, sealed.node}
	doubt := slices.MaxFunc(t.batches[:t.indexOf(u)+1], func(a, b batch) int { return cmp.Compare(a.doubt.span, b.doubt.span) }).doubt
	rest := now.Sub(arrival.at) - queued - applying
	doubt.span = max(min(doubt.span, rest), 0)
	p.waits[wire.SlowPoint_VERDICT], p.waits[wire.SlowPoint_PUBLISH] = doubt, wait{span: rest - doubt.span}

	t.head = sealed
	t.arrivals = slices.DeleteFunc(t.arrivals, func(a passage) bool { return a.through <= u })
	t.batches = slices.DeleteFunc(t.batches, func(b batch) bool { return b.through <= u })
	if before.at.IsZero() {
		return // the first has waited for the barrier itself
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.points = append(t.points, p)
	for now.Sub(t.points[0].at) > Window {
		t.points = t.points[1:]
	}
}

// Slowest gives one in a hundred of the recent sync points, the slowest first. Each has the stage that exceeded its median the most.
func (t *Tail) Slowest() []*wire.SlowPoint {
	return t.explain(func(all []point) []point { return all[:(len(all)+99)/100] })
}

// Late is Slowest for the sync points of the last few seconds that have ended an age of over a second.
func (t *Tail) Late(now time.Time) []*wire.SlowPoint {
	return t.explain(func(all []point) []point {
		return slices.DeleteFunc(all, func(p point) bool { return p.age() <= time.Second || now.Sub(p.at) > lateWindow })
	})
}

// explain gives those that choose picks from all the recent sync points, the slowest first.
func (t *Tail) explain(choose func([]point) []point) (slowest []*wire.SlowPoint) {
	t.mu.Lock()
	points := slices.Clone(t.points)
	t.mu.Unlock()
	if len(points) == 0 {
		return nil
	}
	var usual [len(point{}.waits)]time.Duration
	spans := make([]time.Duration, len(points))
	for stage := range usual {
		for i, p := range points {
			spans[i] = p.waits[stage].span
		}
		slices.Sort(spans)
		usual[stage] = spans[(len(spans)-1)/2]
	}
	slices.SortFunc(points, func(a, b point) int { return cmp.Compare(b.age(), a.age()) })
	for _, p := range choose(points) {
		excess := func(stage int) time.Duration { return p.waits[stage].span - usual[stage] }
		worst := 0
		for stage := range usual {
			if excess(stage) > excess(worst) {
				worst = stage
			}
		}
		slowest = append(slowest, &wire.SlowPoint{
			After: int64(p.after), AgeMs: max(p.age(), 0).Milliseconds(),
			Stage: wire.SlowPoint_Stage(worst), Node: string(p.waits[worst].node), ExcessMs: excess(worst).Milliseconds(),
		})
	}
	return slowest
}
