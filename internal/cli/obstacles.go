package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/redact"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// obstaclePatience bounds the questions to the stuck nodes' agents, which come after the command's own deadline.
const obstaclePatience = 3 * time.Second

// obstacles lays out why nodes are stuck.
func (d *deployment) obstacles(ctx context.Context, reports store.Reports, otherwise string) string {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), obstaclePatience)
	defer cancel()
	var lines []string
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		if o := reports[node].Obstacle; o != nil {
			lines = append(lines, fmt.Sprintf("%s: %s. %s %s", node, d.wholeFact(ctx, reports[node]), o.Detail, o.Hint))
		}
	}
	if len(lines) == 0 {
		return otherwise
	}
	return strings.Join(lines, "\n")
}

// wholeFact gives an obstacle with PostgreSQL's message. That is not in etcd, which viewers can read, so the node's agent is asked for it.
func (d *deployment) wholeFact(ctx context.Context, report store.Report) string {
	fact := report.Obstacle.Fact
	server, err := d.config.Server(report.Server)
	if err != nil || !redact.Hides(fact) {
		return fact
	}
	conn, err := d.transport.Shared(server.Address)
	if err != nil {
		return fact
	}
	status, _ := wire.NewStatusClient(conn).Describe(ctx, &wire.StatusRequest{})
	if whole := status.GetLastObstacle(); redact.Text(whole) == fact { // and not a later failure
		return whole
	}
	return fact
}
