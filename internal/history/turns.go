package history

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Turn is a change to a table's checksum that no delta explains: a schema change has given the table another binding, or has
// dropped a column without logging its values. Whoever hashes history needs the turns in between.
type Turn struct {
	Table         change.TableID
	Before, After *checksum.Table
}

// Queue stores the turn beside its schema change.
func (t Turn) Queue(statements *pgx.Batch, u fleet.Timestamp, step int32) {
	undo := checksum.NewTable(t.Before.Binding())
	undo.Add(t.Before)
	undo.Subtract(t.After)
	rebinds := len(t.After.Binding()) > 0 && !slices.Equal(t.Before.Binding(), t.After.Binding())
	statements.Queue(`INSERT INTO tidemark.turns (u, step, table_id, sum, undo, rebinds) VALUES ($1, $2, $3, $4, $5, $6)`,
		int64(u), step, int64(t.Table), t.After.AppendTo(nil), undo.AppendTo(nil), rebinds)
}

// TurnBack takes a checksum back over a turn, given the column undo of that turn.
func TurnBack(after *checksum.Table, undo []byte) (*checksum.Table, error) {
	before, err := checksum.ParseTable(undo)
	if err == nil {
		before.Add(after)
	}
	return before, err
}

// CatchUp takes the Sums from an earlier batch to the state's own, at which its contents already are. It forgets the tables that are
// gone by then. If a delta cannot be parsed, malformed decides whether that is an error.
func (s State) CatchUp(ctx context.Context, q database.Querier, from fleet.Timestamp, malformed func(error) error) error {
	type place struct {
		u    fleet.Timestamp
		step int32
	}
	var id change.TableID
	var at place
	var stored []byte
	lastTurn := map[change.TableID]place{}
	rows, _ := q.Query(ctx, `SELECT table_id, u, step, sum FROM tidemark.turns WHERE u > $1 AND u <= $2 ORDER BY u, step`, int64(from), int64(s.U))
	if _, err := pgx.ForEachRow(rows, []any{(*int64)(&id), &at.u, &at.step, &stored}, func() (err error) {
		lastTurn[id] = at
		s.Sums[id], err = checksum.ParseTable(stored)
		return err
	}); err != nil {
		return err
	}
	for id := range s.Sums {
		if !s.Definitions[id].IsTable() {
			s.Sums[id] = checksum.NewTable(nil) // so that the next checkpoint removes it
		}
	}
	rows, _ = q.Query(ctx, `SELECT table_id, u, step, tidemark.pieces(delta) FROM tidemark.history WHERE u > $1 AND u <= $2 AND table_id <> 0`,
		int64(from), int64(s.U))
	return database.EachDelta(rows, []any{(*int64)(&id), &at.u, &at.step}, func(delta change.Flow) error {
		if turn := lastTurn[id]; !s.Definitions[id].IsTable() || at.u < turn.u || at.u == turn.u && at.step <= turn.step {
			return nil
		}
		return malformed(s.Sum(id).ApplyFlow(delta))
	})
}
