package database

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// SlotName is the logical replication slot, and its output plugin, on every leader of both clusters.
const SlotName = "tidemark"

// SlotPosition gives the LSN up to which the slot is confirmed, or 0 if it is missing or has lost its WAL. PostgreSQL
// knows only of WAL that it removed itself. A promoted replica may never have had it, so the files are looked for.
func SlotPosition(ctx context.Context, q Querier) (lsn fleet.LSN, err error) {
	err = q.QueryRow(ctx, `
		SELECT (confirmed_flush_lsn - '0/0')::bigint FROM pg_replication_slots
		WHERE slot_name = $1 AND wal_status <> 'lost' AND confirmed_flush_lsn IS NOT NULL AND tidemark.missing_wal() = '{}'`, SlotName).Scan(&lsn)
	if errors.Is(err, pgx.ErrNoRows) {
		return 0, nil
	}
	return lsn, err
}

// SlotIsWithin reports whether the slot exists, and is confirmed to within some bytes of the log's end.
func SlotIsWithin(ctx context.Context, q Querier, bytes int64) (within bool, err error) {
	err = q.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pg_replication_slots
		               WHERE slot_name = $1 AND wal_status <> 'lost' AND pg_current_wal_flush_lsn() - confirmed_flush_lsn <= $2::bigint)`, SlotName, bytes).Scan(&within)
	return within, err
}

// EnsureSlot makes the slot anew if it is missing or lost, and gives its position. A new slot knows nothing of earlier
// commits, so on a primary this may be called only on the way to a copy, and it leaves a record for SlotGap.
func EnsureSlot(ctx context.Context, q Querier) (fleet.LSN, error) {
	lsn, err := SlotPosition(ctx, q)
	if err == nil && lsn == 0 {
		lsn, err = createSlot(ctx, q)
	}
	if err != nil {
		return 0, err
	}
	// This also closes the record of an attempt that was interrupted just after it had made the slot.
	var unclosed bool
	if err := q.QueryRow(ctx, `SELECT through IS NULL FROM tidemark.slot_gap`).Scan(&unclosed); err != nil || !unclosed {
		return lsn, err
	}
	_, err = q.Exec(ctx, `UPDATE tidemark.slot_gap SET through = tidemark.clock(), made = made + 1`)
	return lsn, err
}

func createSlot(ctx context.Context, q Querier) (fleet.LSN, error) {
	if _, err := q.Exec(ctx, `UPDATE tidemark.slot_gap SET through = NULL FROM tidemark.node WHERE side = 'primary'`); err != nil {
		return 0, err
	}
	if err := DropSlot(ctx, q); err != nil {
		return 0, err
	}
	if _, err := q.Exec(ctx, `SELECT pg_create_logical_replication_slot($1, $1)`, SlotName); err != nil {
		return 0, err
	}
	return SlotPosition(ctx, q)
}

// SlotGap reports whether EnsureSlot has made the slot anew at a time when the server may have committed above a timestamp.
func SlotGap(ctx context.Context, q Querier, above fleet.Timestamp) (gap bool, err error) {
	err = q.QueryRow(ctx, `SELECT coalesce(through > $1, true) FROM tidemark.slot_gap`, int64(above)).Scan(&gap)
	return gap, err
}

// NoteSlotAtEnrolment records where the slot of a new primary stands. A repeat changes nothing.
func NoteSlotAtEnrolment(ctx context.Context, q Querier) error {
	_, err := q.Exec(ctx, `
		UPDATE tidemark.slot_gap SET enrolled_at = confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = $1 AND enrolled_at IS NULL`, SlotName)
	return err
}

// SlotLeftEnrolment reports whether a primary's slot may have been made anew or moved since the server was enrolled, other than
// past its overflow.
func SlotLeftEnrolment(ctx context.Context, q Querier) (left bool, err error) {
	log, err := ReadLog(ctx, q)
	if err != nil {
		return false, err
	}
	err = q.QueryRow(ctx, `
		SELECT made > 1 OR through IS NULL OR (pg_lsn($1::bigint) > enrolled_at) IS NOT FALSE
		FROM tidemark.slot_gap`, int64(log.Start())).Scan(&left)
	return left, err
}

// DropSlot drops the slot, if there is one.
func DropSlot(ctx context.Context, q Querier) error {
	if err := FreeSlot(ctx, q); err != nil {
		return err
	}
	_, err := q.Exec(ctx, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1`, SlotName)
	return err
}

// FreeSlot ends the backend that holds the slot, which may be serving an agent that is long gone.
func FreeSlot(ctx context.Context, q Querier) error {
	_, err := q.Exec(ctx, `
		SELECT pg_terminate_backend(active_pid, 2000) FROM pg_replication_slots WHERE slot_name = $1 AND active`, SlotName)
	return err
}

// SkipSlot moves the slot to the end of the flushed log, and gives its position. Only a standby may: it keeps a slot so
// as to have one at a handoff, and has no use for what it wrote before.
func SkipSlot(ctx context.Context, q Querier) (fleet.LSN, error) {
	if _, err := EnsureSlot(ctx, q); err != nil {
		return 0, err
	}
	// The side is tested in the same statement, so that a deposed agent cannot skip a promoted node's commits.
	if _, err := q.Exec(ctx, `
		SELECT pg_replication_slot_advance($1, lsn)
		FROM (SELECT pg_current_wal_flush_lsn() AS lsn FROM tidemark.node WHERE side = 'standby' FOR SHARE) standby`, SlotName); err != nil {
		return 0, err
	}
	return SlotPosition(ctx, q)
}
