package database

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// FinishPgUpgrade does what pg_upgrade has left to do on a leader, if it has run. A primary gets no lease before this.
func FinishPgUpgrade(ctx context.Context, q Querier) error {
	// A server that was just promoted may have no replica, so the commit waits for none. A successor that lacks it makes the same call.
	var awaitsSlot bool
	err := q.QueryRow(ctx, `SELECT tidemark.awaits_slot() FROM tidemark.finish_pg_upgrade(), set_config('synchronous_commit', 'local', true)`).Scan(&awaitsSlot)
	if err != nil || !awaitsSlot {
		return err
	}
	if _, err := EnsureSlot(ctx, q); err != nil {
		return err
	}
	_, err = q.Exec(ctx, `SELECT tidemark.join_logs()`)
	return err
}

// LogBreak is the part of a primary's log that its last pg_upgrade has left out. It has no commit.
type LogBreak struct{ QuietFrom, ResumesAt fleet.LSN }

// ReadLogBreak gives a zero LogBreak if there is none.
func ReadLogBreak(ctx context.Context, q Querier) (b LogBreak, err error) {
	if updated, err := Updated(ctx, q); err != nil || !updated {
		return b, err
	}
	err = q.QueryRow(ctx, `
		SELECT coalesce(max(quiet_from) - '0/0', 0)::bigint, coalesce(max(resumes_at) - '0/0', 0)::bigint FROM tidemark.major`).Scan(&b.QuietFrom, &b.ResumesAt)
	return b, err
}
