package enrol

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/promote"
)

// AwaitJoined returns once every node that was added takes part in transactions across nodes. Its agent allows that when a sync point covers it.
func AwaitJoined(ctx context.Context, cfg *config.Config, role fleet.Role) error {
	return each(role.Added, func(_ int, node fleet.NodeName) error {
		conn, _, err := database.ConnectLeader(ctx, cfg.Cluster(role.Primary).Node(node), "init")
		if err != nil {
			return err
		}
		defer database.Close(conn)
		return promote.Await(ctx, func() (bool, error) {
			joining, err := database.Joining(ctx, conn)
			return !joining, err
		})
	})
}
