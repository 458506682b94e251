package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// These scenarios try the second spool: no one machine of the standby stops the secured watermark, or takes with it what that has passed.

// oldestSecured bounds the watermark's age while one machine is dead.
const oldestSecured = 1500 * time.Millisecond

func machineScenarios() []Scenario {
	small := func(s *Setup) { s.Layout.Shards = 20 }
	return []Scenario{{
		Name: "dead-machine", Summary: "a standby's machine is dead or frozen for a minute, and the secured watermark goes on; it returns, or an empty one does",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 3}, Setup: small,
		Play: inTurn(deadMachine{frozen: true}.play, deadMachine{replaced: true}.play, deadMachine{}.play, deadMachine{newPartner: true, replaced: true}.play),
	}, {
		Name: "dead-machine-failover", Summary: "the region is lost too, perhaps after a change of partner, and the failover keeps all that was secured",
		Full: Extent{Faults: 14}, Short: Extent{Faults: 3}, Setup: small,
		Play: inTurn(deadMachine{newPartner: true, replaced: true, failover: true}.play, deadMachine{failover: true}.play,
			deadMachine{frozen: true, replaced: true, failover: true}.play),
	}, {
		Name: "dead-machine-replicas", Summary: "the same for a node with a replica, which is promoted only once the region is lost",
		Full: Extent{Faults: 9}, Short: Extent{Faults: 3}, Setup: withReplicas,
		Play: inTurn(deadMachine{promoted: true, failover: true}.play, deadMachine{frozen: true}.play),
	}}
}

// deadMachine is one death of a standby leader's machine.
type deadMachine struct {
	frozen     bool // it falls silent, and closes no connection
	newPartner bool // just before, its partner loses the second spool
	failover   bool // the primary's region is lost before the node is back
	replaced   bool // it never returns, and an empty one takes its place
	promoted   bool // a replica takes its place
}

func (d deadMachine) play(ctx context.Context, r *Run) error {
	// Without a base snapshot, a second spool secures nothing.
	if err := r.checkArchive(ctx); err != nil {
		return err
	}
	victim := r.pickLeader(r.Standby())
	if d.newPartner {
		if err := r.changePartner(ctx, victim); err != nil {
			return err
		}
	}
	if d.failover {
		return d.failOver(ctx, r, victim)
	}
	return copying(placeOf(victim), func(ctx context.Context, r *Run) error {
		return errors.Join(d.die(ctx, r, victim), d.comeBack(ctx, r, victim))
	})(ctx, r)
}

// changePartner takes the second spool from the next node's agent, and keeps that away until another has it.
func (r *Run) changePartner(ctx context.Context, victim rig.Server) error {
	leaders := r.Lab.Leaders(r.Standby())
	next := slices.IndexFunc(leaders, func(s rig.Server) bool { return s.Name == victim.Name }) + 1
	partner := "agent:" + leaders[next%len(leaders)].Name
	r.Fault("lose-partner", partner)
	if err := r.Lab.Kill(ctx, partner); err != nil {
		return err
	}
	if _, err := r.awaitSecured(ctx); err != nil {
		return err
	}
	// The spool is moving back as the victim dies.
	return errors.Join(r.Lab.EmptyDisk(ctx, partner), r.Linger(ctx, 0, time.Second))
}

func (d deadMachine) die(ctx context.Context, r *Run, victim rig.Server) error {
	deadFor, strike, kind := time.Minute, r.Lab.Kill, "kill-machine"
	if r.brief {
		deadFor = 4 * time.Second
	}
	if d.frozen {
		strike, kind = r.Lab.Pause, "freeze-machine"
	}
	r.Fault(kind, fmt.Sprintf("%s for %v", victim.Name, deadFor))
	oldest, err := r.watchSecured(ctx, deadFor, func() error { return strike(ctx, victim.Name) })
	if err = errors.Join(err, r.Within("secured_age_max", oldest, oldestSecured)); err == nil {
		_, err = r.awaitSecured(ctx)
	}
	return err
}

func (d deadMachine) comeBack(ctx context.Context, r *Run, victim rig.Server) error {
	switch {
	case d.promoted:
		return errors.Join(r.moveLeader(ctx, victim, rig.Killed), r.Lab.EmptyDisk(ctx, "agent:"+victim.Name))
	case d.replaced:
		r.Fault("replace-machine", victim.Name)
		return r.Lab.EmptyDisk(ctx, victim.Name)
	}
	return errors.Join(r.Lab.Resume(ctx, victim.Name), r.Lab.Start(ctx, victim.Name))
}

func (d deadMachine) failOver(ctx context.Context, r *Run, victim rig.Server) error {
	defer r.HoldReads()()
	lost := r.Primary()
	if err := d.die(ctx, r, victim); err != nil {
		return err
	}
	last := r.Points.Newest()
	secured, err := r.awaitSecured(ctx)
	r.Fault("region-loss", lost)
	if err := errors.Join(err, r.Lab.Kill(ctx, lost), d.comeBack(ctx, r, victim)); err != nil {
		return err
	}
	result, err := r.handOver(ctx, "failover", "--deadline", trial.Patience.String())
	if err != nil {
		return err
	}
	if result.SyncPoint.U < secured {
		return fmt.Errorf("status had shown %d as secured, but the failover promoted %d", secured, result.SyncPoint.U)
	}
	loss, err := r.lossAbove(lost, result.SyncPoint.U)
	if err := errors.Join(err, r.Within("lost_max", loss, mostLost), r.rejoinUnderLoad(ctx, result)); err != nil {
		return err
	}
	// The archive lacked this one when the machine died.
	return r.CaptureRestored(ctx, last)
}

// openEtcd gives an operator's store at the standby's site.
func (r *Run) openEtcd() (etcd *store.Store, disconnect func(), err error) {
	cfg, err := config.Load(r.Lab.ConfigPath())
	if err != nil {
		return nil, nil, err
	}
	network, err := transport.New(cfg, "")
	if err != nil {
		return nil, nil, err
	}
	if etcd, err = store.Open(cfg, fleet.ClusterName(r.Standby()), network); err != nil {
		network.Close()
		return nil, nil, err
	}
	return etcd, func() { etcd.Close(); network.Close() }, nil
}

// watchSecured gives the highest age of the watermark over a time that begins with a fault. It asks etcd, since status waits for a machine that is silent.
func (r *Run) watchSecured(ctx context.Context, length time.Duration, strike func() error) (oldest time.Duration, err error) {
	etcd, disconnect, err := r.openEtcd()
	if err != nil {
		return 0, err
	}
	defer disconnect()
	if _, err := etcd.Overview(ctx); err != nil { // which connects
		return 0, err
	}
	struck := make(chan error, 1)
	go func() { struck <- strike() }()
	defer func() { err = errors.Join(err, <-struck) }()
	for end := time.Now().Add(length); time.Now().Before(end); {
		asked := time.Now()
		now, err := etcd.Overview(ctx)
		if err = errors.Join(err, trial.Sleep(ctx, 20*time.Millisecond)); err != nil {
			return 0, err
		}
		oldest = max(oldest, asked.Sub(max(now.Secured, now.Head.U).Time()))
	}
	return oldest, nil
}

// aimStandbyMachine is for "random-pairs".
func aimStandbyMachine(_ context.Context, p *pairRound) (strike, error) {
	victim := p.pickLeader(p.Standby()).Name
	return strike{victim, func(ctx context.Context) error { return p.Lab.Kill(ctx, victim) }}, nil
}
