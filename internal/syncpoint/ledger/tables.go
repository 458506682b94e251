package ledger

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Tables is the source of older markers: the table tidemark.markers of whichever server has them. It belongs to one
// goroutine.
type Tables struct {
	servers []config.Server // the one that last had the answer is first
}

// NewTables asks the clusters in turn, node by node, because either may have been the standby at the time.
func NewTables(cfg *config.Config) *Tables {
	t := &Tables{}
	for _, node := range cfg.Clusters[0].Nodes {
		for _, cluster := range slices.Backward(cfg.Clusters) {
			t.servers = append(t.servers, cluster.Node(node.Name).Servers...)
		}
	}
	return t
}

// Markers implements Source. It starts later only if every server has answered that it lacks the first.
func (t *Tables) Markers(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	var failures []error
	var later []fleet.Marker
	for i, server := range t.servers {
		markers, err := readTable(ctx, server, from, limit)
		if err != nil {
			failures = append(failures, err)
		} else if startsAt(markers, from) {
			t.servers[0], t.servers[i] = t.servers[i], t.servers[0]
			return markers, nil
		}
		later = earlier(later, markers)
	}
	if len(failures) == 0 {
		return later, nil
	}
	return nil, problem.New(problem.Unreachable, "could not read sync point %d from any node", from).
		WithDetail("%v", errors.Join(failures[:min(len(failures), 3)]...)).
		WithHint("etcd keeps only the newest sync points. Ask for those with --last, or bring a standby node back.")
}

func readTable(ctx context.Context, server config.Server, from uint64, limit int) ([]fleet.Marker, error) {
	conn, err := database.Connect(ctx, server.As(database.PeerLogin), "points")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	return history.Markers(ctx, conn, from, limit)
}
