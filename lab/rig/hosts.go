package rig

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// UpHost starts one machine's part of a topology. The hosts may start in any order. Once all have, Enrol makes them one
// deployment. The options for size and for the link are not used: those are the topology's and the network's.
func UpHost(ctx context.Context, o Options, t *topology.Topology, host string) (*Lab, error) {
	if !slices.ContainsFunc(t.Processes, func(p topology.Process) bool { return p.Host == host }) {
		return nil, problem.New(problem.BadConfig, "cannot find the host %q in the topology", host).
			WithHint("Spell it as the topology file does.")
	}
	l, err := create(o, t, host)
	if err != nil {
		return nil, err
	}
	return l.orDown(ctx, func() error {
		if err := l.supervise(o.Tethered); err != nil {
			return err
		}
		// A machine that replaces a lost one may find that its node has another leader by now.
		if err := inParallel(ctx, l.local(topology.Server), l.findLeader); err != nil {
			return err
		}
		if err := l.provision(ctx, o); err != nil || o.Mode != Replicated {
			return err
		}
		if err := l.startKeeper(ctx); err != nil {
			return err
		}
		return l.start(ctx, l.local(topology.Etcd, topology.Agent, topology.Coordinator))
	})
}

// Enrol waits for every host of a topology, fills the primary, and in the mode Replicated runs "tidemark init" and waits
// for the first sync point. It starts no process. The lab that it gives has the files through which load and
// measurements find the servers.
func Enrol(ctx context.Context, o Options, t *topology.Topology) (*Lab, error) {
	l, err := Attach(o, t)
	if err != nil {
		return nil, err
	}
	o.say("waiting for the servers")
	servers := t.Where(func(p topology.Process) bool { return p.Kind == topology.Server })
	err = inParallel(ctx, servers, func(ctx context.Context, server topology.Process) error {
		return until(ctx, server.Name+" is up on "+server.Host, func() error {
			return l.expect(ctx, server, "SELECT EXISTS (SELECT FROM pg_roles WHERE rolname = $1)", AppRole)
		})
	})
	if err == nil {
		err = l.enrol(ctx, o)
	}
	if err == nil && o.Mode == Replicated {
		err = l.awaitService(ctx, o)
	}
	return l, err
}

// Attach writes lab.json and tidemark.yaml for a machine that runs no part of the topology, such as a load generator.
func Attach(o Options, t *topology.Topology) (*Lab, error) {
	l, err := create(o, t, "")
	if err != nil {
		return nil, err
	}
	return l, l.describe(context.Background())
}
