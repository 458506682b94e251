package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/oracle"
)

func instantScenarios() []Scenario {
	return []Scenario{{
		Name: "instants", Summary: "after chores, stalls, a lost disk, a switchover and a failover, random microseconds are restored",
		Full: Extent{Faults: 10, Points: 200}, Short: Extent{Faults: 3},
		Setup: func(s *Setup) {
			s.Layout.Shards, s.Layout.Accounts, s.Load.Rate = 4, 500, 200
			s.Lab.Tune = func(c *config.Config) {
				c.Archive.Every, c.Archive.MergeAfter, c.Archive.BaseEvery = 250*time.Millisecond, time.Second, 20*time.Second
			}
		},
		Play: playInstants,
	}}
}

// stretch is the timestamps above one, through another.
type stretch struct{ above, through int64 }

func (s stretch) has(at int64) bool { return s.above < at && at <= s.through }

func (s stretch) draw(random *rand.Rand) int64 { return s.through - random.Int64N(s.through-s.above) }

// playInstants takes Extent.Points for the number of instants. It draws as many from each fault as from the whole run.
func playInstants(ctx context.Context, r *Run) error {
	if err := r.createChoreTables(ctx); err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(r.options.Seed, 1))
	withChores := func(fault func(context.Context, *Run) error) func(context.Context, *Run) error {
		return func(ctx context.Context, r *Run) error {
			return r.amidChores(ctx, r.Points.Newest(), random, func() error {
				return errors.Join(r.Linger(ctx, time.Second, 2*time.Second), fault(ctx, r))
			})
		}
	}
	var faults, givenUp []stretch
	// A failover that loses a schema change has the old primary copied again, and nothing is archived until then. So it meets no chore.
	failover := func(ctx context.Context, r *Run) error {
		lost, err := r.timeRegionLoss(ctx)
		givenUp = append(givenUp, lost)
		return err
	}
	script := []func(context.Context, *Run) error{withChores(stallSyncPoints), failover, withChores(switchover), withChores(loseStandbyDisk)}
	from, err := r.AwaitFresh(ctx)
	for i := 0; err == nil && r.faultCount() < max(r.options.Extent.Faults, 1); i++ {
		if err := errors.Join(script[i%len(script)](ctx, r), r.Recover(ctx)); err != nil {
			return err
		}
		above := from.U
		from, err = r.AwaitFresh(ctx)
		faults = append(faults, stretch{above, from.U})
	}
	if err != nil {
		return err
	}
	for i := range max(r.options.Extent.Points, 6) {
		at := stretch{faults[0].above, from.U}.draw(random)
		if i%2 == 0 {
			at = faults[i/2%len(faults)].draw(random)
		}
		if err := r.restoreInstant(ctx, at, givenUp); err != nil {
			return fmt.Errorf("the restore at %d: %w", at, err)
		}
	}
	return r.checkArchive(ctx)
}

// stallSyncPoints lets a backlog grow, and kills a standby's agent while that is being applied.
func stallSyncPoints(ctx context.Context, r *Run) error {
	if err := errors.Join(r.kill(ctx, "coordinator:"+r.Standby()), r.Linger(ctx, 3*time.Second, 5*time.Second)); err != nil {
		return err
	}
	if err := errors.Join(r.Lab.Start(ctx, "coordinator:"+r.Standby()), r.Linger(ctx, 0, 2*time.Second)); err != nil {
		return err
	}
	return r.kill(ctx, "agent:"+r.Lab.Leaders(r.Standby())[r.Random.IntN(r.Layout.Nodes)].Name)
}

func loseStandbyDisk(ctx context.Context, r *Run) error {
	victim := r.Lab.Leaders(r.Standby())[r.Random.IntN(r.Layout.Nodes)]
	r.Fault("empty-disk", victim.Name)
	return copying(placeOf(victim), func(ctx context.Context, r *Run) error { return r.Lab.EmptyDisk(ctx, "server:"+victim.Name) })(ctx, r)
}

// timeRegionLoss gives the time that the failover may have given up.
func (r *Run) timeRegionLoss(ctx context.Context) (lost stretch, err error) {
	epoch := r.Points.Newest().Epoch
	err = r.loseRegion(ctx, func(ctx context.Context, failover func(context.Context) error) error {
		defer func() { lost.through = time.Now().UnixMicro() }()
		return tryPatiently(ctx, failover)
	})
	for _, point := range r.Points.Sightings() {
		if point.Epoch == epoch {
			lost.above = max(lost.above, point.U)
		}
	}
	return lost, err
}

func (r *Run) restoreInstant(ctx context.Context, at int64, givenUp []stretch) error {
	restored, err := r.RestoreAt(ctx, at)
	if err != nil && strings.Contains(err.Error(), "cannot give exactly") && slices.ContainsFunc(givenUp, func(s stretch) bool { return s.has(at) }) {
		r.count("instants_given_up", 1)
		return nil
	} else if err != nil {
		return err
	}
	return r.judgeRestoredChores(ctx, oracle.Sighting{Point: oracle.Point{U: at}}, restored)
}
