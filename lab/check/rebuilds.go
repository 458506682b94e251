package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const shortLease, defaultLease = 3 * time.Second, 6 * time.Second

// reconnectWithin is how long the primary's processes may take to find a member of etcd that has begun to serve again.
const reconnectWithin = 2 * time.Second

func rebuildScenarios() []Scenario {
	probed := func(s *Setup) {
		fewShards(s)
		s.Audit = true
	}
	// A rebuild without some nodes waits for four leases.
	shortLeases := func(s *Setup) {
		probed(s)
		s.Lab.Tune = func(c *config.Config) { c.Lease = shortLease }
	}
	return []Scenario{{
		Name: "lost-etcd", Summary: "all of etcd is lost after a switchover; init is refused, and a rebuild goes on with no copy",
		Full: Extent{Faults: 12}, Short: Extent{Faults: 2}, Setup: probed,
		Play: inTurn(switchover, copying(nothing, lostEtcd)),
	}, {
		Name: "old-etcd", Summary: "etcd is restored from a snapshot some sync points old, and neither repeats a number nor wipes the standby",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 1}, Setup: probed,
		Play: repeat(copying(nothing, etcdSomePointsOld)),
	}, {
		Name: "restored-etcd", Summary: "etcd is restored from a snapshot, hears from its clients what it has forgotten, and answers nothing until it is rebuilt",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 1}, Setup: probed,
		Play: repeat(copying(nothing, restoredEtcd)),
	}, {
		Name: "forgetful-member", Summary: "a member of etcd starts with an old disk while the only peer that knows better is down, and waits for it",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 1}, Setup: fewShards,
		Play: repeat(forgetfulMember),
	}, {
		Name: "etcd-before-failover", Summary: "etcd is restored from before a failover, and the deposed primary returns to it and stays fenced",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 1}, Setup: probed,
		Play: repeat(copying(nothing, etcdBeforeFailover)),
	}, {
		Name: "etcd-amid-kills", Summary: "etcd is lost or rolled back while agents, coordinators or servers are down, and is rebuilt",
		Full: Extent{Faults: 40}, Short: Extent{Faults: 2}, Setup: probed,
		Play: repeat(copying(nothing, func(ctx context.Context, r *Run) error {
			kills, losses := killFaults(), etcdFaults()
			if err := kills[r.Random.IntN(len(kills))].Inject(ctx, r); err != nil {
				return err
			}
			return losses[r.Random.IntN(len(losses))].Inject(ctx, r)
		})),
	}, {
		Name: "forced-failover", Summary: "the primary's region and the witness are lost, the standby is promoted by force, and they return together",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1},
		Setup: shortLeases,
		Play:  repeat(copying(nothing, forcedFailover)),
	}, {
		Name: "interrupted-force", Summary: "a forced failover is killed before and after it writes the new etcd's records, and is run again",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1}, Setup: shortLeases,
		Play: repeat(copying(nothing, interruptedForce)),
	}, {
		Name: "etcd-majority", Summary: "the standby's region is down, the witness has lost its disk, and the primary goes on after a rebuild without them",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1}, Setup: shortLeases,
		Play: repeat(func(ctx context.Context, r *Run) error {
			return copying(nothing, standbyAndWitnessLost(r.faultCount()%2 == 0))(ctx, r)
		}),
	}, {
		Name: "lapsed-leases", Summary: "the primary's region restarts while the standby's is down, and takes writes only on the operator's word",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1}, Setup: fewShards,
		Play: repeat(copying(nothing, lapsedLeases)),
	}}
}

// etcdFaults need no healthy lab.
func etcdFaults() []Fault {
	return []Fault{
		{Name: "lose-etcd", Weight: 1, Inject: func(ctx context.Context, r *Run) error { return r.LoseEtcdAndRebuild(ctx, emptyDisk) }},
		{Name: "roll-back-etcd", Weight: 1, Inject: func(ctx context.Context, r *Run) error { return r.LoseEtcdAndRebuild(ctx, oldDisk) }},
		{Name: "roll-back-etcd-unseen", Weight: 1, Inject: func(ctx context.Context, r *Run) error { return r.LoseEtcdAndRebuild(ctx, unseenOldDisk) }},
	}
}

// LoseEtcdAndRebuild empties all of etcd, or takes it back by a few seconds, amid whatever else is wrong. The operator tries a
// rebuild as things are. If that is refused, because a server or etcd cannot be reached, they mend the lab and try again.
func (r *Run) LoseEtcdAndRebuild(ctx context.Context, loss diskLoss) error {
	if err := r.harmEtcd(ctx, loss); err != nil {
		return err
	}
	if err := r.Linger(ctx, 0, 8*time.Second); err != nil { // both sides of a lease
		return err
	}
	err := r.TryRebuild(ctx, r.Standby())
	if err == nil {
		return nil
	}
	r.Logf("%v", err)
	if err := r.Mend(ctx); err != nil {
		return err
	}
	return r.Rebuild(ctx)
}

func (r *Run) harmEtcd(ctx context.Context, loss diskLoss) error {
	if loss == emptyDisk {
		r.Fault("lose-etcd", "")
		return r.Lab.LoseEtcd(ctx)
	}
	if err := errors.Join(r.Lab.SnapshotEtcd(ctx), r.Linger(ctx, 200*time.Millisecond, 3*time.Second)); err != nil {
		return err
	}
	if loss == unseenOldDisk {
		r.Fault("roll-back-etcd", "unseen")
		return r.Lab.RollBackEtcdUnseen(ctx)
	}
	r.Fault("roll-back-etcd", "")
	return r.Lab.RollBackEtcd(ctx)
}

// TryRebuild runs "tidemark rebuild" once, and tells the oracle of the gap that it reports.
func (r *Run) TryRebuild(ctx context.Context, site string, flags ...string) error {
	_, err := r.rebuildOnce(ctx, site, flags...)
	return err
}

func (r *Run) rebuildOnce(ctx context.Context, site string, flags ...string) (oracle.Rebuild, error) {
	var told struct {
		oracle.Rebuild
		Primary string
	}
	began := time.Now()
	if err := r.Tidemark(ctx, site, &told, append([]string{"rebuild", "--yes"}, flags...)...); err != nil {
		return told.Rebuild, err
	}
	r.AddRebuild(told.Rebuild)
	r.Figure("rebuild", time.Since(began))
	r.Logf("etcd is rebuilt in epoch %d; after sync point %d comes %d", told.Epoch, told.Point, told.FirstNumber)
	return told.Rebuild, nil
}

// Rebuild repeats TryRebuild until it succeeds.
func (r *Run) Rebuild(ctx context.Context) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error { return r.TryRebuild(ctx, r.Standby()) })
}

// awaitAdvice waits until "tidemark status" at a site quotes a command, and fails if it quotes a harmful one meanwhile.
func (r *Run) awaitAdvice(ctx context.Context, site, command string) error {
	var misled error
	err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		var seen struct {
			Summary     string
			HoldingBack []struct{ Hint string } `json:"holding_back"`
		}
		err := r.Tidemark(ctx, site, &seen, "status")
		advice := fmt.Sprint(seen)
		if seen.Summary == `run "tidemark init"` {
			misled = fmt.Errorf("status at %s says: %s", site, advice)
		} else if !strings.Contains(advice, `"tidemark `+command+`"`) {
			return fmt.Errorf("status at %s does not advise %q: %s (%v)", site, command, advice, err)
		}
		return nil
	})
	return errors.Join(err, misled)
}

// expectRefusals runs what an operator might try in place of a rebuild. Each must refuse, and point to it.
func (r *Run) expectRefusals(ctx context.Context) error {
	for _, command := range [][]string{{"init"}, {"failover", "--yes", "--accept-loss"}, {"switchover", "--yes"}, {"remove", "--yes"}} {
		if err := r.Tidemark(ctx, r.Standby(), new(any), command...); err == nil || !strings.Contains(err.Error(), `"tidemark rebuild"`) {
			return fmt.Errorf("%q should have been refused in favour of a rebuild, and gave: %v", command[0], err)
		}
	}
	return nil
}

// expectFenced watches a cluster's leaders for a while. The oracle judges what the probes get; this names the cause at once.
func (r *Run) expectFenced(ctx context.Context, cluster string, length time.Duration) error {
	for end := time.Now().Add(length); time.Now().Before(end); {
		for _, server := range r.Lab.Leaders(cluster) {
			if writable, _ := trial.Ask[bool](ctx, server.AdminConninfo, `SELECT writable FROM tidemark.state()`); writable {
				return fmt.Errorf("%s takes writes", server.Name)
			}
		}
		if err := trial.Sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func lostEtcd(ctx context.Context, r *Run) error {
	if err := r.harmEtcd(ctx, emptyDisk); err != nil {
		return err
	}
	return r.noticeAndRebuild(ctx)
}

func etcdSomePointsOld(ctx context.Context, r *Run) error {
	if err := r.Lab.SnapshotEtcd(ctx); err != nil {
		return err
	}
	// Long enough for the primary to let go of the WAL that the snapshot's head would need.
	if err := r.keepPublishing(ctx, 2*time.Second); err != nil {
		return err
	}
	r.Fault("roll-back-etcd", "unseen")
	if err := r.Lab.RollBackEtcdUnseen(ctx); err != nil {
		return err
	}
	// Processes that start afresh, and coordinators with empty disks, remember nothing that could warn them.
	if err := errors.Join(r.Lab.EmptyDisk(ctx, "coordinator:all"), r.Lab.Restart(ctx, "agent:"+r.Standby())); err != nil {
		return err
	}
	return r.noticeAndRebuild(ctx)
}

func (r *Run) noticeAndRebuild(ctx context.Context) error {
	if err := r.awaitAdvice(ctx, r.Standby(), "rebuild"); err != nil {
		return err
	}
	if err := errors.Join(r.expectRefusals(ctx), r.expectFenced(ctx, r.Standby(), 2*time.Second)); err != nil {
		return err
	}
	stored, err := trial.Ask[int64](ctx, trial.Stale(r.pickLeader(r.Standby()).AdminConninfo), `SELECT max(number) FROM tidemark.sync_points`)
	if err != nil {
		return err
	}
	if err := r.Rebuild(ctx); err != nil {
		return err
	}
	after, err := r.AwaitFresh(ctx)
	if err != nil {
		return err
	}
	// The archive leads across the gap.
	for _, point := range []int64{stored, after.Number} {
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			return r.Tidemark(ctx, r.Standby(), new(any), "verify", "--archive", "--point", fmt.Sprint(point))
		}); err != nil {
			return err
		}
	}
	return r.Tidemark(ctx, r.Standby(), new(any), "archive", "check")
}

// etcdBeforeFailover gives the deposed primary an etcd that still names it, first with no way to the new primary.
func etcdBeforeFailover(ctx context.Context, r *Run) error {
	old := r.Primary()
	// In this order, since an agent that had seen a later sync point would know at once that etcd went back.
	if err := errors.Join(r.Lab.Kill(ctx, old), r.Lab.SnapshotEtcd(ctx)); err != nil {
		return err
	}
	failover, err := r.Handoff(ctx, "failover")
	if err != nil {
		return err
	}
	r.Fault("roll-back-etcd", "to before the failover from "+old)
	if err := errors.Join(r.Lab.Partition(ctx, old, r.Primary()), r.Lab.RollBackEtcdUnseen(ctx), r.Lab.Start(ctx, old)); err != nil {
		return err
	}
	if err := r.awaitAdvice(ctx, old, "unfence"); err != nil {
		return errors.Join(r.expectFenced(ctx, old, time.Second), err)
	}
	if err := errors.Join(r.expectFenced(ctx, old, 2*time.Second), r.Lab.Heal(ctx), r.awaitAdvice(ctx, old, "rebuild")); err != nil {
		return err
	}
	if err := r.Tidemark(ctx, old, new(any), "unfence", "--yes"); err == nil {
		return fmt.Errorf("%s was unfenced, although %s answers that it has taken over", old, r.Primary())
	}
	if err := errors.Join(r.expectFenced(ctx, old, 2*time.Second), r.Rebuild(ctx), r.expectCommits(ctx)); err != nil {
		return err
	}
	return r.Rejoin(ctx, failover)
}

// forcedFailover ends as a loss of power does: the old primary and the witness return together, and are a majority of the old
// etcd. At first they have no way to the new primary.
func forcedFailover(ctx context.Context, r *Run) error {
	old, survivor := r.Primary(), r.Standby()
	// One node has changes in its spool alone, which the oracle requires the failover to keep.
	r.Fault("forced-failover", "from "+old)
	held, server := make(chan error, 1), r.pickLeader(survivor)
	go func() { held <- holdApply(ctx, server, 4*time.Second) }()
	if err := errors.Join(trial.Sleep(ctx, 3*time.Second), r.Lab.Kill(ctx, old, topology.Witness), <-held); err != nil {
		return err
	}
	if err := r.Tidemark(ctx, survivor, new(any), "failover", "--yes", "--to", survivor); err == nil || !strings.Contains(err.Error(), "--force") {
		return fmt.Errorf("a failover with no quorum should be refused, and name --force: %v", err)
	}
	failover, err := r.Handoff(ctx, "failover", "--force")
	if err != nil {
		return err
	}
	if err := r.expectCommits(ctx); err != nil {
		return err
	}
	// The new etcd must survive a restart of its only member, during which the old majority returns.
	oldSideReturns := func() error {
		return errors.Join(r.Lab.Partition(ctx, survivor), r.Lab.Start(ctx, old, topology.Witness))
	}
	if err := r.restartEtcdWithoutStandby(ctx, "etcd:"+survivor, shortLease, oldSideReturns); err != nil {
		return err
	}
	if err := r.awaitAdvice(ctx, old, "unfence"); err != nil {
		return errors.Join(r.expectFenced(ctx, old, time.Second), err)
	}
	if err := errors.Join(r.expectFenced(ctx, old, 3*time.Second), r.expectCommits(ctx), r.Rejoin(ctx, failover)); err != nil {
		return err
	}
	return r.awaitWholeEtcd(ctx)
}

// interruptedForce leaves first an etcd with a quorum and no records, and then one whose records still name the lost primary.
func interruptedForce(ctx context.Context, r *Run) error {
	old, survivor := r.Primary(), r.Standby()
	r.Fault("interrupted-force", "from "+old)
	if err := r.Lab.Kill(ctx, old, topology.Witness); err != nil {
		return err
	}
	for _, step := range []string{"writing the records", "Waiting for the agents"} {
		if err := r.Interrupt(ctx, survivor, step, "failover", "--yes", "--force", "--to", survivor); err != nil {
			return err
		}
		r.Logf("the forced failover was killed at %q", step)
	}
	failover, err := r.Handoff(ctx, "failover", "--force")
	if err != nil {
		return err
	}
	if err := errors.Join(r.expectCommits(ctx), r.Rejoin(ctx, failover)); err != nil {
		return err
	}
	return r.awaitWholeEtcd(ctx)
}

// standbyAndWitnessLost leaves only the primary's own records, which have none of the ledger. Its coordinators remember the last
// sync points, unless they lose their disks.
func standbyAndWitnessLost(coordinatorsForget bool) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		primary, standby := r.Primary(), r.Standby()
		r.Fault("etcd-majority", "of "+standby+" and the witness")
		if err := errors.Join(r.Lab.Kill(ctx, standby), r.Lab.EmptyDisk(ctx, "etcd:"+topology.Witness)); err != nil {
			return err
		}
		if coordinatorsForget {
			if err := r.Lab.EmptyDisk(ctx, "coordinator:"+primary); err != nil {
				return err
			}
		}
		if err := r.TryRebuild(ctx, primary); err == nil || !strings.Contains(err.Error(), `"tidemark rebuild --without `+standby+`"`) {
			return fmt.Errorf("a rebuild should be refused while %s does not answer, and name --without: %v", standby, err)
		}
		gap, err := r.rebuildOnce(ctx, primary, "--without", standby)
		if err != nil {
			return err
		}
		if err := errors.Join(r.expectCommits(ctx), r.Mend(ctx), r.rebuildIfGapHoldsPoints(ctx, gap, coordinatorsForget)); err != nil {
			return err
		}
		return r.awaitWholeEtcd(ctx)
	}
}

// rebuildIfGapHoldsPoints requires the advice to rebuild again if the standby has sync points that the new ledger lacks. If it
// has none, it must go on unaided.
func (r *Run) rebuildIfGapHoldsPoints(ctx context.Context, gap oracle.Rebuild, mustHoldSome bool) error {
	query := fmt.Sprintf(`SELECT count(*) FROM tidemark.sync_points WHERE number > %d AND number < %d`, gap.Point, gap.FirstNumber)
	var most int64
	for _, server := range r.Lab.Leaders(r.Standby()) {
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			inGap, err := trial.Ask[int64](ctx, trial.Stale(server.AdminConninfo), query)
			most = max(most, inGap)
			return err
		}); err != nil {
			return err
		}
	}
	r.Logf("the standby has returned with %d sync points that the new ledger lacks", most)
	if most == 0 && mustHoldSome {
		return errors.New("the standby has no sync point in the gap, though nobody else remembered the last ones")
	}
	if most == 0 {
		_, err := r.AwaitFresh(ctx)
		return err
	}
	return errors.Join(r.awaitAdvice(ctx, r.Primary(), "rebuild"), r.Rebuild(ctx))
}

func (r *Run) awaitWholeEtcd(ctx context.Context) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		var seen struct {
			Answering int `json:"etcd_answering"`
		}
		if err := r.Tidemark(ctx, r.Primary(), &seen, "status"); seen.Answering < len(topology.Sites()) {
			return fmt.Errorf("only %d members of etcd answer (%v)", seen.Answering, err)
		}
		return nil
	})
}

func lapsedLeases(ctx context.Context, r *Run) error {
	primary := r.Primary()
	r.Fault("kill-region", r.Standby())
	if err := r.Lab.Kill(ctx, r.Standby()); err != nil {
		return err
	}
	// Neither the restart of a server with its agent needs a person, nor a pause of the witness that outlasts every lease.
	if err := errors.Join(r.Lab.Restart(ctx, r.pickLeader(primary).Name), r.awaitWritable(ctx, primary)); err != nil {
		return err
	}
	if err := errors.Join(r.Lab.Pause(ctx, topology.Witness), trial.Sleep(ctx, defaultLease), r.Lab.Resume(ctx, topology.Witness)); err != nil {
		return err
	}
	if err := errors.Join(r.awaitWritable(ctx, primary), r.restartEtcdWithoutStandby(ctx, topology.Witness, defaultLease, nil)); err != nil {
		return err
	}
	if err := errors.Join(r.Lab.Restart(ctx, primary), r.awaitAdvice(ctx, primary, "unfence"), r.expectFenced(ctx, primary, time.Second)); err != nil {
		return err
	}
	return errors.Join(r.Tidemark(ctx, primary, new(any), "unfence", "--yes"), r.awaitWritable(ctx, primary), r.expectCommits(ctx))
}

// restartEtcdWithoutStandby restarts a member that the quorum depends on, and waits for the primary's next leases. If the member
// is back only after the last ones have ended, it might have been restored, so the operator may be asked.
// If it is back in time, nobody may be asked. meanwhile, if it is not nil, runs while the member starts.
func (r *Run) restartEtcdWithoutStandby(ctx context.Context, member string, lease time.Duration, meanwhile func() error) (err error) {
	primary, served := r.Primary(), r.timesServed(member)
	asked := time.Now()
	left, err := trial.Ask[int64](ctx, r.pickLeader(primary).AdminConninfo, `SELECT lease_ms::bigint FROM tidemark.state()`)
	if err = errors.Join(err, r.Lab.Restart(ctx, member)); err != nil {
		return err
	}
	restarted := time.Now()
	var beside errgroup.Group
	if meanwhile != nil {
		beside.Go(meanwhile)
	}
	defer func() { err = errors.Join(err, beside.Wait()) }()
	// It listens sooner, but only to its peers.
	if err := trial.Until(ctx, trial.Patience, func(context.Context) error {
		if r.timesServed(member) == served {
			return fmt.Errorf("%s does not serve clients", member)
		}
		return nil
	}); err != nil {
		return err
	}
	spare := time.Until(asked.Add(time.Duration(left) * time.Millisecond))
	r.Logf("%s serves again, with %v of a lease left", member, spare.Round(time.Millisecond))
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		renewed := fmt.Sprintf(`SELECT writable AND lease_ms > %d FROM tidemark.state()`, (lease - time.Since(restarted)).Milliseconds())
		if !slices.ContainsFunc(r.Lab.Leaders(primary), func(s rig.Server) bool {
			fresh, _ := trial.Ask[bool](ctx, s.AdminConninfo, renewed)
			return !fresh
		}) {
			return nil
		}
		var seen struct {
			HoldingBack []struct{ Code string } `json:"holding_back"`
		}
		_ = r.Tidemark(ctx, primary, &seen, "status") // it exits with a failure, since the standby is away
		if strings.Contains(fmt.Sprint(seen), "lease_lapsed") {
			if spare > reconnectWithin {
				return fmt.Errorf("%s asks for an operator, although %s was back with %v of a lease left", primary, member, spare)
			}
			r.Logf("%s was back only after the leases had ended, so %s is unfenced", member, primary)
			if err := r.Tidemark(ctx, primary, new(any), "unfence", "--yes"); err != nil {
				return err
			}
		}
		return fmt.Errorf("a node of %s has had no lease since %s was restarted", primary, member)
	})
}

// timesServed counts how often the members of etcd that a target names have begun to serve clients.
func (r *Run) timesServed(target string) (times int) {
	processes, _ := r.Lab.Select(target)
	for _, p := range processes {
		if p.Kind == topology.Etcd {
			times += strings.Count(r.Lab.LogTail(p.ID(), 1<<24), "serving clients")
		}
	}
	return times
}

func (r *Run) awaitWritable(ctx context.Context, cluster string) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		if slices.ContainsFunc(r.Lab.Leaders(cluster), func(s rig.Server) bool {
			writable, _ := trial.Ask[bool](ctx, s.AdminConninfo, `SELECT writable AND lease_ms > 4000 FROM tidemark.state()`)
			return !writable
		}) {
			return fmt.Errorf("a node of %s has no fresh lease", cluster)
		}
		return nil
	})
}
