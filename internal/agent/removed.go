package agent

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// archiveDuringRemoval is the one duty under a role record that "tidemark remove" has emptied. That command settles the standby at the last sync
// point, and erases the record only once the archive has it. The primary archives too, since it may still owe the reign before its promotion.
func (d duty) archiveDuringRemoval(ctx context.Context) error {
	conn, err := database.Connect(ctx, d.server, "agent")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// No leader is admitted any more. None needs to be: any server can archive only what was published.
	if err := waitUntil(ctx, conn, `SELECT NOT pg_is_in_recovery()`); err != nil {
		return err
	}
	err = database.CheckIdentity(ctx, conn, d.config.Deployment, d.server)
	released := problem.Has(err, database.NotEnrolled) && d.server.Cluster == d.role.Primary
	if err != nil && !released {
		return err
	}
	d.standing.set(nil)
	return d.archiver.Run(ctx, d.role)
}
