package session

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// EndBlockers ends the sessions of the standby's own users whose locks keep apply or a promotion waiting, until ctx ends. It
// is for a handoff: nobody can write until the standby has caught up and opened, and that outweighs any report that is running there.
func EndBlockers(ctx context.Context, server config.Server, timeout time.Duration) error {
	conn, err := database.Connect(ctx, server, "evict")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return supervise.Every(ctx, 250*time.Millisecond, func(ctx context.Context) error {
		_, err := conn.Exec(ctx, `
			SELECT pg_terminate_backend(blocker.pid)
			FROM pg_stat_activity waiter JOIN pg_locks l ON l.pid = waiter.pid AND NOT l.granted
			JOIN pg_stat_activity blocker ON blocker.pid = ANY (pg_blocking_pids(waiter.pid))
			WHERE waiter.wait_event_type = 'Lock' AND waiter.usename = session_user
			  AND waiter.application_name IN ('tidemark seal', 'tidemark apply', 'tidemark agent', 'tidemark restore')
			  AND l.waitstart < clock_timestamp() - $1::interval AND blocker.backend_type = 'client backend'
			  AND NOT (blocker.usename = session_user AND blocker.application_name LIKE 'tidemark %')`, timeout)
		return err
	})
}
