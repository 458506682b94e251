package handoff_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestASwitchoverIsAbortedIfAReplicaIsLostAfterItsChecks(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1})
	ctx, cancel := context.WithTimeout(t.Context(), pgtest.Patience)
	defer cancel()
	pgtest.Must(t, o.Kill(ctx, "west-n0-b"))
	pointAfter(t, o.Lab, "CREATE TABLE public.t (id int PRIMARY KEY)")

	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(t, err)
	m := &handoff.Machine{Epoch: 1, By: "test", Request: handoff.Request{Kind: fleet.Switchover, Deadline: 4 * time.Second}}
	v, err := handoff.Drive(ctx, o.store, handoff.AskServers(cfg), m, func(v handoff.View, _ string) {
		if v.Role.Primary == "west" {
			cancel()
		}
	})
	if v.Handoff.Step() != fleet.Aborted || !takesWrites(t, o.Lab, "east") {
		t.Fatalf("the switchover is %s (%v), and %s is the primary", v.Handoff.Step(), err, v.Role.Primary)
	}
}

func TestAForcedFailoverOpensTheNodesThatHaveTheirReplicas(t *testing.T) {
	o := start(t, rig.Options{Nodes: 2, Shards: 2, Replicas: 1, Tune: shortLease})
	ctx := t.Context()
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "west-n1-b"))
	o.expectForcedFailoverToOpenN0()
}

func TestAServerThatAnswersButDoesNotReplicateBlocksNoForcedFailover(t *testing.T) {
	o := start(t, rig.Options{Nodes: 2, Shards: 2, Replicas: 1, Tune: shortLease})
	o.awaitPoint("east")
	replica := o.Servers()[slices.IndexFunc(o.Servers(), func(s rig.Server) bool { return s.Name == "west-n1-b" })]
	pgtest.Must(t, trial.Exec(t.Context(), replica.AdminConninfo, "ALTER SYSTEM SET primary_conninfo = ''", "SELECT pg_reload_conf()"))
	pgtest.Eventually(t, "the replica has left", func() bool { return o.ask("west", 1, "SELECT count(*) FROM pg_stat_replication") == 0 })
	o.expectForcedFailoverToOpenN0()
}

func (o operator) expectForcedFailoverToOpenN0() {
	t, ctx := o.t, o.t.Context()
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "east", "witness"))
	// The command cannot end well, since one node stays closed. On a busy machine it may also pass its deadline before it has begun.
	failOver := func() {
		said, _ := o.Tidemark(ctx, strings.Fields("failover --to west --force --yes --accept-closed-nodes --accept-loss --accept-unarchived --deadline 5s")...).CombinedOutput()
		t.Logf("%s", said)
	}
	opens := func() bool {
		return trial.Exec(ctx, o.Leaders("west")[0].Conninfo, "CREATE TABLE IF NOT EXISTS public.probe ()", "INSERT INTO public.probe DEFAULT VALUES") == nil
	}
	failOver()
	pgtest.Eventually(t, "the sound node takes writes", func() bool {
		if !opens() {
			failOver()
		}
		return opens()
	})
}
