package database

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// EndBlockers ends the standby's other sessions and workers whose locks keep apply, a copy or a promotion waiting, until ctx ends.
// In a handoff nobody can write until the standby has caught up and opened, and during a copy the whole fleet has no sync point.
// Either outweighs any report that is running there.
func EndBlockers(ctx context.Context, server config.Server, timeout time.Duration) error {
	conn, err := Connect(ctx, server, "evict")
	if err != nil {
		return err
	}
	defer Close(conn)
	return supervise.Every(ctx, 250*time.Millisecond, func(ctx context.Context) error {
		_, err := conn.Exec(ctx, `
			SELECT tidemark.end_blockers(pid, $1, spares_own => true) FROM pg_stat_activity
			WHERE wait_event_type = 'Lock' AND usename = session_user
			  AND application_name IN ('tidemark seal', 'tidemark apply', 'tidemark agent', 'tidemark restore', 'tidemark copy')`, timeout)
		return err
	})
}

// StartEndingBlockers runs EndBlockers in the background, until stop has returned. Work that takes less than the timeout does not
// even cost a connection.
func StartEndingBlockers(ctx context.Context, server config.Server, timeout time.Duration, log *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if supervise.Pause(ctx, timeout) == nil {
			_ = supervise.Retry(ctx, log, "ending the sessions that block the agent", func(ctx context.Context) error {
				return EndBlockers(ctx, server, timeout)
			})
		}
	}()
	return func() { cancel(); <-done }
}
