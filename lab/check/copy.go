package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// killsPerCopy is how often one copy is interrupted, if it lasts that long.
const killsPerCopy = 3

func copyScenarios() []Scenario {
	return []Scenario{{
		Name: "copy", Summary: "a standby node is copied again under load, with kills and leader moves in the middle of the copy",
		Full: Extent{Faults: 40}, Short: Extent{Faults: 5},
		Setup: func(s *Setup) {
			// Tables of several pieces, and a link that makes them take seconds.
			s.Layout = payments.Layout{Nodes: 2, Shards: 6, Accounts: 50_000, Seed: s.Layout.Seed}
			s.Lab.Replicas, s.Lab.Bandwidth = 1, 4<<20
		},
		Play: func(ctx context.Context, r *Run) error {
			for r.More() {
				if err := copyAgain(ctx, r, r.Random.IntN(r.Layout.Nodes)); err != nil {
					return err
				}
			}
			return nil
		},
	}}
}

func copyAgain(ctx context.Context, r *Run, node int) error {
	if err := r.Linger(ctx, time.Second, 3*time.Second); err != nil {
		return err
	}
	standby := func() rig.Server { return r.Lab.Leaders(r.Standby())[node] }
	primary := func() rig.Server { return r.Lab.Leaders(r.Primary())[node] }
	ask := func(ctx context.Context, sql string) (int64, error) {
		return trial.Ask[int64](ctx, standby().AdminConninfo, sql)
	}
	const firstPoint = `SELECT coalesce(min(number), 0) FROM tidemark.sync_points, tidemark.copy WHERE u >= ready_at`
	old := r.Points.Newest().Number
	var err error
	release := r.HoldReads()
	defer release()
	if r.Random.IntN(2) == 0 {
		r.Fault("recopy", standby().Name)
		_, err = r.Lab.Output(ctx, "recopy", "--node", standby().Node, "--yes", "--accept-unarchived")
	} else {
		r.Fault("drop-slot", primary().Name)
		err = r.Lab.DropSlot(ctx, "server:"+primary().Name)
	}
	if err != nil {
		return err
	}

	for range killsPerCopy {
		// Drawn first, so that a seed gives the same faults however far the copy has come.
		side, harm := []func() rig.Server{standby, primary}[r.Random.IntN(2)], []string{"agent", "server", "leader"}[r.Random.IntN(3)]
		var copying bool
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			stored, err := ask(ctx, `SELECT count(sum) FROM tidemark.copy_pieces, tidemark.copy WHERE stage = 'rows'`)
			if copying = stored > 0; err != nil || copying {
				return err
			}
			if first, err := ask(ctx, firstPoint); err != nil || first > old {
				return err
			}
			return errors.New("the copy has stored no rows")
		}); err != nil {
			return err
		}
		if !copying {
			continue
		}
		victim := side()
		if harm == "leader" {
			r.Fault("move-leader-in-copy", victim.Name)
			err = r.Lab.MoveLeader(ctx, victim.Cluster+"-"+victim.Node, rig.Move{How: rig.Killed})
		} else {
			r.Fault("kill-"+harm+"-in-copy", victim.Name)
			err = r.Lab.Restart(ctx, harm+":"+victim.Name)
		}
		if err == nil {
			err = trial.Sleep(ctx, time.Second)
		}
		if err != nil {
			return err
		}
	}
	if err := r.Recover(ctx); err != nil {
		return err
	}

	// The node's first sync point is the one in which the stream has only just made a cut of the copy.
	var first int64
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) (err error) {
		if first, err = ask(ctx, firstPoint); err != nil {
			return err
		}
		for _, point := range r.Points.Sightings() {
			if point.Number == first && first > old {
				return r.Capture(ctx, point)
			}
		}
		return fmt.Errorf("%s has no sync point of a new copy", standby().Name)
	}); err != nil {
		return err
	}
	r.sampler.oldest.Store(first)
	return nil
}
