package resync

import (
	"context"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
)

const (
	// deltaBytes is the size of the deltas that cross the link.
	deltaBytes = 1 << 20
	// heldBytes is how much waits in memory to be staged. Each delta that deletes from a table with no index costs a scan of it.
	heldBytes = 3 << 20
)

// stage stores one round's difference. It is safe for concurrent use. Its commits are not synced: they come before the round's own.
type stage struct {
	term history.Term

	mu    sync.Mutex
	conn  *pgx.Conn
	runs  map[runKey]*run
	parts [][]any // elements of rows with large values, which come apart and in any order
	held  int
}

type runKey struct {
	table   change.TableID
	inserts bool
}

// run is the deltas that delete from one table, or those that insert into it.
type run struct {
	sum    checksum.Sum
	stored int
	delta  change.Delta
}

func openStage(ctx context.Context, server config.Server, term history.Term) (*stage, error) {
	conn, err := database.ConnectUnsynced(ctx, server, "resync")
	return &stage{term: term, conn: conn, runs: map[runKey]*run{}}, err
}

func (s *stage) close() { database.Close(s.conn) }

// remove takes a whole row.
func (s *stage) remove(ctx context.Context, table change.TableID, row change.Image) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.append(ctx, runKey{table, false}, change.Pair{Old: row})
}

// add takes an element.
func (s *stage) add(ctx context.Context, table change.TableID, element change.Image) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := element.BindingKey()
	if key == nil {
		return s.append(ctx, runKey{table, true}, change.Pair{New: element})
	}
	s.parts = append(s.parts, []any{int64(table), []byte(slices.Clone(key)), []byte(slices.Clone(element))})
	return s.hold(ctx, len(element))
}

func (s *stage) append(ctx context.Context, key runKey, p change.Pair) error {
	r := s.runs[key]
	if r == nil {
		r = new(run)
		s.runs[key] = r
	}
	r.delta = r.delta.Append(p)
	return s.hold(ctx, len(p.Old)+len(p.New)+2)
}

func (s *stage) hold(ctx context.Context, bytes int) error {
	if s.held += bytes; s.held < heldBytes {
		return nil
	}
	return s.flush(ctx)
}

func (s *stage) flush(ctx context.Context) error {
	statements := s.term.Statements()
	for key, r := range s.runs {
		if len(r.delta) == 0 {
			continue
		}
		if err := r.sum.Apply(r.delta); err != nil {
			return err
		}
		statements.Queue(`INSERT INTO tidemark.resync_deltas VALUES ($1, $2, $3, $4)`, int64(key.table), key.inserts, r.stored, []byte(r.delta))
		r.stored, r.delta = r.stored+1, nil
	}
	for _, part := range s.parts {
		statements.Queue(`INSERT INTO tidemark.resync_parts VALUES ($1, $2, $3)`, part...)
	}
	s.parts, s.held = nil, 0
	return s.conn.SendBatch(ctx, statements).Close()
}

// finish puts the rows with large values together, and stores all that is left. It reads through another connection.
func (s *stage) finish(ctx context.Context, reader *pgx.Conn) error {
	if err := s.flush(ctx); err != nil {
		return err
	}
	var table int64
	var elements [][]byte
	rows, _ := reader.Query(ctx, `SELECT table_id, array_agg(element) FROM tidemark.resync_parts GROUP BY table_id, binding`)
	if _, err := pgx.ForEachRow(rows, []any{&table, &elements}, func() error {
		for _, row := range rowsOf(elements) {
			if err := s.append(ctx, runKey{change.TableID(table), true}, row); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	if err := s.flush(ctx); err != nil {
		return err
	}
	statements := s.term.Statements()
	statements.Queue(`TRUNCATE tidemark.resync_parts`)
	return s.conn.SendBatch(ctx, statements).Close()
}

// sums gives what the deltas do to a table's Sum. It is for after finish.
func (s *stage) sums(table change.TableID) (removed, added *checksum.Sum) {
	of := func(key runKey) *checksum.Sum {
		if r := s.runs[key]; r != nil {
			return &r.sum
		}
		return new(checksum.Sum)
	}
	return of(runKey{table, false}), of(runKey{table, true})
}
