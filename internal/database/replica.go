package database

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
)

// maxFetchedSegment bounds the agent's memory, which holds a segment whole. PostgreSQL's default is 16 MiB.
const maxFetchedSegment = 64 << 20

// notThatSegment is the SQLSTATE with which keep_slot_segment refuses a file's content.
const notThatSegment = "22023"

// CompleteSlotCopy gives a replica what its copy of the slot restarts from: the saved snapshot, and the WAL from before
// the replica's base backup. Failover tools copy the slot without either. Until the slot has moved well on, a promotion
// would then leave a gap, which costs a new copy of the node.
func CompleteSlotCopy(ctx context.Context, replica Querier, node config.Node) error {
	var lsn, path *string
	var segments []string
	if err := replica.QueryRow(ctx, `
		SELECT min(restart_lsn::text), min(path), tidemark.missing_wal()
		FROM pg_replication_slots, format('pg_logical/snapshots/%s.snap', translate(restart_lsn::text, '/', '-')) path
		WHERE slot_name = $1 AND restart_lsn IS NOT NULL AND (pg_stat_file(path, true)).size IS NULL`,
		SlotName).Scan(&lsn, &path, &segments); err != nil || lsn == nil && len(segments) == 0 {
		return err
	}
	leader, _, err := ConnectLeader(ctx, node, "slot")
	if err != nil {
		return err
	}
	defer Close(leader)
	// A deposed leader has another log at the same positions, so files count only from the timeline that is followed.
	var timeline int64
	if err := leader.QueryRow(ctx, `SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint`).Scan(&timeline); err != nil {
		return err
	}
	if lsn != nil {
		if err := fetchSnapshot(ctx, replica, leader, timeline, *lsn, *path); err != nil {
			return err
		}
	}
	for _, position := range segments {
		// The oldest comes first, because the leader removes it first, and the rest are of no use without it.
		if kept, err := fetchSegment(ctx, replica, leader, timeline, position); err != nil || !kept {
			return err
		}
	}
	return nil
}

func fetchSnapshot(ctx context.Context, replica, leader Querier, timeline int64, lsn, path string) error {
	var content []byte
	if err := leader.QueryRow(ctx, `SELECT pg_read_binary_file($1, 0, 1 << 28, true)`, path).Scan(&content); err != nil || content == nil {
		return err // a new slot has none, and needs none
	}
	_, err := replica.Exec(ctx, `SELECT tidemark.keep_slot_snapshot($1::text::pg_lsn, $2) FROM pg_stat_wal_receiver WHERE received_tli = $3`,
		lsn, content, timeline)
	return err
}

// fetchSegment takes the files of every timeline at one position, and leaves the choice among them to PostgreSQL.
func fetchSegment(ctx context.Context, replica, leader Querier, timeline int64, position string) (kept bool, err error) {
	rows, _ := leader.Query(ctx, `SELECT name FROM pg_ls_dir('pg_wal') name
		WHERE substr(name, 9) = $1 AND pg_size_bytes(current_setting('wal_segment_size')) <= $2 ORDER BY name COLLATE "C" DESC`, position, maxFetchedSegment)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return false, err
	}
	for _, name := range names {
		var content []byte
		if err := leader.QueryRow(ctx, `SELECT pg_read_binary_file('pg_wal/' || $1, 0, $2, true)`, name, maxFetchedSegment).Scan(&content); err != nil {
			return false, err
		}
		// A segment is renamed before it is used again, so one that still has its name was not written to meanwhile.
		var unchanged bool
		if err := leader.QueryRow(ctx, `SELECT (pg_stat_file('pg_wal/' || $1, true)).size IS NOT NULL`, name).Scan(&unchanged); err != nil || !unchanged {
			return false, err
		}
		// One that was made ready for a timeline that ended before it holds nothing, and is refused.
		done, err := replica.Exec(ctx, `SELECT tidemark.keep_slot_segment($1, $2) FROM pg_stat_wal_receiver WHERE received_tli = $3`, name, content, timeline)
		if err != nil && ServerError(err).Code != notThatSegment {
			return false, err
		}
		kept = kept || done.RowsAffected() > 0
	}
	return kept, nil
}
