package check

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	largeSchema   = migrationPrefix + "large"
	largeSessions = 2
	largeRest     = 500 * time.Millisecond
	smallRest     = 20 * time.Millisecond
)

func largeScenarios() []Scenario {
	return []Scenario{{
		Name: "large-transactions", Summary: "transactions that are shipped and applied while they run, with savepoints, amid kills, leader moves and handoffs",
		Full: Extent{For: 5 * time.Minute}, Short: Extent{Faults: 3},
		Setup: func(s *Setup) {
			s.Layout.Shards, s.Load.Rate, s.Lab.Replicas = 8, 300, 1
			s.Lab.Settings = append(s.Lab.Settings, "logical_decoding_work_mem = 64kB") // a few hundred rows are then large
		},
		Play: largeTransactions,
	}}
}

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
	kinds := [][]Fault{killFaults(), slices.Concat(leaderFaults(), killFaults()), slices.Concat(handoffFaults(), killFaults()), Faults()}
	for round := 0; r.More(); round++ {
		if err := r.amidLargeTransactions(ctx, func() error {
			if err := r.Linger(ctx, 2*time.Second, 4*time.Second); err != nil {
				return err
			}
			return r.playRound(ctx, kinds[round%len(kinds)])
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
			step, name, rest := migrate.LargeTransactions(largeSchema, session, random), "large_transactions", largeRest
			if session == largeSessions {
				step, name, rest = migrate.SmallTransactions(largeSchema, largeSessions, random), "small_transactions", smallRest
			}
			sessions.Go(func() error {
				return migrate.Persist(ctx, server.Conninfo, func(ctx context.Context, conn *pgx.Conn) error {
					err := step(ctx, conn)
					if err == nil {
						r.count(name, 1)
					}
					return errors.Join(err, trial.Sleep(ctx, rest))
				}, func() bool { return !done.Load() })
			})
		}
	}
	err := work()
	done.Store(true)
	return errors.Join(sessions.Wait(), err)
}
