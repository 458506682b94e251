package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// failoverTries is how long an operator tries to fail over while the other harm of the pair is still in force.
const failoverTries = 25 * time.Second

// harms lists what "random-pairs" draws from.
func harms(replicas bool) []harm {
	all := []harm{
		{"kill", 4, aimAtProcess((*rig.Lab).Kill)},
		{"pause", 3, aimAtProcess((*rig.Lab).Pause)},
		{"partition", 3, aimPartition},
		{"slow-link", 1, aimSlowLink},
		{"congestion", 2, aimCongestion},
		{"held-apply", 2, aimHeldApply},
		{"burst", 1, aimBurst},
		{"wrong-clock", 2, aimWrongClock},
		{"switchover", 2, aimSwitchover},
		{"region-loss", 5, aimRegionLoss},
		{"cut-off-failover", 2, aimCutOffFailover},
		{"recopy", 2, aimRecopy},
		{"drop-slot", 2, aimDropSlot},
		{"server-disk", 4, aimServerDisk},
		{"standby-machine", 3, aimStandbyMachine},
		{"agent-disk", 1, aimDisk(topology.Agent, topology.Clusters())},
		{"all-of-etcd", 3, aimAllOfEtcd},
		{"etcd-disk", 1, aimDisk(topology.Etcd, topology.Sites())},
	}
	if replicas {
		all = append(all, harm{"move-leader", 4, aimLeaderMove}, harm{"stale-replica", 3, aimStaleReplica})
	}
	return all
}

func (p *pairRound) pickCluster() string { return topology.Clusters()[p.Random.IntN(2)] }

// wake is for a harm that needs its victim to run, whatever the other harm did to it.
func (p *pairRound) wake(ctx context.Context, target string) error {
	return errors.Join(p.Lab.Resume(ctx, target), p.Lab.Start(ctx, target))
}

func aimAtProcess(fault func(*rig.Lab, context.Context, ...string) error) func(context.Context, *pairRound) (strike, error) {
	return func(_ context.Context, p *pairRound) (strike, error) {
		var victim string
		switch kind := []topology.Kind{topology.Agent, topology.Server, topology.Coordinator, topology.Etcd}[p.Random.IntN(4)]; kind {
		case topology.Coordinator:
			victim = "coordinator:" + p.pickCluster() // both, since a seed cannot tell which of them leads
		case topology.Etcd:
			victim = p.Pick(kind, topology.Sites()...)
		default:
			victim = p.Pick(kind, topology.Clusters()...)
		}
		return strike{victim, func(ctx context.Context) error { return fault(p.Lab, ctx, victim) }}, nil
	}
}

func aimPartition(_ context.Context, p *pairRound) (strike, error) {
	node := placeOf(p.pickLeader(p.pickCluster()))
	sides := [][]string{{topology.East}, {topology.West}, {topology.Witness}, {topology.East, topology.West}, {node}}[p.Random.IntN(5)]
	return strike{fmt.Sprint(sides), func(ctx context.Context) error { return p.Lab.Partition(ctx, sides[0], sides[1:]...) }}, nil
}

func aimSlowLink(_ context.Context, p *pairRound) (strike, error) {
	rtt := time.Duration(100+p.Random.IntN(500)) * time.Millisecond
	bandwidth := 50_000 + p.Random.Int64N(500_000)
	p.atMend(func(ctx context.Context) error { return p.Lab.SetLink(ctx, p.setup.Lab.RTT, p.setup.Lab.Bandwidth) })
	return strike{fmt.Sprintf("%v and %d bytes a second", rtt, bandwidth), func(ctx context.Context) error {
		return p.Lab.SetLink(ctx, rtt, bandwidth)
	}}, nil
}

func aimCongestion(_ context.Context, p *pairRound) (strike, error) {
	sites := [][]string{{p.Standby()}, {topology.Witness}, topology.Clusters()}[p.Random.IntN(3)]
	rtt, loss := p.drawDelay(), float64(p.Random.IntN(2))*packetLoss
	return strike{fmt.Sprint(sites, " by ", rtt, ", losing ", loss), func(ctx context.Context) error { return p.congest(ctx, rtt, loss, sites) }}, nil
}

func aimHeldApply(_ context.Context, p *pairRound) (strike, error) {
	victim := p.pickLeader(p.Standby())
	length := time.Duration(3+p.Random.IntN(10)) * time.Second
	return strike{fmt.Sprint(victim.Name, " for ", length), func(context.Context) error {
		p.meanwhile.Go(func() { _ = holdApply(p.inForce, victim, length) }) // a promotion or the other harm may end it
		return nil
	}}, nil
}

func aimBurst(_ context.Context, p *pairRound) (strike, error) {
	load, rate := p.Load, p.setup.Load.Rate
	return strike{fmt.Sprint(10*rate, " transfers a second"), func(context.Context) error {
		load.SetRate(10 * rate)
		p.meanwhile.Go(func() {
			_ = trial.Sleep(p.inForce, 3*time.Second)
			load.SetRate(rate)
		})
		return nil
	}}, nil
}

// aimWrongClock does not tell the oracle, which would then allow for timestamps that are as wrong as the clock.
func aimWrongClock(_ context.Context, p *pairRound) (strike, error) {
	victim := p.Pick(topology.Server, topology.Clusters()...)
	offset := []time.Duration{24 * time.Hour, 24 * time.Hour, -24 * time.Hour, time.Minute}[p.Random.IntN(4)]
	p.atMend(func(ctx context.Context) error { return p.Lab.SetClock(ctx, 0, victim) })
	return strike{fmt.Sprint(victim, " by ", offset), func(ctx context.Context) error { return p.Lab.SetClock(ctx, offset, victim) }}, nil
}

func aimSwitchover(_ context.Context, p *pairRound) (strike, error) {
	to := p.Standby()
	return strike{"to " + to, func(ctx context.Context) error {
		p.meanwhile.Go(func() { _ = p.operator.handOver(ctx, "switchover", "--to", to, "--deadline", "10s") }) // it may be refused
		return nil
	}}, nil
}

// failOverMeanwhile has the operator fail over while the harms are in force. The other harm may make that impossible.
func (p *pairRound) failOverMeanwhile(ctx context.Context, to string, done func()) {
	p.meanwhile.Go(func() {
		defer done()
		_ = trial.Until(ctx, failoverTries, func(ctx context.Context) error { return p.operator.handOver(ctx, "failover", "--to", to) })
	})
}

// aimRegionLoss has the operator wait for a while sometimes, so that status is asked about a primary that is long dead.
func aimRegionLoss(_ context.Context, p *pairRound) (strike, error) {
	lost, heir := p.Primary(), p.Standby()
	hesitation := []time.Duration{0, 0, 8 * time.Second, 20 * time.Second}[p.Random.IntN(4)]
	return strike{lost, func(ctx context.Context) error {
		if err := p.Lab.Kill(ctx, lost); err != nil {
			return err
		}
		outage := oracle.Outage{Cluster: lost, From: trial.Now()}
		p.meanwhile.Go(func() {
			_ = trial.Sleep(ctx, hesitation)
			p.failOverMeanwhile(ctx, heir, func() {
				outage.Until = trial.Now()
				// The other harm may have started a process there.
				if !slices.ContainsFunc(p.Lab.Servers(), func(s rig.Server) bool { return s.Cluster == lost && s.Pid != 0 }) {
					p.AddOutage(outage)
				}
			})
		})
		return nil
	}}, nil
}

func aimCutOffFailover(_ context.Context, p *pairRound) (strike, error) {
	old, heir := p.Primary(), p.Standby()
	return strike{old, func(ctx context.Context) error {
		err := p.Lab.Partition(ctx, old)
		p.failOverMeanwhile(ctx, heir, func() {})
		return err
	}}, nil
}

// aimRecopy slows the link, so that the other harm meets the copy.
func aimRecopy(_ context.Context, p *pairRound) (strike, error) {
	victim := p.pickLeader(p.Standby())
	p.standbyForgets = true
	p.atMend(func(ctx context.Context) error { return p.Lab.SetLink(ctx, p.setup.Lab.RTT, p.setup.Lab.Bandwidth) })
	return strike{victim.Name, func(ctx context.Context) error {
		asking, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		var told any
		if err := p.Tidemark(asking, victim.Cluster, &told, "recopy", "--node", victim.Node, "--yes", "--accept-unarchived"); err != nil {
			p.Logf("%v", err) // the other harm may be in the way
		}
		return p.Lab.SetLink(ctx, p.setup.Lab.RTT, 100_000)
	}}, nil
}

func aimDropSlot(_ context.Context, p *pairRound) (strike, error) {
	victim := p.pickLeader(p.pickCluster())
	p.standbyForgets = true
	return strike{victim.Name, func(ctx context.Context) error {
		if err := p.wake(ctx, "server:"+victim.Name); err != nil {
			return err
		}
		return p.Lab.DropSlot(ctx, victim.Name)
	}}, nil
}

// aimDiskOf draws whether the target comes back with an old disk or an empty one.
func (p *pairRound) aimDiskOf(ctx context.Context, target string) (strike, error) {
	if p.Random.IntN(2) == 0 {
		return strike{target + ", empty", func(ctx context.Context) error { return p.Lab.EmptyDisk(ctx, target) }}, nil
	}
	return strike{target + ", old", func(ctx context.Context) error { return p.Lab.RollBackDisk(ctx, target) }}, p.Lab.SnapshotDisk(ctx, target)
}

func aimDisk(kind topology.Kind, sites []string) func(context.Context, *pairRound) (strike, error) {
	return func(ctx context.Context, p *pairRound) (strike, error) {
		return p.aimDiskOf(ctx, p.Pick(kind, sites...))
	}
}

func aimAllOfEtcd(ctx context.Context, p *pairRound) (strike, error) {
	loss, err := p.aimDiskOf(ctx, "etcd:all")
	return strike{loss.victim, func(ctx context.Context) error {
		p.operator.note(func() { p.operator.securedLost = true })
		return loss.do(ctx)
	}}, err
}

// aimServerDisk takes a replica's disk where there are replicas, since an operator would never start a leader empty beside them.
func aimServerDisk(ctx context.Context, p *pairRound) (strike, error) {
	victim := p.pickLeader(p.pickCluster())
	if p.setup.Lab.Replicas > 0 {
		target := "replica:server:" + placeOf(victim)
		return strike{target + ", empty", func(ctx context.Context) error {
			if err := p.wake(ctx, "leader:server:"+placeOf(victim)); err != nil {
				return err
			}
			return p.Lab.EmptyDisk(ctx, target)
		}}, nil
	}
	p.standbyForgets = true
	primary := p.Primary()
	loss, err := p.aimDiskOf(ctx, victim.Name)
	return strike{loss.victim, func(ctx context.Context) error {
		if victim.Cluster == primary {
			p.operator.note(func() { p.operator.logLost = true })
		}
		err := loss.do(ctx)
		if victim.Cluster == primary && p.operator.idle() && primary == p.Primary() {
			p.AddAmnesia(victim.Name, trial.Now())
		}
		return err
	}}, err
}

func aimLeaderMove(_ context.Context, p *pairRound) (strike, error) {
	node := placeOf(p.pickLeader(p.pickCluster()))
	move := rig.Move{How: []rig.Departure{rig.Planned, rig.Killed, rig.Frozen}[p.Random.IntN(3)], Away: time.Second, Deluded: 2 * time.Second}
	return strike{fmt.Sprint(node, ", ", move.How), func(ctx context.Context) error {
		if err := p.wake(ctx, "server:"+node); err != nil {
			return err
		}
		return p.Lab.MoveLeader(ctx, node, move)
	}}, nil
}
