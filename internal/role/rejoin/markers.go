package rejoin

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/lease"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
)

const markersPerCommit = 1000

// fillMarkers gives the node as much of the ledger as its twin has. etcd has only the newest markers, so a long reign's
// come from the other cluster's tables. There may be millions, which is why replication does not wait for this.
func fillMarkers(ctx context.Context, env lease.Env, conn *pgx.Conn, role fleet.Role) error {
	var filled uint64
	if err := conn.QueryRow(ctx, `SELECT coalesce(max(marker), 0) FROM tidemark.reigns WHERE reign = $1`, int64(role.Reign)).Scan(&filled); err != nil || filled >= role.Base.Number {
		return err
	}
	// What the twin has pruned, this node would prune too.
	twin, _, err := database.ConnectLeader(ctx, env.Config.Cluster(role.Primary).Node(env.Server.Node), "markers")
	if err != nil {
		return err
	}
	var oldest uint64
	err = twin.QueryRow(ctx, `SELECT coalesce(min(number), 0) FROM tidemark.markers`).Scan(&oldest)
	if database.Close(twin); err != nil {
		return err
	}
	var page []fleet.Marker
	source := ledger.TwinFirst(env.Store, env.Config, role, env.Server.Node)
	err = ledger.NewCursor(source, ledger.NewTables(env.Config), max(filled+1, oldest)).OrLater().ReadThrough(ctx, role.Base, func(m fleet.Marker) error {
		if page = append(page, m); len(page) < markersPerCommit && m.Number < role.Base.Number {
			return nil
		}
		if err := history.SaveMarkers(ctx, conn, page); err != nil {
			return err
		}
		page = nil
		_, err := conn.Exec(ctx, `UPDATE tidemark.reigns SET marker = $2 WHERE reign = $1`, int64(role.Reign), int64(m.Number))
		return err
	})
	if problem.Has(err, problem.NoSuchPoint) {
		env.Log.Warn("this node's table of sync points has a gap, because no server holds what it missed", "error", err)
		return nil
	}
	return err
}
