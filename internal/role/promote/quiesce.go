package promote

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Quiesce is Drain for a node whose log is to hold all that it has done, changes to roles included. Its agent must be running.
func Quiesce(ctx context.Context, conn *pgx.Conn, epoch fleet.Epoch) (fleet.Timestamp, error) {
	if err := refuseWritesOnceRolesAreLogged(ctx, conn, epoch); err != nil {
		return 0, err
	}
	return Drain(ctx, conn, epoch)
}
