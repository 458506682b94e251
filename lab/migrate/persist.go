package migrate

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	betweenSteps    = 10 * time.Millisecond
	betweenSessions = 100 * time.Millisecond
)

// Persist repeats a step on a server while more is true, through any outage. It stops early only for a Violation.
//
// Steps wait only briefly for locks, as a careful migration would.
func Persist(ctx context.Context, conninfo string, step func(context.Context, *pgx.Conn) error, more func() bool) error {
	session := func() error {
		conn, err := pgx.Connect(ctx, conninfo+" connect_timeout=5 lock_timeout=300ms")
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		for ; err == nil && more(); time.Sleep(betweenSteps) {
			if err = step(ctx, conn); err == nil {
				err = FinishDetaches(ctx, conn)
			}
		}
		return err
	}
	for ; more() && ctx.Err() == nil; time.Sleep(betweenSessions) {
		if err := session(); errors.As(err, new(*Violation)) {
			return err
		}
	}
	if conn, err := pgx.Connect(ctx, conninfo+" connect_timeout=5"); err == nil {
		defer conn.Close(ctx)
		_ = FinishDetaches(ctx, conn) // it fails on a server that is no longer the primary, which then sees to them itself
	}
	return nil
}

// FinishDetaches does what an operator must after DETACH PARTITION CONCURRENTLY was interrupted. Until then pg_dump shows
// the partition as attached, though no query sees it so.
func FinishDetaches(ctx context.Context, conn *pgx.Conn) error {
	statements, err := texts(ctx, conn, `SELECT format('ALTER TABLE %s DETACH PARTITION %s FINALIZE', inhparent::regclass, inhrelid::regclass)
		FROM pg_inherits WHERE inhdetachpending`)
	for _, sql := range statements {
		if _, failure := conn.Exec(ctx, sql); failure != nil {
			err = errors.Join(err, Judge(sql, failure))
		}
	}
	return err
}
