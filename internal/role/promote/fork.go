package promote

import (
	"context"
	"errors"
	"io"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// goBack takes a node's tables to the earlier sync point of a fork, and opens its books at the fork's record. Published
// commits are about to be undone, so they are first saved, and preserved for the archive. It can be interrupted and repeated.
func goBack(ctx context.Context, env lease.Env, conn *pgx.Conn, term history.Term, role fleet.Role, archive Archive) error {
	to := role.Fork.To
	rollBack := func(u fleet.Timestamp) (history.Batch, error) {
		batch, _, err := history.Settle(ctx, conn, term, u)
		if e := database.ServerError(err); e.Code == database.RowDiverged {
			err = lacks(env, to, "Its history does not explain its rows: %s.", e.Message)
		}
		return batch, err
	}
	// A copy that was still catching up holds no sync point, and its batches may not be such as can be undone.
	var copying bool
	err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.copy WHERE ready_at > $1)`, int64(role.Fork.From.U)).Scan(&copying)
	var top history.Batch
	if err == nil && !copying {
		// An attempt that was interrupted may have left a batch at the fork's record, or half of an undo.
		top, err = rollBack(role.Fork.From.U)
	}
	if err != nil {
		return err
	}
	if top.U > to.U {
		err := archive.Preserve(ctx, role, to.U)
		if err != nil && !role.AcceptUnarchived {
			return err
		} else if err != nil {
			env.Log.Warn("some sync points that are given up can never be restored", "error", err)
		}
	}
	reach, err := history.ReachOf(ctx, conn, to.U)
	if err != nil {
		return err
	}
	if err := saveAbandoned(ctx, conn, term, role, top, reach.U == to.U); err != nil {
		return err
	}
	if reach.U != to.U {
		return lacks(env, to, "Its tables cannot go back there: %s.", reach.Why)
	}
	batch, err := rollBack(to.U)
	if err != nil {
		return err
	}
	state, err := history.Load(ctx, conn, batch)
	if problem.Has(err, problem.Corrupt) {
		return lacks(env, to, "Its checksums there do not add up: %v.", err)
	} else if err != nil {
		return err
	}
	state.ForkSequences(to.U)
	state.Position = fleet.Position{U: role.Base.U}
	return history.Start(ctx, conn, term, state)
}

// saveAbandoned copies the history above the fork's earlier point, unless that has been done in this reign. top is the node's
// newest batch, or zero. If the tables will be undone, the same transaction takes the checkpoint of their checksums back, which
// needs that history too.
func saveAbandoned(ctx context.Context, conn *pgx.Conn, term history.Term, role fleet.Role, top history.Batch, undoable bool) error {
	to := role.Fork.To.U
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if err := tx.SendBatch(ctx, term.Statements()).Close(); err != nil {
			return err
		}
		// Below the floor the history is pruned, or is that of another copy or reign.
		var saved bool
		var floor fleet.Timestamp
		if err := tx.QueryRow(ctx, `
			SELECT EXISTS (SELECT FROM tidemark.forks WHERE reign = $1),
			       greatest($2, (SELECT min(u) FROM tidemark.batches), (SELECT max(u) FROM tidemark.batches WHERE opens AND u > $2), (SELECT ready_at FROM tidemark.copy))`,
			int64(role.Reign), int64(to)).Scan(&saved, &floor); err != nil || saved {
			return err
		}
		through, summary := to, []byte(nil)
		var resume fleet.LSN
		if top.U > floor {
			through = top.U
			resume = top.Resume
		}
		if contents, err := history.ContentsAt(ctx, tx, top.U); err == nil {
			summary = contents.FullSummary()
		} else if problem.From(err) == nil {
			return err
		}
		statements := &pgx.Batch{}
		statements.Queue(`INSERT INTO tidemark.forks (reign, through, unbroken, summary, resume) VALUES ($1, $2, $3, $4, $5)`,
			int64(role.Reign), int64(through), floor == to, summary, int64(resume))
		statements.Queue(`
			INSERT INTO tidemark.abandoned (reign, u, step, table_id, delta)
			SELECT $1, u, step, table_id, delta FROM tidemark.history WHERE u > $2 AND u <= $3 AND (table_id = 0 OR `+history.Applied+`)`,
			int64(role.Reign), int64(floor), int64(through))
		if err := tx.SendBatch(ctx, statements).Close(); err != nil || !undoable {
			return err
		}
		return rewindCheckpoint(ctx, tx, term, to)
	})
}

// rewindCheckpoint takes the changes above u out of the checkpoint, if it lies above u.
func rewindCheckpoint(ctx context.Context, tx pgx.Tx, term history.Term, u fleet.Timestamp) error {
	at, sums, err := history.ReadCheckpoint(ctx, tx)
	if err != nil || at <= u {
		return err
	}
	state := history.State{Sums: sums}
	if state.Contents, err = history.ContentsAt(ctx, tx, u); err != nil {
		return err
	}
	var id change.TableID
	rows, _ := tx.Query(ctx, `SELECT table_id, tidemark.pieces(delta) FROM tidemark.history WHERE u > $1 AND u <= $2 AND table_id <> 0`, int64(u), int64(at))
	if err := database.EachDelta(rows, []any{(*int64)(&id)}, func(delta change.Flow) error {
		sum := state.Sum(id).Blank()
		err := sum.ApplyFlow(delta)
		state.Sum(id).Subtract(sum)
		return err
	}); err != nil {
		return err
	}
	return history.Checkpoint{U: u, Sums: sums}.Save(ctx, tx, term)
}

// ContentsBeforeFork gives what the node held before it last went back. Clients have seen those values of its sequences. The
// contents are empty if it held nothing.
func ContentsBeforeFork(ctx context.Context, q database.Querier, since fleet.Epoch) (history.Contents, error) {
	contents := history.NewContents()
	var summary []byte
	err := q.QueryRow(ctx, `SELECT summary FROM tidemark.forks WHERE reign >= $1 AND summary IS NOT NULL ORDER BY through DESC, reign LIMIT 1`,
		int64(since)).Scan(&summary)
	if errors.Is(err, pgx.ErrNoRows) {
		return contents, nil
	} else if err != nil {
		return contents, err
	}
	err = contents.Advance(history.Batch{Full: true, Summary: summary})
	return contents, err
}

// Abandoned is one step of the history that a fork undid.
type Abandoned struct {
	U     fleet.Timestamp
	Step  int32
	Table change.TableID // 0 for a schema change
	Delta []byte
	// Rest gives what follows Delta, if FetchAbandoned has found a table's delta too long to hold.
	Rest io.Reader
}

// EachAbandoned visits, oldest first, the history that the node's forks have undone from one reign on. Delta is good only until
// visit returns.
func EachAbandoned(ctx context.Context, q database.Querier, since fleet.Epoch, visit func(Abandoned) error) error {
	var a Abandoned
	rows, _ := q.Query(ctx, `SELECT u, step, table_id, delta FROM tidemark.abandoned WHERE reign >= $1 ORDER BY u, step, table_id`, int64(since))
	_, err := pgx.ForEachRow(rows, []any{&a.U, &a.Step, (*int64)(&a.Table), &a.Delta}, func() error { return visit(a) })
	return err
}

// Extent says how much of what lies above a fork's earlier point the node has saved.
type Extent struct {
	// Through is the U up to which the saved history goes.
	Through fleet.Timestamp
	// Unbroken says that it lacks nothing between the earlier point and Through.
	Unbroken bool
}

// Covers reports whether the saved history has all that a fork gave up.
func (e Extent) Covers(f fleet.Fork) bool { return e.Unbroken && e.Through >= f.From.U }

// ExtentOf gives the extent of the history that EachAbandoned visits.
func ExtentOf(ctx context.Context, q database.Querier, since fleet.Epoch) (e Extent, err error) {
	err = q.QueryRow(ctx, `SELECT coalesce(max(through), 0), coalesce(bool_and(unbroken), false) FROM tidemark.forks WHERE reign >= $1`,
		int64(since)).Scan(&e.Through, &e.Unbroken)
	return e, err
}
