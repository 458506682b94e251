package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Part is statements to run on the node of one shard. They name the shard's schema themselves.
type Part struct {
	Shard string
	Batch *pgx.Batch
}

// Commit runs the parts in the order given, as one transaction. On one node that takes one round trip; on two, four.
// The first part's node is the home. A statement takes one more when a connection first runs it. After a schema change on a node,
// the transaction may be rolled back and run again, so that no argument is sent in a type that its column no longer has.
//
// Functions queued with a statement get its result, once for each attempt. The commit is already on its way by then,
// so their errors cannot be relied on to stop it: make the statement itself fail, or use Transact. A statement that would
// end the transaction fails with SQLSTATE 2D000. A node's first batch may start with SET TRANSACTION.
func (c *Client) Commit(ctx context.Context, parts ...Part) (Receipt, error) {
	return Protected{client: c}.Commit(ctx, parts...)
}

// Commit is [Client.Commit] with the bound.
func (p Protected) Commit(ctx context.Context, parts ...Part) (Receipt, error) {
	shards := make([]string, len(parts))
	for i, part := range parts {
		shards[i] = part.Shard
	}
	return p.client.run(ctx, shards, func(t *attempt) (err error) {
		steps := make([]step, 0, 8)
		for i, part := range parts {
			l, later := t.legOf[i], t.legOf[i+1:]
			if !l.begun {
				if err := l.reviewStatements(ctx, t.prepareAnew); err != nil {
					return err
				}
				l.begun, steps = true, append(steps, step{sql: beginGuarded})
				if p.setting != "" {
					steps = append(steps, step{sql: p.setting})
				}
			}
			if steps, err = l.stepsOf(ctx, part, steps); err != nil {
				return err
			}
			if slices.ContainsFunc(steps, func(s step) bool { return len(s.args) > 0 }) {
				l.restsOn = l.keptAt
			}
			switch {
			case len(later) == 0:
				return t.conclude(ctx, l, steps)
			case later[0] != l:
				x := send(ctx, l.conn.Conn(), steps)
				if steps, err = steps[:0], firstOf(x.err, x.readErr); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// Querier runs statements inside a transaction.
type Querier interface {
	Exec(ctx context.Context, sql string, args ...any) (pgconn.CommandTag, error)
	Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
	SendBatch(ctx context.Context, batch *pgx.Batch) pgx.BatchResults
	CopyFrom(ctx context.Context, table pgx.Identifier, columns []string, rows pgx.CopyFromSource) (int64, error)
}

// Tx is a transaction that is open on the nodes of some shards.
type Tx struct{ attempt *attempt }

// On gives the connection to a shard's node. It panics if the shard was not named to Transact.
func (tx Tx) On(shard string) Querier {
	i := slices.Index(tx.attempt.shards, shard)
	if i < 0 {
		panic(fmt.Sprintf("shard %q is not part of this transaction", shard))
	}
	l := tx.attempt.legOf[i]
	if l.route.config.ConnConfig.DefaultQueryExecMode == pgx.QueryExecModeDescribeExec {
		return describingConn{l.conn.Conn()}
	}
	return l.conn.Conn()
}

// Transact runs work in one transaction on the nodes of the shards, and commits it unless work fails. It calls work again
// after a handoff, a move or an agent has refused the transaction, so work must pass on the errors that it gets.
// It does so too if work fails on a server that turns out to be fenced, since work may have read old rows there.
// A statement that would end the transaction, such as a script's COMMIT, fails with SQLSTATE 2D000. Savepoints work.
//
// Of the options, IsoLevel, AccessMode and DeferrableMode are used, and hold on each node separately. With pgx.ReadOnly,
// several nodes need no two-phase commit.
//
// A query, a statement with arguments or a batch takes two round trips, since its parameters' types are asked for each time.
// A batch takes two more wherever arguments follow another statement that is no INSERT, UPDATE, DELETE or MERGE, since that may change them.
func (c *Client) Transact(ctx context.Context, shards []string, options pgx.TxOptions, work func(Tx) error) (Receipt, error) {
	return Protected{client: c}.Transact(ctx, shards, options, work)
}

// Transact is [Client.Transact] with the bound.
func (p Protected) Transact(ctx context.Context, shards []string, options pgx.TxOptions, work func(Tx) error) (Receipt, error) {
	begin := beginGuarded
	if options.IsoLevel != "" {
		begin += " ISOLATION LEVEL " + string(options.IsoLevel)
	}
	begin = strings.Join([]string{begin, string(options.AccessMode), string(options.DeferrableMode)}, " ")
	if p.setting != "" {
		begin += "; " + p.setting
	}

	return p.client.run(ctx, shards, func(t *attempt) error {
		if err := eachLeg(t.legs, func(l *leg) error {
			_, err := l.conn.Exec(ctx, begin)
			return err
		}); err != nil {
			return err
		}
		if err := t.judgeWork(work(Tx{t})); err != nil {
			return err
		}
		if options.AccessMode == pgx.ReadOnly {
			return t.commitReads(ctx)
		}
		others := slices.DeleteFunc(slices.Clone(t.legs), func(l *leg) bool { return l == t.home })
		if err := eachLeg(others, func(l *leg) error { return t.prepare(ctx, l, nil) }); err != nil {
			return err
		}
		return t.commit(ctx, nil)
	})
}

// judgeWork gives the reason not to commit, if there is one. A server of release 0.4.0 does not guard the transaction.
func (t *attempt) judgeWork(err error) error {
	for _, l := range t.legs {
		if conn := l.conn.Conn().PgConn(); conn.TxStatus() == 'I' {
			t.receipt.Outcome = Unknown
			return errors.Join(errors.New("the transaction was ended by its own statements"), err)
		} else if err == nil && conn.IsBusy() {
			err = errors.New("a result was left open")
		}
	}
	return err
}

// commitReads ends a transaction that wrote nothing, so any failure may be retried.
func (t *attempt) commitReads(ctx context.Context) error {
	err := eachLeg(t.legs, func(l *leg) error {
		_, _, err := t.commitLeg(ctx, l, []step{commitAfter(0)})
		return err
	})
	if err == nil {
		t.receipt.Outcome = Committed
	}
	return err
}
