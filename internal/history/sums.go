package history

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// A table's checksum is at least 2 KiB, too much to write for every table in every batch. The table tidemark.sums holds a checkpoint, and
// later history is hashed again on top of it. Its row for table 0 has the checkpoint's U and no sum.

// State is all that is needed to apply onward from a sealed batch.
type State struct {
	fleet.Position
	Contents
	Sums checksum.Tables
	Link fleet.Digest // of the chain of commits
}

// Sum gives a table's checksum, creating it if need be.
func (s State) Sum(id change.TableID) *checksum.Table {
	if s.Sums[id] == nil {
		s.Sums[id] = s.BlankSum(id)
	}
	return s.Sums[id]
}

// Checkpoint is the Sums at batch U of the tables that changed since the checkpoint before.
type Checkpoint struct {
	U    fleet.Timestamp
	Sums checksum.Tables
}

// Save stores the checkpoint. Its batch must be one that will never be undone.
func (c Checkpoint) Save(ctx context.Context, q database.Querier, term Term) error {
	statements := term.Statements()
	c.queue(statements)
	return q.SendBatch(ctx, statements).Close()
}

func (c Checkpoint) queue(statements *pgx.Batch) {
	ids, sums, empty := []int64{0}, [][]byte{{}}, []int64{}
	for id, sum := range c.Sums {
		if sum.IsEmpty() {
			empty = append(empty, int64(id))
		} else {
			ids, sums = append(ids, int64(id)), append(sums, sum.AppendTo(nil))
		}
	}
	statements.Queue(`
		INSERT INTO tidemark.sums (table_id, u, sum) SELECT unnest($2::bigint[]), $1, unnest($3::bytea[])
		ON CONFLICT (table_id) DO UPDATE SET u = excluded.u, sum = excluded.sum`, int64(c.U), ids, sums)
	statements.Queue(`DELETE FROM tidemark.sums WHERE table_id = ANY ($1)`, empty)
}

// Start opens the books at a state that did not come from applying: the end of a copy, or the base of a reign. It
// replaces the checkpoint and any batch at the same U. Older batches and history are left to the caller.
func Start(ctx context.Context, q database.Querier, term Term, s State) error {
	statements := term.Statements()
	statements.Queue(`DELETE FROM tidemark.sums`)
	// The rows have been written by others than apply, which alone saves the dropped values in them.
	statements.Queue(`UPDATE tidemark.dropped_columns SET state = 'l' WHERE state = 'h'`)
	Checkpoint{s.U, s.Sums}.queue(statements)
	digest := s.Digest()
	// After a reign with no sync point the node has this batch already, and the history below still leads to it.
	statements.Queue(`
		INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn, digest, is_full, summary, opens, link)
		VALUES ($1, pg_lsn($2::bigint), $3, pg_lsn($4::bigint), $5, true, $6, true, $7)
		ON CONFLICT (u) DO UPDATE SET (resume_lsn, mark, mark_lsn, digest, is_full, summary) =
			(excluded.resume_lsn, excluded.mark, excluded.mark_lsn, excluded.digest, true, excluded.summary)`,
		int64(s.U), int64(s.Resume), int64(s.Anchor.Resolved), int64(s.Anchor.LSN), digest[:], s.FullSummary(), s.Link[:])
	return q.SendBatch(ctx, statements).Close()
}

// ReadCheckpoint gives the stored Sums, and the batch that they are at.
func ReadCheckpoint(ctx context.Context, q database.Querier) (at fleet.Timestamp, sums checksum.Tables, err error) {
	sums = checksum.Tables{}
	var id change.TableID
	var u fleet.Timestamp
	var stored []byte
	rows, _ := q.Query(ctx, `SELECT table_id, u, sum FROM tidemark.sums`)
	_, err = pgx.ForEachRow(rows, []any{(*int64)(&id), &u, &stored}, func() (err error) {
		if id == 0 {
			at = u
		} else {
			sums[id], err = checksum.ParseTable(stored)
		}
		return err
	})
	return at, sums, err
}

// Load rebuilds the state at a sealed batch, at or after the checkpoint, and checks it against that batch's digests.
func Load(ctx context.Context, q database.Querier, b Batch) (s State, err error) {
	s = State{Position: b.Position, Link: b.Link}
	if s.Contents, err = ContentsAt(ctx, q, b.U); err != nil {
		return s, err
	}
	var checkpoint fleet.Timestamp
	if checkpoint, s.Sums, err = ReadCheckpoint(ctx, q); err != nil {
		return s, err
	}
	if err := s.CatchUp(ctx, q, checkpoint, func(malformed error) error { return malformed }); err != nil {
		return s, err
	}
	for id := range s.Tables {
		s.Sum(id)
	}
	rebuilt := NewContents()
	for id, sum := range s.Sums {
		if rebuilt.SetTable(id, sum); rebuilt.Tables[id] != s.Tables[id] {
			return s, problem.New(problem.Corrupt, "cannot rebuild the checksum of %v at batch %v", s.Definitions[id], b.U).
				WithDetail("The checkpoint at %v and the history after it give another.", checkpoint).WithHint(copyAgain)
		}
	}
	return s, nil
}
