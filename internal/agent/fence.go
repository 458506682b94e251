package agent

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// fenceEvery is how soon an agent puts back a setting that its server's fence needs.
const fenceEvery = 500 * time.Millisecond

// keepFence keeps the settings that database/fence.go describes, under one role record. ALTER SYSTEM does not reach a replica, and
// a base backup or an old disk can bring a waiver back. So each agent looks after its own server, for as long as it is a member.
func (a *Agent) keepFence(ctx context.Context, role fleet.Role) error {
	if !slices.Contains(role.Nodes, a.server.Node) {
		return nil
	}
	cfg := a.config
	var conn *pgx.Conn
	defer func() {
		if conn != nil {
			database.Close(conn)
		}
	}()
	return supervise.Retry(ctx, a.log, "keeping the fence's settings", func(ctx context.Context) error {
		return supervise.Every(ctx, fenceEvery, func(ctx context.Context) (err error) {
			if conn == nil || conn.IsClosed() {
				if conn, err = database.Connect(ctx, a.server, "fence"); err != nil {
					return nil // the duty reports a server that is down
				}
				if database.RequireFormats(ctx, conn, a.server) != nil {
					database.Close(conn)
					return nil // and one of another release
				}
			}
			if fresh, err := cfg.Reload(); err == nil {
				cfg = fresh
			}
			if err = a.tendFence(ctx, conn, role, len(cfg.Cluster(a.server.Cluster).Node(a.server.Node).Servers) > 1); conn.IsClosed() {
				return nil
			}
			return err
		})
	})
}

func (a *Agent) tendFence(ctx context.Context, conn *pgx.Conn, role fleet.Role, hasReplicas bool) error {
	if err := database.RequireReplica(ctx, conn, hasReplicas); err != nil {
		return err
	}
	if err := database.RequireLibraryForWorkers(ctx, conn); err != nil {
		return err
	}
	var armed, leads bool
	err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.node WHERE armed), NOT pg_is_in_recovery()`).Scan(&armed, &leads)
	if err != nil && database.ServerError(err).Code != "42P01" {
		return err
	}
	if err := a.endWaiver(ctx, conn, role, armed); err != nil || !armed || !leads {
		return err
	}
	return database.PreloadInSessions(ctx, conn, true)
}

// endWaiver waits until the server needs a lease anyway. Every member did by the time of the first sync point, so one that seems
// not to after that has an old disk, or an empty one.
func (a *Agent) endWaiver(ctx context.Context, conn *pgx.Conn, role fleet.Role, armed bool) error {
	if waived, err := database.Waived(ctx, conn); err != nil || !waived {
		return err
	}
	if !armed && role.SideOf(a.server.Cluster) == fleet.Primary {
		if head, err := a.store.Head(ctx); err != nil || head.Number == 0 || head.Epoch < role.FirstEpoch {
			return err
		}
	}
	return database.EndWaiver(ctx, conn)
}
