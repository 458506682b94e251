package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/claim"
	"github.com/tidemark-db/tidemark/lab/process"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// TrustingFence is a hook "fence" that stops nothing. Tests bring down what they mean to, or check what holds even if it runs on.
const TrustingFence = "true"

// Options describe a lab.
type Options struct {
	Dir string
	// BinDir holds tidemark, tidemark-lab, wallclock.so and extension/. The default is the folder of the running program.
	BinDir string
	// EastDir, if set, holds the data of east's servers, so that they can have a disk to themselves. The caller removes it.
	EastDir string
	Mode    Mode

	Nodes    int
	Shards   int
	Replicas int
	// ReplicasOf overrides Replicas for the nodes with these numbers.
	ReplicasOf map[int]int
	// Reserve is how many further nodes AddNode can add.
	Reserve int

	// RTT is the round trip between east and west. The witness site is half of it from each.
	RTT time.Duration
	// Bandwidth caps each direction between east and west, in bytes a second. Zero is no cap.
	Bandwidth int64
	// LocalRTT is the round trip inside each region: to a replica, an agent, a coordinator and etcd.
	LocalRTT time.Duration
	// Flush is added to each fsync and fdatasync of the lab's processes.
	Flush time.Duration

	// Populate, if set, makes schemas and data on east's leaders before Tidemark first sees them.
	Populate func(context.Context, *Lab) error
	// Settings are further lines for every postgresql.conf.
	Settings []string
	// Hooks go into each configuration file.
	Hooks config.Hooks
	// AutomaticFailover turns that on in each configuration file, with its usual limits.
	AutomaticFailover bool
	// Tune, if set, adjusts each configuration file before it is written.
	Tune func(*config.Config)
	// NoPageChecksums makes the servers without them, and waives them. A byte that a test changes on disk is then read as data.
	NoPageChecksums bool
	// FakeClocks starts every server so that SetClock needs no restart.
	FakeClocks bool
	// OnlyEnrolled stops after "tidemark init". Mend starts the agents and the coordinators.
	OnlyEnrolled bool

	// Tethered ends the lab when the calling process ends, however that happens.
	Tethered bool
	// Progress, if set, is told each step as it begins.
	Progress func(step string)

	onlyEast bool
}

// Enrolling is the step at which Tidemark first sees the servers, and the first copy begins.
const Enrolling = "enrolling the servers"

func (o Options) say(step string) {
	if o.Progress != nil {
		o.Progress(step)
	}
}

// Up starts a lab on this machine. In the mode Replicated it returns once a sync point is published and archived. If it
// fails, nothing is left running, and the logs stay in the folder.
func Up(ctx context.Context, o Options) (*Lab, error) {
	t, err := topology.OneMachine(topology.Shape{Nodes: o.Nodes + o.Reserve, Shards: o.Shards, Replicas: o.Replicas, ReplicasOf: o.ReplicasOf})
	if err != nil {
		return nil, err
	}
	if o.LocalRTT < 0 || o.Flush < 0 {
		return nil, problem.New(problem.BadConfig, "cannot start a lab with a local round trip of %v and flushes of %v", o.LocalRTT, o.Flush).
			WithHint("Neither may be negative.")
	}
	t.LocalRTT = o.LocalRTT
	return upOnLoopback(ctx, o, t)
}

func upOnLoopback(ctx context.Context, o Options, t *topology.Topology) (*Lab, error) {
	ports, err := claim.ReservePorts(t.PortCount(), math.MaxUint16)
	if err != nil {
		return nil, err
	}
	defer ports.Close()
	t.AssignPorts(ports.First)
	l, err := create(o, t, topology.Loopback)
	if err != nil {
		return nil, err
	}
	return l.orDown(ctx, func() error {
		if err := l.supervise(o.Tethered, ports.Claims...); err != nil {
			return err
		}
		if err := l.startLink(ctx, o.RTT, o.Bandwidth); err != nil {
			return err
		}
		if err := l.startRegions(ctx); err != nil {
			return err
		}
		// etcd holds its election while the servers start.
		if err := l.start(ctx, l.local(topology.Etcd)); err != nil {
			return err
		}
		if o.Mode == ControlOnly {
			return l.start(ctx, l.local(topology.Coordinator))
		}
		if err := l.provision(ctx, o); err != nil {
			return err
		}
		if err := l.enrol(ctx, o); err != nil || o.Mode != Replicated || o.OnlyEnrolled {
			return err
		}
		if err := l.startKeeper(ctx); err != nil {
			return err
		}
		if err := l.awaitSlotCopies(ctx); err != nil {
			return err
		}
		if err := l.start(ctx, l.local(topology.Agent, topology.Coordinator)); err != nil {
			return err
		}
		if err := l.awaitService(ctx, o); err != nil {
			return err
		}
		l.awaitFirstBases(ctx, o)
		return l.awaitFences(ctx)
	})
}

// awaitFirstBases waits for a base snapshot of each node in the lab's own archive. A switchover is refused without them, and damage
// that a test plants too early would keep them from ever being complete. It does not wait for those of a large lab.
func (l *Lab) awaitFirstBases(ctx context.Context, o Options) {
	const patience = 30 * time.Second
	cfg, err := config.Load(l.ConfigPath())
	if err != nil || !strings.HasSuffix(cfg.Archive.URL, l.path("archive")) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = until(ctx, "each node has a base snapshot", func() error {
		bases, err := filepath.Glob(filepath.Join(l.path("archive"), cfg.Deployment, "nodes", "*", "bases", "[0-9]*"))
		if err == nil && len(bases) < o.Nodes {
			return fmt.Errorf("there are %d", len(bases))
		}
		return err
	})
}

func (l *Lab) orDown(ctx context.Context, bringUp func() error) (*Lab, error) {
	err := bringUp()
	if err == nil {
		err = l.describe(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, l.Down())
	}
	return l, nil
}

func (l *Lab) supervise(tethered bool, held ...*os.File) error {
	log, err := os.Create(l.LogPath("supervisor"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(l.program("tidemark-lab"), "daemon", "supervisor", "--dir", l.Dir)
	cmd.Dir, cmd.Stdout, cmd.Stderr = "/", log, log
	return l.table.Launch(cmd, tethered, held...)
}

// Supervise is the body of the lab's supervisor process.
func (l *Lab) Supervise(ctx context.Context, log *slog.Logger) error {
	if l.setup.Flush > 0 {
		if err := process.SlowFlushes(l.setup.Flush); err != nil {
			return err
		}
	}
	return process.Supervise(ctx, l.table, log)
}

// enrol fills the primary, and hands the servers to Tidemark.
func (l *Lab) enrol(ctx context.Context, o Options) error {
	if err := l.describe(ctx); err != nil {
		return err
	}
	if o.Populate != nil {
		o.say("creating schemas and data")
		if err := o.Populate(ctx, l); err != nil {
			return fmt.Errorf("could not fill the primary: %w", err)
		}
	}
	if o.Mode != Replicated {
		return nil
	}
	o.say(Enrolling)
	if err := l.awaitEtcd(ctx); err != nil {
		return err
	}
	_, err := l.Output(ctx, "init", "--primary", topology.East)
	return err
}

// openStore connects to etcd as the operator.
func (l *Lab) openStore() (*store.Store, error) {
	cfg, err := config.Load(l.ConfigPath())
	if err != nil {
		return nil, err
	}
	operator, err := transport.New(cfg, "")
	if err != nil {
		return nil, err
	}
	return store.Open(cfg, "", operator)
}

func (l *Lab) awaitEtcd(ctx context.Context) error {
	etcd, err := l.openStore()
	if err != nil {
		return err
	}
	defer etcd.Close()
	return l.whileNoneCrashed(ctx, "etcd has a quorum", func() error {
		_, err := etcd.Head(ctx)
		return err
	})
}

// awaitService waits for the first sync point, and for the primary's leases.
func (l *Lab) awaitService(ctx context.Context, o Options) error {
	o.say("waiting for the first sync point")
	if err := l.describe(ctx); err != nil {
		return err
	}
	err := l.whileNoneCrashed(ctx, "a sync point is published", func() error {
		out, err := l.Output(ctx, "points", "--last", "1", "--json")
		if err == nil && len(bytes.TrimSpace(out)) == 0 {
			return errNotYet
		}
		return err
	})
	if err != nil {
		return err
	}
	return inParallel(ctx, l.Leaders(topology.East), func(ctx context.Context, s Server) error {
		server, _ := l.Topology.Find(topology.Server, s.Name)
		return until(ctx, s.Name+" has a lease", func() error {
			return l.expect(ctx, server, "SELECT writable AND lease_ms > 0 FROM tidemark.state()")
		})
	})
}

// whileNoneCrashed is until for a lab that should be whole: it gives up as soon as a process has died.
func (l *Lab) whileNoneCrashed(ctx context.Context, what string, try func() error) error {
	return until(ctx, what, func() error {
		for _, p := range l.Processes() {
			if p.State == Crashed {
				return hopeless{l.crash(p.ID)}
			}
		}
		return try()
	})
}
