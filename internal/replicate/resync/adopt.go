package resync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Adopt takes the place of a copy, on a node that has the order for a resync and tables that no batch accounts for: a former
// primary that cannot undo what it lost, or a physical backup of the twin. It takes the tables as they are for a copy that is out of
// date, and opens the node's books on them at U = 0. Run then finds the difference like any other.
//
// If the schema cannot be reconciled or a table cannot be read, Adopt gives false, and the node is left to a whole copy. It can be
// interrupted and repeated.
func Adopt(ctx context.Context, env seed.Env, order *Order) (adopted bool, err error) {
	r := &runner{Env: env, client: wire.NewResyncClient(env.Twin), order: order}
	last, hasBooks, err := history.Newest(ctx, r.Conn, 1<<62)
	if err != nil {
		return false, err
	}
	plan, err := r.aim(ctx, last.Position, true)
	if err != nil {
		return false, err
	}

	r.report(func(p *seed.Progress) { p.Stage = "schema" })
	if hasBooks {
		if err := Prepare(ctx, r.Conn, r.Term, order.Reason); err != nil {
			return false, err
		}
	}
	err = r.adopt(ctx, plan)
	if err == nil || ctx.Err() != nil || mayPass(err) {
		return err == nil, err
	}
	r.Log.Warn("the node needs a whole copy", "reason", err)
	return false, Forget(ctx, r.Conn, r.Term)
}

// mayPass reports whether an error is the fault of the moment, or waits for an operator. Any other would meet each new attempt too.
func mayPass(err error) bool {
	if e := database.ServerError(err); e.Code != "" {
		// A connection, a deadlock, or a shutdown.
		return e.Code == database.StaleTerm || e.SeverityUnlocalized != "ERROR" || slices.Contains([]string{"08", "40", "57"}, e.Code[:2])
	}
	return problem.Has(err, problem.Refused) || problem.Has(err, problem.Unreachable)
}

// adopt does not use the twin.
func (r *runner) adopt(ctx context.Context, plan *wire.ResyncPlan) error {
	schema := plan.Schema
	plan.Schema, schema.Definitions = nil, plan.Definitions
	books := history.State{Contents: history.NewContents(), Sums: checksum.Sums{}}
	if err := r.readDefinitions(ctx, books.Contents); err != nil {
		return err
	}
	// Replaying is better where it can be done, because it keeps the rows of a table that has been altered.
	if _, err := divide(books.Contents, plan); errors.As(err, new(obstacle)) {
		r.Log.Info("comparing the schema with the twin's, object by object", "reason", err)
		if err := r.reshape(ctx, schema, plan.KnownChanges); err != nil {
			return err
		}
		plan.Replayable, plan.Changes = true, nil
		if err := r.readDefinitions(ctx, books.Contents); err != nil {
			return err
		}
	} else if err != nil {
		return err
	}
	r.report(func(p *seed.Progress) { p.Stage = Stage })
	if err := r.sumTables(ctx, books); err != nil {
		return err
	}
	return r.openBooks(ctx, books, plan)
}

// Prepare has a node give up its books but not its tables, and orders a resync. Its next session then calls Adopt.
func Prepare(ctx context.Context, conn *pgx.Conn, term history.Term, reason string) error {
	return seed.ResetThen(ctx, conn, term, func(statements *pgx.Batch) { QueueOrder(statements, reason) })
}

func (r *runner) reshape(ctx context.Context, schema *wire.CopySchema, knownChanges []int64) error {
	statements := r.Term.Statements()
	seed.QueueUnknownChanges(statements)
	if err := r.Conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	if err := seed.Reshape(ctx, r.Env, schema); err != nil {
		return err
	}
	statements = r.Term.Statements()
	statements.Queue(`SELECT tidemark.set_known_changes($1)`, knownChanges)
	return r.Conn.SendBatch(ctx, statements).Close()
}

func (r *runner) readDefinitions(ctx context.Context, into history.Contents) error {
	clear(into.Definitions)
	var text string
	rows, _ := r.Conn.Query(ctx, `SELECT tidemark.definitions()::text`)
	_, err := pgx.ForEachRow(rows, []any{&text}, func() error {
		d, err := change.ParseDefinition([]byte(text))
		into.Definitions[d.ID] = d
		return err
	})
	return err
}

func (r *runner) sumTables(ctx context.Context, books history.State) error {
	tables := make(chan change.TableID, len(books.Definitions))
	for id, d := range books.Definitions {
		if d.IsTable() {
			books.Sums.Of(id)
			tables <- id
		}
	}
	close(tables)
	group, ctx := errgroup.WithContext(ctx)
	for range max(1, r.Config.Agent.CopyWorkers) {
		group.Go(func() error {
			conn, err := database.Connect(ctx, r.Server, "resync")
			if err != nil {
				return err
			}
			defer database.Close(conn)
			for id := range tables {
				if err := readOwn(ctx, conn, id, books.Sums[id].ApplyFlow); err != nil {
					return fmt.Errorf("could not scan %v: %w", books.Definitions[id], err)
				}
			}
			return nil
		})
	}
	err := group.Wait()
	for id, sum := range books.Sums {
		books.SetTable(id, sum)
	}
	return err
}

// openBooks leaves what a finished copy would, except that its batch has no position in the twin's log. So no stream can start
// from there, and only the resync leads on. The copy's snapshot is one that saw nothing.
func (r *runner) openBooks(ctx context.Context, books history.State, plan *wire.ResyncPlan) error {
	books.Position = fleet.Position{}
	return pgx.BeginFunc(ctx, r.Conn, func(tx pgx.Tx) error {
		statements := r.Term.Statements()
		statements.Queue(`UPDATE tidemark.copy SET stage = 'done', reign = $1, ready_at = $2`, int64(r.TwinID.Reign), plan.To.U)
		statements.Queue(`INSERT INTO tidemark.copy_snapshots VALUES (0, $1, '1:1:', $2)`, fmt.Sprint("adopted at ", plan.To.U), plan.To.U)
		queuePlan(statements, 0, plan)
		if err := tx.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
		return history.Start(ctx, tx, r.Term, books)
	})
}
