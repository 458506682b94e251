package ship

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// sampler reads the node's sequences, which the log does not show.
type sampler struct {
	conn *pgx.Conn       // remembers what it has told, so it must live no longer than the stream
	asOf fleet.Timestamp // every commit at or below this had drawn its values before the last sample
}

// attach adds the sequences that have moved to the first of some cuts, unless the last sample covers them all, as it
// does while a backlog drains.
func (s *sampler) attach(ctx context.Context, cuts []*wire.Cut) error {
	if len(cuts) == 0 || cuts[len(cuts)-1].Position.Value().U <= s.asOf {
		return nil
	}
	moved := map[int64]int64{}
	var statements pgx.Batch
	statements.Queue(`SELECT resolved FROM tidemark.state() WHERE resolved IS NOT NULL`).Query(func(rows pgx.Rows) error {
		_, err := pgx.ForEachRow(rows, []any{&s.asOf}, func() error { return nil })
		return err
	})
	statements.Queue(`SELECT id, value FROM tidemark.sequence_values(only_news => true)`).Query(func(rows pgx.Rows) error {
		var id, value int64
		_, err := pgx.ForEachRow(rows, []any{&id, &value}, func() error {
			moved[id] = value
			return nil
		})
		return err
	})
	statements.Queue(`SELECT clock FROM tidemark.state()`).QueryRow(func(row pgx.Row) error { return row.Scan(&cuts[0].SampledAt) })
	if err := s.conn.SendBatch(ctx, &statements).Close(); err != nil {
		return fmt.Errorf("could not read the sequences: %w", err)
	}
	cuts[0].Sequences = moved
	return nil
}
