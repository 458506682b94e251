package resync

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Stage is the stage of a seed.Progress while the difference is found. Done and Total then count pages, Rows what has come from
// the twin, and Bytes all that has crossed the link in either direction.
const Stage = "difference"

// obstacle says why no batch can lead from the node's last to the twin's rows.
type obstacle string

func (o obstacle) Error() string { return string(o) }

// runner is one attempt, on the standby.
type runner struct {
	seed.Env
	client wire.ResyncClient
	order  *Order
	base   history.State

	mu       sync.Mutex
	progress seed.Progress
}

// Run stages the difference between a node that is settled at base and its twin. It changes no table of the application's. Unless it
// fails, the order is afterwards staged or has an obstacle. After an error it can be called again, and goes on with the same round.
func Run(ctx context.Context, env seed.Env, order *Order, base history.State) error {
	r := &runner{Env: env, client: wire.NewResyncClient(env.Twin), order: order, base: base}
	started := time.Now()
	err := r.run(ctx)
	statements := r.Term.Statements()
	why, isObstacle := errors.AsType[obstacle](err)
	switch {
	case err == nil:
		order.Staged = true
		statements.Queue(`UPDATE tidemark.resync SET staged = true`)
		// A repair that is still to be applied is part of the difference.
		statements.Queue(`DELETE FROM tidemark.mends`)
		r.Log.Info("the difference is staged", "rows", r.progress.Rows, "bytes", r.progress.Bytes, "took", time.Since(started).Round(time.Millisecond))
	case isObstacle:
		return order.Obstruct(ctx, r.Conn, r.Term, string(why))
	case problem.Has(err, Outdated) || problem.Has(err, problem.Diverged):
		QueueOrder(statements, order.Reason)
	default:
		return err
	}
	if stored := r.Conn.SendBatch(ctx, statements).Close(); stored != nil {
		return stored
	}
	return err
}

func (r *runner) run(ctx context.Context) error {
	if r.order.plan == nil {
		plan, err := r.aim(ctx, r.base.Position, false)
		if err != nil {
			return err
		}
		statements := r.Term.Statements()
		queuePlan(statements, r.base.U, plan)
		if err := r.Conn.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
		r.order.plan = plan
	}
	tasks, err := divide(r.base.Contents, r.order.plan)
	if err != nil {
		return err
	}
	if tasks, err = r.unfinished(ctx, tasks); err != nil {
		return err
	}
	for _, some := range rounds(tasks) {
		if err := r.runRound(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) aim(ctx context.Context, from fleet.Position, dump bool) (*wire.ResyncPlan, error) {
	r.report(func(p *seed.Progress) { p.Stage = "snapshot" })
	request := &wire.ResyncAim{Twin: r.TwinID, From: wire.NewPosition(from), Dump: dump}
	if err := r.Conn.QueryRow(ctx, `SELECT tidemark.known_changes()`).Scan(&request.KnownChanges); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := r.client.Aim(ctx, request)
	var encoded []byte
	if err == nil {
		encoded, _, err = seed.NewUnpacker(stream.Recv).Unpack()
	}
	if err != nil {
		return nil, fmt.Errorf("could not begin a resync with the twin: %w", wire.FromStatus(err))
	}
	plan := &wire.ResyncPlan{}
	if err := proto.Unmarshal(encoded, plan); err != nil || plan.To.Value().U <= from.U {
		return nil, problem.New(problem.Corrupt, "could not use the twin's plan for a resync")
	}
	return plan, nil
}

func queuePlan(statements *pgx.Batch, from fleet.Timestamp, plan *wire.ResyncPlan) {
	encoded, _ := proto.Marshal(plan) // it has just been parsed
	statements.Queue(`TRUNCATE tidemark.resync_tables, tidemark.resync_deltas`)
	statements.Queue(`UPDATE tidemark.resync SET from_u = $1, plan = $2`, int64(from), encoded)
}

// unfinished leaves out the tables that earlier attempts have completed, and removes what they staged of the others.
func (r *runner) unfinished(ctx context.Context, tasks []*task) (left []*task, err error) {
	finished := map[change.TableID]bool{}
	statements := r.Term.Statements()
	statements.Queue(`DELETE FROM tidemark.resync_deltas WHERE table_id NOT IN (SELECT table_id FROM tidemark.resync_tables)`)
	statements.Queue(`TRUNCATE tidemark.resync_parts`)
	statements.Queue(`SELECT table_id FROM tidemark.resync_tables`).Query(func(rows pgx.Rows) error {
		var id int64
		_, err := pgx.ForEachRow(rows, []any{&id}, func() error {
			finished[change.TableID(id)] = true
			return nil
		})
		return err
	})
	if err := r.Conn.SendBatch(ctx, statements).Close(); err != nil {
		return nil, err
	}
	var done, total int64
	for _, t := range tasks {
		if total += t.pages; finished[t.ID] {
			done += t.pages
		} else {
			left = append(left, t)
		}
	}
	r.report(func(p *seed.Progress) { p.Stage, p.Done, p.Total = Stage, done, total })
	return left, nil
}

func (r *runner) report(update func(*seed.Progress)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if update(&r.progress); r.Progress != nil {
		r.Progress(r.progress)
	}
}

// readOwn visits the deltas of all the rows of one of the node's tables. Nothing changes them meanwhile, so no snapshot is needed.
func readOwn(ctx context.Context, conn *pgx.Conn, table change.TableID, visit func(change.Flow) error) error {
	rows, _ := conn.Query(ctx, `SELECT tidemark.pieces(tidemark.images($1))`, int64(table))
	err := database.EachDelta(rows, nil, visit)
	// These are the classes of SQLSTATE for corruption and for a file that cannot be read.
	if code := database.ServerError(err).Code; strings.HasPrefix(code, "XX") || strings.HasPrefix(code, "58") {
		return obstacle(fmt.Sprintf("one of its tables cannot be read: %v", err))
	}
	return err
}
