package trial

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// Now is the time as records hold it.
func Now() int64 { return time.Now().UnixMicro() }

// Sleep waits, unless the context ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}

// Until repeats an attempt until it succeeds. If patience runs out, it gives the last failure that was not due to that.
func Until(ctx context.Context, patience time.Duration, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var last error
	for {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if Sleep(ctx, 50*time.Millisecond) != nil {
			return last
		}
	}
}

// Stale makes a conninfo's sessions show whatever their server holds, though it has no lease.
func Stale(conninfo string) string { return conninfo + " options='-c tidemark.stale_reads=on'" }

// Ask reads one value on a connection of its own.
func Ask[T any](ctx context.Context, conninfo, sql string, args ...any) (T, error) {
	var value T
	conn, err := pgx.Connect(ctx, conninfo)
	if err != nil {
		return value, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, sql, args...).Scan(&value)
	return value, err
}

// Exec runs statements on a connection of their own, each in its own transaction.
func Exec(ctx context.Context, conninfo string, statements ...string) error {
	conn, err := pgx.Connect(ctx, conninfo)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, sql := range statements {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return err
		}
	}
	return nil
}
