// Package client runs transactions on a sharded fleet that Tidemark replicates.
//
// It is optional. A transaction on one node needs only an ordinary driver, and one across nodes is a few SQL
// statements (docs/reference/sql.md). This package adds:
//
//   - Routing. It finds the node of each shard, and finds it again when the shard moves.
//   - One timestamp for a transaction across nodes, so that a sync point holds all of it or none.
//   - Order. Whatever a Client commits is ordered after all that it has read or committed before, on any node.
//   - Handoffs. It follows the primary to another server or cluster, and retries what was refused on the way.
//   - Slow transactions. One that stays prepared for a second holds back every sync point, so an agent rolls it back.
//     It is then run again, for as long as Patience allows.
//   - Honest outcomes. Every transaction is [Committed], [Refused] or [Unknown], and it never repeats an unknown one.
//
// Atomic does not mean isolated: each node has its own snapshots and locks, and no node can see a deadlock that spans
// two. Visit shards in a fixed order, or set lock_timeout.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

// Server says how to reach one or more of a node's servers.
type Server struct {
	// Node is the node's name in Tidemark's configuration.
	Node string
	// Conninfo is in pgx's form, and may list several hosts. Behind PgBouncer, add default_query_exec_mode=exec.
	Conninfo string
	// Name and Cluster are optional, and only come back in receipts. Name defaults to "host:port".
	Name, Cluster string
}

// Config describes a fleet.
type Config struct {
	// Servers must cover every server that may become a node's primary: leaders and replicas, in both clusters. Until
	// Tidemark has granted a node its first lease, the first that is listed for it is used.
	Servers []Server
	// Connections bounds the pool of each node. The default is the conninfo's pool_max_conns, or pgx's.
	Connections int
	// Warm is how many idle connections to keep to each server that is not its node's primary, up to Connections. They
	// prepare the statements that Commit has run, so that a handoff does not end in a rush of cold connections. The
	// default is none, because they count towards those servers' max_connections. Set it where many clients must move
	// at once. In a small trial the longest wait through a switchover fell from 1.2-1.7 s to 0.9-1.1 s, but at full size
	// it did not close the gap. See journal/full-size.md.
	Warm int
	// Patience is how long a call waits for a node to have a primary, and goes on retrying. The default is a minute.
	Patience time.Duration
	// Tracer, if there is one, is given to every connection, for logs and for distributed tracing.
	Tracer pgx.QueryTracer
}

// Timestamp orders commits across the fleet. It is roughly microseconds since 1970.
type Timestamp int64

// Client is safe for concurrent use.
type Client struct {
	nodes    []*node // in the order in which a transaction takes their connections
	shards   shardMap
	patience time.Duration
	seen     atomic.Int64
	probes   atomic.Int64 // servers that searches are asking

	answerGrace time.Duration

	life    context.Context
	end     context.CancelCauseFunc
	workers sync.WaitGroup
}

// ErrClosed is the cause of failures after Close.
var ErrClosed = errors.New("the client is closed")

// New checks the configuration. It connects only when it needs to, so a fleet that is partly down is no obstacle.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("the configuration lists no servers")
	}
	c := &Client{patience: cmp.Or(config.Patience, time.Minute), answerGrace: answerGrace}
	byName := map[string]*node{}
	for _, server := range config.Servers {
		if server.Node == "" || strings.ContainsAny(server.Node, `:@'\`) {
			return nil, fmt.Errorf("%q cannot be the name of a node", server.Node)
		}
		endpoints, err := parseEndpoints(server, config)
		if err != nil {
			return nil, fmt.Errorf("cannot parse a conninfo of node %q: %w", server.Node, err)
		}
		n := byName[server.Node]
		if n == nil {
			n = &node{client: c, name: server.Node, index: len(c.nodes), found: make(chan struct{}), spares: map[*endpoint]*spare{}}
			n.repertoire.steps = map[statementKey]step{}
			byName[n.name], c.nodes = n, append(c.nodes, n)
		}
		n.endpoints = append(n.endpoints, endpoints...)
	}
	c.shards.init(len(c.nodes))
	c.life, c.end = context.WithCancelCause(context.Background())
	for _, n := range c.nodes {
		for _, e := range n.endpoints {
			if connections := min(config.Warm, int(e.config.MaxConns)); connections > 0 {
				c.workers.Go(func() { n.keepWarm(e, connections) })
			}
		}
	}
	return c, nil
}

// Close ends every connection. Transactions in progress fail.
func (c *Client) Close() {
	c.end(ErrClosed)
	for _, n := range c.nodes {
		n.close()
	}
	c.workers.Wait()
}

// Clock is at or above everything that this Client has read or committed. Pass it to another Client's Observe, with
// whatever message makes that one act, to carry the order across processes.
func (c *Client) Clock() Timestamp { return Timestamp(c.seen.Load()) }

// Observe orders all later commits of this Client after ts. Nodes refuse a timestamp that is far in the future.
func (c *Client) Observe(ts Timestamp) {
	for seen := c.seen.Load(); seen < int64(ts) && !c.seen.CompareAndSwap(seen, int64(ts)); {
		seen = c.seen.Load()
	}
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
