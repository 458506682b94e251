package promote

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// xidReaderTimeout is how long queries may keep a promotion from raising the transaction ids before their sessions are ended.
const xidReaderTimeout = 100 * time.Millisecond

// twinsLead is for each return to a cluster, when no sample has come from the twin that was the primary in between. That twin kept its ids one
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
	return insistOnXidEpoch(ctx, env, conn, epoch+twinsLead*history.XidEpoch(role.Unsampled()))
}

// resumeXids is raiseXids for a former primary that goes on with what it had. Each attempt raises the ids again, which does no harm.
func resumeXids(ctx context.Context, env lease.Env, conn *pgx.Conn) error {
	var own history.XidEpoch
	if err := conn.QueryRow(ctx, `SELECT tidemark.unused_xid_epoch()`).Scan(&own); err != nil {
		return err
	}
	return insistOnXidEpoch(ctx, env, conn, own+twinsLead)
}

// xidRounds bounds the rounds in which one attempt to open ends sessions.
const xidRounds = 50

// insistOnXidEpoch ends the sessions that are in the way of a raise. If once is not enough, it keeps applications from logging in
// meanwhile, so that every round leaves fewer of them. Only superusers and background workers can then use up the rounds.
func insistOnXidEpoch(ctx context.Context, env lease.Env, conn *pgx.Conn, epoch history.XidEpoch) error {
	closeLogins := func(period time.Duration) error {
		_, err := conn.Exec(ctx, `SELECT tidemark.close_logins($1)`, period.Milliseconds())
		return err
	}
	for round := 0; ; round++ {
		busy, err := epoch.RaiseWithin(ctx, conn, pollEvery, xidReaderTimeout)
		switch {
		case err != nil:
			return err
		case len(busy) == 0:
			return closeLogins(0)
		case slices.Contains(busy, 0):
			return refuseForPrepared(ctx, env, conn)
		case round == xidRounds:
			return problem.New(problem.Refused, "cannot raise the transaction ids of server %q: sessions keep taking snapshots", env.Server.Name).
				WithDetail("They were ended %d times. The last were the processes %v.", xidRounds, busy).
				WithHint("It keeps trying. Stop the superuser's program or the background worker that reads there.")
		case round > 0:
			if err := closeLogins(10 * xidReaderTimeout); err != nil {
				return err
			}
		}
		env.Log.Warn("ending the sessions whose snapshots keep the transaction ids below the old primary's", "pids", busy)
		if _, err := conn.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM unnest($1::int[]) pid`, busy); err != nil {
			return err
		}
	}
}

func refuseForPrepared(ctx context.Context, env lease.Env, conn *pgx.Conn) error {
	what := "a prepared transaction"
	name, err := history.PreparedElsewhere(ctx, conn)
	if err != nil {
		return err
	}
	if name != "" {
		what = "the prepared transaction " + name
	}
	return problem.New(problem.Refused, "cannot raise the transaction ids of server %q: it holds %s", env.Server.Name, what).
		WithHint("It keeps trying. Commit or roll back what pg_prepared_xacts lists there.")
}
