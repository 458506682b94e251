package handoff_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/syncpoint/coordinator"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// etcd is restored at the last moment: the plan has compared it with the servers, and the driver has chosen its first move.
func TestNoFailoverBeginsInAnEtcdThatWasRestoredSinceItsPlan(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	ctx := t.Context()
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	awaitEtcd := func() {
		pgtest.Eventually(t, "etcd answers", func() bool {
			_, err := o.store.Head(ctx)
			return err == nil
		})
	}

	o.awaitPoint("east")
	pgtest.Must(t, o.SnapshotEtcd(ctx))
	o.awaitPoint("east")
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "server:east", "agent:all", "coordinator:all"))

	wish := handoff.Wish{To: "west", Consent: fleet.Consent{AcceptLoss: true}, Force: true}
	var plan handoff.Plan
	pgtest.Eventually(t, "a failover is planned", func() bool {
		plan, err = handoff.Planner{Config: cfg, Store: o.store, Transport: network}.Failover(ctx, wish)
		if err != nil {
			t.Log(err)
		}
		return err == nil
	})
	request := handoff.Request{Kind: fleet.Failover, Deadline: time.Minute, Consent: fleet.Consent{AcceptLoss: true}, Basis: plan.Basis(wish)}

	restored := false
	refuses := func(when string) {
		pgtest.Eventually(t, "etcd answers the driver", func() bool {
			driving, cancel := context.WithTimeout(ctx, trial.Patience)
			defer cancel()
			machine := &handoff.Machine{Epoch: plan.Epoch, Request: request}
			_, err = handoff.Drive(driving, o.store, handoff.AskServers(cfg), machine, func(v handoff.View, _ string) {
				if step := v.Handoff.Step(); step != fleet.Unbegun {
					t.Fatalf("etcd was restored %s, and the failover is %s all the same", when, step)
				}
				if !restored {
					restored = true
					pgtest.Must(t, o.RollBackEtcdUnseen(ctx))
					awaitEtcd()
				}
			})
			return !problem.Has(err, problem.Unreachable)
		})
		if !problem.Has(err, database.StaleEtcd) {
			t.Fatalf("etcd was restored %s, and the failover ended with: %v", when, err)
		}
	}
	refuses("just before the first move")
	refuses("before the driver began")
}

// restoreWithoutDisk loses the disk of west's second node, and restores etcd. The processes that could finish a handoff start afresh.
func (o operator) restoreWithoutDisk() {
	t, ctx := o.t, o.t.Context()
	pgtest.Must(t, o.Kill(ctx, "agent:west-n1", "coordinator:west"))
	pgtest.Must(t, o.EmptyDisk(ctx, "server:west-n1"))
	pgtest.Must(t, o.RollBackEtcdUnseen(ctx))
	pgtest.Must(t, o.Start(ctx, "coordinator:west"))
	pgtest.Must(t, o.Start(ctx, "agent:west-n1"))
	o.awaitQuorum()
}

func TestAFailoverIsNotFinishedAgainInARestoredEtcd(t *testing.T) {
	o := withNotes(t, 2)
	ctx := t.Context()
	pgtest.Must(t, o.Kill(ctx, "coordinator:all"))
	o.note("east", 1, "late")
	pgtest.Must(t, o.Kill(ctx, "server:east", "agent:east"))
	driving, stop := context.WithCancel(ctx)
	defer stop()
	request := handoff.Request{Kind: fleet.Failover, Deadline: time.Minute, Consent: fleet.Consent{AcceptLoss: true}}
	_, _ = handoff.Drive(driving, o.store, nil, &handoff.Machine{Epoch: 1, Request: request}, func(v handoff.View, _ string) {
		if v.Handoff.Step() == fleet.CatchingUp {
			stop()
		}
	})
	pgtest.Must(t, o.SnapshotEtcd(ctx))
	pgtest.Must(t, o.Start(ctx, "coordinator:west"))
	o.note("west", 0, "west")
	o.note("west", 1, "west")

	o.restoreWithoutDisk()
	pgtest.Eventually(t, "a coordinator refuses to go on", func() bool {
		if role, err := o.store.Role(ctx); err == nil && !role.CatchingUp {
			t.Fatal("the failover went on")
		}
		return strings.Contains(o.LogTail("coordinator:west-c0", 1<<20), "is not driven on")
	})
	pgtest.Eventually(t, "a repeat of the command is refused", func() bool {
		_, err := o.Output(ctx, "failover", "--dry-run", "--to", "west", "--accept-loss")
		return err != nil && strings.Contains(err.Error(), "tidemark rebuild")
	})
	o.insist("rebuild --yes --without east --believe west-n0-a")
	o.note("west", 0, "rebuilt")
}

// The snapshot is from after the swap, and from before the node's first lease. So no driver has anything left to do.
func TestAnEmptyNodeDoesNotOpenAgainInARestoredEtcd(t *testing.T) {
	o := withNotes(t, 2)
	ctx := t.Context()
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	pgtest.Must(t, o.SnapshotDisk(ctx, "coordinator:west"))
	blocker := o.blockOpening("west", 1)
	pgtest.Eventually(t, "the clusters are swapped", func() bool {
		_, _ = o.Output(ctx, "switchover", "--yes", "--to", "west", "--deadline", "4s") // it waits for n1 in vain
		return o.role().Primary == "west"
	})
	epoch := o.role().Epoch
	pgtest.Must(t, o.SnapshotEtcd(ctx))
	pgtest.Must(t, blocker.Close(ctx))
	o.note("west", 1, "west")
	clock := o.ask("west", 1, "SELECT tidemark.clock()")
	pgtest.Eventually(t, "the row is published", func() bool { return int64(o.head().U) > clock })

	refusesToOpen := func() bool {
		if trial.Exec(ctx, o.Leaders("west")[1].Conninfo, "INSERT INTO public.notes VALUES ('again')") == nil {
			t.Fatal("the node takes writes without a published row")
		}
		reports, _ := o.store.Reports(ctx, epoch, store.Opened)
		obstacle := reports["n1"].Obstacle
		return obstacle != nil && obstacle.Code == database.StaleEtcd
	}
	o.restoreWithoutDisk()
	pgtest.Eventually(t, "the node refuses to open", refusesToOpen)

	// Now the coordinators answer, and know no more than etcd. The second restore takes the node's report away again.
	pgtest.Must(t, o.Kill(ctx, "agent:west-n1"))
	pgtest.Must(t, o.RollBackEtcdUnseen(ctx))
	pgtest.Must(t, o.RollBackDisk(ctx, "coordinator:west"))
	o.awaitQuorum()
	pgtest.Eventually(t, "a coordinator answers", func() bool {
		return len(coordinator.AskOverheard(ctx, network, cfg.Cluster("west").Coordinators, nil)) > 0
	})
	pgtest.Must(t, o.Start(ctx, "agent:west-n1"))
	pgtest.Eventually(t, "the node refuses to open on the word of others", refusesToOpen)
	o.insist("rebuild --yes")
	o.insist("failover --yes --to east --accept-loss")
	if rows := o.ask("east", 1, countNotes); rows != 2 {
		t.Fatalf("%d rows are left", rows)
	}
}

// sealUnderAForgedClaim leaves a switchover with nothing else to wait for, and a planner that has just connected to etcd.
// The test plays the primary's part.
func sealUnderAForgedClaim(t *testing.T) (operator, handoff.DrainWatcher, handoff.Planner) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	ctx := t.Context()
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "agent:all", "coordinator:all"))
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("west")[0].AdminConninfo, "SET tidemark.internal = on", "UPDATE tidemark.pins SET highest_epoch = 99"))

	draining := o.role()
	draining.Phase = fleet.Draining
	sealing := fleet.Handoff{Epoch: 1, Kind: fleet.Switchover, From: "east", To: "west", Timeline: []fleet.Entry{{Step: fleet.Sealing, At: time.Now()}}}
	sealing.Deadline = time.Hour
	_, err = o.store.Advance(ctx, store.Move{Handoff: sealing, Role: draining, ChangesRole: true})
	pgtest.Must(t, err)
	pgtest.Must(t, o.store.Report(ctx, 1, store.Sealed, "n0", store.Report{Server: "east-n0-a", Clock: 1}))
	drained := func(context.Context, fleet.Role) <-chan handoff.Drains {
		drains := make(chan handoff.Drains, 1)
		drains <- handoff.Drains{"n0": {Answers: true, Clock: 1}}
		return drains
	}
	return o, drained, handoff.Planner{Config: cfg, Store: o.store, Transport: network}
}

func TestAForgedClaimRefusesAFailoverThatWouldTakeASwitchoversPlace(t *testing.T) {
	o, drained, planner := sealUnderAForgedClaim(t)
	ctx := t.Context()
	head, tries := o.head(), 0
	request := handoff.Request{Kind: fleet.Failover, Target: head, Basis: handoff.Basis{Role: o.role().Version(), Covered: head.Nodes}}
	choosing, giveUp := context.WithTimeout(ctx, trial.Patience)
	defer giveUp()
	v, err := handoff.Drive(choosing, o.store, drained, &handoff.Machine{Epoch: 1, Request: request, Recheck: planner.PatientRecheck()}, func(v handoff.View, waitingFor string) {
		if waitingFor == "" {
			tries++
		}
		if v.Handoff.Step() != fleet.Sealing || tries > 20 {
			giveUp()
		}
	})
	if v.Handoff.Kind == fleet.Failover {
		t.Fatal("the failover began")
	}
	if !problem.Has(err, database.StaleEtcd) || tries > 20 {
		t.Fatalf("after %d tries, a failover to a chosen point ends with: %v", tries, err)
	}
}

func TestAForgedClaimDoesNotKeepASwitchoversPrimarySealed(t *testing.T) {
	o, drained, planner := sealUnderAForgedClaim(t)
	ctx := t.Context()
	driving, stop := context.WithTimeout(ctx, trial.Patience)
	defer stop()
	machine := &handoff.Machine{Epoch: 1, Recheck: planner.PatientRecheck()}
	v, err := handoff.Drive(driving, o.store, drained, machine, func(v handoff.View, _ string) {
		if v.Handoff.Step() != fleet.Sealing {
			stop()
		} else if len(v.Sealed) > 0 && len(v.Drains) > 0 && v.Handoff.Deadline == time.Hour {
			v.Handoff.Deadline = time.Millisecond
			_, err := o.store.Advance(ctx, store.Move{Handoff: v.Handoff, Role: v.Role})
			pgtest.Must(t, err)
		}
	})
	if step := v.Handoff.Step(); step != fleet.Aborting && step != fleet.Aborted {
		t.Fatalf("beyond its deadline the switchover is %s: %v", step, err)
	}
}
