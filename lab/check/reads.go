package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/trial"
)

// plainReads raises every row of a table by one, again and again. Each of those transactions takes several lanes to
// apply, and a reader who sees two values has seen a part of one. An agent that is killed leaves such a part behind.
func plainReads(ctx context.Context, r *Run) error {
	const rows = 60_000
	if err := r.createSideTable(ctx, "version int"); err != nil {
		return err
	}
	if err := r.commitInBulk(ctx, "insert", fmt.Sprintf("INSERT INTO %s SELECT generate_series(1, %d), 0", sideTable, rows)); err != nil {
		return err
	}
	primary, standby := r.Lab.Leaders(r.Primary())[0], r.Lab.Leaders(r.Standby())[0]
	reader, err := pgx.Connect(ctx, standby.Conninfo)
	if err != nil {
		return err
	}
	defer reader.Close(ctx)

	group, ctx := errgroup.WithContext(ctx)
	done := make(chan struct{})
	group.Go(func() error {
		for whole := int64(0); ; {
			select {
			case <-done:
				r.Note("whole_reads", whole)
				if whole == 0 {
					return errors.New("no plain read on the standby was answered")
				}
				return nil
			case <-time.After(10 * time.Millisecond):
			}
			var count, versions int
			err := reader.QueryRow(ctx, "SELECT count(*), max(version) - min(version) + 1 FROM "+sideTable).Scan(&count, &versions)
			if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == "40001" {
				continue
			} else if err != nil {
				return err
			} else if count != rows || versions != 1 {
				return fmt.Errorf("a plain read on the standby saw %d rows of %d, in %d versions", count, rows, versions)
			}
			whole++
		}
	})
	group.Go(func() error {
		defer close(done)
		for r.More() {
			r.Fault("update", primary.Name)
			if err := trial.Exec(ctx, primary.Conninfo, "UPDATE "+sideTable+" SET version = version + 1"); err != nil {
				return err
			}
			if err := r.Linger(ctx, 100*time.Millisecond, time.Second); err != nil {
				return err
			}
			if err := r.killAndRecover(ctx, "agent:"+standby.Name); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
