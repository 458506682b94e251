package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// step is one statement of a pipeline.
//
// pgx's SendBatch prepares every statement, and PREPARE TRANSACTION takes no parameters. So each cross-node transaction
// would pay two more round trips, and push useful statements out of the cache.
type step struct {
	sql string
	// shard is that of the part, or empty for a statement of our own.
	shard string
	args  []any
	// types declares parameters that the text does not use.
	types []uint32
	// read takes the result, if anyone wants it.
	read func(pgx.BatchResults) error
	// once says that the text will never be seen again.
	once bool
	// anew says that an earlier step may have changed its parameters' types since it was prepared.
	anew bool
}

func (l *leg) stepsOf(ctx context.Context, part Part, steps []step) ([]step, error) {
	for _, query := range part.Batch.QueuedQueries {
		s := step{sql: query.SQL, shard: part.Shard, args: query.Arguments, read: query.Fn}
		if len(s.args) > 0 {
			if rewriter, ok := s.args[0].(pgx.QueryRewriter); ok {
				var err error
				if s.sql, s.args, err = rewriter.RewriteQuery(ctx, l.conn.Conn(), s.sql, s.args[1:]); err != nil {
					return nil, err
				}
			}
		}
		s.anew = l.types != nil && l.types.isOutdated(s)
		steps = append(steps, s)
	}
	return steps, nil
}

func firstOf(err, next error) error {
	if err != nil {
		return err
	}
	return next
}

// exchange is how far a pipeline got.
type exchange struct {
	// sent says that the last step, which may be the commit, has left.
	sent bool
	// done counts the steps that the server completed. err is why there are no more.
	done int
	err  error
	// readErr is the first failure of a read function. The server has gone on regardless.
	readErr error
}

// send runs steps that begin a transaction, or are inside one. That takes one round trip, and one more for each statement that the
// connection has yet to prepare. The server skips all that follows a statement that fails.
//
// A statement is prepared in its turn, inside the transaction. Its locks then keep others from changing its parameters' types, and the wait
// for those is bounded by a lock_timeout that an earlier step has set.
func send(ctx context.Context, conn *pgx.Conn, steps []step) (x exchange) {
	for x.err == nil && x.done < len(steps) {
		ready, next := steps[x.done:], (*step)(nil)
		if i := slices.IndexFunc(ready, preparedOn(conn).lacks); i >= 0 {
			ready, next = ready[:i], &ready[i]
			next.anew = false
		}
		x.roundTrip(ctx, conn, ready, next)
	}
	return x
}

// roundTrip runs the steps that are ready, and then prepares the next, if there is one.
func (x *exchange) roundTrip(ctx context.Context, conn *pgx.Conn, ready []step, next *step) {
	if x.err = ctx.Err(); x.err != nil {
		return
	}
	p := preparedOn(conn)
	// Nothing can be taken out of a pipeline, so all arguments are encoded first.
	encoded := make([]pgx.ExtendedQueryBuilder, len(ready))
	for i, s := range ready {
		if err := encoded[i].Build(conn.TypeMap(), p.statements[s.key()], s.args); err != nil {
			x.err = fmt.Errorf("cannot encode the arguments of %q: %w", s.sql, err)
			return
		}
	}
	pipeline := conn.PgConn().StartPipeline(ctx)
	for i, s := range ready {
		if e, description := &encoded[i], p.statements[s.key()]; description != nil {
			pipeline.SendQueryStatement(description, e.ParamValues, e.ParamFormats, e.ResultFormats)
		} else {
			pipeline.SendQueryParams(s.sql, e.ParamValues, s.types, e.ParamFormats, e.ResultFormats)
		}
	}
	if x.sent = next == nil; !x.sent {
		sendPrepare(pipeline, *next)
	}

	x.err = pipeline.Sync()
	for i := 0; x.err == nil && i < len(ready); i++ {
		x.readResult(conn, pipeline, ready[i])
	}
	if x.err == nil && next != nil {
		x.err = p.keep(pipeline, *next)
	}
	// Once the last step is complete, a failure of the connection changes nothing.
	if err := pipeline.Close(); next != nil {
		x.err = firstOf(x.err, err)
	}
}

func (x *exchange) readResult(conn *pgx.Conn, pipeline *pgconn.Pipeline, s step) {
	var reader *pgconn.ResultReader
	if reader, x.err = nextResult[*pgconn.ResultReader](pipeline); x.err != nil {
		return
	}
	var readErr error
	if s.read != nil {
		readErr = s.read(result{conn, reader})
	}
	if _, x.err = reader.Close(); x.err == nil {
		x.done, x.readErr = x.done+1, firstOf(x.readErr, readErr)
	}
}

func nextResult[Result any](pipeline *pgconn.Pipeline) (Result, error) {
	next, err := pipeline.GetResults()
	result, ok := next.(Result)
	if err == nil && !ok {
		err = fmt.Errorf("expected %T from the server, but got %T", result, next)
	}
	return result, err
}

// result shows one statement's result to the function that was queued with it.
type result struct {
	conn   *pgx.Conn
	reader *pgconn.ResultReader
}

func (r result) Exec() (pgconn.CommandTag, error) { return r.reader.Close() }
func (r result) QueryRow() pgx.Row                { return r }
func (r result) Close() error                     { return nil }
func (r result) Tx() pgx.Tx                       { return nil }

func (r result) Query() (pgx.Rows, error) {
	return pgx.RowsFromResultReader(r.conn.TypeMap(), r.reader), nil
}

func (r result) Scan(dest ...any) error {
	rows, _ := r.Query()
	defer rows.Close()
	if !rows.Next() {
		return firstOf(rows.Err(), pgx.ErrNoRows)
	}
	return rows.Scan(dest...)
}
