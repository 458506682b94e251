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
			err = step(ctx, conn)
		}
		return err
	}
	for ; more() && ctx.Err() == nil; time.Sleep(betweenSessions) {
		if err := session(); errors.As(err, new(*Violation)) {
			return err
		}
	}
	return nil
}
