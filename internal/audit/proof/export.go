package proof

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const (
	// MaxChain bounds the later markers in a statement.
	MaxChain      = 1000
	parallelNodes = 32
)

// ReadNodes reads what each node of a standby cluster recorded at a sync point. It leaves out those that were added
// later, and fails if that does not leave all that the sync point covers.
func ReadNodes(ctx context.Context, cluster config.Cluster, role fleet.Role, point fleet.Marker) ([]Node, error) {
	nodes := make([]Node, len(role.Nodes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelNodes)
	for i, name := range role.Nodes {
		group.Go(func() error {
			conn, _, err := database.ConnectLeader(ctx, cluster.Node(name), "proof")
			if err != nil {
				return err
			}
			defer database.Close(conn)
			contents, err := history.ContentsAtPoint(ctx, conn, point.U)
			if problem.Has(err, problem.NoSuchPoint) && slices.Contains(role.Added, name) {
				return nil
			} else if err != nil {
				return fmt.Errorf("standby node %q: %w", name, err)
			}
			nodes[i] = NewNode(name, contents)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if nodes = slices.DeleteFunc(nodes, func(n Node) bool { return n.Name == "" }); len(nodes) < point.Nodes {
		return nil, problem.New(problem.NoSuchPoint, "cannot read sync point %d: the standby has it for %d of its %d nodes", point.Number, len(nodes), point.Nodes).
			WithHint("The others have been retired or copied again. Only an archive keeps their part.")
	}
	return nodes, nil
}

// NewNode lists a node's contents by name.
func NewNode(name fleet.NodeName, contents history.Contents) Node {
	node := Node{Name: string(name), Digest: contents.Digest(), Shards: []Shard{}}
	digests := map[string]fleet.Digest{}
	for _, part := range contents.Schemas() {
		digests[part.Name] = part.Digest
	}
	emptyTable, emptyShard := new(checksum.Sum).Digest(), checksum.RollUp(checksum.Schema, nil)
	for _, d := range slices.SortedFunc(maps.Values(contents.Definitions), func(a, b change.Definition) int {
		return cmp.Or(cmp.Compare(a.Schema, b.Schema), cmp.Compare(a.Name, b.Name))
	}) {
		if !d.IsTable() {
			continue
		}
		if n := len(node.Shards); n == 0 || node.Shards[n-1].Name != d.Schema {
			node.Shards = append(node.Shards, Shard{Name: d.Schema, Digest: cmp.Or(digests[d.Schema], emptyShard)})
		}
		shard, stored := &node.Shards[len(node.Shards)-1], contents.Tables[d.ID]
		shard.Tables = append(shard.Tables, Table{
			Name: d.Name, Rows: stored.Rows, Digest: cmp.Or(stored.Digest, emptyTable), Columns: d.Columns, Parents: d.Parents, Binding: d.Binding,
		})
	}
	return node
}
