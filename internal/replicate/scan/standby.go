package scan

import (
	"context"
	"errors"
	"math"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// deltasPerQuery bounds the history that is read under one snapshot.
const deltasPerQuery = 64

// OnStandby begins a scan of a standby's leader. from is a batch that it has applied, and that has been published.
func OnStandby(ctx context.Context, o Options, from fleet.Timestamp) (*Scan, error) {
	s, err := open(ctx, o)
	if err != nil {
		return nil, err
	}
	s.source, s.isStandby, s.clock = &batches{conn: s.conn, notes: s.notes, tables: o.Tables, noted: from}, true, from
	return s, nil
}

// batches is a standby's source. It follows only published history, which is never rolled back.
type batches struct {
	conn   *pgx.Conn
	notes  *notes
	tables []change.TableID
	noted  fleet.Timestamp // the batch through which it has
}

// view gives the newest batch that is known to be published. One that changes the schema is committed only once it is, and may
// show before its sync point does.
func (b *batches) view(ctx context.Context) (v view, err error) {
	err = b.conn.QueryRow(ctx, `
		SELECT greatest(published, (SELECT max(h.u) FROM tidemark.history h JOIN tidemark.batches USING (u) WHERE h.u > published AND table_id = 0)),
		       (SELECT coalesce(sum(times), 0) FROM tidemark.unrecorded_changes)
		FROM (SELECT greatest($1, max(u)) FROM tidemark.batches
		      WHERE u <= (SELECT u FROM tidemark.markers ORDER BY number DESC LIMIT 1)) newest (published)`, int64(b.noted)).Scan(&v.through, &v.unrecorded)
	return v, err
}

func (b *batches) noteUnpublished(ctx context.Context, r *reading) error {
	n := note{table: r.table, kind: unpublished, reading: r.number}
	rows, _ := b.conn.Query(ctx, `SELECT u, step, tidemark.pieces(delta) FROM tidemark.history WHERE u > $1 AND table_id = $2`, int64(r.last.through), int64(r.table))
	return database.EachDelta(rows, []any{&n.timestamp, &n.order}, func(delta change.Flow) error {
		_, err := b.notes.add(n, delta)
		return err
	})
}

func (b *batches) keepUp(ctx context.Context) error {
	v, err := b.view(ctx)
	if err != nil {
		return err
	}
	return b.await(ctx, v.through)
}

func (b *batches) await(ctx context.Context, u fleet.Timestamp) error {
	u = max(u, b.noted)
	err := History(ctx, b.conn, b.tables, b.noted, u, func(table change.TableID, u fleet.Timestamp, step uint64, delta change.Flow) error {
		_, err := b.notes.add(note{table: table, timestamp: u, order: step}, delta)
		return err
	})
	b.noted = u
	return err
}

func (b *batches) discarded(ctx context.Context, table change.TableID) (found bool, err error) {
	err = b.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.discarded_tables WHERE table_id = $1)`, int64(table)).Scan(&found)
	return found, err
}

func (b *batches) close() {}

// History visits the deltas of some tables above one published batch and through another, oldest first, and a few under each snapshot.
func History(ctx context.Context, conn *pgx.Conn, tables []change.TableID, above, through fleet.Timestamp,
	visit func(table change.TableID, u fleet.Timestamp, step uint64, delta change.Flow) error) error {
	ids := make([]int64, len(tables))
	for i, table := range tables {
		ids[i] = int64(table)
	}
	var applied bool
	if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.batches WHERE u >= $1)`, int64(through)).Scan(&applied); err != nil {
		return err
	}
	const wanted = `FROM tidemark.history WHERE (u, step) > ($1, $2) AND table_id = ANY ($3)`
	for doneU, doneStep := int64(above), math.MaxInt32; applied && doneU <= int64(through); {
		lastU, lastStep := int64(through), math.MaxInt32
		err := conn.QueryRow(ctx, `SELECT u, step `+wanted+` AND u <= $4 ORDER BY u, step OFFSET $5 LIMIT 1`,
			doneU, doneStep, ids, int64(through), deltasPerQuery).Scan(&lastU, &lastStep)
		isLast := errors.Is(err, pgx.ErrNoRows)
		if err != nil && !isLast {
			return err
		}
		var table, u int64
		var step uint64
		rows, _ := conn.Query(ctx, `SELECT table_id, u, step, tidemark.pieces(delta) `+wanted+` AND (u, step) <= ($4, $5) ORDER BY u, step`,
			doneU, doneStep, ids, lastU, lastStep)
		if err := database.EachDelta(rows, []any{&table, &u, &step}, func(delta change.Flow) error {
			return visit(change.TableID(table), fleet.Timestamp(u), step, delta)
		}); err != nil {
			return err
		}
		if isLast {
			break
		}
		doneU, doneStep = lastU, lastStep
	}
	// This comes last, because history is pruned together with the batch before it.
	if err := RequireHistory(ctx, conn, above); err != nil || applied {
		return err
	}
	return problem.New(problem.Unreachable, "could not read at U = %v: the node has not committed that batch", through).
		WithHint(`"tidemark status" says what it is waiting for.`)
}

// RequireHistory fails unless the server is a standby whose history leads from a batch to its present rows.
func RequireHistory(ctx context.Context, q database.Querier, from fleet.Timestamp) error {
	var intact bool
	err := q.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM tidemark.batches WHERE u = $1) AND NOT EXISTS (SELECT FROM tidemark.batches WHERE u > $1 AND opens)
			AND EXISTS (SELECT FROM tidemark.node WHERE side = 'standby')`, int64(from)).Scan(&intact)
	if err != nil || intact {
		return err
	}
	return problem.New(problem.Superseded, "could not finish a scan: the node's history no longer leads from U = %v", from).
		WithHint("It has been promoted or copied again, or retention.history is very short. Try again.")
}
