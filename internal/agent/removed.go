package agent

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/enrol"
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

// finishRemoval is for a server of the standby that was away during "tidemark remove --without-standby".
func (a *Agent) finishRemoval(ctx context.Context, role fleet.Role) error {
	if role.Epoch != 0 {
		return nil
	}
	removed, err := a.store.Removal(ctx)
	if err != nil || removed.Role.Standby != a.server.Cluster || slices.Contains(removed.Role.Retired, a.server.Node) {
		return err
	}
	conn, err := database.Connect(ctx, a.server, "agent")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	if err := waitUntil(ctx, conn, `SELECT NOT pg_is_in_recovery()`); err != nil {
		return err
	}
	if err := enrol.FinishRemoval(ctx, conn, a.config, a.store, a.server, removed); err != nil {
		return err
	}
	a.standing.set(nil)
	return nil
}
