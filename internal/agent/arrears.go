package agent

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/standby/second"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// releaseEvery paces the calls to a partner that is away.
const releaseEvery = 10 * time.Second

// releaseSecondSpools is for a node that has been promoted or retired. Its partners keep its last frames until it tells them that the
// archive has its history, which ends at u. It never fails.
func (d duty) releaseSecondSpools(ctx context.Context, u fleet.Timestamp) error {
	if u == 0 || !d.archiver.Enabled() {
		return nil
	}
	if d.role.Diverged && u == d.role.Base.U {
		_ = supervise.Pause(ctx, second.KeptForReport)
	}
	for pause := pollEvery; supervise.Pause(ctx, pause) == nil; {
		if !d.archiver.HasDelivered(ctx, u) {
			continue
		}
		if d.receiver.Keeper().Release(ctx, d.role) {
			break
		}
		pause = releaseEvery
	}
	return nil
}
