package resync

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// lineTimeout bounds how long migrations wait for a plan's U to be resolved.
const lineTimeout = 3 * time.Second

// plan describes the schema, and then chooses a grid line at which that is the schema. Every commit that is in the log at the call
// lies at or below the line.
//
// The lock keeps out most schema changes, but not a TRUNCATE or a concurrent build. So it looks again once all that lies below the
// line has committed.
func (s *Service) plan(ctx context.Context, conn *pgx.Conn, request *wire.ResyncAim, grid fleet.Grid) (*wire.ResyncPlan, error) {
	plan := &wire.ResyncPlan{Pages: map[int64]int64{}}
	if err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) (err error) {
		if err := database.HoldSchema(ctx, tx); err != nil {
			return err
		}
		// We give up before the deadlock detector could choose an application's transaction instead.
		if _, err := tx.Exec(ctx, `SET LOCAL lock_timeout = 500`); err != nil {
			return err
		}
		if err := describe(ctx, tx, request.KnownChanges, plan); err != nil {
			return err
		}
		if request.Dump {
			if plan.Schema, err = seed.DescribeAs(ctx, s.server, "copy dump"); err != nil {
				return err
			}
		}
		line, err := awaitLine(ctx, tx, grid)
		if err != nil {
			return err
		}
		plan.To = &wire.Position{U: int64(line)}
		var known []int64
		if err := tx.QueryRow(ctx, `SELECT tidemark.known_changes()`).Scan(&known); err != nil || slices.Equal(known, plan.KnownChanges) {
			return err
		}
		return problem.New(Outdated, "could not begin a resync: the schema has just changed").WithHint("It is tried again by itself.")
	}); err != nil {
		return nil, err
	}
	var id, pages int64
	rows, _ := conn.Query(ctx, `SELECT id, coalesce(pg_relation_size(relid), 0) / current_setting('block_size')::int FROM tidemark.tables WHERE kind = 'table'`)
	_, err := pgx.ForEachRow(rows, []any{&id, &pages}, func() error {
		plan.Pages[id] = pages
		return nil
	})
	return plan, err
}

// describe gives a plan the definitions, and the schema changes that a twin lacks.
func describe(ctx context.Context, tx pgx.Tx, theirs []int64, plan *wire.ResyncPlan) error {
	if err := tx.QueryRow(ctx, `
		WITH lacking AS (
			SELECT number, change FROM tidemark.recent_changes WHERE number > ($1::bigint[])[1] AND number NOT IN (SELECT unnest($1[3:])))
		SELECT known, ARRAY(SELECT change FROM lacking ORDER BY number),
		       (tidemark.hash_changes($1 || ARRAY(SELECT number FROM lacking)) = tidemark.hash_changes(known)) IS TRUE
		       -- Of those that this server replayed as a standby, it has only the numbers.
		       AND NOT EXISTS (SELECT FROM lacking WHERE change IS NULL)
		FROM tidemark.known_changes() known`, theirs).Scan(&plan.KnownChanges, &plan.Changes, &plan.Replayable); err != nil {
		return err
	}
	if !plan.Replayable {
		plan.Changes = nil
	}
	// Without the savepoint the tables would stay locked.
	statements := &pgx.Batch{}
	statements.Queue(`SAVEPOINT unlocked`)
	statements.Queue(`SELECT ARRAY(SELECT convert_to(tidemark.definition(id)::text, 'UTF8') FROM tidemark.tables ORDER BY id)`).
		QueryRow(func(row pgx.Row) error { return row.Scan(&plan.Definitions) })
	statements.Queue(`ROLLBACK TO unlocked`)
	return tx.SendBatch(ctx, statements).Close()
}

// awaitLine gives the next grid line, once nothing more can commit at or below it.
func awaitLine(ctx context.Context, q database.Querier, grid fleet.Grid) (fleet.Timestamp, error) {
	var clock, resolved fleet.Timestamp
	if err := q.QueryRow(ctx, `SELECT tidemark.clock()`).Scan(&clock); err != nil {
		return 0, err
	}
	line := grid.Ceil(clock)
	for giveUp := time.Now().Add(line.Sub(clock) + lineTimeout); time.Now().Before(giveUp); {
		if err := q.QueryRow(ctx, `SELECT coalesce(resolved, 0) FROM tidemark.state()`).Scan(&resolved); err != nil || resolved >= line {
			return line, err
		}
		if err := supervise.Pause(ctx, 5*time.Millisecond); err != nil {
			return 0, err
		}
	}
	return 0, problem.New(problem.Unreachable, "could not begin a resync: the primary has logged no mark for %v", lineTimeout).
		WithHint("Look for a prepared transaction that nobody finishes, or a synchronous replica that is down.")
}
