package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// maxPrepared bounds the statements that one connection keeps. A connection that has more is replaced.
const maxPrepared = 2000

// step is one statement of a pipeline.
//
// pgx's SendBatch prepares every statement, and PREPARE TRANSACTION takes no parameters. So each cross-node transaction
// would pay two more round trips, and push useful statements out of the cache.
type step struct {
	sql  string
	args []any
	// types declares parameters that the text does not use.
	types []uint32
	// read takes the result, if anyone wants it.
	read func(pgx.BatchResults) error
	// once says that the text will never be seen again.
	once bool
}

func stepsOf(ctx context.Context, conn *pgx.Conn, batch *pgx.Batch, steps []step) ([]step, error) {
	for _, query := range batch.QueuedQueries {
		s := step{sql: query.SQL, args: query.Arguments, read: query.Fn}
		if len(s.args) > 0 {
			if rewriter, ok := s.args[0].(pgx.QueryRewriter); ok {
				var err error
				if s.sql, s.args, err = rewriter.RewriteQuery(ctx, conn, s.sql, s.args[1:]); err != nil {
					return nil, err
				}
			}
		}
		steps = append(steps, s)
	}
	return steps, nil
}

// prepared is the statements of one connection, by their text.
type prepared struct {
	statements map[string]*pgconn.StatementDescription // nil if the connection may not keep any
	untold     []step                                  // prepared since the node's repertoire was last told
	// forgotten are those that the server still has, and that must be prepared anew before they are used.
	forgotten map[string]bool
	// generation is the node's, as of the statements.
	generation int64
}

// forgetBefore has every statement prepared anew, if one has been found outdated on the node since they were.
func (p *prepared) forgetBefore(generation int64) {
	if p.generation == generation {
		return
	}
	p.generation = generation
	for sql := range p.statements {
		p.forgotten[sql] = true
	}
	clear(p.statements)
}

// outdatedError is the failure of a statement that may only have been prepared before a schema change. A prepared statement keeps
// the types of its parameters, and the server parses it again with those.
type outdatedError struct{ error }

func (e outdatedError) Unwrap() error { return e.error }

// isTypeMismatch lists a wrong type, a missing or ambiguous operator or function, a missing cast, a value that the type does not take,
// and a type that is gone.
func isTypeMismatch(err error) bool {
	return slices.Contains([]string{"42804", "42883", "42725", "42846", "22P02", "42704", "XX000"}, sqlState(err))
}

func isOutdated(err error) bool {
	_, ok := errors.AsType[outdatedError](err)
	return ok
}

func preparedOn(conn *pgx.Conn) *prepared {
	const key = "tidemark.prepared"
	p, ok := conn.PgConn().CustomData()[key].(*prepared)
	if !ok {
		p = &prepared{forgotten: map[string]bool{}}
		conn.PgConn().CustomData()[key] = p
	}
	return p
}

// statementName depends on the text alone. A pooler may send a statement's name to a server connection on which another
// client has prepared that name, and it must never mean another statement there.
func statementName(sql string) string {
	digest := sha256.Sum256([]byte(sql))
	return fmt.Sprintf("tidemark_%x", digest[:24])
}

// distrusts says whether a step's statement must be prepared anew though it is kept. Types that we declared cannot be outdated.
func (p *prepared) distrusts(s step) bool {
	kept := p.statements[s.sql]
	return kept != nil && len(s.args) > len(s.types) && mayRound(kept.ParamOIDs, s.args)
}

// add prepares all the new statements in one round trip.
func (p *prepared) add(ctx context.Context, conn *pgx.Conn, steps []step) error {
	var fresh []step
	for _, s := range steps {
		if p.distrusts(s) {
			delete(p.statements, s.sql)
			p.forgotten[s.sql] = true
		}
		if p.statements != nil && !s.once && p.statements[s.sql] == nil && !slices.ContainsFunc(fresh, func(f step) bool { return f.sql == s.sql }) {
			fresh = append(fresh, s)
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	pipeline := conn.PgConn().StartPipeline(ctx)
	for _, s := range fresh {
		if p.forgotten[s.sql] {
			pipeline.SendDeallocate(statementName(s.sql))
		}
		pipeline.SendPrepare(statementName(s.sql), s.sql, s.types)
	}
	err := pipeline.Sync()
	for i := 0; err == nil && i < len(fresh); i++ {
		var result any
		if result, err = pipeline.GetResults(); err == nil && p.forgotten[fresh[i].sql] {
			delete(p.forgotten, fresh[i].sql)
			result, err = pipeline.GetResults()
		}
		if description, ok := result.(*pgconn.StatementDescription); ok {
			description.Name = statementName(fresh[i].sql)
			description.SQL = fresh[i].sql
			p.statements[fresh[i].sql] = description
			p.untold = append(p.untold, step{sql: fresh[i].sql, types: fresh[i].types})
		}
	}
	return firstOf(err, pipeline.Close())
}

func firstOf(err, next error) error {
	if err != nil {
		return err
	}
	return next
}

// exchange is how far a pipeline got.
type exchange struct {
	sent bool
	// done counts the steps that the server completed. err is why there are no more.
	done int
	err  error
	// readErr is the first failure of a read function. The server has gone on regardless.
	readErr error
}

// send runs steps that begin a transaction, or are inside one.
//
// Preparing a statement waits for its tables' locks, and an earlier step may set a lock_timeout. So the steps before the first
// statement that is prepared anew go ahead of it.
func send(ctx context.Context, conn *pgx.Conn, steps []step) exchange {
	first := slices.IndexFunc(steps, preparedOn(conn).distrusts)
	if first <= 0 || first == 1 && steps[0].sql == `BEGIN` {
		return sendAtOnce(ctx, conn, steps)
	}
	ahead := sendAtOnce(ctx, conn, steps[:first])
	if ahead.err != nil {
		ahead.sent = false // the last step, which may be the commit, has not left
		return ahead
	}
	x := sendAtOnce(ctx, conn, steps[first:])
	x.done, x.readErr = first+x.done, firstOf(ahead.readErr, x.readErr)
	return x
}

// sendAtOnce runs the steps in one round trip, once the connection has seen their text. The server skips all that follows a
// statement that fails.
func sendAtOnce(ctx context.Context, conn *pgx.Conn, steps []step) (x exchange) {
	p := preparedOn(conn)
	known := len(p.untold)
	if x.err = firstOf(ctx.Err(), p.add(ctx, conn, steps)); x.err != nil {
		return x
	}
	// blame gives a step's error as that of an outdated statement, if it may be one.
	blame := func(failed step, err error) error {
		isFresh := slices.ContainsFunc(p.untold[known:], func(s step) bool { return s.sql == failed.sql })
		if p.statements[failed.sql] != nil && !isFresh && len(failed.args) > len(failed.types) {
			return outdatedError{err}
		}
		return err
	}
	pipeline := conn.PgConn().StartPipeline(ctx)
	var encoder pgx.ExtendedQueryBuilder
	for _, s := range steps {
		description := p.statements[s.sql]
		if err := encoder.Build(conn.TypeMap(), description, s.args); err != nil {
			// Earlier steps are only in the buffer, but cannot be taken out of it.
			conn.PgConn().Conn().Close()
			pipeline.Close()
			conn.Close(ctx)
			return exchange{err: blame(s, &argumentError{s.sql, err})}
		}
		if description != nil {
			pipeline.SendQueryStatement(description, encoder.ParamValues, encoder.ParamFormats, slices.Clone(encoder.ResultFormats))
		} else {
			pipeline.SendQueryParams(s.sql, encoder.ParamValues, s.types, encoder.ParamFormats, encoder.ResultFormats)
		}
	}

	x.sent = true
	for x.err = pipeline.Sync(); x.err == nil && x.done < len(steps); {
		var next any
		if next, x.err = pipeline.GetResults(); x.err != nil {
			break
		}
		reader, ok := next.(*pgconn.ResultReader)
		if !ok {
			x.err = fmt.Errorf("expected a statement's result, but got %T", next)
			break
		}
		var readErr error
		if read := steps[x.done].read; read != nil {
			readErr = read(result{conn, reader})
		}
		if _, x.err = reader.Close(); x.err == nil {
			x.done, x.readErr = x.done+1, firstOf(x.readErr, readErr)
		}
	}
	if err := pipeline.Close(); x.done < len(steps) {
		if x.err = firstOf(x.err, err); isTypeMismatch(x.err) {
			x.err = blame(steps[x.done], x.err)
		}
	}
	return x
}

type argumentError struct {
	sql string
	err error
}

func (e *argumentError) Error() string {
	return fmt.Sprintf("cannot encode the arguments of %q: %v", e.sql, e.err)
}
func (e *argumentError) Unwrap() error { return e.err }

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

func isArgumentError(err error) bool {
	_, ok := errors.AsType[*argumentError](err)
	return ok
}
