package handoff

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// lookoutTimeout is short, since without an answer a command only has to watch the leases itself.
const lookoutTimeout = 500 * time.Millisecond

// askLookouts begins to ask the standby's coordinators what they have seen of the primary, and gives what waits for the first answer.
//
// That only spares a command its own watch. It never shortens the command's wait for the last lease: a coordinator drives the
// failover too, and swaps the clusters by its own clock.
func (p Planner) askLookouts(ctx context.Context, role fleet.Role) func() lease.Silence {
	ctx, cancel := context.WithTimeout(ctx, lookoutTimeout)
	coordinators := p.Config.Cluster(role.Standby).Coordinators
	answers := make(chan lease.Silence, len(coordinators))
	for _, coordinator := range coordinators {
		go func() { answers <- p.askLookout(ctx, coordinator.Address) }()
	}
	return sync.OnceValue(func() lease.Silence {
		defer cancel()
		for range coordinators {
			if seen := <-answers; seen.Role == role.Version() {
				return seen
			}
		}
		return lease.Silence{}
	})
}

// askLookout gives the zero Silence if there is no answer.
func (p Planner) askLookout(ctx context.Context, address string) (seen lease.Silence) {
	conn, err := p.Transport.Shared(address)
	if err != nil {
		return lease.Silence{}
	}
	coordinator := wire.NewStatusClient(conn)
	if status, _ := coordinator.Describe(ctx, &wire.StatusRequest{}); json.Unmarshal(status.GetSilence(), &seen) != nil {
		return lease.Silence{}
	}
	return seen
}
