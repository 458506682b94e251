package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// pauseForTakeover is how long nothing is published for the sake of a successor that has yet to be admitted.
const pauseForTakeover = 3 * time.Second

var errTakeover = errors.New("a node of the primary has a new leader")

// publishBetweenTakeovers starts afresh at each takeover, since all that the nodes have reported may rest on the replaced leader's word.
// See store.Takeovers.
func (c *Coordinator) publishBetweenTakeovers(ctx context.Context, authority store.Authority) (err error) {
	for {
		if authority.Takeovers, err = c.store.Takeovers(ctx, authority.Role); err != nil {
			return err
		}
		if err := c.untilTakeover(ctx, authority); !errors.Is(err, errTakeover) {
			return err
		}
	}
}

func (c *Coordinator) untilTakeover(ctx context.Context, authority store.Authority) (err error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() {
		end(supervise.Follow(ctx, c.store.WatchTakeovers(ctx, authority.Role), func(ctx context.Context, now store.Takeovers) (err error) {
			// A watch can be older than a read, or from before etcd was restored.
			if now.Revision != authority.Takeovers.Revision {
				now, err = c.store.Takeovers(ctx, authority.Role)
			}
			if err == nil && now.Revision != authority.Takeovers.Revision {
				return errTakeover
			}
			return err
		}))
	}()
	if !authority.Takeovers.Pending {
		err = c.publish(ctx, authority)
	} else if err = supervise.Pause(ctx, pauseForTakeover); err == nil {
		if err = c.store.EndPending(ctx, authority); err == nil {
			return errTakeover
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
