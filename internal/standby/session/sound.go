package session

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A target must be a line that every node has found sound, and a node's verdict on a line comes in its stream after all the commits up to
// that line. If those do not fit into the spool, the verdict could never arrive: room comes only from a target. That happens after a large
// transaction, and on every other node when one has been down for long. So the twin is then asked beside the stream.

const (
	askSoonest = 100 * time.Millisecond
	askLatest  = time.Second
)

// fetchVerdicts does that until ctx ends.
func (r *Receiver) fetchVerdicts(ctx context.Context, feed wire.FeedClient, twin *wire.Twin) {
	for {
		for pause := askSoonest; r.spool.WantsVerdicts(); pause = min(2*pause, askLatest) {
			if sound, err := feed.Sound(ctx, twin); err == nil { // the stream reports a twin that fails
				r.spool.NoteVerdicts(fleet.Epoch(twin.Reign), fleet.DecodeRuns(sound.Runs))
			}
			if supervise.Pause(ctx, pause) != nil {
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-r.spool.MayWantVerdicts():
		}
	}
}
