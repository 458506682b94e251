package initcopy

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/wire"
)

// SetIdleTimeout must be called before the service is used.
func (s *Service) SetIdleTimeout(d time.Duration) { s.idleTimeout = d }

// OpenPlan takes a snapshot as a standby would.
func OpenPlan(ctx context.Context, client wire.SeedClient) (*wire.CopyPlan, error) {
	return (&copier{client: client}).open(ctx, state{})
}

// Shields reports whether the next snapshot will keep migrations waiting.
func (s *Service) Shields() bool { return s.spoiled.Load() >= spoilsBeforeShield }
