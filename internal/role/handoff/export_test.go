package handoff

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// PatientRecheck is a command's Recheck that asks again until every server has answered, so that a busy one is not passed over.
func (p Planner) PatientRecheck() *Recheck {
	r := p.Recheck("")
	askOnce := r.ask
	r.ask = func(ctx context.Context, cluster config.Cluster) map[fleet.ServerName]database.Pins {
		for {
			known := askOnce(ctx, cluster)
			isSilent := func(server config.Server) bool { return known[server.Name].Role.Epoch == 0 }
			if !slices.ContainsFunc(cluster.Servers(), isSilent) || supervise.Pause(ctx, tick) != nil {
				return known
			}
		}
	}
	return r
}
