package check

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	// packetLoss is the share of packets that a lossy link loses, each way.
	packetLoss = 0.1
	// Congestion builds up in so many steps. A round trip that jumped would first be a silence, and that is a fault of another kind.
	congestionSteps, congestionStep = 10, 400 * time.Millisecond
)

// slowness makes slow one thing that the primary is meant to outlive. do returns when ctx ends, and may leave the link congested.
type slowness struct {
	name string
	do   func(ctx context.Context, r *Run, delay time.Duration) error
}

func slownessScenarios() []Scenario {
	return []Scenario{{
		Name: "stays-writable-when-slow", Summary: "all that the primary is meant to outlive gets a slow link, a stalling disk or lost packets in turn; no transfer may fail",
		Full: Extent{Faults: len(slownesses())}, Short: Extent{Faults: 3},
		Play: staysWritableWhenSlow,
	}}
}

func slownesses() []slowness {
	primary, standby := (*Run).Primary, (*Run).Standby
	witness := func(*Run) string { return topology.Witness }
	one := func(kind topology.Kind, site func(*Run) string) func(*Run) string {
		return func(r *Run) string { return r.Pick(kind, site(r)) }
	}
	all := func(kind topology.Kind, site func(*Run) string) func(*Run) string {
		return func(r *Run) string { return string(kind) + ":" + site(r) }
	}
	return []slowness{
		congested("slow-standby-region", standby),
		congested("slow-witness", witness),
		congested("slow-link-between-regions", primary, standby),
		lossy("lossy-standby-region", standby),
		lossy("lossy-witness", witness),
		lossy("lossy-link-between-regions", primary, standby),
		stalledDisk("stall-standby-etcd", all(topology.Etcd, standby)), // it is etcd's leader
		stalledDisk("stall-witness", all(topology.Etcd, witness)),
		stalledDisk("stall-primary-etcd", all(topology.Etcd, primary)),
		stalledDisk("stall-primary-agent", one(topology.Agent, primary)),  // it is also another node's partner
		stalledDisk("stall-standby-agents", all(topology.Agent, standby)), // their spools, and the archive
		stalledDisk("stall-coordinators", all(topology.Coordinator, func(*Run) string { return "all" })),
		stuttering("stutter-standby-region", standby),
		stuttering("stutter-witness", witness),
		stuttering("stutter-primary-etcd", all(topology.Etcd, primary)),
		stuttering("stutter-primary-agent", one(topology.Agent, primary)),
		stuttering("stutter-coordinators", all(topology.Coordinator, func(*Run) string { return "all" })),
	}
}

func sitesOf(r *Run, sites []func(*Run) string) (names []string) {
	for _, site := range sites {
		names = append(names, site(r))
	}
	return names
}

// congested slows the links between the first site and the others, or all others.
func congested(name string, sites ...func(*Run) string) slowness {
	return slowness{name, func(ctx context.Context, r *Run, rtt time.Duration) error {
		names := sitesOf(r, sites)
		r.Fault(name, fmt.Sprint(strings.Join(names, " to "), " by ", rtt))
		err := r.congest(ctx, rtt, 0, names)
		<-ctx.Done()
		return err
	}}
}

// congest returns once the round trip has risen by rtt, or ctx has ended.
func (r *Run) congest(ctx context.Context, rtt time.Duration, loss float64, sites []string) error {
	for step := time.Duration(1); step <= congestionSteps && ctx.Err() == nil; step++ {
		if err := r.Lab.Congest(context.WithoutCancel(ctx), rtt*step/congestionSteps, loss, sites[0], sites[1:]...); err != nil {
			return err
		}
		_ = trial.Sleep(ctx, congestionStep)
	}
	return nil
}

func lossy(name string, sites ...func(*Run) string) slowness {
	return slowness{name, func(ctx context.Context, r *Run, _ time.Duration) error {
		names := sitesOf(r, sites)
		r.Fault(name, strings.Join(names, " to "))
		err := r.Lab.Congest(context.WithoutCancel(ctx), 0, packetLoss, names[0], names[1:]...)
		<-ctx.Done()
		return err
	}}
}

func stalledDisk(name string, target func(*Run) string) slowness {
	return slowness{name, func(ctx context.Context, r *Run, stall time.Duration) error {
		victim := target(r)
		// An earlier fault may have killed it.
		if err := r.Lab.Start(context.WithoutCancel(ctx), victim); err != nil {
			return err
		}
		r.Fault(name, fmt.Sprint(victim, " by ", stall))
		return r.Lab.StallDisk(ctx, stall, victim)
	}}
}

func stuttering(name string, target func(*Run) string) slowness {
	return slowness{name, func(ctx context.Context, r *Run, stall time.Duration) error {
		victim := target(r)
		r.Fault(name, fmt.Sprint(victim, " by ", stall))
		return r.Lab.Stutter(ctx, stall, victim)
	}}
}

// drawDelay gives 1 to 5 s.
func (r *Run) drawDelay() time.Duration {
	return time.Second + time.Duration(r.Random.IntN(41))*100*time.Millisecond
}

func slownessFaults() (faults []Fault) {
	for _, slow := range slownesses() {
		faults = append(faults, Fault{Name: slow.name, Weight: 1, Inject: func(ctx context.Context, r *Run) error {
			delay := r.drawDelay()
			lasting, cancel := context.WithTimeout(ctx, 2*r.drawDelay())
			defer cancel()
			return errors.Join(slow.do(lasting, r, delay), r.Lab.EndCongestion(ctx))
		}})
	}
	return faults
}

func staysWritableWhenSlow(ctx context.Context, r *Run) error {
	all := slownesses()
	r.Random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for i := 0; r.More(); i++ {
		slow, delay := all[i%len(all)], r.drawDelay()
		// Time for etcd's leader to go to the standby's site.
		if err := trial.Sleep(ctx, 3*time.Second); err != nil {
			return err
		}
		lasting, end := context.WithCancel(ctx)
		ended := make(chan error, 1)
		go func() { ended <- slow.do(lasting, r, delay) }()
		err := r.expectTransfersFor(ctx, slow.name, congestionSteps*congestionStep+beyondLease)
		end()
		if err := errors.Join(err, <-ended, r.Recover(ctx), r.expectNoFailedTransfer()); err != nil {
			return fmt.Errorf("with %s: %w", slow.name, err)
		}
	}
	return nil
}

// expectTransfersFor is expectWritableFor, and also notes what share of the transfers was acknowledged in that time.
func (r *Run) expectTransfersFor(ctx context.Context, name string, span time.Duration) error {
	before := r.Load.Counts()
	err := r.expectWritableFor(ctx, span)
	after := r.Load.Counts()
	made, offered := after.Acknowledged-before.Acknowledged, after.Offered-before.Offered
	r.Logf("%d of %d transfers were acknowledged during %s", made, offered, name)
	if err == nil && made == 0 {
		return errors.New("no transfer was acknowledged")
	}
	return err
}
