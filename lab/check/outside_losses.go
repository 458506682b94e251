package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// OutsideLosses is "held-apply" for a deployment on other machines, where the primary's region can lose its power, and the standby's
// with it. Somebody else cuts the power each time that the run asks for it, and mends the machines afterwards.
//
// Two kinds of round alternate. In the first, one standby node's apply is held from the start of the round, and the power must not
// be cut before hold has passed. In the second, the standby is in step and must keep its power, since the failover is timed. The
// operator never consents to a loss.
func OutsideLosses(hold time.Duration) Scenario {
	return Scenario{
		Name: "outside-losses", Full: Extent{Faults: 9},
		Setup: func(s *Setup) { s.Audit = true },
		Play: func(ctx context.Context, r *Run) error {
			r.watchFromOutside(ctx)
			return inTurn(
				func(ctx context.Context, r *Run) error { return r.loseRegionWhileHeld(ctx, hold) },
				func(ctx context.Context, r *Run) error { return r.loseRegionInStep(ctx) },
			)(ctx, r)
		},
	}
}

func (r *Run) loseRegionWhileHeld(ctx context.Context, hold time.Duration) error {
	defer r.HoldReads()()
	victim, lost := r.pickLeader(r.Standby()), r.Primary()
	r.Fault("hold-apply", victim.Name)
	release, err := r.lockApply(ctx, victim.Node)
	if err != nil {
		return err
	}
	defer release()
	r.Logf("ready for the loss of %s, in %v or later", lost, hold)
	if err := r.awaitRegionLoss(ctx); err != nil {
		return err
	}
	behind := time.Duration(trial.Now()-r.Points.Newest().U) * time.Microsecond
	r.Logf("the standby was %v behind", behind)
	failover, err := r.failOverWithoutConsent(ctx, lost)
	if err != nil {
		return err
	}
	r.Figure("failover_max", lengthOf(failover))
	if behind < hold {
		return fmt.Errorf("apply had been held for only %v when the region was lost", behind)
	}
	return r.Rejoin(ctx, failover)
}

func (r *Run) loseRegionInStep(ctx context.Context) error {
	lost := r.Primary()
	r.Logf("ready for the loss of %s alone", lost)
	if err := r.awaitRegionLoss(ctx); err != nil {
		return err
	}
	failover, err := r.failOverWithoutConsent(ctx, lost)
	if err != nil {
		return err
	}
	return errors.Join(r.Within("failover_in_step_max", lengthOf(failover), longestFailover), r.Rejoin(ctx, failover))
}

func lengthOf(handoff oracle.Handoff) time.Duration {
	return time.Duration(handoff.Finished-handoff.Started) * time.Microsecond
}

// awaitRegionLoss returns once no leader of the primary answers.
func (r *Run) awaitRegionLoss(ctx context.Context) error {
	answers := func(server rig.Server) bool {
		ctx, cancel := context.WithTimeout(ctx, lookPatience)
		defer cancel()
		_, err := trial.Ask[bool](ctx, server.AdminConninfo, "SELECT true")
		return err == nil
	}
	for deadline := time.Now().Add(trial.Patience); slices.ContainsFunc(r.Lab.Leaders(r.Primary()), answers); {
		if time.Now().After(deadline) {
			return fmt.Errorf("nobody took %s away within %v", r.Primary(), trial.Patience)
		}
		if err := trial.Sleep(ctx, lookPause); err != nil {
			return err
		}
	}
	r.Fault("region-loss", r.Primary())
	return nil
}

// failOverWithoutConsent also measures, from the clients' record, how much the failover lost.
func (r *Run) failOverWithoutConsent(ctx context.Context, lost string) (oracle.Handoff, error) {
	failover, err := r.Handoff(ctx, "failover")
	if err != nil {
		return failover, err
	}
	var last struct{ Point oracle.Point }
	if err := r.Tidemark(ctx, r.Primary(), &last, "handoffs", "--last", "1"); err != nil {
		return failover, err
	}
	if last.Point.Number != failover.Point {
		return failover, fmt.Errorf("the failover reported sync point %d, and its record has %d", failover.Point, last.Point.Number)
	}
	loss, err := r.lossAbove(lost, last.Point.U)
	if err != nil {
		return failover, err
	}
	r.Logf("the failover lost %v of acknowledged writes", loss)
	if r.Load, err = r.StartLoad(ctx, r.setup.Load); err != nil {
		return failover, err
	}
	return failover, r.Within("lost_max", loss, mostLost)
}
