package client

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// tidyTimeout bounds the statements that end a transaction, which run even if the caller's context has ended. Should
// they fail, the server or an agent does the same.
const tidyTimeout = 5 * time.Second

// leg is one node's part in a transaction.
type leg struct {
	node    *node
	route   *route
	conn    *pgxpool.Conn
	unwatch func()

	begun    bool
	prepared bool
	ticket   string // of its prepared part
	err      error
	// keptAt is the count of schema changes at which the connection's statements were prepared, if it has any from earlier transactions.
	// restsOn is the same, once the leg has been given a statement with arguments.
	keptAt, restsOn schemaCount
	// types serves in place of a count, if there is none to state.
	types currentTypes
	// outdated says that the server's count was found to differ from restsOn.
	outdated bool
	// notPrimary is or wraps errFenced if the server was asked on this leg whether it takes writes, and did not say yes.
	notPrimary error
}

func (l *leg) connect(ctx context.Context, deadline time.Time) (err error) {
	if l.route, err = l.node.primary(ctx, deadline); err != nil {
		return err
	}
	l.unwatch = l.node.watch()
	if l.conn, err = l.route.pool.Acquire(ctx); err == nil {
		delete(l.conn.Conn().PgConn().CustomData(), unprotectedCode)
	}
	return err
}

// wasWarned says whether any answer on this leg came with the warning that tidemark.max_loss is suspended.
func (l *leg) wasWarned() bool {
	return l.conn != nil && l.conn.Conn().PgConn().CustomData()[unprotectedCode] != nil
}

// reviewStatements decides, before the leg's transaction begins, whether that may run statements that were prepared earlier.
// It asks the server only if there is a reason to doubt them.
func (l *leg) reviewStatements(ctx context.Context, prepareAnew bool) (err error) {
	p := preparedOn(l.conn.Conn())
	if p.statements == nil {
		return nil
	}
	defer func() {
		if l.keptAt == noCount {
			l.types = currentTypes{}
		}
	}()
	good := !prepareAnew && p.count != noCount && p.count == schemaCount(l.node.schemaCount.Load())
	if !good {
		if good, err = p.recount(ctx, l.conn.Conn()); err != nil {
			return err
		}
		l.node.schemaCount.Store(int64(p.count))
	}
	if prepareAnew {
		p.forget()
	} else if good {
		l.keptAt = p.count
	}
	return nil
}

// rollBackAndAsk ends the leg's transaction, and sets notPrimary and outdated. It gives the server's clock, or 0.
//
// Both go in one message, because a pooler could send a second one to another server. A replica has no clock, and answers with an
// error. That, like any other failure, leaves it open whether the rows that were read are the primary's.
func (l *leg) rollBackAndAsk(ctx context.Context) Timestamp {
	clock, open, err := l.ask(ctx)
	if err != nil {
		l.notPrimary = fmt.Errorf("%w, or could not say that it is not (%v)", errFenced, err)
	} else if !open {
		l.notPrimary = errFenced
	}
	return clock
}

func (l *leg) ask(ctx context.Context) (clock Timestamp, open bool, err error) {
	conn, sql := l.conn.Conn().PgConn(), `SELECT tidemark.clock(), tidemark.current_epoch(), `+schemaCountIs
	if conn.IsBusy() {
		// The caller has left a result open. The pool closes such a connection, which rolls it back.
		if conn, err = pgconn.ConnectConfig(ctx, &l.route.config.ConnConfig.Config); err != nil {
			return 0, false, err
		}
		defer conn.Close(ctx)
	} else if conn.TxStatus() != 'I' {
		sql = rollBackGuarded + `; ` + sql
	}
	delete(conn.CustomData(), receiptKey)
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return 0, false, err
	}
	row := results[len(results)-1].Rows[0]
	count, err := parseSchemaCount(row[2])
	if err != nil {
		return 0, false, err
	}
	l.outdated = l.restsOn != noCount && count != l.restsOn
	reading, err := strconv.ParseInt(string(row[0]), 10, 64)
	receipt, _ := keptReceipt(conn) // the rollback gives one only if the server has opened since the transaction began
	return Timestamp(reading), row[1] != nil && receipt.epoch != fenced, err
}

// release gives the connection back, and reports whether err came from losing the server.
func (l *leg) release(ctx context.Context, err error) (lost bool) {
	if l.route == nil {
		return false
	}
	defer l.unwatch()
	if l.conn == nil {
		// A server that is starting, stopping or out of connections may soon do better; a wrong password will not.
		code := sqlState(err)
		lost = code == "" || strings.HasPrefix(code, "57") || strings.HasPrefix(code, "53") || strings.HasPrefix(code, "08")
	} else {
		conn := l.conn.Conn()
		lost = conn.IsClosed()
		p := preparedOn(conn)
		if len(p.untold) > 0 {
			l.node.repertoire.learn(p.untold)
			p.untold = nil
		}
		if !conn.IsClosed() && (isStalePlan(err) || len(p.statements) > maxPrepared) {
			conn.Close(ctx)
		}
		l.conn.Release()
	}
	if lost = lost && err != nil && ctx.Err() == nil; lost {
		// Its other connections are probably dead too, and each would turn a commit into an unknown one.
		l.route.pool.Reset()
		l.node.doubt(l.route)
	}
	return lost
}

// isStalePlan says whether a schema change has altered the result of a statement that the connection had prepared.
func isStalePlan(err error) bool { return sqlState(err) == "0A000" }
