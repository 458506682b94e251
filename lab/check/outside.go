package check

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	// lookPause is how often the servers are asked how they are, and lookPatience how long one may take to answer.
	lookPause    = 250 * time.Millisecond
	lookPatience = 2 * time.Second
)

// Outside is the scenario for a deployment on other machines, which Options.Topology names. Somebody else does the harm,
// and must have undone it soon after the run's time is up. The scenario is the operator: it hands the role across about
// once in every interval, whatever else goes on, and fails over when the whole primary is losing its leases.
//
// The operator is part of the run, because the oracle must know by its own clock when each handoff began and ended.
func Outside(interval time.Duration) Scenario {
	return Scenario{
		Name: "outside", Full: Extent{For: 10 * time.Minute},
		Setup: func(s *Setup) { s.Audit = true },
		Play: func(ctx context.Context, r *Run) error {
			r.watchFromOutside(ctx)
			r.Logf("ready for faults")
			return r.amidSpellsOfMigrations(ctx, func() error { return r.operate(ctx, interval) })
		},
	}
}

// amidSpellsOfMigrations migrates for half of the time that work takes. The twins are compared only after it, since until
// then any read may meet a fault.
func (r *Run) amidSpellsOfMigrations(ctx context.Context, work func() error) error {
	random := rand.New(rand.NewPCG(r.options.Seed, 1))
	working, stop := context.WithCancel(ctx)
	defer stop()
	var spells errgroup.Group
	spells.Go(func() (err error) {
		for err == nil && working.Err() == nil {
			err = r.whileMigratingEverywhere(ctx, random.Uint64(), func() error {
				_ = trial.Sleep(working, migrationSpell) // the end of the work cuts it short
				return nil
			})
			_ = trial.Sleep(working, migrationSpell)
		}
		return err
	})
	err := work()
	stop()
	if err = errors.Join(err, spells.Wait()); err != nil {
		return err
	}
	// One more spell, in a lab that is well, finishes any detach that a fault has interrupted.
	if err := r.whileMigratingEverywhere(ctx, random.Uint64(), func() error { return r.heal(ctx) }); err != nil {
		return err
	}
	return r.judgeMigrations(ctx, random)
}

// operate makes every third handoff that is due a failover, from a primary that may be well.
func (r *Run) operate(ctx context.Context, interval time.Duration) error {
	for turn := 1; r.More(); {
		due := time.Now().Add(interval/2 + time.Duration(r.Random.Int64N(int64(interval))))
		lost := false
		for !lost && time.Now().Before(due) && r.More() {
			if err := trial.Sleep(ctx, lookPause); err != nil {
				return err
			}
			lost = r.primaryIsLost(ctx)
		}
		var err error
		switch {
		case lost:
			err = r.failOver(ctx, "failover")
		case !r.More():
		case turn%3 == 0:
			turn, err = turn+1, r.failOver(ctx, "live-primary")
		default:
			turn, err = turn+1, switchover(ctx, r)
		}
		if err == nil {
			err = r.heal(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Run) failOver(ctx context.Context, kind string) error {
	r.Fault(kind, "from "+r.Primary())
	// Even a primary that looked lost may be back by now: somebody else harms and mends these machines.
	failover, err := r.Handoff(ctx, "failover", "--accept-loss")
	if err != nil {
		return err
	}
	return r.Rejoin(ctx, failover)
}

// primaryIsLost is hasty on purpose. A primary that is only cut off has half its lease left when the failover begins.
func (r *Run) primaryIsLost(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	var well atomic.Bool
	var asking sync.WaitGroup
	for _, server := range r.Lab.Leaders(r.Primary()) {
		asking.Go(func() {
			if held, _ := trial.Ask[bool](ctx, server.AdminConninfo, "SELECT writable AND lease_ms > 3000 FROM tidemark.state()"); held {
				well.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	return !well.Load()
}

// watchFromOutside follows the promotions, restarts and copies that the run is not told of, until it ends.
func (r *Run) watchFromOutside(ctx context.Context) {
	watching, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	r.atEnd = append(r.atEnd, stop, watchers.Wait)
	watchers.Go(func() { r.watchLeaders(watching) })
	for _, server := range r.Lab.Servers() {
		watchers.Go(func() { r.watchServer(watching, server) })
	}
}

// watchLeaders lets the run follow promotions that were made on other machines.
func (r *Run) watchLeaders(ctx context.Context) {
	for before := r.Lab.Servers(); trial.Sleep(ctx, 4*lookPause) == nil; {
		if err := r.Lab.FindLeaders(ctx); err != nil {
			r.Logf("%v", err)
		}
		now := r.Lab.Servers()
		for i, server := range now {
			if server.Leader && !before[i].Leader {
				r.saw("promotions_seen", server.Name+" leads")
			}
		}
		before = now
	}
}

// watchServer counts the signs of harm, since the run is not told of any. It also keeps the frame from reading sync
// points from before the node's latest copy, which the node no longer has.
func (r *Run) watchServer(ctx context.Context, server rig.Server) {
	var started time.Time
	var copied int64
	look := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, lookPatience)
		defer cancel()
		since, err := trial.Ask[time.Time](ctx, server.AdminConninfo, "SELECT pg_postmaster_start_time()")
		if err != nil {
			return err
		}
		if !started.IsZero() && !since.Equal(started) {
			r.saw("restarts_seen", server.Name+" has restarted")
		}
		if started = since; server.Cluster != r.Standby() {
			return nil
		}
		first, err := trial.Ask[int64](ctx, server.AdminConninfo, firstPointOfCopy+" AND NOT pg_is_in_recovery()")
		if err != nil || first <= max(copied, r.Reign().Point+1) {
			return err
		}
		copied = first
		r.saw("copies_seen", server.Name+" was copied again")
		r.sampler.skipBefore(first)
		return nil
	}
	for trial.Sleep(ctx, 4*lookPause) == nil {
		_ = look(ctx) // servers come and go
	}
}

func (r *Run) saw(note, what string) {
	r.count(note, 1)
	r.Logf("%s", what)
}
