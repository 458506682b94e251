package database

import (
	"context"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// InParallel does every job, each on one of the workers' connections, and stops at the first error.
func InParallel[Job any](ctx context.Context, workers []*pgx.Conn, jobs []Job, do func(context.Context, *pgx.Conn, Job) error) error {
	idle := make(chan *pgx.Conn, len(workers))
	for _, conn := range workers {
		idle <- conn
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for _, job := range jobs {
		select {
		case conn := <-idle:
			group.Go(func() error {
				err := do(groupCtx, conn, job)
				if err == nil {
					idle <- conn
				}
				return err
			})
		case <-groupCtx.Done():
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
