package archiver

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidemark-db/tidemark/internal/archive"
)

// segmentsPerLook is how many segments may be written between two looks at whether some can be merged.
const segmentsPerLook = 4

// keepMerged merges the node's segments until ctx ends. It runs beside the chores, since a base snapshot can take hours.
//
// A failure loses nothing, and only leaves the archive slower to list. So it is logged, and is no objection to a handoff.
func (s *shift) keepMerged(ctx context.Context) {
	perSecond := s.config.Archive.RateMiB << 20
	limiter := rate.NewLimiter(rate.Limit(perSecond), perSecond)
	merger := &archive.Merger{Archive: s.archive, Node: s.server.Node, After: s.config.Archive.MergeAfter, Log: s.log,
		Pace: func(ctx context.Context, bytes int) error { return waitFor(ctx, limiter, bytes) }}
	usual := segmentsPerLook * s.config.Archive.Every
	for pause := usual; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		switch more, err := merger.Step(ctx); {
		case ctx.Err() != nil:
		case err != nil:
			pause = min(max(2*pause, firstPause), lastPause)
			s.log.Warn("merging the archive's segments failed, and will be tried again", "error", err, "in", pause)
		case more:
			pause = 0
		default:
			pause = usual
		}
	}
}

// waitFor waits until a limiter allows some bytes, which may be more than it allows at once.
func waitFor(ctx context.Context, limiter *rate.Limiter, bytes int) (err error) {
	for ; bytes > 0 && err == nil; bytes -= limiter.Burst() {
		err = limiter.WaitN(ctx, min(bytes, limiter.Burst()))
	}
	return err
}
