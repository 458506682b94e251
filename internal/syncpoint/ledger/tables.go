package ledger

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

// NewTables is the source of older markers: the table tidemark.markers of whichever server has them. It asks the clusters in turn,
// node by node, because either may have been the standby at the time. It belongs to one goroutine.
func NewTables(cfg *config.Config) Source {
	var tables []Source
	for _, node := range cfg.Clusters[0].Nodes {
		for _, cluster := range slices.Backward(cfg.Clusters) {
			for _, server := range cluster.Node(node.Name).Servers {
				tables = append(tables, table(server))
			}
		}
	}
	return Any(tables...)
}

// table is the markers of one server.
type table config.Server

func (server table) Markers(ctx context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	conn, err := database.Connect(ctx, config.Server(server).As(database.PeerLogin), "points")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	return history.Markers(ctx, conn, from, limit)
}
