package promote

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// roleChangesEvery is how long a change to a role that was made from another database may wait to be logged.
const roleChangesEvery = 100 * time.Millisecond

// LogRoleChanges puts such changes into the replicated database's log, until ctx ends. extension/src/capture/elsewhere.c says how.
func LogRoleChanges(ctx context.Context, env lease.Env, _ fleet.Role) error {
	conn, err := connectFenced(ctx, env.Server, "roles")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return supervise.Every(ctx, roleChangesEvery, func(ctx context.Context) error {
		_, err := conn.Exec(ctx, `SELECT tidemark.log_role_changes()`)
		return err
	})
}

// refuseWritesOnceRolesAreLogged begins to drain an epoch at a moment when no change to a role is waiting to be logged, since
// none can be afterwards. A session that is making one, or waiting to, is ended as an open writer is.
func refuseWritesOnceRolesAreLogged(ctx context.Context, conn *pgx.Conn, epoch fleet.Epoch) error {
	return Await(ctx, func() (began bool, err error) {
		err = conn.QueryRow(ctx, `
			SELECT CASE WHEN tidemark.hold_roles() THEN coalesce(tidemark.drain($1), 0) >= 0 ELSE 0 > (
				SELECT count(pg_terminate_backend(pid)) FROM pg_locks
				WHERE locktype = 'object' AND classid = 'pg_authid'::regclass AND objid = 0 AND mode = 'ExclusiveLock') END`,
			int64(epoch)).Scan(&began)
		return began, err
	})
}
