package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// How often a spare is compared with what it should hold, and how often its connections are tried regardless.
	warmEvery, retryWarmEvery = time.Second, 30 * time.Second
	warmTimeout               = 10 * time.Second
	// warmSpread is the longest that opening all of a spare's connections is drawn out for.
	warmSpread = 15 * time.Second
	// maxRepertoire leaves a warm connection room for statements that it meets later.
	maxRepertoire = maxPrepared / 2
)

// spare is a route to a server that is not the primary, with its connections open and their statements prepared.
// Otherwise every client would open all of them at the same moment, just when a handoff has ended.
type spare struct {
	*route
	// idle ends when the route is put to use. Warming then gives its connections back.
	idle context.Context
	use  context.CancelFunc
}

// repertoire is the statements that a node's connections have prepared.
type repertoire struct {
	mu      sync.Mutex
	steps   map[statementKey]step // without arguments
	version int                   // rises with each new one
}

func (r *repertoire) learn(steps []step) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range steps {
		if _, known := r.steps[s.key()]; !known && len(r.steps) < maxRepertoire {
			r.steps[s.key()] = s
			r.version++
		}
	}
}

func (r *repertoire) forget(s step) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.steps, s.key())
}

func (r *repertoire) since(version int) (steps []step, now int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if version != r.version {
		steps = slices.Collect(maps.Values(r.steps))
	}
	return steps, r.version
}

// keepWarm holds a spare to one server, whenever another is the primary.
func (n *node) keepWarm(e *endpoint, connections int) {
	var warmed *spare
	var version int
	var tried time.Time
	for sleep(n.client.life, warmEvery) {
		s := n.spareTo(e)
		if s == nil {
			continue
		}
		if s != warmed || int(s.pool.Stat().TotalConns()) < connections || time.Since(tried) > retryWarmEvery {
			version = -1
		}
		if steps, now := n.repertoire.since(version); now != version {
			n.warm(s, connections, steps)
			warmed, version, tried = s, now, time.Now()
		}
	}
}

func (n *node) spareTo(e *endpoint) *spare {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.spares[e] == nil && n.current != nil && n.current.endpoint != e && n.client.life.Err() == nil {
		if r, err := openRoute(n.client.life, e); err == nil {
			idle, use := context.WithCancel(n.client.life)
			n.spares[e] = &spare{r, idle, use}
		}
	}
	return n.spares[e]
}

// routeTo gives the spare, or else a new route. The caller holds mu.
func (n *node) routeTo(e *endpoint) (*route, error) {
	s := n.spares[e]
	if s == nil {
		return openRoute(n.client.life, e)
	}
	delete(n.spares, e)
	s.use()
	return s.route, nil
}

// warm takes one connection at a time, and holds each so that the pool has to give it another.
//
// It pauses before it opens a further one. After a handoff every client warms the former primary at once, and would
// otherwise take all its cores just when sync points wait for it to become the standby.
func (n *node) warm(s *spare, connections int, steps []step) {
	var preparing sync.WaitGroup
	defer preparing.Wait()
	opening, opened := context.WithCancel(s.idle)
	defer opened()
	for held := range connections {
		if held > 0 && s.pool.Stat().IdleConns() == 0 && !sleep(s.idle, min(warmEvery, warmSpread/time.Duration(connections))) {
			return
		}
		ctx, cancel := context.WithTimeout(s.idle, warmTimeout)
		conn, err := s.pool.Acquire(ctx)
		cancel()
		if err != nil {
			return
		}
		preparing.Go(func() {
			defer conn.Release()
			n.rehearse(s, conn, steps)
			<-opening.Done()
		})
	}
}

// rehearse prepares each statement in a transaction of its own. One that held the locks of several could deadlock with a
// schema change that the standby is applying.
func (n *node) rehearse(s *spare, conn *pgxpool.Conn, steps []step) {
	p := preparedOn(conn.Conn())
	if p.statements == nil {
		return
	}
	ctx, cancel := context.WithTimeout(n.client.life, warmTimeout)
	_, err := p.recount(ctx, conn.Conn())
	cancel()
	for i := 0; err == nil && i < len(steps) && s.idle.Err() == nil && !conn.Conn().IsClosed(); i++ {
		if !p.lacks(steps[i]) {
			continue
		}
		ctx, cancel := context.WithTimeout(n.client.life, warmTimeout)
		var x exchange
		if x.roundTrip(ctx, conn.Conn(), nil, &steps[i]); sqlState(x.err) != "" {
			n.repertoire.forget(steps[i]) // its shard may have moved
		}
		cancel()
	}
	p.untold = nil
}
