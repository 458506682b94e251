package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// overlapScenarios hand the role across while something else is still going on.
func overlapScenarios() []Scenario {
	return []Scenario{{
		Name: "held-commit", Summary: "commits wait for frozen replicas while their primary is replaced; none may be acknowledged when those wake",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1},
		Setup: func(s *Setup) { s.Lab.Replicas, s.Layout.Shards, s.Audit, s.MustTry = 1, 20, true, "stalled_commits" },
		Play:  repeat(heldCommit),
	}, {
		Name: "fast-home", Summary: "a home decides timestamps ahead of another node's clock; what that node commits next must lie above them",
		Full: Extent{Faults: 40}, Short: Extent{Faults: 10},
		Setup: func(s *Setup) {
			s.Layout.Shards, s.Load.Rate = 20, 100
			s.Lab.Settings = append(s.Lab.Settings, "tidemark.max_clock_skew = 10s")
		},
		Play: fastHome,
	}, {
		Name: "overlaps", Summary: "handoffs from a primary that runs on, from a lab that has not recovered, and after clock steps, with every server probed",
		Full: Extent{Faults: 20}, Short: Extent{Faults: 5},
		Setup: func(s *Setup) { s.Layout.Shards, s.Audit = 20, true },
		Play: func(ctx context.Context, r *Run) error {
			for r.More() {
				for _, inject := range []func(context.Context, *Run) error{heldApply, clockStep, unhealedSwitchover, livePrimary, unhealedFailover} {
					if err := errors.Join(r.Linger(ctx, time.Second, 2*time.Second), inject(ctx, r)); err != nil {
						return err
					}
				}
			}
			return nil
		},
	}}
}

func overlapFaults() []Fault {
	return []Fault{
		{Name: "held-commit", Weight: 1, Alone: true, Inject: heldCommit},
		{Name: "held-apply", Weight: 1, Alone: true, Inject: heldApply},
		{Name: "live-primary", Weight: 1, Alone: true, Inject: livePrimary},
		{Name: "unhealed-failover", Weight: 1, Inject: unhealedFailover},
		{Name: "unhealed-switchover", Weight: 2, Inject: unhealedSwitchover},
		{Name: "clock-step", Weight: 2, Inject: clockStep},
	}
}

// heldCommit lets commits pass the fence, and become safe only after the other side has opened.
func heldCommit(ctx context.Context, r *Run) error {
	if r.setup.Lab.Replicas == 0 {
		return nil
	}
	old := r.Primary()
	replicas := "replica:server:" + old
	loyal, err := r.StartLoad(ctx, payments.Load{Workers: 16, Patience: trial.Patience, Cluster: old})
	if err != nil {
		return err
	}
	r.Fault("held-commit", old)
	// The clock's ceiling needs the replica too, so only a commit within a second of the freeze passes the fence. On a
	// busy machine, opening connections takes that long, and so does freezing whole servers.
	if err := warmUp(ctx, loyal); err != nil {
		return err
	}
	if err := r.freezeReceivers(ctx, old); err != nil {
		return err
	}
	stall := oracle.Stall{Cluster: old, From: trial.Now()}
	loyal.SetRate(300)
	if err := errors.Join(r.Lab.Pause(ctx, replicas), r.Linger(ctx, 500*time.Millisecond, time.Second), r.Lab.Partition(ctx, old)); err != nil {
		return err
	}
	failover, err := r.Handoff(ctx, "failover")
	if err != nil {
		return err
	}
	stall.Until = trial.Now()
	r.AddStall(stall)
	if err := errors.Join(r.Lab.Resume(ctx, replicas), r.Linger(ctx, 2*time.Second, 3*time.Second), loyal.Abort()); err != nil {
		return err
	}
	return r.Rejoin(ctx, failover)
}

// warmUp has a generator open its connections and prepare its statements, and leaves it idle.
func warmUp(ctx context.Context, load *trial.Load) error {
	enough := load.Counts().Acknowledged + 100
	load.SetRate(300)
	return trial.Until(ctx, trial.Patience, func(context.Context) error {
		counts := load.Counts()
		if counts.Acknowledged >= enough {
			load.SetRate(0)
		}
		if counts.Acknowledged < enough || counts.Acknowledged+counts.Refused+counts.Unknown < counts.Offered {
			return fmt.Errorf("the generator has not warmed up: %+v", counts)
		}
		return nil
	})
}

// freezeReceivers stops the process by which each replica of a cluster takes in the log, and returns as soon as all have stopped.
func (r *Run) freezeReceivers(ctx context.Context, cluster string) error {
	var receivers []process.Identity
	for _, server := range r.Lab.Servers() {
		if server.Cluster != cluster || server.Leader || server.Pid == 0 {
			continue
		}
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			pid, err := trial.Ask[int](ctx, server.AdminConninfo, `SELECT pid FROM pg_stat_wal_receiver WHERE status = 'streaming'`)
			if err != nil {
				return fmt.Errorf("%s is not streaming: %w", server.Name, err)
			}
			receiver, err := process.Identify(pid)
			if err == nil {
				receivers = append(receivers, receiver)
			}
			return err
		}); err != nil {
			return err
		}
	}
	for _, receiver := range receivers {
		receiver.Signal(syscall.SIGSTOP)
	}
	return trial.Until(ctx, trial.Patience, func(context.Context) error {
		if slices.ContainsFunc(receivers, func(receiver process.Identity) bool { return receiver.State() != process.Paused }) {
			return errors.New("a replica's WAL receiver has not stopped")
		}
		return nil
	})
}

// fastHome keeps the sum of its leads within tidemark.max_clock_skew.
func fastHome(ctx context.Context, r *Run) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		for leaders := r.Lab.Leaders(r.Primary()); r.More(); {
			// On a slow machine an agent may take the first transfer for abandoned. That round does not count.
			if err := r.ProbeAfterFastHome(ctx, leaders[0], leaders[1], 150*time.Millisecond); err != nil {
				return err
			}
			r.Fault("fast-home", leaders[1].Name)
			if err := r.Linger(ctx, 200*time.Millisecond, 400*time.Millisecond); err != nil {
				return err
			}
		}
		return nil
	})
}

// heldApply stops one standby node from applying, while it can still say how far it has come. Nodes that are well finish
// a batch closer together than the news of a sync point travels, so one that was published early would not show.
func heldApply(ctx context.Context, r *Run) error {
	server := r.pickLeader(r.Standby())
	r.Fault("held-apply", server.Name)
	return holdApply(ctx, server, 1500*time.Millisecond)
}

func holdApply(ctx context.Context, server rig.Server, d time.Duration) error {
	return trial.Exec(ctx, server.AdminConninfo, "SET tidemark.internal = on", "BEGIN", "LOCK tidemark.history IN SHARE MODE",
		fmt.Sprintf("SELECT pg_sleep(%g)", d.Seconds()))
}

// livePrimary replaces a primary that is well. If it is cut off, only its lease stops it.
func livePrimary(ctx context.Context, r *Run) error {
	fellShort := r.noted()[usedConsent]
	if r.Random.IntN(3) == 0 {
		r.Fault("live-primary", r.Primary())
	} else {
		r.Fault("live-primary", r.Primary()+", cut off")
		if err := r.Lab.Partition(ctx, r.Primary()); err != nil {
			return err
		}
	}
	failover, err := r.Handoff(ctx, "failover", "--accept-loss")
	if err != nil {
		return err
	}
	if r.noted()[usedConsent] > fellShort {
		return errors.New("the standby was well, and yet the failover stopped short of the secured watermark")
	}
	if err := r.Linger(ctx, time.Second, 2*time.Second); err != nil {
		return err
	}
	return r.Rejoin(ctx, failover)
}

// unhealedFailover loses the primary's region while the lab is still recovering from whatever came before.
func unhealedFailover(ctx context.Context, r *Run) error {
	if err := r.Mend(ctx); err != nil {
		return err
	}
	r.Fault("unhealed-failover", "from "+r.Primary())
	if err := r.Lab.Kill(ctx, r.Primary()); err != nil {
		return err
	}
	// If the standby does not follow yet, the only way is back to it, which rightly needs consent. No other failover is given that.
	var flags []string
	if r.Points.Newest().Number <= r.Reign().Point {
		var plan struct{ Course string }
		err := r.planFailover(ctx, &plan)
		if err == nil && plan.Course == "back" {
			flags = []string{"--accept-loss"}
		}
	}
	failover, err := r.Handoff(ctx, "failover", flags...)
	if err != nil {
		return err
	}
	return r.Rejoin(ctx, failover)
}

func unhealedSwitchover(ctx context.Context, r *Run) error {
	if err := r.Mend(ctx); err != nil {
		return err
	}
	r.Fault("unhealed-switchover", "to "+r.Standby())
	_, err := r.Handoff(ctx, "switchover")
	return err
}

// clockStep leaves one server's wall clock wrong.
func clockStep(ctx context.Context, r *Run) error {
	victim, offset := r.Pick(topology.Server, topology.Clusters()...), time.Duration(r.Random.IntN(5000)-4000)*time.Millisecond
	r.Fault("clock-step", fmt.Sprint(victim, " to ", offset))
	if err := errors.Join(r.Lab.Start(ctx, victim), r.Lab.SetClock(ctx, offset, victim)); err != nil {
		return err
	}
	return r.Linger(ctx, 0, time.Second)
}
