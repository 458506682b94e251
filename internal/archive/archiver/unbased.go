package archiver

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// releaseOldRows lets a primary destroy rows without logging them again, once the archive can restore a sync point of its twin's copy.
// initcopy.TwinRestsOnPrimary has the reason.
func (a *Archiver) releaseOldRows(ctx context.Context, q database.Querier, role fleet.Role) error {
	var since fleet.Timestamp
	err := q.QueryRow(ctx, `SELECT coalesce(max(since), 0) FROM tidemark.unbased_twin WHERE reign = $1`, int64(role.Reign)).Scan(&since)
	if err != nil || since == 0 {
		return err
	}
	if initcopy.TwinRestsOnPrimary(a.config, a.server) && a.twinRestorable(ctx, role) < since {
		return nil
	}
	_, err = q.Exec(ctx, `DELETE FROM tidemark.unbased_twin WHERE since = $1`, int64(since))
	return err
}

// twinRestorable gives 0 if the twin does not answer.
func (a *Archiver) twinRestorable(ctx context.Context, role fleet.Role) fleet.Timestamp {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	conn, err := a.Transport.Shared(a.config.Cluster(role.Standby).Node(a.server.Node).Servers[0].Address)
	if err != nil {
		return 0
	}
	reply, _ := wire.NewArrearsClient(conn).Restorable(ctx, &wire.ArrearsRequest{})
	return fleet.Timestamp(reply.GetAfter())
}

// Restorable implements wire.ArrearsServer.
func (d *debtor) Restorable(context.Context, *wire.ArrearsRequest) (*wire.ArrearsRequest, error) {
	return &wire.ArrearsRequest{After: int64(d.Copies().Restorable)}, nil
}
