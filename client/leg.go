package client

import (
	"context"
	"strings"
	"time"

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
	// foundFenced says that the server took no writes when it was last asked on this leg.
	foundFenced bool
}

func (l *leg) connect(ctx context.Context, deadline time.Time) (err error) {
	if l.route, err = l.node.primary(ctx, deadline); err != nil {
		return err
	}
	l.unwatch = l.node.watch()
	l.conn, err = l.route.pool.Acquire(ctx)
	return err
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
		lost = conn.IsClosed() && !isArgumentError(err)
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
