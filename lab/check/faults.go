package check

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

func killScenarios() []Scenario {
	return []Scenario{{
		Name: "kills", Summary: "kill -9 of agents, coordinators and PostgreSQL servers on both sides, at random moments",
		Full: Extent{Faults: 100, Points: 200}, Short: Extent{Faults: 10},
		Play: Draw(killFaults()),
	}}
}

func killFaults() []Fault {
	return []Fault{
		kill("kill-agent", 3, func(r *Run) string { return r.Pick(topology.Agent, topology.Clusters()...) }),
		kill("kill-server", 3, func(r *Run) string { return r.Pick(topology.Server, topology.Clusters()...) }),
		// Which of them leads cannot be drawn from a seed, so one fault takes either and the other takes both.
		kill("kill-coordinator", 1, func(r *Run) string { return r.Pick(topology.Coordinator, r.Standby()) }),
		kill("kill-coordinators", 1, func(r *Run) string { return "coordinator:" + r.Standby() }),
	}
}

func kill(name string, weight int, target func(*Run) string) Fault {
	return Fault{Name: name, Weight: weight, Inject: func(ctx context.Context, r *Run) error {
		victim := target(r)
		// A kill counts only if it hits something.
		if err := r.Lab.Start(ctx, victim); err != nil {
			return err
		}
		r.Fault(name, victim)
		if err := r.Lab.Kill(ctx, victim); err != nil {
			return err
		}
		return r.Linger(ctx, 0, 1500*time.Millisecond)
	}}
}

func outageFaults() []Fault {
	pause := func(kind topology.Kind, sites ...string) Fault {
		name := "pause-" + string(kind)
		return Fault{Name: name, Weight: 2, Inject: func(ctx context.Context, r *Run) error {
			victim := r.Pick(kind, sites...)
			r.Fault(name, victim)
			if err := r.Lab.Pause(ctx, victim); err != nil {
				return err
			}
			// Both sides of every lease and timeout.
			if err := r.Linger(ctx, 200*time.Millisecond, 8*time.Second); err != nil {
				return err
			}
			return r.Lab.Resume(ctx, victim)
		}}
	}
	return []Fault{
		pause(topology.Agent, topology.Clusters()...),
		pause(topology.Server, topology.Clusters()...),
		pause(topology.Coordinator, topology.Clusters()...),
		pause(topology.Etcd, topology.Sites()...),
		kill("kill-etcd", 2, func(r *Run) string { return r.Pick(topology.Etcd, topology.Sites()...) }),
		kill("kill-region", 1, func(r *Run) string { return topology.Clusters()[r.Random.IntN(2)] }),
	}
}

func linkFaults() []Fault {
	cut := func(name string, partition func(*rig.Lab, context.Context, string, ...string) error) Fault {
		return Fault{Name: name, Weight: 2, Inject: func(ctx context.Context, r *Run) error {
			node := r.pickLeader(topology.East).Node
			sides := [][]string{
				{topology.East}, {topology.West}, {topology.Witness}, {topology.East, topology.West}, {topology.West, topology.East},
				{topology.East + "-" + node}, {topology.West + "-" + node},
			}[r.Random.IntN(7)]
			r.Fault(name, fmt.Sprint(sides))
			if err := partition(r.Lab, ctx, sides[0], sides[1:]...); err != nil {
				return err
			}
			return r.Linger(ctx, 200*time.Millisecond, 8*time.Second)
		}}
	}
	slow := Fault{Name: "slow-link", Weight: 1, Inject: func(ctx context.Context, r *Run) error {
		rtt, bandwidth := time.Duration(100+r.Random.IntN(500))*time.Millisecond, 50_000+r.Random.Int64N(500_000)
		r.Fault("slow-link", fmt.Sprintf("%v and %d bytes a second", rtt, bandwidth))
		if err := r.Lab.SetLink(ctx, rtt, bandwidth); err != nil {
			return err
		}
		if err := r.Linger(ctx, time.Second, 5*time.Second); err != nil {
			return err
		}
		return r.Lab.SetLink(ctx, r.setup.Lab.RTT, r.setup.Lab.Bandwidth)
	}}
	return []Fault{cut("partition", (*rig.Lab).Partition), cut("partition-one-way", (*rig.Lab).PartitionOneWay), slow}
}

// Pick draws a process of this kind at one of the sites, and names it as a target for the lab's faults.
func (r *Run) Pick(kind topology.Kind, sites ...string) string {
	candidates := r.Lab.Topology.Where(func(p topology.Process) bool {
		return p.Kind == kind && slices.Contains(sites, p.Site) && r.Lab.InService(p)
	})
	return candidates[r.Random.IntN(len(candidates))].ID()
}

// noteCrashes remembers processes that ended by themselves, before a restart hides that.
func (r *Run) noteCrashes() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.Lab.Processes() {
		if p.State == rig.Crashed && r.crashes[p.ID] == "" {
			r.crashes[p.ID] = r.Lab.LogTail(p.ID, 600)
		}
	}
}
