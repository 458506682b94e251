package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// A transaction that takes this long may be on a server that has gone silent, so a search starts beside it.
	suspectAfter = 250 * time.Millisecond
	// How often a search asks each server: while nobody can write, and while we only suspect.
	probeEvery, suspectEvery = 20 * time.Millisecond, 100 * time.Millisecond
	// In a handoff every node is searched at once. The pauses then grow, so that a client asks no more often than this in all.
	probeGap     = 200 * time.Microsecond
	probeTimeout = 2 * time.Second
	// A search goes on this long after the last caller needed it, so that a run of failures does not reconnect each time.
	searchLingers = time.Second
	// When the primary moves, calls on the old server get this long from its last sign of life to hear how they ended.
	answerGrace = 2 * time.Second
)

// node follows one node's primary.
//
// All is quiet while transactions succeed. When one fails or is slow, a search asks all the node's servers, each at its
// own pace, for the epoch in which they take writes. A wrong choice costs only time, because the fence is in the server.
type node struct {
	client     *Client
	name       string
	index      int
	endpoints  []*endpoint
	repertoire repertoire
	// schemaCount is the last that a connection has read. It spares the others a refused commit after a schema change.
	schemaCount atomic.Int64

	trusted atomic.Pointer[route] // current, or nil while that is in doubt

	mu        sync.Mutex
	current   *route
	spares    map[*endpoint]*spare
	epoch     int64         // the highest seen
	since     time.Time     // an answer to an earlier question is out of date
	found     chan struct{} // closed and replaced when trusted is set
	answers   map[*endpoint]error
	heard     time.Time // from the current server, or else when the search began
	needs     int       // callers that want the search to go on
	lastNeed  time.Time
	searching bool
}

// primary waits until the node has one.
func (n *node) primary(ctx context.Context, deadline time.Time) (*route, error) {
	if r := n.trusted.Load(); r != nil {
		return r, nil
	}
	defer n.need()()
	for patience := time.After(time.Until(deadline)); ; {
		n.mu.Lock()
		r, found := n.trusted.Load(), n.found
		n.mu.Unlock()
		if r != nil {
			return r, nil
		}
		select {
		case <-found:
		case <-patience:
			return nil, n.lost(context.DeadlineExceeded)
		case <-ctx.Done():
			return nil, n.lost(ctx.Err())
		case <-n.client.life.Done():
			return nil, ErrClosed
		}
	}
}

func (n *node) lost(cause error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	var answers []string
	for _, e := range n.endpoints {
		answer := "no answer"
		if err := n.answers[e]; err != nil {
			answer = err.Error()
		}
		answers = append(answers, e.name+": "+answer)
	}
	return fmt.Errorf("could not find the primary of node %q (%s): %w", n.name, strings.Join(answers, "; "), cause)
}

// doubt makes callers wait until some server says anew that it takes writes.
func (n *node) doubt(r *route) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.trusted.CompareAndSwap(r, nil) {
		n.since = time.Now()
	}
}

// watch starts a search unless done is called soon.
func (n *node) watch() (done func()) {
	needed := make(chan func(), 1)
	timer := time.AfterFunc(suspectAfter, func() { needed <- n.need() })
	return func() {
		if !timer.Stop() {
			(<-needed)()
		}
	}
}

// need keeps a search going until done is called.
func (n *node) need() (done func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.needs++
	if !n.searching && n.client.life.Err() == nil {
		n.searching, n.answers, n.heard = true, map[*endpoint]error{}, time.Now()
		n.client.workers.Go(n.search)
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.needs--
		n.lastNeed = time.Now()
	}
}

func (n *node) search() {
	ctx, cancel := context.WithCancel(n.client.life)
	defer cancel()
	for _, e := range n.endpoints {
		n.client.workers.Go(func() { n.probe(ctx, e) })
	}
	for searching := true; searching && sleep(ctx, searchLingers/4); {
		n.mu.Lock()
		searching = n.needs > 0 || time.Since(n.lastNeed) < searchLingers
		n.searching = searching
		n.mu.Unlock()
	}
}

func (n *node) probe(ctx context.Context, e *endpoint) {
	n.client.probes.Add(1)
	defer n.client.probes.Add(-1)
	var conn *pgx.Conn
	hangUp := func() {
		if conn != nil {
			goodbye, cancel := context.WithTimeout(context.Background(), probeEvery)
			defer cancel()
			conn.Close(goodbye)
			conn = nil
		}
	}
	defer hangUp()
	ask := func() (epoch *int64, asked time.Time, err error) {
		ctx, cancel := context.WithTimeout(ctx, max(probeTimeout, e.config.ConnConfig.ConnectTimeout))
		defer cancel()
		if conn == nil {
			if conn, err = pgx.ConnectConfig(ctx, e.config.ConnConfig); err != nil {
				return nil, asked, err
			}
		}
		asked = time.Now()
		var format string
		err = conn.QueryRow(ctx, `SELECT tidemark.current_epoch(), coalesce(current_setting('tidemark.receipt_format', true), '')`,
			pgx.QueryExecModeExec).Scan(&epoch, &format)
		if err == nil && format != receiptFormat {
			// It would ignore what our commits carry.
			err = fmt.Errorf("its extension has the receipt format %q, and this client needs %q", format, receiptFormat)
		}
		return epoch, asked, err
	}
	for {
		epoch, asked, err := ask()
		pause := probeEvery
		if err != nil || n.trusted.Load() != nil {
			pause = suspectEvery
		}
		if err != nil {
			hangUp()
		} else if epoch == nil {
			err = errFenced
		}
		if ctx.Err() != nil {
			return
		}
		n.mu.Lock()
		if conn != nil && n.current != nil && n.current.endpoint == e {
			n.heard = time.Now()
		}
		if err == nil {
			err = n.adopt(e, *epoch, asked)
		}
		n.answers[e] = err
		n.mu.Unlock()
		if !sleep(ctx, max(pause, time.Duration(n.client.probes.Load())*probeGap)) {
			return
		}
	}
}

// adopt takes in a server's word that it accepts writes. The caller holds mu.
func (n *node) adopt(e *endpoint, epoch int64, asked time.Time) error {
	switch {
	case n.client.life.Err() != nil:
		return ErrClosed
	case epoch == 0 && e != n.endpoints[0]:
		// Without leases nothing stops two servers from saying so.
		return errors.New("it has never had a lease, and is not the first listed")
	case epoch < n.epoch:
		return fmt.Errorf("it is in epoch %d, and epoch %d has begun", epoch, n.epoch)
	case epoch == n.epoch && asked.Before(n.since):
		return nil
	}
	if n.current == nil || n.current.endpoint != e {
		r, err := n.routeTo(e)
		if err != nil {
			return err
		}
		if old, deadline := n.current, n.heard.Add(n.client.answerGrace); old != nil {
			n.client.workers.Go(func() { old.retire(deadline) })
		}
		n.current, n.since, n.heard = r, time.Now(), time.Now()
	}
	n.epoch = epoch
	if n.trusted.Swap(n.current) == nil {
		close(n.found)
		n.found = make(chan struct{})
	}
	return nil
}

func (n *node) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.trusted.Store(nil)
	if n.current != nil {
		n.client.workers.Go(n.current.close)
		n.current = nil
	}
	for _, s := range n.spares {
		n.client.workers.Go(s.close)
	}
	clear(n.spares)
}
