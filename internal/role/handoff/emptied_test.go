package handoff_test

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// In these tests west's only node is promoted and acknowledges a row that no sync point holds. It then loses its disk, and etcd is
// restored from before the node's first lease.

// snapshotBeforeFirstLease fails over while west's node is down, and leaves it down.
func snapshotBeforeFirstLease(t *testing.T) operator {
	o, ctx := withNotes(t, 1), t.Context()
	o.awaitArchived(o.head().Number)
	pgtest.Must(t, o.Kill(ctx, "east-n0", "west-n0"))
	pgtest.Eventually(t, "the clusters are swapped", func() bool {
		// It waits for the node in vain.
		_, _ = o.Output(ctx, "failover", "--to", "west", "--yes", "--accept-loss", "--accept-unarchived", "--accept-closed-nodes", "--deadline", "4s")
		return o.role().Primary == "west"
	})
	pgtest.Must(t, o.SnapshotEtcd(ctx))
	return o
}

// forgetFirstLease leaves the coordinators and the node's agent down.
func (o operator) forgetFirstLease() {
	t, ctx := o.t, o.t.Context()
	o.note("west", 0, "acknowledged")
	o.awaitArchived(o.role().Base.Number) // so that nothing else keeps the node closed
	pgtest.Must(t, o.Kill(ctx, "west-n0", "coordinator:all"))
	pgtest.Must(t, o.EmptyDisk(ctx, "server:west-n0"))
	pgtest.Must(t, o.RollBackEtcdUnseen(ctx))
	o.awaitQuorum()
}

func (o operator) expectClosedWith(code problem.Code) {
	t, ctx := o.t, o.t.Context()
	t.Helper()
	pgtest.Must(t, o.Start(ctx, "agent:west-n0"))
	pgtest.Eventually(t, "the node reports "+string(code), func() bool {
		if trial.Exec(ctx, o.Leaders("west")[0].Conninfo, "INSERT INTO public.notes VALUES ('again')") == nil {
			t.Fatal("the node takes writes without an acknowledged row")
		}
		role, _ := o.store.Role(ctx)
		reports, _ := o.store.Reports(ctx, role.Epoch, store.Opened)
		// This may happen amid a rolling upgrade, and a program of format 3 refuses a field that it does not know.
		stored, _ := json.Marshal(reports["n0"])
		if plain, _ := json.Marshal(store.Report{Server: reports["n0"].Server, Obstacle: reports["n0"].Obstacle}); !slices.Equal(stored, plain) {
			t.Fatalf("the report has more than an obstacle: %s", stored)
		}
		return reports["n0"].Obstacle != nil && reports["n0"].Obstacle.Code == code
	})
}

func TestAnEmptiedNodeOpensOnlyByConsentIfItsPartnerIsSilentOrEmptied(t *testing.T) {
	o, ctx := snapshotBeforeFirstLease(t), t.Context()
	pgtest.Must(t, o.Kill(ctx, "coordinator:east"))
	pgtest.Must(t, o.Start(ctx, "west-n0"))
	o.awaitPartner("west")
	o.forgetFirstLease()

	t.Log("the partner is silent, then has its notes, and then has lost them")
	o.expectClosedWith(lease.Unconfirmed)
	pgtest.Must(t, o.Start(ctx, "coordinator:west"))
	o.expectClosedWith(lease.OldDisk)
	pgtest.Must(t, o.Kill(ctx, "agent:west-n0"))
	pgtest.Must(t, o.EmptyDisk(ctx, "coordinator:west"))
	o.expectClosedWith(lease.Unconfirmed)

	t.Log("a consent opens the node, but a snapshot that holds it does not do so again")
	pgtest.Must(t, o.Kill(ctx, "agent:west-n0"))
	o.insist("unfence --yes")
	pgtest.Must(t, o.store.Report(ctx, o.role().Epoch, store.Opened, "n0", store.Report{Obstacle: &store.Obstacle{}})) // so that the next is seen
	pgtest.Must(t, o.SnapshotEtcd(ctx))
	lapses := o.timesLogged("agent:west-n0-a", "lease_lapsed")
	pgtest.Must(t, o.Start(ctx, "agent:west-n0"))
	// If the first snapshot was four leases old when it was restored, the first lease rightly waits for east, or for an operator.
	var writable bool
	pgtest.Eventually(t, "the node takes writes, or says that its lease has lapsed", func() bool {
		writable, _ = trial.Ask[bool](ctx, o.Leaders("west")[0].AdminConninfo, "SELECT writable FROM tidemark.state()")
		return writable || o.timesLogged("agent:west-n0-a", "lease_lapsed") > lapses
	})
	if !writable {
		o.insist("unfence --yes")
	}
	o.forgetFirstLease()
	pgtest.Must(t, o.EmptyDisk(ctx, "coordinator:west"))
	o.expectClosedWith(lease.Unconfirmed)
}

func TestAnEmptiedNodeStaysClosedWhileItsPartnerInTheOtherRegionIsSilent(t *testing.T) {
	o, ctx := snapshotBeforeFirstLease(t), t.Context()
	pgtest.Must(t, o.Kill(ctx, "coordinator:west"))
	pgtest.Must(t, o.Start(ctx, "west-n0"))
	o.awaitPartner("east")
	o.forgetFirstLease()
	pgtest.Must(t, o.Start(ctx, "coordinator:west"))
	o.expectClosedWith(lease.Unconfirmed)
	pgtest.Must(t, o.Start(ctx, "coordinator:east"))
	o.expectClosedWith(lease.OldDisk)
}

func TestAnEmptiedNodeStaysClosedAfterAFailoverThatIsFinishedAgain(t *testing.T) {
	o, ctx := withNotes(t, 1), t.Context()
	o.awaitArchived(o.head().Number)
	// If the failover published another sync point, that would give the restore away, and the node would never come to be asked.
	pgtest.Must(t, o.Kill(ctx, "east-n0"))
	pgtest.Eventually(t, "all that has arrived is in a sync point", func() bool {
		return o.timesLogged("agent:west-n0-a", "the stream from the twin ended") > 0 && o.spooled("west-n0-a") == o.head().U
	})
	pgtest.Must(t, o.Kill(ctx, "coordinator:all"))
	pgtest.Eventually(t, "a failover catches up", func() bool {
		driving, stop := context.WithCancel(ctx)
		defer stop()
		request := handoff.Request{Kind: fleet.Failover, Deadline: time.Minute, Consent: fleet.Consent{AcceptLoss: true, AcceptUnarchived: true}}
		_, _ = handoff.Drive(driving, o.store, nil, &handoff.Machine{Epoch: 1, Request: request}, func(v handoff.View, _ string) {
			if v.Handoff.Step() == fleet.CatchingUp {
				stop()
			}
		})
		return o.role().Phase != fleet.Open
	})
	pgtest.Must(t, o.SnapshotEtcd(ctx))
	pgtest.Must(t, o.Start(ctx, "coordinator:west"))
	o.forgetFirstLease()

	pgtest.Must(t, o.EmptyDisk(ctx, "agent:west-n0"))
	pgtest.Eventually(t, "the empty server is enrolled as a standby's", func() bool {
		enrolled, _ := trial.Ask[bool](ctx, o.Leaders("west")[0].AdminConninfo, "SELECT side = 'standby' FROM tidemark.node")
		return enrolled
	})
	pgtest.Must(t, o.EmptyDisk(ctx, "coordinator:west"))
	o.expectClosedWith(lease.Unconfirmed)
}

// awaitPartner waits until a coordinator of this cluster has heard of a commit of west's node.
func (o operator) awaitPartner(cluster fleet.ClusterName) {
	t, ctx := o.t, o.t.Context()
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(t, err)
	server := cfg.Cluster("west").Servers()[0]
	network, err := transport.New(cfg, string(server.Name))
	pgtest.Must(t, err)
	defer network.Close()
	role := o.role()
	var names []string
	for _, c := range cfg.Cluster(cluster).Coordinators {
		names = append(names, c.Name)
	}
	pgtest.Eventually(t, "a partner has notes", func() bool {
		o.awaitWrite("west", 0, "NOTIFY probe")
		asking, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		return slices.ContainsFunc(partner.Recall(asking, cfg, network, role, server, names), func(r partner.Recollection) bool { return len(r.Notes) > 0 })
	})
}
