package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// An alarm is a fault that is no reason for an automatic failover.
type alarm struct {
	name string
	harm func(context.Context, *Run) error
	// alone says that it needs a healthy lab, and takes its own time.
	alone bool
	// needsLink says that, with the link cut too, the primary could neither write nor be heard. That is a loss.
	needsLink bool
}

const cutLink = "cut-link"

// The first two stop all renewals, and every run begins with them.
func alarms() []alarm {
	kill := func(target func(*Run) string) func(context.Context, *Run) error {
		return func(ctx context.Context, r *Run) error { return r.Lab.Kill(ctx, target(r)) }
	}
	pause := func(target func(*Run) string) func(context.Context, *Run) error {
		return func(ctx context.Context, r *Run) error { return r.Lab.Pause(ctx, target(r)) }
	}
	// The danger of these comes when they wake and find no recent renewal, so the round goes on after that.
	nap := func(target func(*Run) string) func(context.Context, *Run) error {
		return func(ctx context.Context, r *Run) error {
			return errors.Join(r.Lab.Pause(ctx, target(r)), r.outlastAfter(ctx), r.Lab.Resume(ctx, target(r)))
		}
	}
	return []alarm{
		{name: "dead-leaders", alone: true, harm: func(ctx context.Context, r *Run) error {
			return errors.Join(r.Lab.Kill(ctx, "leader:server:"+r.Primary()), r.awaitWithheld(ctx, "primary_answers"))
		}},
		{name: "costly-loss", alone: true, harm: costlyLoss},
		{name: cutLink, harm: func(ctx context.Context, r *Run) error { return r.Lab.Partition(ctx, topology.East, topology.West) }},
		{name: "dead-witness", needsLink: true, harm: kill(func(*Run) string { return topology.Witness })},
		{name: "cut-off-witness", needsLink: true, harm: func(ctx context.Context, r *Run) error { return r.Lab.Partition(ctx, topology.Witness) }},
		{name: "etcd-election", harm: kill(func(r *Run) string { return "etcd:" + r.Standby() })}, // its leader keeps to that site
		{name: "etcd-outage", harm: nap(func(*Run) string { return "etcd:all" })},
		{name: "dead-coordinator", harm: kill(func(r *Run) string { return r.Pick(topology.Coordinator, r.Standby()) })},
		{name: "paused-coordinators", harm: nap(func(r *Run) string { return "coordinator:" + r.Standby() })},
		{name: "slow-standby", harm: pause(func(r *Run) string { return "server:" + r.pickLeader(r.Standby()).Name })},
		{name: "frozen-standby", harm: pause((*Run).Standby)},
		{name: "dead-agents", harm: kill(func(r *Run) string { return "agent:" + r.Primary() })},
		{name: "dead-node", harm: kill(func(r *Run) string { return placeOf(r.pickLeader(r.Primary())) })},
		{name: "leader-move", alone: true, harm: func(ctx context.Context, r *Run) error {
			how := []rig.Departure{rig.Planned, rig.Killed, rig.Frozen}[r.Random.IntN(3)]
			return r.Lab.MoveLeader(ctx, placeOf(r.pickLeader(r.Primary())), rig.Move{How: how, Deluded: 2 * time.Second})
		}},
		{name: "switchover", alone: true, harm: func(ctx context.Context, r *Run) error {
			_, err := r.Handoff(ctx, "switchover")
			return err
		}},
		{name: "lapse-behind-cut-link", alone: true, harm: func(ctx context.Context, r *Run) error {
			return errors.Join(
				r.Lab.Kill(ctx, "coordinator:"+r.Primary()), r.outlastAfter(ctx),
				r.Lab.Pause(ctx, "etcd:all"), r.Lab.Partition(ctx, topology.East, topology.West), r.Linger(ctx, 12*time.Second, 16*time.Second),
				r.Lab.Resume(ctx, "etcd:all"), r.Linger(ctx, 15*time.Second, 20*time.Second))
		}},
	}
}

// outlastAfter waits for longer than failover.after.
func (r *Run) outlastAfter(ctx context.Context) error {
	return r.Linger(ctx, 8*time.Second, 12*time.Second)
}

// costlyLoss loses a primary that has long shipped nothing, while the coordinators renewed its leases.
func costlyLoss(ctx context.Context, r *Run) error {
	if err := r.Lab.Kill(ctx, "agent:"+r.Primary()); err != nil {
		return err
	}
	if _, err := r.awaitUnfired(ctx, "a high cost", func(s automaticStatus) bool { return s.PrimaryState == "alive" && s.CostMillis > 4000 }); err != nil {
		return err
	}
	if err := r.awaitRenewalBeyondSecured(ctx, 4*time.Second); err != nil {
		return err
	}
	return errors.Join(r.Lab.Kill(ctx, r.Primary()), r.awaitWithheld(ctx, "max_loss"))
}

// awaitRenewalBeyondSecured is for a primary that has stopped shipping. While it is alive, status counts the cost up to the present. But on a
// busy machine the last renewal may be seconds old, and the watermark may still rise, and a failover would then rightly begin.
func (r *Run) awaitRenewalBeyondSecured(ctx context.Context, by time.Duration) error {
	stopped := fleet.TimestampAt(time.Now())
	etcd, disconnect, err := r.openEtcd()
	if err != nil {
		return err
	}
	defer disconnect()
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		role, err := etcd.Role(ctx)
		if err != nil {
			return err
		}
		renewals, err := etcd.Renewals(ctx, role, false)
		if err == nil && renewals.Newest().Time().Sub(stopped) < by {
			err = errors.New("the coordinators do not renew the primary's leases")
		}
		return err
	})
}

func falseAlarms(ctx context.Context, r *Run) error {
	all := alarms()
	for round := 0; r.More(); round++ {
		first, second := all[r.Random.IntN(len(all))], all[r.Random.IntN(len(all))]
		if round < 2 {
			first = all[round]
		} else if round%3 == 2 { // only behind a cut link does all rest on etcd
			first = all[2]
		}
		drawn := []alarm{first, second}
		isLoss := (first.name == cutLink || second.name == cutLink) && (first.needsLink || second.needsLink)
		if first.alone || second.alone || first.name == second.name || isLoss {
			drawn = drawn[:1]
		}
		if err := r.raiseAlarms(ctx, drawn); err != nil {
			return err
		}
	}
	return nil
}

// raiseAlarms begins when the standby is ready, so that only the rules of the automatic failover hold it back.
func (r *Run) raiseAlarms(ctx context.Context, drawn []alarm) error {
	if err := r.awaitReadiness(ctx, true); err != nil {
		return err
	}
	for _, a := range drawn {
		r.Fault(a.name, "")
		if err := a.harm(ctx, r); err != nil {
			return fmt.Errorf("%s: %w", a.name, err)
		}
	}
	if !drawn[0].alone {
		if err := r.outlastAfter(ctx); err != nil {
			return err
		}
	}
	if err := r.Mend(ctx); err != nil {
		return err
	}
	if _, err := r.awaitUnfired(ctx, "that the primary is alive", func(s automaticStatus) bool { return s.PrimaryState == "alive" }); err != nil {
		return err
	}
	return r.Recover(ctx)
}
