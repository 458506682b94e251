package reign

import (
	"context"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/history"
)

// xidReaderTimeout is how long queries may keep a promotion from raising the transaction ids before their sessions are ended.
const xidReaderTimeout = 100 * time.Millisecond

// raiseXids makes sure that the server's transaction ids are in an epoch that the old primary did not reach. The standby has nearly
// always seen to that in the background, and then this is one look at shared memory.
func raiseXids(ctx context.Context, conn *pgx.Conn, epoch history.XidEpoch, log *slog.Logger) error {
	for {
		busy, err := epoch.RaiseWithin(ctx, conn, pollEvery, xidReaderTimeout)
		if err != nil || len(busy) == 0 {
			return err
		}
		log.Warn("ending the sessions whose snapshots keep the transaction ids below the old primary's", "pids", busy)
		if _, err := conn.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM unnest($1::int[]) pid`, busy); err != nil {
			return err
		}
	}
}
