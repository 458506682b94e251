package check

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	largeSchema   = migrationPrefix + "large"
	largeSessions = 2
)

// streamSmallTransactions makes a few hundred rows a large transaction, which is shipped and applied while it runs.
func streamSmallTransactions(c *config.Config) { c.Agent.LargeTransactionKiB = 64 }

// largeTransactions plays rounds of faults amid large transactions. After each it compares the twins, and reads the past.
func largeTransactions(ctx context.Context, r *Run) error {
	for _, server := range r.Lab.Leaders(r.Primary()) {
		if err := trial.Exec(ctx, server.Conninfo, migrate.LargeTables(largeSchema)); err != nil {
			return err
		}
	}
	if _, err := r.AwaitFresh(ctx); err != nil {
		return err
	}
	for faults := Faults(); r.More(); {
		if err := r.amidLargeTransactions(ctx, func() error {
			for i := range 1 + r.Random.IntN(3) {
				if err := r.Linger(ctx, time.Second, 3*time.Second); err != nil {
					return err
				}
				if err := r.inject(ctx, faults[r.Random.IntN(len(faults))], i > 0); err != nil {
					return err
				}
			}
			return r.Recover(ctx)
		}); err != nil {
			return err
		}
		if err := r.judgeMigrations(ctx, r.Random); err != nil {
			return err
		}
	}
	return r.noBackendCrashed()
}

// amidLargeTransactions runs them on the servers that lead the primary now, until work is done.
func (r *Run) amidLargeTransactions(ctx context.Context, work func() error) error {
	var sessions errgroup.Group
	var done atomic.Bool
	for _, server := range r.Lab.Leaders(r.Primary()) {
		for session := range largeSessions + 1 {
			random := rand.New(rand.NewPCG(r.Random.Uint64(), 0))
			step, name := migrate.LargeTransactions(largeSchema, session, random), "large_transactions"
			if session == largeSessions {
				step, name = migrate.SmallTransactions(largeSchema, largeSessions, random), "small_transactions"
			}
			sessions.Go(func() error {
				return migrate.Persist(ctx, server.Conninfo, func(ctx context.Context, conn *pgx.Conn) error {
					err := step(ctx, conn)
					if err == nil {
						r.count(name, 1)
					}
					return err
				}, func() bool { return !done.Load() })
			})
		}
	}
	err := work()
	done.Store(true)
	return errors.Join(sessions.Wait(), err)
}
