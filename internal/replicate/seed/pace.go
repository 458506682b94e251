package seed

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/tidemark-db/tidemark/internal/config"
)

// Pace holds the readers of a copy or a resync to agent.copy_rate_mib. It is safe for concurrent use.
type Pace struct{ limiter *rate.Limiter }

// NewPace allows a burst of a tenth of a second.
func NewPace(cfg *config.Config) Pace {
	perSecond := cfg.Agent.CopyRateMiB << 20
	if perSecond == 0 { // a configuration that was not loaded from a file
		return Pace{rate.NewLimiter(rate.Inf, 1<<20)}
	}
	return Pace{rate.NewLimiter(rate.Limit(perSecond), perSecond/10)}
}

// Spend waits until so many more bytes may have been read.
func (p Pace) Spend(ctx context.Context, bytes int) error {
	for ; bytes > 0; bytes -= p.limiter.Burst() {
		if err := p.limiter.WaitN(ctx, min(bytes, p.limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
