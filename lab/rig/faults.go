package rig

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// TargetHelp explains the targets that faults take.
const TargetHelp = `A target is PLACE or KIND:PLACE.
  PLACE  a site (east, west, witness), a node (east-n0), a server with its agent (east-n0-a),
         a coordinator (west-c0), or all
  KIND   server, agent, coordinator or etcd keeps that kind of process;
         leader or replica keeps those servers with their agents
Kinds can be chained: leader:agent:west-n1 is the agent of that node's leader.`

// Select lists the processes that the targets name. See TargetHelp.
func (l *Lab) Select(targets ...string) ([]topology.Process, error) {
	for _, target := range targets {
		if len(l.Topology.Where(func(p topology.Process) bool { return l.matches(p, target) })) == 0 {
			return nil, problem.New(problem.BadConfig, "cannot find %q among the processes of this lab", target).WithHint("%s", TargetHelp)
		}
	}
	return l.Topology.Where(func(p topology.Process) bool {
		return slices.ContainsFunc(targets, func(target string) bool { return l.matches(p, target) })
	}), nil
}

func (l *Lab) matches(p topology.Process, target string) bool {
	return l.runs(p) && Names(target, p, l.leads)
}

// Names reports whether a target takes in a process. leads tells whether a server or an agent is its node's leader.
func Names(target string, p topology.Process, leads func(topology.Process) bool) bool {
	words := strings.Split(target, ":")
	kinds, place := words[:len(words)-1], words[len(words)-1]
	if !slices.Contains([]string{"all", p.Site, p.Place(), p.Name}, place) {
		return false
	}
	for _, kind := range kinds {
		if kind == "leader" || kind == "replica" {
			if p.Node == "" || leads(p) != (kind == "leader") {
				return false
			}
		} else if kind != string(p.Kind) {
			return false
		}
	}
	return true
}

// act applies a fault to the targets' processes. It keeps the keeper and leader moves away from their nodes meanwhile,
// and lab.json current afterwards.
func (l *Lab) act(ctx context.Context, targets []string, fault func([]topology.Process) error) error {
	processes, err := l.Select(targets...)
	if err != nil {
		return err
	}
	var places []string
	for _, p := range processes {
		if p.Kind == topology.Server {
			places = append(places, p.Place())
		}
	}
	err = l.holdingNodes(ctx, slices.Compact(places), func() error { return fault(processes) })
	return errors.Join(err, l.describe(ctx))
}

// holdingNodes takes the nodes' locks in the order given, which must be the topology's.
func (l *Lab) holdingNodes(ctx context.Context, places []string, work func() error) error {
	if len(places) == 0 {
		return work()
	}
	return l.locked(ctx, places[0], func() error { return l.holdingNodes(ctx, places[1:], work) })
}

func ids(processes []topology.Process) []string {
	var all []string
	for _, p := range processes {
		all = append(all, p.ID())
	}
	return all
}

// Kill ends the targets with SIGKILL, a server with all its backends. They stay down until Start or Restart.
func (l *Lab) Kill(ctx context.Context, targets ...string) error {
	return l.act(ctx, targets, func(processes []topology.Process) error { return l.table.Kill(ctx, ids(processes)...) })
}

// Pause freezes the targets, a server with all its backends.
func (l *Lab) Pause(ctx context.Context, targets ...string) error {
	return l.act(ctx, targets, func(processes []topology.Process) error {
		_, err := process.Pause(ctx, l.table.Identities(ids(processes)...)...)
		return err
	})
}

// Resume wakes the targets.
func (l *Lab) Resume(ctx context.Context, targets ...string) error {
	return l.act(ctx, targets, func(processes []topology.Process) error {
		process.Resume(l.table.Identities(ids(processes)...)...)
		return nil
	})
}

// Start starts those of the targets that are down. It returns once the servers among them take connections.
func (l *Lab) Start(ctx context.Context, targets ...string) error {
	return l.act(ctx, targets, func(processes []topology.Process) error {
		return l.start(ctx, slices.DeleteFunc(processes, func(p topology.Process) bool {
			pid, _ := l.look(p.ID())
			return pid != 0
		}))
	})
}

// Restart is Kill and then Start.
func (l *Lab) Restart(ctx context.Context, targets ...string) error {
	return l.act(ctx, targets, func(processes []topology.Process) error {
		if err := l.table.Kill(ctx, ids(processes)...); err != nil {
			return err
		}
		return l.start(ctx, processes)
	})
}

// Mend ends every partition, wakes what is paused and starts what is down.
func (l *Lab) Mend(ctx context.Context) error {
	if !l.table.Supervised() { // the machine itself went down
		if err := l.reboot(ctx); err != nil {
			return err
		}
	}
	if l.linked() {
		if err := l.Heal(ctx); err != nil {
			return err
		}
	}
	if err := l.Resume(ctx, "all"); err != nil {
		return err
	}
	return l.Start(ctx, "all")
}
