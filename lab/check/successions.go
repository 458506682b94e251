package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// wholeLapse is longer than a lease and its margin.
const wholeLapse = 7 * time.Second

func successionScenarios() []Scenario {
	return []Scenario{{
		Name: "shortened-waits", Summary: "a hand-back or a watch of the leases is out of date when a leader or a region is lost; nobody opens early",
		Full: Extent{Faults: 18}, Short: Extent{Faults: 6}, Setup: withReplicas,
		Play: inTurn(moveTwice, failOverLate, failOverAfterARecovery),
	}}
}

func successionFaults() []Fault {
	return []Fault{
		{Name: "move-twice", Weight: 1, Alone: true, Inject: moveTwice},
		{Name: "late-failover", Weight: 1, Alone: true, Inject: failOverLate},
		{Name: "failover-after-recovery", Weight: 1, Alone: true, Inject: failOverAfterARecovery},
	}
}

// moveTwice kills a leader that took over from a hand-back, while the agent of its replica has missed its last renewals.
// The twin's agents are paused too, since a successor that the twin has turned to need not wait for a dismissed leader's lease.
func moveTwice(ctx context.Context, r *Run) error {
	if r.setup.Lab.Replicas == 0 {
		return nil
	}
	node := r.Random.IntN(len(r.Lab.Leaders(r.Primary())))
	leader := func() rig.Server { return r.Lab.Leaders(r.Primary())[node] }
	first := leader()
	if err := errors.Join(r.moveLeader(ctx, first, rig.Planned), awaitLease(ctx, leader())); err != nil {
		return err
	}
	if err := errors.Join(r.Lab.Pause(ctx, "agent:"+first.Name), r.Linger(ctx, time.Second, 4*time.Second)); err != nil {
		return err
	}
	twin := "agent:" + r.Standby() + "-" + first.Node
	if err := r.Lab.Pause(ctx, twin); err != nil {
		return err
	}
	asked := time.Now()
	left, err := trial.Ask[int64](ctx, leader().AdminConninfo, "SELECT lease_ms FROM tidemark.state()")
	if err != nil {
		return err
	}
	if err := errors.Join(r.moveLeader(ctx, leader(), rig.Killed), r.Lab.Resume(ctx, "agent:"+first.Name), awaitLease(ctx, leader())); err != nil {
		return err
	}
	if early := time.Until(asked.Add(time.Duration(left) * time.Millisecond)); early > 0 {
		return fmt.Errorf("%s got a lease %v before that of the last leader had ended", leader().Name, early)
	}
	return r.Lab.Resume(ctx, twin)
}

func awaitLease(ctx context.Context, server rig.Server) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		leased, err := trial.Ask[bool](ctx, server.AdminConninfo, "SELECT lease_ms > 0 FROM tidemark.state()")
		if err == nil && !leased {
			return fmt.Errorf("%s has no lease", server.Name)
		}
		return err
	})
}

// letLeasesLapse cuts the primary off until the standby's coordinators know that none of its leases is left.
func (r *Run) letLeasesLapse(ctx context.Context) error {
	r.Fault("lapse", r.Primary())
	return errors.Join(r.Lab.Partition(ctx, r.Primary()), trial.Sleep(ctx, wholeLapse))
}

// failOverLate waits for no lease, so an agent of the standby that has just restarted has no time to spare either.
func failOverLate(ctx context.Context, r *Run) error {
	if err := r.letLeasesLapse(ctx); err != nil {
		return err
	}
	agent := "agent:" + r.pickLeader(r.Standby()).Name
	r.Fault("restart", agent)
	if err := r.Lab.Restart(ctx, agent); err != nil {
		return err
	}
	return r.replaceCutOffPrimary(ctx)
}

// failOverAfterARecovery lets the primary resume its leases while the standby's coordinators are paused, and cuts it off again.
func failOverAfterARecovery(ctx context.Context, r *Run) error {
	if err := r.letLeasesLapse(ctx); err != nil {
		return err
	}
	lookouts := "coordinator:" + r.Standby()
	r.Fault("pause", lookouts)
	if err := errors.Join(r.Lab.Pause(ctx, lookouts), r.Lab.Heal(ctx), awaitLease(ctx, r.pickLeader(r.Primary())),
		r.Lab.Partition(ctx, r.Primary()), r.Lab.Resume(ctx, lookouts)); err != nil {
		return err
	}
	return r.replaceCutOffPrimary(ctx)
}

func (r *Run) replaceCutOffPrimary(ctx context.Context) error {
	old := r.Lab.Leaders(r.Primary())
	failover, err := r.Handoff(ctx, "failover")
	if err != nil {
		return err
	}
	if err := expectFenced(ctx, old); err != nil {
		return err
	}
	return r.Rejoin(ctx, failover)
}
