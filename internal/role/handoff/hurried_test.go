package handoff_test

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestAnAnnouncementEndsNoStreamAndNoSession(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, RTT: 4 * time.Millisecond})
	running := func() [2]int64 {
		o.awaitPoint("east")
		o.awaitPoint("east")
		return [2]int64{o.ask("east", 0, "SELECT active_pid FROM pg_replication_slots WHERE slot_name = 'tidemark'"), o.ask("west", 0, "SELECT apply_term FROM tidemark.node")}
	}
	before := running()
	// With no handoff record, nobody goes on to seal.
	role, err := o.store.Role(t.Context())
	pgtest.Must(t, err)
	role.Phase = fleet.Draining
	_, err = o.store.SwapRole(t.Context(), role)
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the primary's agent waits for the word to seal", func() bool {
		return o.ask("east", 0, "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'tidemark handoff'") == 1
	})
	if after := running(); after != before {
		t.Errorf("the WAL sender and the apply term were %v, and are %v", before, after)
	}
}

func TestAFailoverGoesOnFromWhatTheCoordinatorsHaveSeen(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, RTT: 4 * time.Millisecond})
	cfg, err := config.Load(o.SiteConfigPath("west"))
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	defer network.Close()
	o.awaitPoint("east")
	pgtest.Must(t, o.Partition(t.Context(), "east"))
	// By itself, a command watches for half a lease.
	pgtest.Eventually(t, "a plan knows that the leases have lapsed", func() bool {
		plan, err := handoff.Planner{Config: cfg, Store: o.store, Transport: network}.Failover(t.Context(), handoff.Wish{To: "west"})
		return err == nil && plan.Pulse.Watched > lease.Outlast(plan.Role.Lease)
	})
	if o.ask("east", 0, "SELECT lease_ms FROM tidemark.state()") != 0 {
		t.Error("the old primary still has a lease")
	}
	o.expect("west", 2, "failover --yes --to west")
}
