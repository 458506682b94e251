package promote

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
)

// queueViews notes, in the transaction that makes a server the primary, that all its materialized views are to be refreshed.
func queueViews(statements *pgx.Batch) {
	statements.Queue(`DELETE FROM tidemark.unrefreshed_views`)
	statements.Queue(`INSERT INTO tidemark.unrefreshed_views SELECT relid FROM tidemark.locally_filled WHERE is_view`)
}

// connectFenced opens a connection that is fenced and captured as an application's is.
func connectFenced(ctx context.Context, server config.Server, purpose string) (*pgx.Conn, error) {
	settings, err := database.Settings(server, purpose)
	if err != nil {
		return nil, err
	}
	settings.RuntimeParams["tidemark.internal"] = "off"
	delete(settings.RuntimeParams, database.OwnSession) // a captured statement would carry it along as an application's setting
	settings.RuntimeParams["tidemark.max_loss"] = "off" // after a failover there is no standby, and no client relies on this commit
	// A refresh must not outlive the agent's wish for it.
	settings.RuntimeParams["client_connection_check_interval"] = "1s"
	conn, err := pgx.ConnectConfig(ctx, settings)
	if err != nil {
		return nil, database.Unreachable(server, err)
	}
	return conn, nil
}

// RefreshViews fills the materialized views of a node that has become the primary, since a standby has only their definitions.
// It begins once the node takes writes, and refreshes one view at a time. A view whose own query fails is left unpopulated, and
// "tidemark doctor" shows the error.
func RefreshViews(ctx context.Context, env lease.Env, role fleet.Role) error {
	if role.Phase != fleet.Open {
		return nil
	}
	own, err := database.Connect(ctx, env.Server, "views")
	if err != nil {
		return err
	}
	defer database.Close(own)
	rows, _ := own.Query(ctx, `SELECT relid FROM tidemark.unrefreshed_views WHERE error IS NULL ORDER BY relid`)
	views, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	if err != nil || len(views) == 0 {
		return err
	}
	if err := Await(ctx, func() (bool, error) {
		state, err := database.ReadState(ctx, own)
		return state.Writable, err
	}); err != nil {
		return err
	}

	// A view may read others, also through functions, which leave no trace in the catalogs. One that comes too early fails at once,
	// and is tried again as long as a round gets any further.
	for lastRound := false; len(views) > 0; {
		var early []uint32
		var shortage error
		for _, view := range views {
			failure := refresh(ctx, env, view)
			switch code := database.ServerError(failure).Code; {
			case failure == nil:
				_, err = own.Exec(ctx, `DELETE FROM tidemark.unrefreshed_views WHERE relid = $1`, view)
			case code == notPopulated && (!lastRound || shortage != nil):
				early = append(early, view)
			case slices.Contains(shortages, code):
				shortage = failure // the other views may need less
			case isPassing(failure):
				err = failure
			default:
				env.Log.Warn("could not refresh a materialized view", "error", failure)
				_, err = own.Exec(ctx, `UPDATE tidemark.unrefreshed_views SET error = $2 WHERE relid = $1`, view, database.ServerError(failure).Message)
			}
			if err != nil {
				return err
			}
		}
		if shortage != nil {
			return shortage
		}
		lastRound = len(early) == len(views)
		views = early
	}
	return nil
}

// notPopulated is the SQLSTATE of a read of a materialized view that has not been refreshed.
const notPopulated = "55000"

// shortages are the SQLSTATEs for what a server may lack for a while: files, disk, memory, connections, a working disk, and a lock.
var shortages = []string{"53000", "53100", "53200", "53300", "58030", "55P03"}

// isPassing is true if the view's query is not at fault: the connection broke, the server was fenced, or there was a deadlock.
// An operator who cancels a refresh means it to stop, so that is final.
func isPassing(err error) bool {
	e := database.ServerError(err)
	return e.SeverityUnlocalized != "ERROR" || slices.Contains([]string{"25006", "40001", "40P01"}, e.Code)
}

// refresh does nothing if the view is gone, or if the application has refreshed it meanwhile.
//
// PostgreSQL runs the view's query as its owner. The owner also chooses the settings, among them the search path, so the connection
// is a new one, runs nothing after this, and fires no event triggers, which would run as the superuser.
func refresh(ctx context.Context, env lease.Env, view uint32) error {
	conn, err := connectFenced(ctx, env.Server, "refresh")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	rows, _ := conn.Query(ctx, `SELECT relid::text FROM tidemark.locally_filled WHERE relid = $1::oid AND is_view AND NOT populated`, view)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(names) == 0 {
		return err
	}
	rows, _ = conn.Query(ctx, `SELECT format('SELECT pg_catalog.set_config(%L, %L, false);', name, value) FROM tidemark.refresh_settings($1)`, view)
	settings, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	began := time.Now()
	for _, sql := range append(settings, fmt.Sprintf(`SELECT tidemark.refresh_view(%d::pg_catalog.oid)`, view)) {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return err
		}
	}
	env.Log.Info("refreshed a materialized view", "view", names[0], "took", time.Since(began))
	return nil
}
