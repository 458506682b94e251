package client

import (
	"context"
	"regexp"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// An argument is encoded in the type that the server chose when it described the statement. An earlier statement of the same batch can
// change that type, with ALTER TABLE, by calling a function, or by setting search_path. The value would then be rounded with no error.
// So a description serves only until the next statement that is not known to just write rows.
var writesRows = regexp.MustCompile(`(?is)^(\s|--[^\n\r]*[\n\r]|/\*[^*]*\*/)*(INSERT|UPDATE|DELETE|MERGE)\b`)

// currentTypes has the statements that a transaction has described since the last one that may have changed types.
type currentTypes map[statementKey]bool

// isOutdated is called for each step in its turn.
func (c currentTypes) isOutdated(s step) bool {
	outdated := len(s.args) > 0 && !c[s.key()]
	if !writesRows.MatchString(s.sql) {
		clear(c)
	}
	c[s.key()] = true
	return outdated
}

// splitBatch gives the runs of statements that may be described together, before the first of them runs.
func splitBatch(batch *pgx.Batch) []*pgx.Batch {
	run := &pgx.Batch{}
	runs, changers := []*pgx.Batch{run}, map[string]bool{}
	for _, query := range batch.QueuedQueries {
		if len(query.Arguments) > 0 && (len(changers) > 1 || len(changers) == 1 && !changers[query.SQL]) {
			run = &pgx.Batch{}
			runs = append(runs, run)
			clear(changers)
		}
		// It is a copy because pgx leaves its description in a query, and a retry may bring the same batch.
		run.Queue(query.SQL, query.Arguments...).Fn = query.Fn
		if !changers[query.SQL] && !writesRows.MatchString(query.SQL) {
			changers[query.SQL] = true
		}
	}
	return runs
}

// describingConn is a connection on which pgx describes all of a batch before it runs any.
type describingConn struct{ *pgx.Conn }

func (c describingConn) SendBatch(ctx context.Context, batch *pgx.Batch) pgx.BatchResults {
	r := &batchInRuns{ctx: ctx, conn: c.Conn, runs: splitBatch(batch)}
	r.sendRun()
	return r
}

// batchInRuns sends each run once the one before has been read. After a failure it stays with that run, whose results repeat the error.
type batchInRuns struct {
	ctx     context.Context
	conn    *pgx.Conn
	runs    []*pgx.Batch // not sent yet
	current pgx.BatchResults
	unread  int
}

func (r *batchInRuns) sendRun() {
	r.current, r.unread, r.runs = r.conn.SendBatch(r.ctx, r.runs[0]), r.runs[0].Len(), r.runs[1:]
}

func (r *batchInRuns) next() pgx.BatchResults {
	if r.unread == 0 && len(r.runs) > 0 && r.current.Close() == nil {
		r.sendRun()
	}
	r.unread--
	return r.current
}

func (r *batchInRuns) Exec() (pgconn.CommandTag, error) { return r.next().Exec() }
func (r *batchInRuns) Query() (pgx.Rows, error)         { return r.next().Query() }
func (r *batchInRuns) QueryRow() pgx.Row                { return r.next().QueryRow() }
func (r *batchInRuns) Tx() pgx.Tx                       { return r.current.Tx() }

func (r *batchInRuns) Close() error {
	for {
		if err := r.current.Close(); err != nil || len(r.runs) == 0 {
			return err
		}
		r.sendRun()
	}
}
