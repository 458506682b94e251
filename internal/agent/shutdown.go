package agent

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/supervise"
)

// shutdownEvery is how soon an agent notices that its server is waiting to stop.
const shutdownEvery = time.Second

// endOwnSessions ends all of Tidemark's sessions, this one last, if the server is in a smart shutdown and has no others. The
// postmaster tells no backend of that, but writes it into its lock file.
const endOwnSessions = `
SELECT pg_terminate_backend(pid) FROM (
    SELECT pid FROM pg_stat_activity
    WHERE (SELECT pg_read_file('postmaster.pid')) LIKE E'%\nstopping%' AND backend_type = 'client backend' AND application_name LIKE 'tidemark %'
      AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'client backend' AND application_name NOT LIKE 'tidemark %')
    ORDER BY pid = pg_backend_pid()) ours`

// letShutDown runs until ctx ends. A smart shutdown waits for every session to leave, and Tidemark's never do by themselves. They stay
// for as long as an application's does, because its commits need the lease.
//
// It uses the page's connection, which is among those that the server reserves for its agent. That has to be kept open,
// since a server that is stopping takes no new one.
func (h *health) letShutDown(ctx context.Context) error {
	return supervise.Every(ctx, shutdownEvery, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, healthTimeout)
		defer cancel()
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.connect(ctx) == nil {
			_, _ = h.conn.Exec(ctx, endOwnSessions) // it fails when it succeeds, and is tried again otherwise
		}
		return nil
	})
}
