package check

import (
	"context"
	"fmt"
	"slices"
	"time"
)

func randomScenarios() []Scenario {
	return []Scenario{{
		Name: "random", Summary: "every kind of fault, drawn from the seed, up to three at once",
		Full: Extent{For: 2 * time.Minute}, Short: Extent{Faults: 8},
		Setup: func(s *Setup) { s.Layout.Nodes, s.Layout.Shards, s.Lab.Reserve, s.Audit = 3, 60, 2, true },
		Play:  Draw(slices.Concat(Faults(), leaderFaults(), diskFaults(), reshardFaults(), strainFaults())),
	}}
}

// Draw gives a scenario that plays rounds of one to three faults, and waits for the lab to recover after each.
//
// Half of a round's later faults come just after a restart, before the lab has recovered, because recovery is the code
// that runs least.
func Draw(faults []Fault) func(context.Context, *Run) error {
	var urn []Fault
	for _, fault := range faults {
		for range fault.Weight {
			urn = append(urn, fault)
		}
	}
	return func(ctx context.Context, r *Run) error {
		for r.More() {
			if err := r.Linger(ctx, 200*time.Millisecond, 1500*time.Millisecond); err != nil {
				return err
			}
			for i := range 1 + r.Random.IntN(3) {
				if err := r.inject(ctx, urn[r.Random.IntN(len(urn))], i > 0); err != nil {
					return err
				}
			}
			if err := r.Recover(ctx); err != nil {
				return err
			}
		}
		return nil
	}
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
