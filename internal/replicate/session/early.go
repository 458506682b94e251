package session

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/replicate/apply"
	"github.com/tidemark-db/tidemark/internal/replicate/spool"
)

// earlyTransactions is how many open transactions are applied at once. Each takes apply_workers connections, and one more.
const earlyTransactions = 2

// applyEarly applies one open transaction after another, while they run on the primary.
func (s *session) applyEarly(ctx context.Context, applier *apply.Applier, frames *spool.Reader) error {
	for {
		open, err := frames.NextOpen(ctx)
		if err != nil {
			return err
		}
		if err := applier.ApplyEarly(ctx, open); err == nil {
			s.Log.Debug("applied a large transaction while it ran")
		} else if ctx.Err() == nil {
			s.Log.Info("gave up applying a large transaction before its commit", "reason", err)
		}
	}
}
