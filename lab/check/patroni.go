package check

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func patroniScenarios() []Scenario {
	oneNode := func(s *Setup) { s.Lab.Replicas, s.Layout.Nodes, s.Layout.Shards = 1, 1, 10 }
	primary, standby := (*Run).Primary, (*Run).Standby
	return []Scenario{{
		Name: "patroni", Summary: "real Patroni moves leaders on both sides, and switchovers follow, with no copy",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 4}, Setup: oneNode,
		Play: underPatroni(rig.EtcdV2, departure{primary, rig.Planned}, departure{standby, rig.Planned}, departure{}, departure{primary, rig.Killed},
			departure{standby, rig.Killed}, departure{primary, rig.Frozen}, departure{standby, rig.Frozen}, departure{}),
	}, {
		Name: "patroni-usurps", Summary: "a frozen Patroni wakes and may depose its successor, as 3.0.2 does with etcd3; its server takes no write",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 1}, Setup: oneNode,
		Play: underPatroni(rig.EtcdV3, departure{primary, rig.Frozen}, departure{standby, rig.Frozen}, departure{}, departure{primary, rig.Killed},
			departure{primary, rig.Frozen}, departure{standby, rig.Frozen}, departure{standby, rig.Planned}, departure{}),
	}}
}

// departure is a leader move, or a switchover of the regions if it is empty.
type departure struct {
	side func(*Run) string
	how  rig.Departure
}

func underPatroni(store rig.PatroniStore, story ...departure) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		var patroni *rig.Patroni
		if err := copying(nothing, func(ctx context.Context, r *Run) (err error) {
			ctx, cancel := context.WithTimeout(ctx, trial.Patience)
			defer cancel()
			if patroni, err = r.Lab.StartPatroni(ctx, store); err == nil {
				r.atEnd = append(r.atEnd, patroni.Close)
			}
			return err
		})(ctx, r); err != nil {
			return err
		}
		if err := r.expectDoctorToKnowPatroni(ctx); err != nil {
			return err
		}
		var steps []func(context.Context, *Run) error
		for _, d := range story {
			steps = append(steps, copying(nothing, func(ctx context.Context, r *Run) error {
				if d.side == nil {
					return switchover(ctx, r)
				}
				leader := r.pickLeader(d.side(r))
				r.Fault("patroni-"+string(d.how), leader.Name)
				return patroni.MoveLeader(ctx, placeOf(leader), d.how)
			}))
		}
		defer func() {
			r.Note("usurpations", int64(patroni.Usurpations))
			r.Note("reinits", int64(patroni.Reinits))
		}()
		return inTurn(steps...)(ctx, r)
	}
}

// expectDoctorToKnowPatroni takes the setting that a rewind needs from Patroni's role, and gives it back.
func (r *Run) expectDoctorToKnowPatroni(ctx context.Context) error {
	leader := r.Lab.Leaders(r.Primary())[0]
	for _, setting := range []string{"DEFAULT", "off"} {
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			if err := trial.Exec(ctx, leader.AdminConninfo, `SET tidemark.internal = on`, `ALTER ROLE failover SET tidemark.announce_fence TO `+setting); err != nil {
				return err
			}
			report, _ := r.Lab.Tidemark(ctx, "doctor").Output() // it fails if it finds anything
			if len(report) == 0 || strings.Contains(string(report), "announce_fence") != (setting != "off") {
				return fmt.Errorf("with tidemark.announce_fence set to %s, doctor says:\n%s", setting, report)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}
