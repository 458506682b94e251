package history

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// pruneStep bounds the full summaries that one call passes, so that a backlog goes in short transactions.
const pruneStep = 50

// Prune gives up the ability to read below some batch at or below limit. It never passes the checkpoint, and keeps a
// full summary as the oldest batch. A running read is safe, because it sees batches and history in one snapshot.
func Prune(ctx context.Context, q database.Querier, term Term, limit fleet.Timestamp) error {
	var oldest int64
	err := q.QueryRow(ctx, `
		SELECT u FROM (
			SELECT u FROM tidemark.batches
			WHERE is_full AND u <= least($1, (SELECT u FROM tidemark.sums WHERE table_id = 0)) ORDER BY u LIMIT $2) oldest
		ORDER BY u DESC LIMIT 1`, int64(limit), pruneStep).Scan(&oldest)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	statements := term.Statements()
	// No sync point covers a copy below its ready_at. Its first base snapshot will need the batch that opens the books, and all schema
	// changes since the copy. So those stay, and the oldest batch takes the place of the first.
	const isUncovered = `EXISTS (SELECT FROM tidemark.copy WHERE ready_at > $1)`
	statements.Queue(`
		UPDATE tidemark.batches b SET opens = true, based = earliest.based
		FROM (SELECT opens, based FROM tidemark.batches WHERE u < $1 ORDER BY u LIMIT 1) earliest
		WHERE b.u = $1 AND earliest.opens AND `+isUncovered, oldest)
	statements.Queue(`DELETE FROM tidemark.batches WHERE u < $1`, oldest)
	statements.Queue(`DELETE FROM tidemark.history WHERE u BETWEEN 0 AND $1 AND NOT (table_id = 0 AND `+isUncovered+`)`, oldest) // see Staged
	statements.Queue(`DELETE FROM tidemark.commits WHERE u BETWEEN 0 AND $1`, oldest)
	statements.Queue(`DELETE FROM tidemark.turns WHERE u <= $1`, oldest)
	// A prepared batch may have updated one.
	statements.Queue(`
		DELETE FROM tidemark.dropped_columns WHERE ctid IN (SELECT ctid FROM tidemark.dropped_columns WHERE u <= $1 FOR UPDATE SKIP LOCKED)`, oldest)
	return q.SendBatch(ctx, statements).Close()
}

// makeFull rewrites the summary of the newest batch that may be the oldest, if the full one before it lies more than slack
// further back. The applier writes full summaries by volume, so on a quiet node they can be an hour apart.
func makeFull(ctx context.Context, q database.Querier, term Term, limit fleet.Timestamp, slack time.Duration) error {
	var u fleet.Timestamp
	err := q.QueryRow(ctx, `
		SELECT u FROM (SELECT max(u) AS u FROM tidemark.batches WHERE u <= least($1, (SELECT u FROM tidemark.sums WHERE table_id = 0))) last
		WHERE u IS NOT NULL AND NOT EXISTS (SELECT FROM tidemark.batches WHERE is_full AND u BETWEEN last.u - $2 AND last.u)`,
		int64(limit), slack.Microseconds()).Scan(&u)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	contents, err := ContentsAt(ctx, q, u)
	if problem.From(err) != nil {
		return nil // damage is for a verification to report, and goes with the next full summary
	} else if err != nil {
		return err
	}
	statements := term.Statements()
	statements.Queue(`UPDATE tidemark.batches SET is_full = true, summary = $2 WHERE u = $1`, int64(u), contents.FullSummary())
	return q.SendBatch(ctx, statements).Close()
}

// PruneMarkers removes markers below limit, but none that the node can still be read at, and never its newest. One at or
// below the oldest batch stays too, to show that no later one has been removed.
func PruneMarkers(ctx context.Context, q database.Querier, limit fleet.Timestamp) error {
	_, err := q.Exec(ctx, `
		DELETE FROM tidemark.markers
		WHERE d < least($1, coalesce((SELECT min(u) FROM tidemark.batches), 0), (SELECT max(d) FROM tidemark.markers))
		  AND number < (SELECT number FROM tidemark.markers WHERE d <= (SELECT min(u) FROM tidemark.batches) ORDER BY d DESC LIMIT 1)
		  AND number < (SELECT min(number) FROM tidemark.markers) + 10000`, int64(limit))
	return err
}

// Retention says how much of its past a node may give up.
type Retention struct {
	config.Retention
	// Archived is the U through which the archive needs nothing more from the node. It is nil if there is no archive.
	Archived func() fleet.Timestamp
}

// Enforce prunes what is old, given that the newest final batch is at u.
func (r Retention) Enforce(ctx context.Context, q database.Querier, term Term, u fleet.Timestamp) error {
	// Either clock may have jumped ahead, so both must agree that the history is old.
	now := min(u, fleet.TimestampAt(time.Now()))
	rows, markers := now-fleet.Timestamp(r.History.Microseconds()), now-fleet.Timestamp(r.Archive.Microseconds())
	if r.Archived != nil {
		rows = min(rows, r.Archived())
		markers = rows
	}
	if err := makeFull(ctx, q, term, rows, r.History/8); err != nil {
		return err
	}
	if err := Prune(ctx, q, term, rows); err != nil {
		return err
	}
	if err := pruneDiscarded(ctx, q, term); err != nil {
		return err
	}
	return PruneMarkers(ctx, q, markers)
}
