package apply

import (
	"context"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
)

// startLong makes a long row a step of its own, after all that came before it. The row is never held: each frame of it
// is hashed and sent to the server as it is written to b.long.
func (b *batch) startLong(ctx context.Context, row *change.LongRow) error {
	if err := b.flush(ctx); err != nil {
		return err
	}
	if err := b.join(); err != nil {
		return err
	}
	b.step++
	b.changes[b.state.Definitions[row.Table].Schema]++
	sql := fmt.Sprintf(`SELECT tidemark.apply(%d, %d, %d, ARRAY[%d::bigint], ARRAY[$1])`, b.term, int64(b.end.U), b.step, int64(row.Table))

	rest, long := io.Pipe()
	row.Delta.Rest, b.long = rest, hashing{long, &b.log.Open}
	page, keeps, u, step := b.log.startLong(row), b.log.keeps, b.end.U, b.step
	sums, inTransaction := b.blankEffects(int64(row.Table)), b.inTransaction
	store := func(conn *pgx.Conn) error {
		err := database.ExecLong(ctx, conn, sql, row.Size, func(server io.Writer) error {
			return sums[row.Table].ApplyFrom(io.TeeReader(row.Delta.Reader(), server))
		})
		rest.CloseWithError(err)
		if err != nil || !keeps {
			return err
		}
		statements := b.term.Statements()
		statements.Queue(`INSERT INTO tidemark.commits SELECT u, $3, delta FROM tidemark.history WHERE u = $1 AND step = $2`, int64(u), step, page)
		return conn.SendBatch(ctx, statements).Close()
	}
	t := &task{done: make(chan struct{}), sums: []checksum.Effects{sums}}
	b.crew.flights = append(b.crew.flights, flight{tasks: []*task{t}, alone: true})
	go func() {
		defer close(t.done)
		defer context.AfterFunc(ctx, func() { long.CloseWithError(context.Cause(ctx)) })()
		b.onLane(inTransaction, store)
		rest.CloseWithError(context.Cause(b.crew.ctx)) // there may have been no lane to read it
	}()
	return nil
}

// hashing adds a long row to its commit on the way.
type hashing struct {
	io.WriteCloser
	commit *checksum.CommitHash
}

func (h hashing) Write(b []byte) (int, error) {
	h.commit.Add(b)
	return h.WriteCloser.Write(b)
}

// nowhere takes a long row that a savepoint has rolled back.
type nowhere struct{}

func (nowhere) Write(b []byte) (int, error) { return len(b), nil }
func (nowhere) Close() error                { return nil }
