package session

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/standby/apply"
	"github.com/tidemark-db/tidemark/internal/standby/spool"
)

// mostEarly is how many large transactions are applied while they run. Each takes a connection for every lane, and one more.
const mostEarly = 2

// applyEarly runs until ctx ends.
func (s *session) applyEarly(ctx context.Context, applier *apply.Applier, frames *spool.Reader) error {
	if s.role.CatchingUp {
		return nil // what is open now will never commit
	}
	if s.role.Paused() {
		return nil
	}
	s.Monitor.applier.Store(applier)
	defer s.Monitor.applier.CompareAndSwap(applier, nil)
	var group errgroup.Group
	for range mostEarly {
		group.Go(func() error {
			for ctx.Err() == nil {
				transaction, err := frames.NextOpen(ctx)
				if err != nil {
					return err
				}
				if err := applier.ApplyEarly(ctx, transaction); err != nil && ctx.Err() == nil {
					s.Log.Info("could not apply a large transaction while it runs, and will do so if it commits", "reason", err)
				}
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}
