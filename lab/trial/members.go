package trial

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/lab/oracle"
)

// A node holds no shard when it comes or goes. So a read may leave it out a little longer than the sync points do, and the
// oracle still finds any account that is missing.

// formerNode is a retired node's standby, and the last sync point at which it is read.
type formerNode struct {
	name, conninfo string
	last           int64
	nodes          int // how many the fleet had with it
}

// AddNode is the lab's, and has the node read from the next sync point on.
func (t *Trial) AddNode(ctx context.Context, flags ...string) (string, error) {
	join := func(node string, point int64) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.joined[node] = point
	}
	if reserve := t.Lab.Reserve(); len(reserve) > 0 {
		join(reserve[0], math.MaxInt64)
	}
	node, err := t.Lab.AddNode(ctx, flags...)
	if err != nil {
		return node, err
	}
	point, err := t.AwaitFresh(ctx)
	join(node, point.Number)
	return node, err
}

// RetireNode is the lab's, and keeps the node in the reads of the sync points at which it may have held shards.
func (t *Trial) RetireNode(ctx context.Context, node string) error {
	point, err := t.AwaitFresh(ctx)
	if err != nil {
		return err
	}
	former := formerNode{node, t.cluster(t.Standby())[node], point.Number, point.Nodes}
	t.mu.Lock()
	t.left = append(t.left, former)
	t.mu.Unlock()
	return t.Lab.RetireNode(ctx, node)
}

// retiredBy reports whether a node was told to retire, and the sync point's own count of nodes shows that it has gone.
func (t *Trial) retiredBy(node string, point oracle.Sighting) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.left, func(former formerNode) bool {
		return former.name == node && point.Number > former.last && point.Nodes < former.nodes
	})
}

func (t *Trial) standbyAt(point int64) oracle.Cluster {
	cluster := t.cluster(t.Standby())
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, former := range t.left {
		if delete(cluster, former.name); point <= former.last {
			cluster[former.name] = former.conninfo
		}
	}
	maps.DeleteFunc(cluster, func(node, _ string) bool { return point < t.joined[node] })
	return cluster
}
