package handoff_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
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

	wish := handoff.Wish{To: "west", AcceptLoss: true, Force: true}
	var plan handoff.Plan
	pgtest.Eventually(t, "a failover is planned", func() bool {
		plan, err = handoff.Planner{Config: cfg, Store: o.store, Transport: network}.Failover(ctx, wish)
		if err != nil {
			t.Log(err)
		}
		return err == nil
	})
	request := handoff.Request{Kind: fleet.Failover, Deadline: time.Minute, AcceptLoss: true, Basis: plan.Basis(wish)}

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
					pgtest.Must(t, o.RollBackEtcd(ctx))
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
