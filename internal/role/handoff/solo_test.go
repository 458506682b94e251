package handoff_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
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
