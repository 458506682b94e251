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

// twinsLead is for the way back, when no sample has come from the twin that was the primary in between. That twin kept its ids one
// epoch above this node's unused one. It may have crossed into the next, so the third is the first that it cannot have reached.
const twinsLead = 3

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
	if role.Course == fleet.Back {
		epoch += twinsLead
	}
	return insistOnXidEpoch(ctx, env, conn, epoch)
}

// resumeXids is raiseXids for a former primary that goes on with what it had. Each attempt raises the ids again, which does no harm.
func resumeXids(ctx context.Context, env lease.Env, conn *pgx.Conn) error {
	var own history.XidEpoch
	if err := conn.QueryRow(ctx, `SELECT tidemark.unused_xid_epoch()`).Scan(&own); err != nil {
		return err
	}
	return insistOnXidEpoch(ctx, env, conn, own+twinsLead)
}

// insistOnXidEpoch ends the sessions that are in the way of a raise.
func insistOnXidEpoch(ctx context.Context, env lease.Env, conn *pgx.Conn, epoch history.XidEpoch) error {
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
