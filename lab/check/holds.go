package check

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func holdScenarios() []Scenario {
	return []Scenario{{
		Name: "paused-standby", Summary: "the standby is paused and stays at one sync point through kills; then it resumes, or the primary is lost",
		Full: Extent{Faults: 20}, Short: Extent{Faults: 4},
		Setup: func(s *Setup) {
			fewShards(s)
			s.Audit = true
		},
		Play: inTurn(pauseAndResume, pauseAndFailOver),
	}}
}

func holdFaults() []Fault {
	return []Fault{{Name: "paused-standby", Weight: 1, Alone: true, Inject: pauseAndResume}}
}

// orderStandby runs "pause" or "resume" until it succeeds, and gives the sync point that was held.
func (r *Run) orderStandby(ctx context.Context, command string) (oracle.Point, error) {
	var told handed
	err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error { return r.Tidemark(ctx, r.Standby(), &told, command, "--yes") })
	return told.SyncPoint, err
}

// holdThroughKill requires that a paused standby goes on securing after a second fault, and that no node applies anything.
func (r *Run) holdThroughKill(ctx context.Context) error {
	r.Fault("paused-standby", r.Standby())
	held, err := r.orderStandby(ctx, "pause")
	if err != nil {
		return err
	}
	victims := []string{"coordinator:" + r.Standby(), r.Pick(topology.Agent, topology.Clusters()...), r.Pick(topology.Etcd, topology.Sites()...),
		"server:" + r.pickLeader(r.Standby()).Name}
	if err := errors.Join(r.kill(ctx, victims[r.Random.IntN(len(victims))]), r.Mend(ctx)); err != nil {
		return err
	}
	if _, err := r.awaitSecured(ctx); err != nil {
		return err
	}
	if still, err := r.orderStandby(ctx, "pause"); err != nil || still.Number != held.Number {
		return errors.Join(err, fmt.Errorf("the standby was paused at sync point %d, and is at %d", held.Number, still.Number))
	}
	return nil
}

func pauseAndResume(ctx context.Context, r *Run) error {
	if err := r.holdThroughKill(ctx); err != nil {
		return err
	}
	_, err := r.orderStandby(ctx, "resume")
	return err
}

// pauseAndFailOver gives no consent, so the oracle requires all that was secured.
func pauseAndFailOver(ctx context.Context, r *Run) error {
	if err := r.holdThroughKill(ctx); err != nil {
		return err
	}
	return regionLoss(ctx, r)
}
