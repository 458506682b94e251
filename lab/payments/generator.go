package payments

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Peak, as a rate, sends transfers as fast as the servers take them.
const Peak = math.MaxInt64

const (
	// queueBound is how many transfers may wait in all lanes together. Beyond it they are recorded as refused.
	queueBound = 1 << 20
	// tick is the shortest sleep of the schedule. Sleeping once for each transfer would cost more than sending it.
	tick = 250 * time.Microsecond
)

// Load describes what a generator sends.
type Load struct {
	Layout Layout
	Rate   int64 // transfers a second
	Count  int64 // if not 0, the generator stops after this many
	Hot    bool  // half of all transfers stay on the first shard
	Seed   uint64
	// From, if set, lists the only nodes on which transfers start.
	From []int
	// Cluster, if set, is the only one that the generator is told of, as if it were cut off with it.
	Cluster string
	// Unreplicated says that nothing replicates the servers, so nobody needs to know where a commit lies in the WAL.
	Unreplicated bool
	// Protected gives every transfer tidemark.max_loss = 0.
	Protected bool
	// Workers is how many transfers may be in flight for each node.
	Workers int
	// Warm is how many connections are kept ready to each server that is not a primary.
	Warm int
	// Patience is how long a transfer may wait for a worker, and again for its outcome. The default is 10 s.
	Patience time.Duration
}

// Counts are a generator's transfers so far.
type Counts struct {
	Offered      int64 `json:"offered"`
	Acknowledged int64 `json:"acknowledged"`
	Refused      int64 `json:"refused"`
	Unknown      int64 `json:"unknown"`
}

// Generator offers transfers on a fixed schedule, however slowly they are answered.
//
// Each node has a lane for its own transfers and one for those that cross, each with its own queue and workers. A
// node that is down therefore does not stop the transfers that do not need it.
type Generator struct {
	load   Load
	bank   *Bank
	record func(Transfer)
	stop   context.CancelFunc
	done   chan struct{}

	rate, offered atomic.Int64
	outcomes      [Refused + 1]atomic.Int64
	lastErr       atomic.Pointer[error]
}

// Start begins the load. Every transfer is given to record exactly once, from any goroutine.
func Start(ctx context.Context, bank *Bank, load Load, record func(Transfer)) *Generator {
	if load.Patience == 0 {
		load.Patience = 10 * time.Second
	}
	scheduling, stop := context.WithCancel(ctx)
	g := &Generator{load: load, bank: bank, record: record, stop: stop, done: make(chan struct{})}
	g.rate.Store(load.Rate)

	lanes := make([]chan Transfer, 2*load.Layout.Nodes)
	depth := queueBound / len(lanes)
	if load.Rate == Peak {
		depth = 4 * load.Workers
	}
	crossWorkers := max(1, load.Workers/4)
	var workers sync.WaitGroup
	for i := range lanes {
		lanes[i] = make(chan Transfer, depth)
		for range [2]int{max(1, load.Workers-crossWorkers), crossWorkers}[i%2] {
			workers.Go(func() {
				for t := range lanes[i] {
					g.send(ctx, t)
				}
			})
		}
	}
	go func() {
		defer close(g.done)
		g.schedule(scheduling, lanes)
		for _, lane := range lanes {
			close(lane)
		}
		workers.Wait()
	}()
	return g
}

func (g *Generator) schedule(ctx context.Context, lanes []chan Transfer) {
	mix := newMixer(g.load.Layout, g.load.Hot, g.load.Seed)
	mix.from = g.load.From
	id := FreshID()
	due := time.Now()
	for ctx.Err() == nil && (g.load.Count == 0 || g.offered.Load() < g.load.Count) {
		rate := g.rate.Load()
		if rate == 0 || rate == Peak {
			due = time.Now()
		}
		if wait := time.Until(due); wait > 0 || rate == 0 {
			time.Sleep(max(wait, tick))
			continue
		}
		t, node := mix.draw()
		id++
		t.ID, t.Due = id, due.UnixMicro()
		due = due.Add(time.Second / time.Duration(rate))
		g.offered.Add(1)

		lane := lanes[2*node]
		if t.Cross {
			lane = lanes[2*node+1]
		}
		if rate == Peak || len(lane) < cap(lane) {
			lane <- t
		} else {
			g.drop(t)
		}
	}
}

func (g *Generator) send(ctx context.Context, t Transfer) {
	if time.Now().UnixMicro()-t.Due > g.load.Patience.Microseconds() || ctx.Err() != nil {
		g.drop(t)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, g.load.Patience)
	defer cancel()
	if err := g.bank.Commit(ctx, &t); err != nil {
		g.lastErr.Store(&err)
	}
	g.finish(t)
}

func (g *Generator) drop(t Transfer) {
	t.Outcome, t.Ended = Refused, time.Now().UnixMicro()
	g.finish(t)
}

func (g *Generator) finish(t Transfer) {
	g.outcomes[t.Outcome].Add(1)
	g.record(t)
}

// SetRate changes the offered rate, for a burst. At 0 nothing is offered.
func (g *Generator) SetRate(rate int64) { g.rate.Store(rate) }

// Rate is the offered rate.
func (g *Generator) Rate() int64 { return g.rate.Load() }

// Counts tells how far the load has come.
func (g *Generator) Counts() Counts {
	return Counts{
		Acknowledged: g.outcomes[Acknowledged].Load(), Refused: g.outcomes[Refused].Load(),
		Unknown: g.outcomes[Unknown].Load(), Offered: g.offered.Load(),
	}
}

// LastError is why the latest transfer that failed did so, or nil.
func (g *Generator) LastError() error {
	if err := g.lastErr.Load(); err != nil {
		return *err
	}
	return nil
}

// Done is closed once the load has ended and every transfer is recorded.
func (g *Generator) Done() <-chan struct{} { return g.done }

// Stop offers no more, and waits until every transfer is recorded.
func (g *Generator) Stop() {
	g.stop()
	<-g.done
}
