// Package crowd measures the coordinator and etcd in a fleet that is too large for one machine.
//
// They are the real programs, with TLS and behind the lab's link. The agents are stand-ins that run in this process and
// have no database. So it says what a fleet's size costs the control plane, and nothing about moving rows.
package crowd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/ledger"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/bench"
	"github.com/tidemark-db/tidemark/lab/measure"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	roundTrip = 80 * time.Millisecond
	// warmup outlasts the move of etcd's leader to the standby's region.
	warmup = 4 * time.Second
)

// Options describe a run.
type Options struct {
	Dir, BinDir   string
	Pairs         int
	Interval, For time.Duration
	Commit        string // of this build
	Log           io.Writer
}

type run struct {
	Options
	lab     *rig.Lab
	store   *store.Store // an operator's, in the region that starts as the standby
	journal *journal
	report  Report
}

// Run measures a steady spell, then the death of the coordinator, then a switchover.
func Run(ctx context.Context, o Options) (_ Report, err error) {
	r := &run{Options: o, report: Report{Pairs: o.Pairs, Interval: measure.Milliseconds(o.Interval), Commit: o.Commit}}
	servers, err := openDoorman()
	if err != nil {
		return Report{}, err
	}
	defer servers.Close()
	r.say("starting etcd and the coordinators")
	if r.lab, err = rig.Up(ctx, rig.Options{
		Dir: o.Dir, BinDir: o.BinDir, Mode: rig.ControlOnly, Nodes: o.Pairs, RTT: roundTrip, Tethered: true,
		Tune: func(c *config.Config) {
			c.Interval = o.Interval
			servers.standIn(c)
		},
	}); err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, r.lab.Down()) }()
	log, err := os.Create(r.lab.LogPath("stand-ins"))
	if err != nil {
		return Report{}, err
	}
	defer log.Close()
	cfg, err := config.Load(r.lab.SiteConfigPath(topology.West))
	if err != nil {
		return Report{}, err
	}
	operator, err := transport.New(cfg, "")
	if err != nil {
		return Report{}, err
	}
	if r.store, err = store.Open(cfg, topology.West, operator); err != nil {
		return Report{}, err
	}
	defer r.store.Close()

	var background sync.WaitGroup
	defer background.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	if err := r.enrol(ctx, cfg); err != nil {
		return Report{}, err
	}
	background.Go(func() {
		each := func(m fleet.Marker) error { r.journal.published(m); return nil }
		end(ledger.NewCursor(r.store, r.store, 1).Follow(ctx, each, func(error) {}))
	})
	r.say(fmt.Sprintf("starting %d stand-ins", 2*o.Pairs))
	if err := r.gather(ctx, end, &background, slog.New(slog.NewTextHandler(log, nil))); err != nil {
		return Report{}, err
	}
	for _, act := range []func(context.Context) error{r.steady, r.replaceCoordinator, r.switchOver} {
		if err := act(ctx); err != nil {
			return Report{}, err
		}
	}
	r.journal.locked(func() { r.report.Findings = trial.FindingsOf(r.journal.verdict) })
	r.report.Machine, r.report.Starved = bench.Machine(), starvation()
	return r.report, nil
}

func (r *run) say(step string) {
	fmt.Fprintf(r.Log, "%s  %s\n", time.Now().UTC().Format(time.TimeOnly), step)
}

// enrol writes the first role record itself, because "tidemark init" would ask servers that stand-ins do not have.
func (r *run) enrol(ctx context.Context, cfg *config.Config) error {
	role := fleet.Role{
		Epoch: 1, Reign: 1, Phase: fleet.Open, Primary: topology.East, Standby: topology.West,
		Grid: fleet.Grid(cfg.Interval), Lease: cfg.Lease, Identity: fleet.NewIdentity(1, time.Now()),
	}
	for _, node := range cfg.Cluster(topology.East).Nodes {
		role = role.Add(node.Name)
	}
	r.journal = newJournal(role.Nodes)
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		_, err := r.store.Install(ctx, 0, store.Contents{Role: role})
		return err
	})
}

func (r *run) gather(ctx context.Context, end context.CancelCauseFunc, background *sync.WaitGroup, log *slog.Logger) error {
	for _, site := range topology.Clusters() {
		cfg, err := config.Load(r.lab.SiteConfigPath(site))
		if err != nil {
			return err
		}
		for _, node := range cfg.Cluster(fleet.ClusterName(site)).Nodes {
			a, err := newStandIn(cfg, node.Servers[0], r.journal, log)
			if err != nil {
				return err
			}
			background.Go(func() { end(a.run(ctx)) })
		}
	}
	_, err := r.await(ctx, func(point) bool { return true })
	return err
}

// await gives the first sync point that is wanted.
func (r *run) await(ctx context.Context, wanted func(point) bool) (found point, err error) {
	err = trial.Until(ctx, trial.Patience, func(context.Context) error {
		r.journal.mu.Lock()
		defer r.journal.mu.Unlock()
		for _, found = range r.journal.points {
			if wanted(found) {
				return nil
			}
		}
		return errors.New("no new sync point was published")
	})
	return found, err
}

func (r *run) steady(ctx context.Context) error {
	r.say(fmt.Sprintf("warming up for %v, then measuring for %v", warmup, r.For))
	if err := sleep(ctx, warmup); err != nil {
		return err
	}
	from, before := time.Now(), readCPU(r.lab)
	if err := sleep(ctx, r.For); err != nil {
		return err
	}
	to, after := time.Now(), readCPU(r.lab)
	r.report.Cores = after.since(before, to.Sub(from).Seconds())
	if _, err := r.await(ctx, func(p point) bool { return p.seen.After(to) }); err != nil {
		return err
	}
	r.journal.locked(func() { r.report.summarise(r.journal.points, from, to) })
	return nil
}

func (r *run) replaceCoordinator(ctx context.Context) error {
	r.say("killing the coordinator")
	old, err := r.store.Coordinator(ctx, topology.West)
	if err != nil {
		return err
	}
	watching, stop := context.WithTimeout(ctx, trial.Patience)
	defer stop()
	seats := r.store.WatchCoordinator(watching, topology.West)
	killed := time.Now()
	if err := r.lab.Kill(ctx, "coordinator:"+old.Name); err != nil {
		return err
	}
	for seat := old; seat.Term == 0 || seat.Name == old.Name; {
		if seat, err = receive(watching, seats); err != nil {
			return err
		}
	}
	elected := time.Now()
	first, err := r.await(ctx, func(p point) bool { return p.Time.After(elected) })
	r.journal.locked(func() {
		r.report.Election = Election{millis(killed, elected), millis(elected, r.journal.lastSettled), millis(elected, first.seen)}
	})
	return err
}

// watchDrains answers for the stand-ins, which have no servers. Each is drained when it reports its seal.
func (r *run) watchDrains(ctx context.Context, role fleet.Role) <-chan handoff.Drains {
	news := make(chan handoff.Drains)
	go func() {
		var reports store.Reports
		for sealed := r.store.WatchReports(ctx, role.Epoch, store.Sealed); ; {
			drains := handoff.Drains{}
			for _, node := range role.Nodes {
				drains[node] = handoff.Drain{Answers: true, Clock: reports[node].Clock}
			}
			select {
			case <-ctx.Done():
				return
			case news <- drains:
			}
			select {
			case <-ctx.Done():
				return
			case reports = <-sealed:
			}
		}
	}()
	return news
}

func (r *run) switchOver(ctx context.Context) error {
	r.say("switching over")
	role, err := r.store.Role(ctx)
	if err != nil {
		return err
	}
	machine := &handoff.Machine{Epoch: role.Epoch, By: "crowd", Request: handoff.Request{Kind: fleet.Switchover, Deadline: time.Minute}}
	driving, stop := context.WithTimeout(ctx, trial.Patience)
	defer stop()
	began, before := time.Now(), readCPU(r.lab)
	view, err := handoff.Drive(driving, r.store, r.watchDrains, machine, func(handoff.View, string) {})
	if err != nil {
		return err
	}
	if view.Handoff.Step() != fleet.Done {
		return fmt.Errorf("the switchover was given up: %s", view.Handoff.Reason)
	}
	s := &r.report.Switchover
	s.Total = millis(began, time.Now())
	for _, entry := range view.Handoff.Timeline {
		s.Steps = append(s.Steps, Step{entry.Step, millis(began, entry.At)})
	}
	first, err := r.await(ctx, func(p point) bool { return p.Epoch > role.Epoch })
	if err != nil {
		return err
	}
	s.FirstPoint, s.CPU = millis(began, first.seen), readCPU(r.lab).since(before, 1)
	r.journal.locked(func() {
		s.Gap = millis(r.journal.writesStopped, r.journal.lastOpened)
		if base := view.Handoff.Point; base.U < r.journal.lastClock {
			r.journal.verdict.Add(Lost, "the base is at %v, and a node sealed at %v", base.U, r.journal.lastClock)
		}
	})
	return nil
}
