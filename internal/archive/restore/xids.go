package restore

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// A restore does not end other people's sessions, so it waits this long for an instant at which none has a snapshot.
const (
	raiseXidsTimeout = time.Minute
	raiseXidsEvery   = 100 * time.Millisecond
)

// raiseXids brings the target's transaction ids above those that the restored rows can hold. It comes first, so that a refusal wastes no work.
func (n *node) raiseXids(ctx context.Context) error {
	busy, err := n.Contents.UnusedXidEpoch().RaiseWithin(ctx, n.conn, raiseXidsEvery, raiseXidsTimeout)
	if err != nil {
		return err
	}
	if len(busy) == 0 {
		return history.ForgetRaises(ctx, n.conn)
	}
	return problem.New(problem.Refused, "cannot raise the transaction ids of server %q above those in the archive: it is never idle", n.server.Name).
		WithDetail("For %v some process had a snapshot or a transaction open. The last were %v.", raiseXidsTimeout, busy).
		WithHint("Let those processes finish, or end them, and run this again. A 0 stands for what pg_prepared_xacts lists.")
}
