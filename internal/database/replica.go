package database

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/config"
)

// CompleteSlotCopy gives a replica the saved snapshot from which its copy of the slot restarts. Failover tools copy the
// slot without it. Until the slot has moved well on, a promotion would then leave a gap, which costs a new copy of the node.
func CompleteSlotCopy(ctx context.Context, replica Querier, node config.Node) error {
	var lsn, path *string
	if err := replica.QueryRow(ctx, `
		SELECT min(restart_lsn::text), min(path)
		FROM pg_replication_slots, format('pg_logical/snapshots/%s.snap', translate(restart_lsn::text, '/', '-')) path
		WHERE slot_name = $1 AND restart_lsn IS NOT NULL AND (pg_stat_file(path, true)).size IS NULL`, SlotName).Scan(&lsn, &path); err != nil || lsn == nil {
		return err
	}
	leader, _, err := ConnectLeader(ctx, node, "slot")
	if err != nil {
		return err
	}
	defer Close(leader)
	// A deposed leader has another log at the same positions, so the file counts only from the timeline that is followed.
	var content []byte
	var timeline int64
	if err := leader.QueryRow(ctx, `
		SELECT pg_read_binary_file($1, 0, 1 << 28, true), ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint`,
		*path).Scan(&content, &timeline); err != nil || content == nil {
		return err // a new slot has none, and needs none
	}
	_, err = replica.Exec(ctx, `SELECT tidemark.keep_slot_snapshot($1::text::pg_lsn, $2) FROM pg_stat_wal_receiver WHERE received_tli = $3`,
		*lsn, content, timeline)
	return err
}
