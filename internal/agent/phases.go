package agent

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// aheadLasts is how long a connection that was made for the next duty waits for it.
const aheadLasts = 15 * time.Second

// prepareToFollow runs on the primary while a switchover is announced. The first sync point afterwards waits for the node to become a
// standby, so this makes the connections and starts the watches that it will need for that. A watch outlasts its last reader.
func (d duty) prepareToFollow(ctx context.Context) {
	d.store.WatchCoordinator(ctx, d.server.Cluster)
	select {
	case <-ctx.Done():
	case leader := <-d.store.WatchLeader(ctx, d.role.Standby, d.server.Node):
		twin, err := d.config.Server(leader.Server)
		if err != nil {
			return
		}
		forBase, forBuilds, forStream := d.transport.DialAhead(twin.Address), d.transport.DialAhead(twin.Address), d.transport.DialAhead(twin.Address)
		<-ctx.Done()
		time.AfterFunc(aheadLasts, func() { forBase(); forBuilds(); forStream() })
	}
}

// startInEachPhase starts work that depends on the phase, and starts it afresh when a switchover is announced.
func (d duty) startInEachPhase(ctx context.Context, group *errgroup.Group, start func(duty, context.Context, *errgroup.Group)) {
	group.Go(func() error {
		return supervise.Follow(ctx, d.store.WatchRole(ctx), func(ctx context.Context, role fleet.Role) error {
			if role.Revision != d.role.Revision && !role.Announces(d.role) {
				return nil // the duty is about to end
			}
			group, ctx := errgroup.WithContext(ctx)
			start(duty{d.Agent, d.config, role}, ctx, group)
			return group.Wait()
		})
	})
}
