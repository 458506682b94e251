package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// tracelessWrite passes the fence and is logged as any write is, and leaves no row for the oracle to wonder about.
const tracelessWrite = "NOTIFY probe"

func partnerScenarios() []Scenario {
	small := func(s *Setup) { s.Layout.Shards, s.Lab.FakeClocks = 20, true }
	return []Scenario{{
		Name: "lost-partners", Summary: "the process that hears of a node's commits is killed or paused; no transfer may fail",
		Full: Extent{Faults: 12}, Short: Extent{Faults: 4}, Setup: small,
		Play: inTurn(harmlessly(losePartner("kill", (*rig.Lab).Kill)), harmlessly(losePartner("pause", (*rig.Lab).Pause))),
	}, {
		Name: "unseen-losses", Summary: "a primary's machine is frozen with its clocks through a failover, or restarts with a disk that lacks only its last commits",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 2}, Setup: small,
		Play: inTurn(frozenMachine, lastCommitLost),
	}, {
		Name: "brief-freezes", Summary: "a primary's server is frozen with its clocks for a moment while its agent is down",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 1}, Setup: small,
		Play: inTurn(briefFreeze),
	}}
}

func partnerFaults() []Fault {
	return []Fault{
		{Name: "kill-partner", Weight: 1, Alone: true, Inject: losePartner("kill", (*rig.Lab).Kill)},
		{Name: "pause-partner", Weight: 1, Alone: true, Inject: losePartner("pause", (*rig.Lab).Pause)},
		{Name: "frozen-machine", Weight: 1, Alone: true, Inject: frozenMachine},
		{Name: "brief-freeze", Weight: 1, Alone: true, Inject: briefFreeze},
		{Name: "last-commit-lost", Weight: 1, Alone: true, Inject: lastCommitLost},
	}
}

func harmlessly(harm func(context.Context, *Run) error) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		if err := harm(ctx, r); err != nil {
			return err
		}
		return errors.Join(r.Recover(ctx), r.expectNoFailedTransfer())
	}
}

// losePartner takes a node's partner away, and has the node write until it has found another.
func losePartner(how string, lose func(*rig.Lab, context.Context, ...string) error) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		server := r.pickLeader(r.Primary())
		partner, err := awaitPartner(ctx, server, "")
		if err != nil {
			return err
		}
		processes := r.Lab.Topology.Where(func(p topology.Process) bool {
			return p.Name == partner && slices.Contains([]topology.Kind{topology.Agent, topology.Coordinator}, p.Kind)
		})
		if len(processes) != 1 {
			return fmt.Errorf("%s has the partner %q, which is no agent or coordinator", server.Name, partner)
		}
		r.Fault(how+"-partner", fmt.Sprintf("%s, of %s", processes[0].ID(), server.Name))
		if err := lose(r.Lab, ctx, processes[0].ID()); err != nil {
			return err
		}
		began := time.Now()
		if err := trial.Exec(ctx, server.Conninfo, tracelessWrite); err != nil {
			return fmt.Errorf("with its partner lost, %s failed a write: %w", server.Name, err)
		}
		r.Figure("write_without_partner_max", time.Since(began))
		_, err = awaitPartner(ctx, server, partner)
		return err
	}
}

func awaitPartner(ctx context.Context, server rig.Server, other string) (partner string, err error) {
	err = trial.Until(ctx, trial.Patience, func(ctx context.Context) (err error) {
		if partner, err = trial.Ask[string](ctx, server.AdminConninfo, "SELECT partner FROM tidemark.hearing()"); err == nil && (partner == "" || partner == other) {
			err = fmt.Errorf("%s has found no new partner", server.Name)
		}
		return err
	})
	return partner, err
}

// frozenMachine stops one machine of the primary with all its clocks. It wakes after a failover, with most of its lease left.
func frozenMachine(ctx context.Context, r *Run) error {
	victim := r.pickLeader(r.Primary())
	conn, err := pgx.Connect(ctx, victim.Conninfo)
	if err != nil {
		return err
	}
	defer conn.PgConn().Conn().Close()
	r.Fault("frozen-machine", victim.Name)
	frozen := time.Now()
	if err := r.Lab.Pause(ctx, "server:"+victim.Name, "agent:"+victim.Name); err != nil {
		return err
	}
	failover, err := r.Handoff(ctx, "failover", "--accept-loss")
	if err != nil {
		return err
	}
	refused := statement(ctx, "a write on the machine that was frozen", conn, tracelessWrite).start()
	// Its agent would tell it of the failover at once, so that wakes later.
	if err := errors.Join(r.Lab.LoseTime(ctx, time.Since(frozen), victim.Name), r.Lab.Resume(ctx, "server:"+victim.Name), refused()); err != nil {
		return err
	}
	if err := r.Lab.SetClock(ctx, 0, victim.Name); err != nil {
		return err
	}
	return r.Rejoin(ctx, failover)
}

// briefFreeze leaves a server's clock behind the others'. Even with its agent gone, it must come to find lines sound again.
func briefFreeze(ctx context.Context, r *Run) error {
	const span = 100 * time.Millisecond
	victim := r.pickLeader(r.Primary())
	server := "server:" + victim.Name
	r.Fault("brief-freeze", victim.Name)
	if err := errors.Join(r.Lab.Kill(ctx, "agent:"+victim.Name), r.Lab.Pause(ctx, server), trial.Sleep(ctx, span),
		r.Lab.LoseTime(ctx, span, server), r.Lab.Resume(ctx, server), r.Lab.SetClock(ctx, 0, server)); err != nil {
		return err
	}
	woken := fleet.TimestampAt(time.Now())
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		if err := trial.Exec(ctx, victim.Conninfo, tracelessWrite); err != nil {
			return err
		}
		runs, err := trial.Ask[[]byte](ctx, victim.AdminConninfo, "SELECT runs FROM tidemark.timekeepers()")
		sound := slices.ContainsFunc(fleet.DecodeRuns(runs), func(run fleet.Run) bool { return run.Through > woken })
		if err == nil && !sound && len(r.Lab.Leaders(r.Primary())) > 1 {
			err = fmt.Errorf("%s has not checked its clock against a timekeeper", victim.Name)
		}
		return err
	})
}

// lastCommitLost gives a primary's only server a disk that is as new as all that etcd and the standby know of it.
func lastCommitLost(ctx context.Context, r *Run) error {
	if r.setup.Lab.Replicas > 0 {
		return replicaDisk(oldDisk)(ctx, r)
	}
	victim := r.pickLeader(r.Primary())
	if _, err := awaitPartner(ctx, victim, ""); err != nil {
		return err
	}
	r.Fault("last-commit-lost", victim.Name)
	if err := errors.Join(r.Lab.Partition(ctx, victim.Cluster), r.Lab.SnapshotDisk(ctx, "server:"+victim.Name)); err != nil {
		return err
	}
	if err := trial.Exec(ctx, victim.Conninfo, tracelessWrite); err != nil {
		r.Logf("the lease ran out while the disk was copied, so nothing can be lost: %v", err)
		return nil
	}
	return refusedDisk(victim, oldDisk, func() error {
		return errors.Join(r.Lab.CutPower(ctx, victim.Name), r.Lab.RollBackDisk(ctx, "server:"+victim.Name), r.Lab.Heal(ctx))
	})(ctx, r)
}
