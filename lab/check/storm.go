package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func stormScenarios() []Scenario {
	return []Scenario{{
		Name: "storm", Summary: "ten times the load, while a shard splits or moves and a leader is killed, all at once",
		Full: Extent{Faults: 12}, Short: Extent{Faults: 3},
		Setup: func(s *Setup) {
			s.Lab.Replicas, s.Layout.Shards, s.Load.Workers = 1, 20, 48
			if s.Extent.Faults <= 3 {
				s.Load.Rate = 200
			}
		},
		Play: inTurn(storm(drawSplit, (*Run).Primary), storm(drawMove, (*Run).Standby), storm(drawMove, (*Run).Primary), storm(drawSplit, (*Run).Standby)),
	}, {
		Name: "copy-progress", Summary: "a slot is lost, and status names the node that is copied again and shows how far it has come",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1},
		Setup: func(s *Setup) {
			s.Layout = payments.Layout{Nodes: 2, Shards: 6, Accounts: 50_000, Seed: s.Layout.Seed}
			s.Load.Rate = 100
		},
		Play: inTurn(watchCopy),
	}}
}

// storm keeps up the burst from before the reshard and the leader move until sync points have covered both. The frame
// judges the agents' memory.
func storm(draw reshard, side func(*Run) string) func(context.Context, *Run) error {
	return copying(nothing, func(ctx context.Context, r *Run) error {
		rate, leader := r.Load.Rate(), r.pickLeader(side(r))
		after := time.Duration(r.Random.IntN(600)) * time.Millisecond
		r.Fault("burst", fmt.Sprint(10*rate, " transfers a second"))
		r.Load.SetRate(10 * rate)
		defer r.Load.SetRate(rate)
		if err := r.measureRate(func() error { return trial.Sleep(ctx, 2*time.Second) }); err != nil {
			return err
		}
		run, err := draw(ctx, r)
		if err != nil {
			return err
		}
		from := r.Points.Newest().Number
		if err := r.amid(ctx, run, func() error {
			return errors.Join(trial.Sleep(ctx, after), r.moveLeader(ctx, leader, rig.Killed))
		}); err != nil {
			return err
		}
		r.Load.SetRate(rate)
		return r.readPointsSince(ctx, from)
	})
}

// watchCopy slows the link until status has shown the copy at two different points of its rows, and for that node alone.
func watchCopy(ctx context.Context, r *Run) error {
	victim := r.pickLeader(r.Primary())
	return copying(r.Standby()+"-"+victim.Node, func(ctx context.Context, r *Run) error {
		r.Fault("drop-slot", victim.Name)
		if err := errors.Join(r.Lab.SetLink(ctx, r.setup.Lab.RTT, 200_000), r.Lab.DropSlot(ctx, victim.Name)); err != nil {
			return err
		}
		var last copyStatus
		for range 2 {
			seen, err := r.awaitStatus(ctx, "more of the copy of "+victim.Node, func(s fleetStatus) bool {
				for _, node := range s.Nodes {
					if c := node.Copy; node.Name == victim.Node && c != nil && c.Stage == "rows" && c.Done > last.Done && c.Rows > last.Rows && c.Done <= c.Total {
						return slices.ContainsFunc(s.HoldingBack, func(h holdup) bool { return h.Node == victim.Node && h.Code == "copying" })
					}
				}
				return false
			})
			if err != nil {
				return err
			}
			for _, node := range seen.Nodes {
				if node.Name == victim.Node {
					last = *node.Copy
				} else if node.Copy != nil {
					return fmt.Errorf("status shows a copy of %s too", node.Name)
				}
			}
			r.Logf("status says: %+v, %+v", seen.HoldingBack, last)
		}
		return r.Lab.SetLink(ctx, r.setup.Lab.RTT, r.setup.Lab.Bandwidth)
	})(ctx, r)
}
