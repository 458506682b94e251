package apply

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

const (
	// evictEvery is about how long a schema change waits for a session that gets no patience.
	evictEvery = 100 * time.Millisecond
	// evictGrace is how long eviction may be late before the applier looks for a deadlock after all.
	evictGrace = 10 * time.Second
)

// beginSchemaChanges gives the statements that open a batch's transaction.
//
// Whoever finds a deadlock is its victim. The applier must not be: its next batch would be larger, and hold more locks for
// longer. So it does not look until the reader in its way should have been ended.
//
// Replay would set the replication role for each statement, and every change of it discards the session's plans.
func (a *Applier) beginSchemaChanges() string {
	return fmt.Sprintf("BEGIN; SET LOCAL session_replication_role = replica; SET LOCAL deadlock_timeout = %d",
		min((a.limits.ReaderPatience+evictGrace).Milliseconds(), math.MaxInt32))
}

// evictReaders ends the sessions that keep the applier waiting for a lock for too long, until ctx ends.
//
// A schema change needs its table to itself, and until it has that no node's sync point can be published. A failure here
// only prolongs that wait, so it is just tried again.
func (a *Applier) evictReaders(ctx context.Context, applier uint32) {
	var conn *pgx.Conn
	for tick := time.Tick(evictEvery); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
			continue
		case <-tick:
		}
		if conn == nil || conn.IsClosed() {
			if conn, _ = database.Connect(ctx, a.server, "evict"); conn == nil {
				continue
			}
		}
		_, _ = conn.Exec(ctx, `SELECT tidemark.end_blockers($1, $2) FROM pg_stat_get_activity($1) WHERE wait_event_type = 'Lock'`,
			applier, a.limits.ReaderPatience)
	}
	if conn != nil {
		database.Close(conn)
	}
}
