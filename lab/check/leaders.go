package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func withReplicas(s *Setup) { s.Lab.Replicas, s.Layout.Shards = 1, 20 }

func leaderScenarios() []Scenario {
	return []Scenario{{
		Name: "leader-moves", Summary: "leaders move on both sides (planned, killed, paused and waking) and switchovers follow, with no copy",
		Full: Extent{Faults: 21}, Short: Extent{Faults: 7}, Setup: withReplicas,
		Play: inTurn(
			moveOn((*Run).Primary, rig.Planned), moveOn((*Run).Standby, rig.Killed), moveOn((*Run).Primary, rig.Frozen),
			moveOn((*Run).Standby, rig.Planned), moveOn((*Run).Primary, rig.Killed), moveOn((*Run).Standby, rig.Frozen),
			copying(nothing, switchover)),
	}, {
		Name: "bare-slot-copy", Summary: "a leader moves to a replica whose slot lacks its saved snapshot: a copy at worst, and never a skipped commit",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 2}, Setup: withReplicas,
		Play: inTurn(bareSlotCopy(true), bareSlotCopy(false)),
	}, {
		Name: "slot-without-wal", Summary: "a leader moves to a replica whose slot lacks its WAL: no copy if its agent ran, and else one that status explains",
		Full: Extent{Faults: 12}, Short: Extent{Faults: 4},
		Setup: func(s *Setup) {
			s.Lab.Replicas, s.Layout.Shards, s.Layout.Accounts, s.Load.Rate = 1, 6, 50_000, 100
		},
		Play: inTurn(fetchedWAL, lostWALOnPrimary, lostWALOnStandby, copying(nothing, switchover)),
	}}
}

func leaderFaults() []Fault {
	return []Fault{{Name: "move-leader", Weight: 5, Alone: true, Inject: func(ctx context.Context, r *Run) error {
		side := []func(*Run) string{(*Run).Primary, (*Run).Standby}[r.Random.IntN(2)]
		how := []rig.Departure{rig.Planned, rig.Killed, rig.Frozen}[r.Random.IntN(3)]
		if r.setup.Lab.Replicas == 0 {
			return nil
		}
		return r.moveLeader(ctx, r.pickLeader(side(r)), how)
	}}}
}

// inTurn gives a scenario that does these things one after another, and lets the lab recover in between.
func inTurn(steps ...func(context.Context, *Run) error) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		for turn := 0; r.More(); turn++ {
			recovered := len(r.recoveries)
			err := r.Linger(ctx, 500*time.Millisecond, 1500*time.Millisecond)
			if err == nil {
				err = steps[turn%len(steps)](ctx, r)
			}
			if err == nil && len(r.recoveries) == recovered { // a second one would flatter the figure
				err = r.Recover(ctx)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

func (r *Run) pickLeader(cluster string) rig.Server {
	leaders := r.Lab.Leaders(cluster)
	return leaders[r.Random.IntN(len(leaders))]
}

func placeOf(s rig.Server) string { return s.Cluster + "-" + s.Node }

func (r *Run) moveLeader(ctx context.Context, leader rig.Server, how rig.Departure) error {
	r.Fault("move-leader-"+string(how), leader.Name)
	away := time.Duration(r.Random.IntN(2000)) * time.Millisecond
	return r.Lab.MoveLeader(ctx, placeOf(leader), rig.Move{How: how, Away: away, Deluded: 2 * time.Second})
}

func moveOn(side func(*Run) string, how rig.Departure) func(context.Context, *Run) error {
	return copying(nothing, func(ctx context.Context, r *Run) error { return r.moveLeader(ctx, r.pickLeader(side(r)), how) })
}

// copies tells, for each node of both clusters, which copy it has had last.
func (r *Run) copies(ctx context.Context) (map[string]string, error) {
	copies := map[string]string{}
	for _, cluster := range topology.Clusters() {
		for _, s := range r.Lab.Leaders(cluster) {
			if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) (err error) {
				copies[placeOf(s)], err = trial.Ask[string](ctx, s.AdminConninfo,
					`SELECT concat(string_agg(handle, ',' ORDER BY number), ' ', (SELECT ready_at FROM tidemark.copy)) FROM tidemark.copy_snapshots`)
				return err
			}); err != nil {
				return nil, err
			}
		}
	}
	return copies, nil
}

// nothing is the node that may be copied when none may.
const nothing = ""

// copying does harm, lets the lab recover, and fails if any node but the one at this place was copied again.
func copying(place string, harm func(context.Context, *Run) error) func(context.Context, *Run) error {
	return copyingAlso(place, nil, harm)
}

// copyingAlso also allows a copy at each place that the harm adds to others.
func copyingAlso(place string, others map[string]bool, harm func(context.Context, *Run) error) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		before, err := r.copies(ctx)
		if err != nil {
			return err
		}
		if place != nothing {
			// A copy takes the node's earlier points with it.
			defer r.HoldReads()()
			defer r.sampler.oldest.CompareAndSwap(math.MaxInt64, r.sampler.oldest.Swap(math.MaxInt64))
		}
		if err := harm(ctx, r); err != nil {
			return err
		}
		if err := r.Recover(ctx); err != nil {
			return err
		}
		after, err := r.copies(ctx)
		if err != nil {
			return err
		}
		for _, node := range slices.Sorted(maps.Keys(after)) {
			if after[node] == before[node] {
				continue
			} else if node != place && !others[node] {
				return fmt.Errorf("%s was copied again", node)
			}
			r.Logf("%s was copied again", node)
			if err := r.readFirstPointOfCopy(ctx, node); err != nil {
				return err
			}
		}
		return nil
	}
}

const firstPointOfCopy = `SELECT coalesce(min(number), 0) FROM tidemark.sync_points, tidemark.copy WHERE u >= ready_at`

// readFirstPointOfCopy also keeps the frame from reading earlier points, which that node no longer has.
func (r *Run) readFirstPointOfCopy(ctx context.Context, place string) error {
	leaders := r.Lab.Leaders(r.Standby())
	node := leaders[slices.IndexFunc(leaders, func(s rig.Server) bool { return placeOf(s) == place })]
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		first, err := trial.Ask[int64](ctx, node.AdminConninfo, firstPointOfCopy)
		for _, point := range r.Points.Sightings() {
			if point.Number == first {
				r.sampler.oldest.Store(first)
				return r.Capture(ctx, point)
			}
		}
		return errors.Join(err, fmt.Errorf("%s has no sync point of its new copy", place))
	})
}

// bareSlotCopy leaves a replica with only the slot's state file, as Patroni does, and promotes it. The twin is cut off, so
// that the slot stays where it is. If the replica's agent runs it fetches the snapshot, and then no copy is allowed.
func bareSlotCopy(agentRuns bool) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		leader := r.pickLeader(r.Primary())
		servers := r.Lab.Servers()
		replica := servers[slices.IndexFunc(servers, func(s rig.Server) bool { return placeOf(s) == placeOf(leader) && !s.Leader })]
		twin, mayCopy := r.Standby()+"-"+leader.Node, nothing
		if !agentRuns {
			mayCopy = twin
		}
		return copying(mayCopy, func(ctx context.Context, r *Run) error {
			r.Fault("bare-slot-copy", fmt.Sprintf("%s, agent runs: %t", replica.Name, agentRuns))
			// A transaction that stays open puts off the consistent point, as any long report would.
			held, err := r.holdTransaction(ctx, leader)
			if err != nil {
				return err
			}
			defer held()
			if err := errors.Join(r.Lab.Partition(ctx, twin), r.Lab.Kill(ctx, "agent:"+replica.Name), trial.Sleep(ctx, 2*time.Second)); err != nil {
				return err
			}
			saved := filepath.Join(replica.DataDir, "pg_logical", "snapshots", "*.snap")
			files, _ := filepath.Glob(saved)
			for _, file := range files {
				_ = os.Remove(file) // or a checkpoint has
			}
			if agentRuns {
				if err := r.Lab.Start(ctx, "agent:"+replica.Name); err != nil {
					return err
				}
				if err := trial.Until(ctx, trial.Patience, func(context.Context) error {
					if files, _ := filepath.Glob(saved); len(files) == 0 {
						return fmt.Errorf("the agent of %s has not fetched the slot's snapshot", replica.Name)
					}
					return nil
				}); err != nil {
					return err
				}
			}
			return r.Lab.MoveLeader(ctx, placeOf(leader), rig.Move{How: rig.Killed})
		})(ctx, r)
	}
}

// holdTransaction leaves a transaction open, and the slot restarting from a moment at which another was. It takes two,
// because a slot cannot move past the start of a transaction that is open.
func (r *Run) holdTransaction(ctx context.Context, leader rig.Server) (release func(), err error) {
	var conns [2]*pgx.Conn
	for i := range conns {
		if conns[i], err = pgx.Connect(ctx, leader.AdminConninfo); err == nil {
			_, err = conns[i].Exec(ctx, `BEGIN; SELECT pg_logical_emit_message(true, 'lab', '')`)
		}
		if err = errors.Join(err, trial.Sleep(ctx, 2*time.Second)); err != nil {
			return nil, err
		}
	}
	conns[0].Close(ctx)
	return func() { conns[1].Close(ctx) }, trial.Sleep(ctx, 2*time.Second)
}
