package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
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
	// secondOpinion is how long a new client waits for a second node's shards, once it has the first one's.
	secondOpinion = time.Second
	// lookElsewhereEvery is how often the other nodes are asked for a shard whose own has no primary.
	lookElsewhereEvery = time.Second
)

// shardMap remembers which node has each shard. It may be stale: then a statement finds no table, and we look again.
type shardMap struct {
	owners atomic.Pointer[map[string]*node]
	// contested has the nodes of each shard that several list. Either a list is stale, or the name does not say where its rows are.
	contested atomic.Pointer[map[string][]*node]
	// compared ends once two nodes have listed their shards, or the second is late. One alone cannot show that all have the same schema.
	compared      context.Context
	endCompared   context.CancelFunc
	secondOpinion time.Duration

	listing singleflight.Group
	looking singleflight.Group // by shard, or "" for the one round of listings that those share
	mu      sync.Mutex
	listed  [][]string // by node
	first   *node      // to list its shards
}

func (m *shardMap) init(nodes int) {
	m.listed = make([][]string, nodes)
	m.owners.Store(&map[string]*node{})
	m.contested.Store(&map[string][]*node{})
	m.secondOpinion = secondOpinion
	m.compared, m.endCompared = context.WithCancel(context.Background())
}

func (m *shardMap) owner(shard string) *node { return (*m.owners.Load())[shard] }

func (m *shardMap) claimants(shard string) []*node { return (*m.contested.Load())[shard] }

// record replaces what we know of one node. A shard that two nodes list goes to the one that did not have it before.
func (m *shardMap) record(nodes []*node, n *node, shards []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replace(nodes, n, shards)
	switch {
	case len(nodes) == 1 || m.first != nil && m.first != n:
		m.endCompared()
	case m.first == nil:
		m.first = n
		time.AfterFunc(m.secondOpinion, m.endCompared)
	}
}

// forget drops one node's claim to a shard, until it lists that again.
func (m *shardMap) forget(nodes []*node, n *node, shard string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replace(nodes, n, slices.DeleteFunc(slices.Clone(m.listed[n.index]), func(listed string) bool { return listed == shard }))
}

// replace is called with mu held.
func (m *shardMap) replace(nodes []*node, n *node, shards []string) {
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
	contested := map[string][]*node{}
	for i, list := range m.listed {
		for _, shard := range list {
			contested[shard] = append(contested[shard], nodes[i])
		}
	}
	maps.DeleteFunc(contested, func(_ string, claimants []*node) bool { return len(claimants) == 1 })
	m.contested.Store(&contested) // first, so that whoever sees the new owner sees its rivals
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
			var fenced bool
			if err == nil {
				err = l.conn.QueryRow(ctx, `SELECT ARRAY(SELECT name::text FROM tidemark.shards ORDER BY 1), tidemark.current_epoch() IS NULL`,
					pgx.QueryExecModeExec).Scan(&shards, &fenced)
			}
			lost := l.release(ctx, err)
			if fenced { // a former primary lacks the shards that have come since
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

// locate gives the one node that has a shard.
func (c *Client) locate(ctx context.Context, shard string) (*node, error) {
	if _, err := c.find(ctx, shard); err != nil {
		return nil, err
	}
	if c.shards.compared.Err() == nil {
		select {
		case <-c.shards.compared.Done():
		case <-ctx.Done():
			return nil, fmt.Errorf("could not find shard %q: %w", shard, ctx.Err())
		}
	}
	n, err := c.find(ctx, shard)
	if err != nil || len(c.shards.claimants(shard)) == 0 {
		return n, err
	}
	if err := c.settle(ctx, shard); err != nil {
		return nil, err
	}
	return c.find(ctx, shard)
}

// settle asks the nodes that claim a shard again, until only one does, or for as long as a move can take. A claim then lapses if its
// node has been silent, unless that is the newest claim.
func (c *Client) settle(ctx context.Context, shard string) error {
	asking, cancel := context.WithTimeout(ctx, min(longestMove, c.patience))
	defer cancel()
	answered, answers := map[*node]bool{}, map[*node]<-chan singleflight.Result{}
	for pause := relistEvery; asking.Err() == nil; pause = min(2*pause, longestMove/10) {
		for _, n := range c.shards.claimants(shard) {
			if answers[n] == nil {
				answers[n] = c.list(n)
			}
		}
		sleep(asking, pause)
		if len(c.shards.claimants(shard)) == 0 {
			return nil
		}
		for n, answer := range answers {
			select {
			case result := <-answer:
				answered[n] = answered[n] || result.Err == nil
				delete(answers, n)
			default:
			}
		}
	}
	if ctx.Err() != nil {
		return fmt.Errorf("could not find shard %q: %w", shard, ctx.Err())
	}
	var names []string
	for _, n := range c.shards.claimants(shard) {
		if answered[n] || n == c.shards.owner(shard) {
			names = append(names, n.name)
		} else {
			c.shards.forget(c.nodes, n, shard)
		}
	}
	if len(names) > 1 {
		return fmt.Errorf("%w %q: it is on %s", ErrAmbiguousShard, shard, strings.Join(names, ", "))
	}
	return nil
}

// find gives the node that has last begun to list a shard.
func (c *Client) find(ctx context.Context, shard string) (*node, error) {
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

// errMoved is the cause when a call has waited for a node that no longer has its shard.
var errMoved = errors.New("the shard has moved to another node")

// awaitOwner waits until the node that had a shard has a primary. One that is retired or down cannot say that the shard has left it,
// so the others are asked meanwhile.
func (c *Client) awaitOwner(ctx context.Context, deadline time.Time, n *node, shard string) error {
	for n.trusted.Load() == nil {
		_, err := n.primary(ctx, time.Now().Add(min(lookElsewhereEvery, time.Until(deadline))))
		if err == nil || errors.Is(err, ErrClosed) {
			return err
		}
		c.lookElsewhere(shard)
		if ctx.Err() != nil || !time.Now().Before(deadline) {
			return err
		}
		if c.shards.owner(shard) != n {
			return errMoved
		}
	}
	return nil
}

// lookElsewhere works in the background, so that a caller with little patience leaves the answer for the next.
func (c *Client) lookElsewhere(shard string) {
	c.shards.looking.DoChan(shard, func() (any, error) {
		<-c.shards.looking.DoChan("", func() (any, error) {
			for _, n := range c.nodes {
				c.list(n)
			}
			return sleep(c.life, lookElsewhereEvery), nil
		})
		return nil, c.settle(c.life, shard)
	})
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
