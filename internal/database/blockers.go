package database

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// EndBlockers ends the sessions of the standby's own users whose locks keep apply, a copy or a promotion waiting, until ctx ends.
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
			SELECT pg_terminate_backend(blocker.pid)
			FROM pg_stat_activity waiter JOIN pg_locks l ON l.pid = waiter.pid AND NOT l.granted
			JOIN pg_stat_activity blocker ON blocker.pid = ANY (pg_blocking_pids(waiter.pid))
			WHERE waiter.wait_event_type = 'Lock' AND waiter.usename = session_user
			  AND waiter.application_name IN ('tidemark seal', 'tidemark apply', 'tidemark agent', 'tidemark restore', 'tidemark copy')
			  AND l.waitstart < clock_timestamp() - $1::interval AND blocker.backend_type = 'client backend'
			  AND NOT (blocker.usename = session_user AND blocker.application_name LIKE 'tidemark %')`, timeout)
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
