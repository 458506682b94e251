package initcopy

import (
	"context"
	"math"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
)

// A node that is being added is copied, and follows its twin, while sync points go on without it. Its batches may have the U of such a
// sync point, and must not pass for a part of it. Everybody leaves out the batches below a copy's ready_at. So that lies at the end of
// time until the node is a member, and is then set just above all that has happened so far.

// Ahead is the least ready_at of such a copy. Its snapshot's clock is added, because a spool tells one copy from another by that value.
const Ahead = fleet.Timestamp(math.MaxInt64 / 2)

func keepAheadIfJoining(ctx context.Context, tx pgx.Tx) error {
	if joining, err := database.Joining(ctx, tx); err != nil || !joining {
		return err
	}
	_, err := tx.Exec(ctx, `UPDATE tidemark.copy SET ready_at = ready_at + $1`, int64(Ahead))
	return err
}

// SeenThrough gives a timestamp above which the copy's snapshots saw no commit, or 0 after ForgetSnapshots.
func SeenThrough(ctx context.Context, q database.Querier) (u fleet.Timestamp, err error) {
	err = q.QueryRow(ctx, `SELECT coalesce(max(clock), 0) FROM tidemark.copy_snapshots WHERE snapshot <> $1`, database.BlindSnapshot).Scan(&u)
	return u, err
}

// ForgetSnapshots is for a node that will never go back below SeenThrough. The stream is filtered up to ready_at, and a node may wait
// to join for so long that its twin's transaction ids wrap around.
func ForgetSnapshots(ctx context.Context, conn *pgx.Conn, term history.Term) error {
	statements := term.Statements()
	statements.Queue(`UPDATE tidemark.copy_snapshots SET snapshot = $1`, database.BlindSnapshot)
	return conn.SendBatch(ctx, statements).Close()
}

// Join makes a copy that was made ahead like one that has just ended. head is the U of the last sync point without the node.
func Join(ctx context.Context, conn *pgx.Conn, term history.Term, head fleet.Timestamp) error {
	return term.Hold(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `
			UPDATE tidemark.copy SET ready_at = 1 + greatest($1, (SELECT max(u) FROM tidemark.batches), (SELECT max(clock) FROM tidemark.copy_snapshots))`,
			int64(head)); err != nil {
			return err
		}
		return database.EndJoining(ctx, tx)
	})
}

// DiscardAhead is for a standby that a handoff has overtaken before it joined, and that is about to take a side in the new reign.
func DiscardAhead(ctx context.Context, conn *pgx.Conn, side fleet.Side) error {
	term, err := history.TakeTerm(ctx, conn)
	if err != nil {
		return err
	}
	if err := Reset(ctx, conn, term); err != nil || side == fleet.Standby {
		return err
	}
	_, err = conn.Exec(ctx, `DELETE FROM tidemark.copy`) // it would let a later copy replace the primary's tables unasked
	return err
}
