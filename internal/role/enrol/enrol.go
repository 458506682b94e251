// Package enrol makes a PostgreSQL server part of a deployment. Every step is safe to repeat, and none stops writes on
// a primary: its fence is armed only by its first lease. The exception is a node that is added later. See arm.
package enrol

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Tracking a table needs its exclusive lock for an instant. Applications queue behind a request for that lock, so we ask
// only briefly, and often.
const (
	lockPatience = 100 * time.Millisecond
	lockPause    = 400 * time.Millisecond
	lockAttempts = 120
)

// Server enrols the leader that conn is connected to, on the side that the role gives its cluster.
func Server(ctx context.Context, conn *pgx.Conn, cfg *config.Config, server config.Server, role fleet.Role) error {
	return enrolServer(ctx, conn, cfg, server, role, arrival{})
}

// arrival is what a server records in the very transaction that enrols it.
type arrival struct {
	emptiedIn fleet.Epoch
	joining   bool
}

// newcomer is Server for a node that comes to a running deployment. The rest of an enrolment can take long, and may be interrupted.
// So the primary's server is joining, and takes no writes, from the moment at which it has a name.
func newcomer(ctx context.Context, conn *pgx.Conn, cfg *config.Config, server config.Server, role fleet.Role) error {
	if err := enrolServer(ctx, conn, cfg, server, role, arrival{joining: role.SideOf(server.Cluster) == fleet.Primary}); err != nil {
		return err
	}
	return database.BeginJoining(ctx, conn)
}

// Emptied is Server for a member that has lost its disk. The server remembers that it has.
func Emptied(ctx context.Context, conn *pgx.Conn, cfg *config.Config, server config.Server, role fleet.Role) error {
	emptiedIn := role.Epoch
	if role.CatchingUp {
		emptiedIn++ // etcd may have been restored from amid this failover, and the lost disk have seen the epoch that follows
	}
	return enrolServer(ctx, conn, cfg, server, role, arrival{emptiedIn: emptiedIn})
}

func enrolServer(ctx context.Context, conn *pgx.Conn, cfg *config.Config, server config.Server, role fleet.Role, as arrival) error {
	if err := database.RequireFormatOf(ctx, conn, server, role); err != nil {
		return err
	}
	err := database.CheckIdentity(ctx, conn, cfg.Deployment, server)
	if problem.Has(err, database.NotEnrolled) {
		err = introduce(ctx, conn, cfg, server, role, as)
	}
	if err == nil {
		err = database.PreloadInSessions(ctx, conn, true)
	}
	if err != nil {
		return err
	}
	state, err := database.ReadState(ctx, conn)
	if err == nil && state.Side == fleet.Primary {
		// Asked again, since only from now on does the extension refuse new ones.
		err = checkReplicable(ctx, conn, cfg, server)
	}
	if err == nil && state.Side == fleet.Primary {
		err = trackAll(ctx, conn)
	}
	if err == nil && state.Side == fleet.Primary {
		err = checkOldRows(ctx, conn, server)
	}
	if err == nil {
		// A slot that is made anew here lies beyond the twin's position, so the gap is still found.
		_, err = database.EnsureSlot(ctx, conn)
	}
	if err == nil && state.Side == fleet.Primary {
		err = database.NoteSlotAtEnrolment(ctx, conn)
	}
	return err
}

func introduce(ctx context.Context, conn *pgx.Conn, cfg *config.Config, server config.Server, role fleet.Role, as arrival) error {
	side := role.SideOf(server.Cluster)
	check := checkReplicable
	if side == fleet.Standby {
		check = checkEmpty
	}
	if err := check(ctx, conn, cfg, server); err != nil {
		return err
	}
	if err := database.CreateExtension(ctx, conn, role); err != nil {
		return problem.New(problem.BadConfig, "cannot create the extension on %q: %w", server.Name, err).
			WithHint(`Run "tidemark doctor", which checks what the server needs.`)
	}
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, `UPDATE tidemark.pins SET emptied_in = $1 WHERE emptied_in < $1`, int64(as.emptiedIn)); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, `SELECT tidemark.enrol($1, $2, $3, $4, $5, $6, $7), tidemark.note_local_roles($4)`,
			cfg.Deployment, server.Cluster, server.Node, side, int64(role.Reign), cfg.Shards, append([]string{}, cfg.ExcludeSchemas...))
		if err != nil || !as.joining {
			return err
		}
		return database.BeginJoining(ctx, tx)
	})
	if err != nil {
		return fmt.Errorf("could not enrol %q: %w", server.Name, err)
	}
	return nil
}

// checkEmpty guards against a conninfo that names the wrong database, which enrolling as a standby would fence.
func checkEmpty(ctx context.Context, conn *pgx.Conn, cfg *config.Config, server config.Server) error {
	var table *string
	err := conn.QueryRow(ctx, `
		SELECT min(c.oid::regclass::text) FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
		WHERE c.relkind IN ('r', 'p') AND n.nspname !~ '^pg_' AND n.nspname <> ALL ($1)`,
		append([]string{"information_schema", "tidemark"}, cfg.ExcludeSchemas...)).Scan(&table)
	if err == nil && table != nil {
		return problem.New(problem.Refused, "cannot make %q a standby: it already has tables, such as %s", server.Name, *table).
			WithHint("Check which cluster is meant to be the primary. A standby starts from an empty database.")
	}
	return err
}

// checkReplicable refuses a primary that holds what no statement would be allowed to make once it is enrolled.
func checkReplicable(ctx context.Context, conn *pgx.Conn, cfg *config.Config, server config.Server) error {
	found, err := database.Obstacles(ctx, conn, cfg.ExcludeSchemas)
	if err != nil || len(found) == 0 {
		return err
	}
	return problem.New(problem.Refused, "cannot replicate server %q: %s", server.Name, found[0].Fact).
		WithHint(`%s "tidemark doctor" lists all that is in the way.`, found[0].Fix)
}

func trackAll(ctx context.Context, conn *pgx.Conn) error {
	for attempt := 1; ; attempt++ {
		rows, _ := conn.Query(ctx, `SELECT t::text FROM tidemark.untracked() t`)
		tables, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil || len(tables) == 0 {
			return err
		}
		if attempt > lockAttempts {
			return problem.New(problem.Refused, "could not lock %s to start replicating it", tables[0]).
				WithHint(`A long transaction is using it. Run "tidemark init" again when that has ended.`)
		}
		busy := false
		for _, table := range tables {
			var statements pgx.Batch
			statements.Queue(`SELECT set_config('lock_timeout', $1, true)`, fmt.Sprint(lockPatience.Milliseconds()))
			statements.Queue(`SELECT tidemark.track(t) FROM to_regclass($1) t WHERE t IS NOT NULL`, table)
			if err := conn.SendBatch(ctx, &statements).Close(); database.ServerError(err).Code == lockNotAvailable {
				busy = true
			} else if err != nil {
				return fmt.Errorf("could not track %s: %w", table, err)
			}
		}
		if busy {
			time.Sleep(lockPause)
		}
	}
}

const lockNotAvailable = "55P03"
