package rejoin

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// NewestReport gives the reigns of the last report that some nodes hold, or zeros. Those of one report have the same base.
func NewestReport(ctx context.Context, nodes []config.Node) (since, through fleet.Epoch, err error) {
	for _, node := range nodes {
		var first, last fleet.Epoch
		if err := askLeader(ctx, node, []any{&first, &last}, `
			SELECT coalesce((SELECT min(a.reign) FROM tidemark.reigns a JOIN tidemark.reigns b USING (base_u) WHERE b.reign = last), last), last
			FROM (SELECT coalesce(max(reign), 0) AS last FROM tidemark.lost_writes) l`); err != nil {
			return 0, 0, err
		}
		if last > through {
			since, through = first, last
		}
	}
	return since, through, nil
}

func askLeader(ctx context.Context, node config.Node, into []any, query string, args ...any) error {
	conn, _, err := database.ConnectLeader(ctx, node, "lost writes")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return conn.QueryRow(ctx, query, args...).Scan(into...)
}
