package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

func randomScenarios() []Scenario {
	return []Scenario{{
		Name: "random", Summary: "every kind of fault, drawn from the seed, up to three at once, amid random migrations",
		Full: Extent{For: 2 * time.Minute}, Short: Extent{Faults: 8},
		Setup: func(s *Setup) {
			s.Layout.Nodes, s.Layout.Shards, s.Lab.Reserve, s.Lab.FakeClocks, s.Audit, s.Feed = 3, 60, 2, true, true, true
		},
		Play: withProtectedLoad(drawAmidMigrations(slices.Concat(withForetoldLoss(Faults()), leaderFaults(), soloFaults(), holdFaults(), diskFaults(), partnerFaults(), successionFaults(), reshardFaults(), strainFaults(), ticketFaults(), settingFaults(), keyFaults(), slownessFaults(), overflowFaults()))),
	}}
}

// Draw gives a scenario that plays rounds of faults.
func Draw(faults []Fault) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		for r.More() {
			if err := r.playRound(ctx, faults); err != nil {
				return err
			}
		}
		return nil
	}
}

// drawAmidMigrations is Draw with random migrations during the first round and every third. The rounds in between meet the
// schemas that those have left, and a standby with no schema change pending, behind which an early sync point could hide.
func drawAmidMigrations(faults []Fault) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) (err error) {
		// With a source of their own, the migrations do not change which faults a seed gives.
		random := rand.New(rand.NewPCG(r.options.Seed, 1))
		play := func() error { return r.playRound(ctx, faults) }
		for round, more := 0, r.More(); more; round++ {
			migrating := round%3 == 0
			if migrating {
				err = r.whileMigratingEverywhere(ctx, random.Uint64(), play)
			} else {
				err = play()
			}
			if more = r.More(); err == nil && (migrating || !more) {
				err = r.judgeMigrations(ctx, random)
			}
			if err == nil {
				_, err = r.awaitNoObjectionLeft(ctx)
			}
			if err != nil {
				return err
			}
		}
		return r.noBackendCrashed()
	}
}

// playRound injects one to three faults, and waits for the lab to recover.
//
// Half of the later faults come just after a restart, before the lab has recovered, because recovery is the code that
// runs least.
func (r *Run) playRound(ctx context.Context, faults []Fault) error {
	if err := r.Linger(ctx, 200*time.Millisecond, 1500*time.Millisecond); err != nil {
		return err
	}
	for i := range 1 + r.Random.IntN(3) {
		if err := r.inject(ctx, r.drawFault(faults), i > 0); err != nil {
			return err
		}
	}
	return r.Recover(ctx)
}

// drawFault goes by the weights, once the run's own hand has been played.
func (r *Run) drawFault(faults []Fault) Fault {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.drawn == nil {
		r.drawn = map[string]int{}
	}
	var urn, hand []Fault
	for i, fault := range faults {
		urn = append(urn, slices.Repeat([]Fault{fault}, fault.Weight)...)
		if r.drawn[fault.Name] > 0 {
			continue
		}
		r.drawn[fault.Name] = 0
		if n := r.options.Hands; n > 0 && uint64(i)%n == r.options.Seed%n {
			hand = append(hand, fault)
		}
	}
	if len(hand) > 0 {
		urn = hand
	}
	fault := urn[r.Random.IntN(len(urn))]
	r.drawn[fault.Name]++
	return fault
}

func (r *Run) inject(ctx context.Context, fault Fault, harmed bool) error {
	var err error
	switch {
	case harmed && fault.Alone:
		err = r.Recover(ctx)
	case harmed && r.Random.IntN(2) == 0:
		if err = r.Mend(ctx); err == nil {
			err = r.Linger(ctx, 0, 700*time.Millisecond)
		}
	}
	if err != nil {
		return err
	}
	if err := fault.Inject(ctx, r); err != nil {
		return fmt.Errorf("%s: %w", fault.Name, err)
	}
	return nil
}
