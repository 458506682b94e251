package apply

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// evictReaders ends the sessions that keep the applier waiting for a lock for too long, until ctx ends.
//
// A schema change needs its table to itself, and until it has that no node's sync point can be published. A failure here
// only prolongs that wait, so it is just tried again.
func (a *Applier) evictReaders(ctx context.Context, applier uint32) {
	var conn *pgx.Conn
	for tick := time.Tick(max(a.limits.ReaderPatience/4, 100*time.Millisecond)); ctx.Err() == nil; {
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
		_, _ = conn.Exec(ctx, `SELECT tidemark.end_blockers($1, $2)`, applier, a.limits.ReaderPatience)
	}
	if conn != nil {
		database.Close(conn)
	}
}
