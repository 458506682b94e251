package reign

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/role/lease"
)

// xidReaderTimeout is how long queries may keep a promotion from raising the transaction ids before their sessions are ended.
const xidReaderTimeout = 100 * time.Millisecond

// raiseXids makes sure that the server's transaction ids are in an epoch that the old primary did not reach. The standby has nearly
// always seen to that in the background, and then this is one look at shared memory.
func raiseXids(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role, contents history.Contents) error {
	epoch := contents.UnusedXidEpoch()
	if role.Forked() {
		abandoned, err := ContentsBeforeFork(ctx, conn, role.Fork.From.Epoch+1)
		if err != nil {
			return err
		}
		epoch = max(epoch, abandoned.UnusedXidEpoch())
	}
	for {
		busy, err := epoch.RaiseWithin(ctx, conn, pollEvery, xidReaderTimeout)
		if err != nil || len(busy) == 0 {
			return err
		}
		env.Log.Warn("ending the sessions whose snapshots keep the transaction ids below the old primary's", "pids", busy)
		if _, err := conn.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM unnest($1::int[]) pid`, busy); err != nil {
			return err
		}
	}
}
