package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/singleflight"
)

const (
	// A move renames a schema on two nodes, which commit one after the other. If the mover dies in between, the shard is on
	// neither until an agent finishes the transaction.
	longestMove = 3 * time.Second
	relistEvery = 20 * time.Millisecond
)

// shardMap remembers which node has each shard. It may be stale: then a statement finds no table, and we look again.
type shardMap struct {
	owners atomic.Pointer[map[string]*node]

	listing singleflight.Group
	mu      sync.Mutex
	listed  [][]string // by node
}

func (m *shardMap) init(nodes int) {
	m.listed = make([][]string, nodes)
	m.owners.Store(&map[string]*node{})
}

func (m *shardMap) owner(shard string) *node { return (*m.owners.Load())[shard] }

// record replaces what we know of one node. A shard that two nodes list goes to the one that did not have it before.
func (m *shardMap) record(nodes []*node, n *node, shards []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.listed[n.index]
	if slices.Equal(before, shards) {
		return
	}
	m.listed[n.index] = shards
	owners := maps.Clone(*m.owners.Load())
	for _, shard := range before {
		if owners[shard] == n && !slices.Contains(shards, shard) {
			delete(owners, shard)
			if i := slices.IndexFunc(m.listed, func(list []string) bool { return slices.Contains(list, shard) }); i >= 0 {
				owners[shard] = nodes[i]
			}
		}
	}
	for _, shard := range shards {
		if !slices.Contains(before, shard) {
			owners[shard] = n
		}
	}
	m.owners.Store(&owners)
}

// list asks one node for its shards. Callers that come meanwhile share the answer.
func (c *Client) list(n *node) <-chan singleflight.Result {
	return c.shards.listing.DoChan(n.name, func() (any, error) {
		deadline := time.Now().Add(c.patience)
		ctx, cancel := context.WithDeadline(c.life, deadline)
		defer cancel()
		for {
			l := &leg{node: n}
			err := l.connect(ctx, deadline)
			var shards []string
			if err == nil {
				err = l.conn.QueryRow(ctx, `SELECT ARRAY(SELECT name::text FROM tidemark.shards ORDER BY 1), tidemark.current_epoch() IS NULL`,
					pgx.QueryExecModeExec).Scan(&shards, &l.foundFenced)
			}
			lost := l.release(ctx, err)
			if l.foundFenced { // a former primary lacks the shards that have come since
				n.doubt(l.route)
				lost = true
				err = errFenced
			}
			if err == nil {
				c.shards.record(c.nodes, n, shards)
			}
			if !lost || !sleep(ctx, relistEvery) {
				return nil, err
			}
		}
	})
}

// relist asks every node for its shards. It returns early once enough says so.
func (c *Client) relist(ctx context.Context, enough func() bool) error {
	answers := make(chan error, len(c.nodes))
	for _, n := range c.nodes {
		answer := c.list(n)
		go func() { answers <- (<-answer).Err }()
	}
	var failures []error
	for range c.nodes {
		select {
		case <-ctx.Done():
			return fmt.Errorf("could not list every node's shards: %w", ctx.Err())
		case err := <-answers:
			if enough() {
				return nil
			}
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

// Shards asks every node for its shards, and gives the node of each.
func (c *Client) Shards(ctx context.Context) (map[string]string, error) {
	if err := c.relist(ctx, func() bool { return false }); err != nil {
		return nil, err
	}
	shards := map[string]string{}
	for shard, n := range *c.shards.owners.Load() {
		shards[shard] = n.name
	}
	return shards, nil
}

// NodeOf gives the node that a shard was last seen on.
func (c *Client) NodeOf(ctx context.Context, shard string) (string, error) {
	n, err := c.locate(ctx, shard)
	if err != nil {
		return "", err
	}
	return n.name, nil
}

func (c *Client) locate(ctx context.Context, shard string) (*node, error) {
	if n := c.shards.owner(shard); n != nil {
		return n, nil
	}
	giveUp := time.Now().Add(min(longestMove, c.patience))
	for pause := relistEvery; ; pause = min(2*pause, longestMove/10) {
		err := c.relist(ctx, func() bool { return c.shards.owner(shard) != nil })
		if n := c.shards.owner(shard); n != nil {
			return n, nil
		}
		if err != nil {
			return nil, fmt.Errorf("could not find shard %q: %w", shard, err)
		}
		if time.Now().After(giveUp) || !sleep(ctx, pause) {
			return nil, fmt.Errorf("%w %q", ErrNoShard, shard)
		}
	}
}

// haveMoved asks the nodes of a failed transaction whether they still have its shards.
func (c *Client) haveMoved(ctx context.Context, t *attempt) bool {
	for _, l := range t.legs {
		// Twice, because the first answer may be to a question from before the failure.
		for range 2 {
			select {
			case <-ctx.Done():
				return false
			case <-c.list(l.node):
			}
		}
	}
	for i, shard := range t.shards {
		if c.shards.owner(shard) != t.legOf[i].node {
			return true
		}
	}
	return false
}
