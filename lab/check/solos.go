package check

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func soloScenarios() []Scenario {
	return []Scenario{{
		Name: "solo-standby", Summary: "sync points go on while a standby's replica or leader is away, and a stale replica is promoted before a failover",
		Full: Extent{Faults: 24}, Short: Extent{Faults: 6}, Setup: withReplicas,
		Play: inTurn(soloSuccessor(rig.Frozen), absentReplica, staleReplicaAmidFailover,
			staleReplica(rig.Killed), failoverInStep, soloSuccessor(rig.Killed), staleReplica(rig.Frozen)),
	}}
}

func soloFaults() []Fault {
	return []Fault{{Name: "solo-standby", Weight: 3, Alone: true, Inject: func(ctx context.Context, r *Run) error {
		how := []rig.Departure{rig.Killed, rig.Frozen}[r.Random.IntN(2)]
		fault := []func(context.Context, *Run) error{absentReplica, soloSuccessor(how), staleReplica(how)}[r.Random.IntN(3)]
		if r.setup.Lab.Replicas == 0 {
			return nil
		}
		return fault(ctx, r)
	}}}
}

// absentReplica freezes the replicas of a standby node, so that no connection to them is reset.
func absentReplica(ctx context.Context, r *Run) error {
	machines := "replica:" + placeOf(r.pickLeader(r.Standby()))
	r.Fault("absent-replica", machines)
	return errors.Join(r.Lab.Pause(ctx, machines), r.keepPublishing(ctx, 2*time.Second), r.Lab.Resume(ctx, machines))
}

// soloSuccessor requires sync points of a promoted replica while its old leader is still away.
func soloSuccessor(how rig.Departure) func(context.Context, *Run) error {
	return copying(nothing, func(ctx context.Context, r *Run) error {
		leader := r.pickLeader(r.Standby())
		r.Fault("solo-successor-"+string(how), leader.Name)
		return r.Lab.MoveLeader(ctx, placeOf(leader), rig.Move{How: how, Deluded: time.Second, Meanwhile: r.publishesBriefly})
	})
}

func (r *Run) publishesBriefly(ctx context.Context) error { return r.keepPublishing(ctx, time.Second) }

// staleReplica promotes a replica that has missed some seconds of sync points. It must come to hold those too.
func staleReplica(how rig.Departure) func(context.Context, *Run) error {
	return copying(nothing, func(ctx context.Context, r *Run) error {
		leader := r.pickLeader(r.Standby())
		r.Fault("kill", "replica:"+placeOf(leader))
		if err := errors.Join(r.Lab.Kill(ctx, "replica:"+placeOf(leader)), r.publishesBriefly(ctx)); err != nil {
			return err
		}
		missed := r.Points.Newest()
		if err := r.publishesBriefly(ctx); err != nil {
			return err
		}
		return r.promoteStale(ctx, leader, how, missed)
	})
}

func (r *Run) promoteStale(ctx context.Context, leader rig.Server, how rig.Departure, missed oracle.Sighting) error {
	// For a while the node's leader lacks published sync points, which would otherwise count as their being early.
	defer r.sampler.oldest.CompareAndSwap(math.MaxInt64, r.sampler.oldest.Swap(math.MaxInt64))
	r.Fault("stale-replica-"+string(how), leader.Name)
	if err := r.Lab.MoveLeader(ctx, placeOf(leader), rig.Move{How: how, Stale: true, Deluded: time.Second, Meanwhile: r.publishesBriefly}); err != nil {
		return err
	}
	return r.Capture(ctx, missed)
}

// staleReplicaAmidFailover loses the primary's region together with a leader that has been solo. The failover must need no consent.
func staleReplicaAmidFailover(ctx context.Context, r *Run) error {
	leader := r.pickLeader(r.Standby())
	r.Fault("kill", "replica:"+placeOf(leader))
	if err := errors.Join(r.Lab.Kill(ctx, "replica:"+placeOf(leader)), r.keepPublishing(ctx, 3*time.Second)); err != nil {
		return err
	}
	defer r.HoldReads()()
	r.Fault("region-loss", r.Primary())
	r.Fault("stale-replica-kill", leader.Name)
	if err := errors.Join(r.Lab.Kill(ctx, r.Primary()), r.Lab.MoveLeader(ctx, placeOf(leader), rig.Move{How: rig.Killed, Stale: true})); err != nil {
		return err
	}
	failover, err := r.Handoff(ctx, "failover")
	if err != nil {
		return err
	}
	return r.Rejoin(ctx, failover)
}

func aimStaleReplica(_ context.Context, p *pairRound) (strike, error) {
	cluster := p.Standby()
	node := placeOf(p.pickLeader(cluster))
	p.standbyForgets = true
	return strike{node, func(ctx context.Context) error {
		if err := errors.Join(p.wake(ctx, "server:"+node), p.Lab.Kill(ctx, "replica:"+node), p.Linger(ctx, time.Second, 3*time.Second)); err != nil {
			return err
		}
		return p.Lab.MoveLeader(ctx, node, rig.Move{How: rig.Killed, Stale: true, Away: time.Second})
	}}, nil
}
