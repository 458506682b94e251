package agent

import (
	"context"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/standby/session"
)

// archiveLastPoints is the one duty of a retired node. Without it, the sync points that covered the node could not be
// restored. The node takes no part in later handoffs, so its servers keep the sides that they had when it left.
func (d duty) archiveLastPoints(ctx context.Context) error {
	keeper, covered := d.role.Keepers[d.server.Node]
	if !covered {
		<-ctx.Done()
		return nil
	}
	conn, err := database.Connect(ctx, d.server, "agent")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	// No leader is admitted any more. None needs to be: any server can archive only what was published.
	if err := waitUntil(ctx, conn, `SELECT NOT pg_is_in_recovery()`); err != nil {
		return err
	}
	then := d.role
	if then.Standby != keeper {
		then.Primary, then.Standby = then.Standby, then.Primary
	}
	if d.server.Cluster == keeper {
		if err := d.salvageLastPoints(ctx, conn, then); err != nil {
			return err
		}
	}
	if err := database.CheckIdentity(ctx, conn, d.config.Deployment, d.server); err != nil {
		return err
	}
	if d.server.Cluster == keeper {
		if err := d.closeBooks(ctx, conn); err != nil {
			return err
		}
	}
	d.standing.set(nil)
	// The twin archives too, since it may still owe the reign before its last promotion.
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.archiver.Run(ctx, then) })
	group.Go(func() error {
		if d.server.Cluster == keeper {
			// An error here leaves the second spools to expire.
			if last, err := archiver.LastPoint(ctx, d.config, d.store, d.role, d.server.Node, conn); err == nil {
				group.Go(func() error { return d.releaseSecondSpools(ctx, last.U) })
			}
		}
		return waitUntil(ctx, conn, `SELECT false`) // fails when the server goes, which may come back without its disk
	})
	return group.Wait()
}

// salvageLastPoints is for a server that has come back with an empty or an old disk. It does nothing to any other.
func (d duty) salvageLastPoints(ctx context.Context, conn *pgx.Conn, then fleet.Role) error {
	points, err := d.store.LastPoints(ctx, d.role)
	last := points[d.server.Node]
	if err != nil || last.Number == 0 {
		return err
	}
	enrol := func() error { return d.enrolEmpty(ctx, conn, then) }
	if err := database.CheckIdentity(ctx, conn, d.config.Deployment, d.server); err == nil {
		if state, err := database.ReadState(ctx, conn); err != nil || state.Side != fleet.Standby {
			return err
		}
		if reach, err := history.ReachOf(ctx, conn, last.U); err != nil || reach.U == last.U {
			return err
		}
		enrol = func() error { return nil }
	} else if !problem.Has(err, database.NotEnrolled) {
		return err
	}
	return session.SalvageRetired(ctx, d.sessionEnv(), conn, then, last, enrol)
}

// closeBooks leaves the standby exactly at its last sync point. That commits a schema change which was waiting for its
// marker. It also undoes the batches beyond, which could pass for later sync points that have the same U.
func (d duty) closeBooks(ctx context.Context, conn *pgx.Conn) error {
	if state, err := database.ReadState(ctx, conn); err != nil || state.Side != fleet.Standby {
		return err // an old disk, from when it was the primary
	}
	last, err := archiver.LastPoint(ctx, d.config, d.store, d.role, d.server.Node, conn)
	if err != nil {
		return err
	}
	term, err := history.TakeTerm(ctx, conn)
	if err != nil {
		return err
	}
	batch, found, err := history.Settle(ctx, conn, term, last.U)
	if err != nil {
		return err
	} else if !found || batch.U != last.U {
		d.log.Warn("this server does not hold the retired node's last sync point, so it cannot archive that", "point", last.Number)
		return nil
	}
	if err := archiver.StoreMarkersThrough(ctx, d.config, d.store, conn, last); err != nil {
		return err
	}
	return history.LeaveLedger(ctx, conn)
}
