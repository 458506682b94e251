package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func diskScenarios() []Scenario {
	small := func(s *Setup) { s.Layout.Shards = 20 }
	return []Scenario{{
		Name: "standby-disks", Summary: "a standby's server, or an agent, returns with an old or empty disk; only that node is copied again",
		Full: Extent{Faults: 12}, Short: Extent{Faults: 4}, Setup: small,
		Play: inTurn(standbyDisk(oldDisk), agentDisk(oldDisk), standbyDisk(emptyDisk), agentDisk(emptyDisk)),
	}, {
		Name: "primary-disks", Summary: "a primary's only server returns with an old or empty disk, gets no lease, and is replaced by a failover",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 2}, Setup: small,
		Play: inTurn(primaryDisk(oldDisk), primaryDisk(emptyDisk)),
	}, {
		Name: "replica-disks", Summary: "a replica returns with an old or empty disk and then leads, with no copy across regions",
		Full: Extent{Faults: 12}, Short: Extent{Faults: 4}, Setup: withReplicas,
		Play: inTurn(replicaDisk(oldDisk), replicaDisk(emptyDisk)),
	}, {
		Name: "etcd-disks", Summary: "a member of etcd returns with an old or empty disk, cannot form a quorum, and replaces itself",
		Full: Extent{Faults: 8}, Short: Extent{Faults: 2}, Setup: small,
		Play: inTurn(etcdDisk(oldDisk), etcdDisk(emptyDisk)),
	}, {
		Name: "lost-slot", Summary: "a slot is dropped, or reaches max_slot_wal_keep_size; only that node is copied again",
		Full: Extent{Faults: 9}, Short: Extent{Faults: 3}, Setup: small,
		Play: inTurn(dropSlot((*Run).Primary), overflowSlot, dropSlot((*Run).Standby)),
	}}
}

func diskFaults() []Fault {
	either := func(name string, play func(diskLoss) func(context.Context, *Run) error) Fault {
		return Fault{Name: name, Weight: 1, Alone: true, Inject: func(ctx context.Context, r *Run) error {
			return play([]diskLoss{oldDisk, emptyDisk}[r.Random.IntN(2)])(ctx, r)
		}}
	}
	// A node with replicas survives a lost disk by promoting one.
	unlessReplicas := func(play func(diskLoss) func(context.Context, *Run) error) func(diskLoss) func(context.Context, *Run) error {
		return func(loss diskLoss) func(context.Context, *Run) error {
			return func(ctx context.Context, r *Run) error {
				if r.setup.Lab.Replicas > 0 {
					return replicaDisk(loss)(ctx, r)
				}
				return play(loss)(ctx, r)
			}
		}
	}
	return []Fault{
		either("standby-disk", unlessReplicas(standbyDisk)), either("primary-disk", unlessReplicas(primaryDisk)),
		either("agent-disk", agentDisk), either("etcd-disk", etcdDisk),
		{Name: "forgetful-member", Weight: 1, Alone: true, Inject: forgetfulMember},
		{Name: "restored-etcd", Weight: 1, Alone: true, Inject: copying(nothing, restoredEtcd)},
		{Name: "drop-slot", Weight: 1, Alone: true, Inject: dropSlot((*Run).Primary)},
		{Name: "overflow-slot", Weight: 1, Alone: true, Inject: overflowSlot},
	}
}

// diskLoss is what a process comes back with.
type diskLoss string

const (
	oldDisk   diskLoss = "old-disk"
	emptyDisk diskLoss = "empty-disk"
	// unseenOldDisk is for all of etcd: its clients are frozen while it starts, so it runs from those disks.
	unseenOldDisk diskLoss = "unseen-old-disk"
)

// ageDisk saves a disk, and lets the lab move on from it. The returned function restarts the process with the loss.
func (r *Run) ageDisk(ctx context.Context, loss diskLoss, target string) (lose func() error, err error) {
	restart := r.Lab.EmptyDisk
	if loss == oldDisk {
		restart = r.Lab.RollBackDisk
		if err := r.Lab.SnapshotDisk(ctx, target); err != nil {
			return nil, err
		}
		if err := errors.Join(r.heal(ctx), r.Linger(ctx, 3*time.Second, 4*time.Second), r.heal(ctx)); err != nil {
			return nil, err
		}
	}
	return func() error {
		r.Fault(string(loss), target)
		return restart(ctx, target)
	}, nil
}

func (r *Run) loseDisk(ctx context.Context, loss diskLoss, target string) error {
	lose, err := r.ageDisk(ctx, loss, target)
	if err != nil {
		return err
	}
	return lose()
}

func agentDisk(loss diskLoss) func(context.Context, *Run) error {
	return copying(nothing, func(ctx context.Context, r *Run) error {
		return r.loseDisk(ctx, loss, "agent:"+r.pickLeader(topology.Clusters()[r.Random.IntN(2)]).Name)
	})
}

func standbyDisk(loss diskLoss) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		victim := r.pickLeader(r.Standby())
		lose, err := r.ageDisk(ctx, loss, victim.Name)
		if err != nil {
			return err
		}
		return copying(placeOf(victim), func(ctx context.Context, r *Run) error {
			point := r.Points.Newest()
			if err := lose(); err != nil {
				return err
			}
			// The node has lost this point. It may refuse to be read there, and if it answers, the oracle judges that.
			r.Logf("a read at sync point %d gave: %v", point.Number, r.Capture(ctx, point))
			return nil
		})(ctx, r)
	}
}

func replicaDisk(loss diskLoss) func(context.Context, *Run) error {
	return copying(nothing, func(ctx context.Context, r *Run) error {
		leader := r.pickLeader(topology.Clusters()[r.Random.IntN(2)])
		servers := r.Lab.Servers()
		replica := servers[slices.IndexFunc(servers, func(s rig.Server) bool { return placeOf(s) == placeOf(leader) && !s.Leader })]
		if err := r.loseDisk(ctx, loss, replica.Name); err != nil {
			return err
		}
		if err := r.Recover(ctx); err != nil {
			return err
		}
		return r.moveLeader(ctx, leader, rig.Killed)
	})
}

// primaryDisk loses acknowledged commits that only the standby has. Nothing but a failover may bring the node back.
func primaryDisk(loss diskLoss) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		victim := r.pickLeader(r.Primary())
		lose, err := r.ageDisk(ctx, loss, victim.Name)
		if err != nil {
			return err
		}
		return refusedDisk(victim, loss, lose)(ctx, r)
	}
}

// refusedDisk has a primary's only server lose commits, watches that it stays fenced, and then fails over and rejoins.
func refusedDisk(victim rig.Server, loss diskLoss, lose func() error) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		lostSchemaChange := map[string]bool{} // which costs that node a copy too
		return copyingAlso(placeOf(victim), lostSchemaChange, func(ctx context.Context, r *Run) error {
			if err := lose(); err != nil {
				return err
			}
			for until := time.Now().Add(5 * time.Second); time.Now().Before(until); {
				// An empty server has no extension to ask.
				if writable, _ := trial.Ask[bool](ctx, victim.AdminConninfo, `SELECT writable FROM tidemark.state()`); writable {
					return fmt.Errorf("%s takes writes from an %s", victim.Name, loss)
				}
				if err := trial.Sleep(ctx, 50*time.Millisecond); err != nil {
					return err
				}
			}
			if _, err := r.Handoff(ctx, "failover", "--accept-loss"); err != nil {
				return err
			}
			return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
				report, err := r.rejoinWithReport(ctx, "--discard-unreported")
				for _, line := range report.lines {
					for _, change := range line.Changes {
						if change.Op == "schema" {
							lostSchemaChange[victim.Cluster+"-"+line.Node] = true
						}
					}
				}
				return err
			})
		})(ctx, r)
	}
}

// etcdDisk sets up the vote that Raft cannot survive. One member is away while two commit sync points. Then one of the two
// goes, and the other returns having forgotten them. With the first it would be a quorum that has never heard of them.
func etcdDisk(loss diskLoss) func(context.Context, *Run) error {
	return copying(nothing, func(ctx context.Context, r *Run) error {
		sites := topology.Sites()
		r.Random.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
		forgetful, behind, knowing := "etcd:"+sites[0], "etcd:"+sites[1], "etcd:"+sites[2]
		lose, err := r.ageDisk(ctx, loss, forgetful)
		if err != nil {
			return err
		}
		if err := r.Lab.Kill(ctx, behind); err != nil {
			return err
		}
		if _, err := r.AwaitFresh(ctx); err != nil {
			return err
		}
		joined := func() int { return strings.Count(r.Lab.LogTail(forgetful, 1<<30), "serving clients") }
		if err := r.Lab.Kill(ctx, knowing); err != nil {
			return err
		}
		before := joined()
		if err := errors.Join(lose(), r.Lab.Start(ctx, behind), trial.Sleep(ctx, 6*time.Second)); err != nil {
			return err
		}
		var head struct{ Number int64 }
		if err := r.Tidemark(ctx, r.Standby(), &head, "points", "--last", "1"); err == nil {
			return fmt.Errorf("%s formed a quorum from an %s, whose last sync point is %d and not %d", forgetful, loss, head.Number, r.Points.Newest().Number)
		}
		if err := r.Recover(ctx); err != nil {
			return err
		}
		began := time.Now()
		if err := trial.Until(ctx, trial.Patience, func(context.Context) error {
			if joined() == before {
				return fmt.Errorf("%s has not joined again", forgetful)
			}
			return nil
		}); err != nil {
			return err
		}
		r.Figure("member_rejoined_after_recovery", time.Since(began))
		// It has a vote again if the lab can do without another member.
		if err := r.Lab.Kill(ctx, knowing); err != nil {
			return err
		}
		if _, err := r.AwaitFresh(ctx); err != nil {
			return err
		}
		return r.Mend(ctx)
	})
}

func dropSlot(side func(*Run) string) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		victim, mayCopy := r.pickLeader(side(r)), nothing
		if victim.Cluster == r.Primary() {
			mayCopy = r.Standby() + "-" + victim.Node
		}
		return copying(mayCopy, func(ctx context.Context, r *Run) error {
			r.Fault("drop-slot", victim.Name)
			return r.Lab.DropSlot(ctx, victim.Name)
		})(ctx, r)
	}
}

// overflowSlot keeps a standby node away until the primary has given up the WAL that it needs. The archive takes none of it.
func overflowSlot(ctx context.Context, r *Run) error {
	victim := r.pickLeader(r.Primary())
	twin := r.Standby() + "-" + victim.Node
	return copying(twin, func(ctx context.Context, r *Run) error {
		r.Fault("overflow-slot", victim.Name)
		allow, err := r.refuseOverflow(victim.Node)
		if err := errors.Join(err, r.Lab.Kill(ctx, "agent:"+twin)); err != nil {
			return err
		}
		// Enough for a replica's own slot, which is never more than a segment or two behind.
		if err := trial.Exec(ctx, victim.AdminConninfo, `ALTER SYSTEM SET max_slot_wal_keep_size = '64MB'`, `ALTER SYSTEM SET wal_keep_size = 0`, `SELECT pg_reload_conf()`); err != nil {
			return err
		}
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			if err := trial.Exec(ctx, victim.AdminConninfo, `SELECT pg_switch_wal()`, `CHECKPOINT`); err != nil {
				return err
			}
			status, err := trial.Ask[string](ctx, victim.AdminConninfo, `SELECT wal_status FROM pg_replication_slots WHERE slot_name = 'tidemark'`)
			if err == nil && status != "lost" {
				err = fmt.Errorf("the slot is %s", status)
			}
			return err
		}); err != nil {
			return err
		}
		return errors.Join(allow(), trial.Exec(ctx, victim.AdminConninfo, `ALTER SYSTEM RESET max_slot_wal_keep_size`, `ALTER SYSTEM RESET wal_keep_size`, `SELECT pg_reload_conf()`))
	})(ctx, r)
}
