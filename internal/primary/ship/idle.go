package ship

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	watchWritersEvery = 500 * time.Millisecond
	// forgottenAfter is how long a transaction must have been idle before it may be ended.
	forgottenAfter = 5 * time.Second
)

// EndForgottenTransactions keeps an idle transaction from costing the node its slot. It runs on a primary's leader until ctx ends.
//
// Decoding can restart only before the oldest transaction that has written and is still open, so the slot keeps all the WAL
// since, however promptly the twin confirms. At max_slot_wal_keep_size PostgreSQL gives the slot up, and the twin has to be
// copied again. So once half of that has been written since a transaction was first seen, and it sits idle, its session is
// ended, as idle_in_transaction_session_timeout would. It has not committed, so nothing that was acknowledged is lost. The other
// half is room for the slot to move on, which can take half a minute. A transaction that is at work is never ended.
//
// It also keeps the limit current for the heartbeats, since the twin decides by it how long the slot may wait for the archive.
func (s *Service) EndForgottenTransactions(ctx context.Context, log *slog.Logger) error {
	conn, err := database.Connect(ctx, s.server, "slot guard")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	firstSeen := map[string]int64{} // the end of the log, by transaction id; at most one for each connection
	return supervise.Every(ctx, watchWritersEvery, func(ctx context.Context) error {
		var xid, who string
		var pid int
		var idle bool
		var end, limit int64
		if err := conn.QueryRow(ctx, `SELECT greatest(pg_size_bytes(current_setting('max_slot_wal_keep_size')), 0)`).Scan(&limit); err != nil {
			return err
		}
		s.counters.slotLimit.Store(limit)
		seen := map[string]int64{}
		type forgotten struct {
			xid, who string
			pid      int
		}
		var found []forgotten
		rows, _ := conn.Query(ctx, `
			SELECT backend_xid::text, pid, concat_ws(', ', usename, datname, nullif(application_name, '')),
			       state = 'idle in transaction' AND state_change < now() - $2::interval AND pg_current_wal_lsn() - restart_lsn > keep / 2,
			       (pg_current_wal_lsn() - '0/0')::bigint, keep
			FROM pg_size_bytes(current_setting('max_slot_wal_keep_size')) keep, pg_replication_slots, pg_stat_activity
			WHERE keep > 0 AND slot_name = $1 AND restart_lsn IS NOT NULL
			  AND backend_xid IS NOT NULL AND state IS NOT NULL AND xact_start < now() - interval '0.2 s'`, database.SlotName, forgottenAfter)
		if _, err := pgx.ForEachRow(rows, []any{&xid, &pid, &who, &idle, &end, &limit}, func() error {
			if since, known := firstSeen[xid]; !known {
				seen[xid] = end
			} else if seen[xid] = since; idle && end-since > limit/2 {
				found = append(found, forgotten{xid, who, pid})
			}
			return nil
		}); err != nil {
			return err
		}
		firstSeen = seen
		for _, f := range found {
			err := conn.QueryRow(ctx, `
				SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = $1 AND backend_xid::text = $2 AND state = 'idle in transaction'`,
				f.pid, f.xid).Scan(nil)
			if err == nil {
				log.Warn("ended an idle transaction that held half of max_slot_wal_keep_size", "pid", f.pid, "session", f.who, "xid", f.xid)
			} else if !errors.Is(err, pgx.ErrNoRows) {
				return err
			}
		}
		return nil
	})
}
