package agent

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// shareMasters keeps this agent's sealing keys and those in etcd the same, in a deployment that has no files of keys.
func (a *Agent) shareMasters(ctx context.Context) error {
	if !a.config.TLS.Disabled {
		return nil
	}
	merge := func(ctx context.Context) error {
		return a.store.MergeMasters(ctx, func(shared string) (string, error) { return identity.MergeMasters(a.config, a.server, shared) })
	}
	return supervise.Follow(ctx, a.store.WatchRole(ctx), func(ctx context.Context, _ fleet.Role) error {
		return supervise.Retry(ctx, a.log, "sharing the sealing keys", func(ctx context.Context) error {
			return supervise.Every(ctx, 5*time.Second, merge)
		})
	})
}
