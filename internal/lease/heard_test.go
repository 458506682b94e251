package lease_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const primary = "east-n0-a"

// write commits something that leaves no row.
func (n oneNode) write(server string) error {
	return trial.Exec(n.t.Context(), n.conninfo(server), "NOTIFY probe")
}

// expectRefusal waits until the server's agent gives these words as the reason why it takes no writes.
func (n oneNode) expectRefusal(server, words string) {
	n.t.Helper()
	pgtest.Eventually(n.t, "the agent says "+words, func() bool {
		if n.is(server, "writable FROM tidemark.state()") {
			n.t.Fatal("the server takes writes")
		}
		return n.says(server, words)
	})
}

// writeUnseen makes a commit that neither etcd nor the standby has heard of, just after a step. It leaves those two down.
func (n oneNode) writeUnseen(step func()) {
	n.t.Helper()
	ctx := n.t.Context()
	// A slow step can outlast the lease.
	pgtest.Eventually(n.t, "a commit is acknowledged after the step", func() bool {
		pgtest.Must(n.t, n.Mend(ctx))
		pgtest.Eventually(n.t, "the lease is fresh", func() bool {
			return n.is(primary, "lease_ms > 5000 AND partner LIKE 'east-c%' FROM tidemark.state(), tidemark.hearing()")
		})
		// A cut link would only hold a renewal or a frame back, and deliver it later.
		pgtest.Must(n.t, n.Kill(ctx, "etcd:all", "agent:west"))
		step()
		// A write that logs nothing could stand for a position that the disk had before the step.
		return trial.Exec(ctx, n.conninfo(primary), "NOTIFY probe; SELECT pg_logical_emit_message(true, 'probe', '')") == nil
	})
}

// loseLastCommit cuts the primary's power just after such a commit. It comes back without that commit, and all of Tidemark's processes
// are left down.
func (n oneNode) loseLastCommit() {
	n.t.Helper()
	ctx := n.t.Context()
	n.writeUnseen(func() { pgtest.Must(n.t, n.SnapshotDisk(ctx, "server:"+primary)) })
	pgtest.Must(n.t, n.CutPower(ctx, primary))
	pgtest.Must(n.t, n.Kill(ctx, "agent:east", "coordinator:west"))
	// The partner needs a moment to store its note. It may be a renewer too, and its requests end with it.
	pgtest.Must(n.t, trial.Sleep(ctx, time.Second))
	pgtest.Must(n.t, n.Kill(ctx, "coordinator:east"))
	pgtest.Must(n.t, n.RollBackDisk(ctx, "server:"+primary))
}

func TestADiskThatLacksOnlyWhatThePartnerHeardIsRefused(t *testing.T) {
	n := startOneNode(t, 0)
	ctx := t.Context()
	pgtest.Must(t, n.SnapshotEtcd(ctx))
	n.loseLastCommit()
	pgtest.Must(t, n.Start(ctx, "etcd:all", "agent:all"))
	n.expectRefusal(primary, "disk_unconfirmed")
	pgtest.Must(t, n.Mend(ctx))
	n.expectRefusal(primary, "its partner")

	// Neither a restored etcd, nor a lost one, nor another start lets it in.
	refusals := func() int { return strings.Count(n.LogTail("agent-"+primary, 1<<20), "old_disk") }
	expectAnotherRefusal := func() {
		pgtest.Must(t, n.Kill(ctx, "agent:east"))
		before := refusals()
		pgtest.Must(t, n.Restart(ctx, "server:east", "agent:east"))
		pgtest.Eventually(t, "it is refused again", func() bool { return refusals() > before })
		n.expectRefusal(primary, "old_disk")
	}
	n.etcd.Close() // this client would tell the members that they have gone back
	pgtest.Must(t, n.RollBackEtcdUnseen(ctx))
	expectAnotherRefusal()
	pgtest.Must(t, n.LoseEtcd(ctx))
	pgtest.Eventually(t, "etcd is rebuilt", func() bool { return n.Tidemark(ctx, "rebuild", "--yes").Run() == nil })
	expectAnotherRefusal()
}

func TestADiskIsNotTakenForWholeOnTheWordOfAPartnerThatHasForgotten(t *testing.T) {
	n := startOneNode(t, 0)
	ctx := t.Context()
	pgtest.Must(t, n.write(primary))
	pgtest.Must(t, n.SnapshotDisk(ctx, "coordinator:east"))
	for range 3 { // renewals, by the last of which etcd knows of a later edition
		end, err := trial.Ask[string](ctx, n.conninfo(primary), "SELECT (clock + 1000 * lease_ms + 500000)::text FROM tidemark.state()")
		pgtest.Must(t, err)
		pgtest.Eventually(t, "the lease is renewed", func() bool { return n.is(primary, "clock + 1000 * lease_ms > "+end+" FROM tidemark.state()") })
	}
	n.loseLastCommit()
	pgtest.Must(t, n.RollBackDisk(ctx, "coordinator:east"))
	pgtest.Must(t, n.Mend(ctx))
	n.expectRefusal(primary, "has lost its notes")

	// A new etcd does not know who the partner was.
	if !n.is(primary, "partner <> '' AND partner_edition > 0 FROM tidemark.clock_ceiling") {
		t.Error("nor does the disk")
	}
	pgtest.Must(t, n.Kill(ctx, "coordinator:east"))
	pgtest.Must(t, n.Restart(ctx, "server:east"))
	pgtest.Must(t, n.LoseEtcd(ctx))
	pgtest.Eventually(t, "etcd is rebuilt", func() bool { return n.Tidemark(ctx, "rebuild", "--yes").Run() == nil })
	n.expectRefusal(primary, "may have been its partner")
	pgtest.Must(t, n.EmptyDisk(ctx, "coordinator:east"))
	n.expectRefusal(primary, "nobody has notes")
	pgtest.Eventually(t, "it is unfenced", func() bool { return n.Tidemark(ctx, "unfence", "--yes").Run() == nil })
	n.awaitWritable(primary)
}

func TestADiskThatTookWritesBeforeItHadAPartnerWaitsForConsentAfterALossOfPower(t *testing.T) {
	n := startWith(t, rig.Options{OnlyEnrolled: true})
	ctx := t.Context()
	pgtest.Must(t, n.write(primary))
	pgtest.Must(t, n.SnapshotDisk(ctx, "server:"+primary))
	pgtest.Must(t, n.write(primary))
	pgtest.Must(t, n.CutPower(ctx, primary))
	pgtest.Must(t, n.RollBackDisk(ctx, "server:"+primary))
	pgtest.Must(t, n.Mend(ctx))
	n.expectRefusal(primary, "before it had a partner")
	pgtest.Eventually(t, "it is unfenced", func() bool { return n.Tidemark(ctx, "unfence", "--yes").Run() == nil })
	n.awaitWritable(primary)
	n.awaitPoint(primary)
}

func TestALossThatAnOperatorHasAcceptedIsNotHeldAgainstALaterLife(t *testing.T) {
	n := startOneNode(t, 0)
	ctx := t.Context()
	n.loseLastCommit()
	pgtest.Must(t, n.Start(ctx, "etcd:all", "agent:all", "coordinator:west"))
	n.expectRefusal(primary, "disk_unconfirmed")
	pgtest.Eventually(t, "it is unfenced", func() bool { return n.Tidemark(ctx, "unfence", "--yes").Run() == nil })
	// The former partner returns while the server is down, so that it still has its note.
	pgtest.Must(t, n.Kill(ctx, "server:east"))
	pgtest.Must(t, n.Start(ctx, "coordinator:east"))
	pgtest.Must(t, trial.Sleep(ctx, time.Second))
	pgtest.Must(t, n.Start(ctx, "server:east"))
	n.awaitWritable(primary)
}

func TestAPartnerTellsOnlyThoseWhoRenewANodesLeaseWhatItHasHeard(t *testing.T) {
	n := startOneNode(t, 0)
	ctx := t.Context()
	pgtest.Must(t, n.write(primary))
	cfg, err := config.Load(n.ConfigPath())
	pgtest.Must(t, err)
	server, err := cfg.Server(primary)
	pgtest.Must(t, err)
	as := func(name string) *transport.Transport {
		network, err := transport.New(cfg, name)
		pgtest.Must(t, err)
		t.Cleanup(network.Close)
		return network
	}
	role, err := n.etcd.Role(ctx)
	pgtest.Must(t, err)

	// An empty server of this node must not be filled at the reign's base, whatever etcd says. In a later reign it may be.
	env := lease.Env{Config: cfg, Server: server, Store: n.etcd, Transport: as(primary), Time: truetime.New(cfg, as(primary))}
	go env.Time.Run(ctx)
	pgtest.Eventually(t, "a partner has heard from the node", func() bool { return problem.Has(lease.RequireUnheard(ctx, env, role), lease.OldDisk) })
	pgtest.Eventually(t, "each candidate knows since when it has had its folder", func() bool {
		asked := fleet.TimestampAt(time.Now())
		return !slices.ContainsFunc(partner.Recall(ctx, cfg, env.Transport, role, server, nil),
			func(r partner.Recollection) bool { return r.Silent || r.KeptSince >= asked })
	})
	if !n.is(primary, "tidemark.machine() = $1", partner.ThisMachine()) {
		t.Error("the server and a partner would not see that they share a machine")
	}
	later := role
	later.Reign++
	expectAnswer(t, env, later, "")

	for _, stranger := range []string{"west-n0-a", "viewer"} {
		conn, err := as(stranger).Shared(cfg.Cluster("east").Coordinators[0].Address)
		pgtest.Must(t, err)
		_, attendErr := wire.NewPartnerClient(conn).Attend(ctx, &wire.AttendRequest{Server: primary, ForMs: 1000})
		_, recallErr := wire.NewPartnerClient(conn).Recall(ctx, &wire.RecallRequest{Cluster: "east", Node: "n0"})
		if !problem.Has(wire.FromStatus(attendErr), problem.Forbidden) || !problem.Has(wire.FromStatus(recallErr), problem.Forbidden) {
			t.Errorf("%s was told %v, and %v", stranger, attendErr, recallErr)
		}
	}
}

func TestASoundDiskWaitsForItsPartnerOnlyIfItsMachineHasRestarted(t *testing.T) {
	n := startOneNode(t, 0)
	ctx := t.Context()
	crash := func(kill func() error) {
		pgtest.Must(t, n.Mend(ctx))
		pgtest.Eventually(t, "a coordinator of east is the partner", func() bool { return n.is(primary, "partner LIKE 'east-c%' FROM tidemark.hearing()") })
		pgtest.Must(t, n.write(primary))
		pgtest.Must(t, kill())
		pgtest.Must(t, n.Kill(ctx, "coordinator:east"))
		pgtest.Must(t, n.Start(ctx, "server:east"))
	}
	crash(func() error { return n.Kill(ctx, "server:east") })
	n.awaitWritable(primary)
	pgtest.Must(t, n.write(primary))

	crash(func() error { return n.CutPower(ctx, primary) })
	n.expectRefusal(primary, "disk_unconfirmed")
	if out, _ := n.Tidemark(ctx, "status").CombinedOutput(); !strings.Contains(string(out), "disk_unconfirmed") {
		t.Errorf("status does not name the cause:\n%s", out)
	}
	const named = "Nobody can vouch for the disk of " + primary
	if out, err := n.Tidemark(ctx, "unfence", "--yes").CombinedOutput(); err != nil || !strings.Contains(string(out), named) {
		t.Fatalf("%v: %s", err, out)
	}
	n.awaitWritable(primary)
	if out, err := n.Tidemark(ctx, "unfence", "--dry-run").CombinedOutput(); err != nil || strings.Contains(string(out), named) {
		t.Errorf("with no disk in doubt, %v: %s", err, out)
	}

	// With no partner at all, etcd hears of each commit.
	pgtest.Must(t, n.Kill(ctx, "coordinator:all"))
	pgtest.Must(t, n.write(primary))
}

// PostgreSQL would have the replica acknowledge the old disk's new commits, since it is ahead of them.
func TestADiskThatLacksWhatItsReplicaHasIsRefused(t *testing.T) {
	n := startOneNode(t, 1)
	n.loseLastCommit()
	pgtest.Must(t, n.Start(t.Context(), "etcd:all", "agent:all")) // but not the partner, whose word would come first
	n.expectRefusal(primary, "its replica")
}

// The new leader ships its log while it waits for the old one's lease to end, so sync points are newer than its first lease.
func TestARebuildAdmitsALeaderThatHasNotHadItsFirstLease(t *testing.T) {
	n := startTuned(t, 1, func(c *config.Config) { c.Lease = 15 * time.Second })
	ctx := t.Context()
	const heir = "east-n0-b"
	pgtest.Must(t, n.MoveLeader(ctx, "east-n0", rig.Move{How: rig.Killed}))
	n.awaitPoint(heir)
	t.Logf("the new leader has had a lease: %v", n.is(heir, "lease_ms > 0 FROM tidemark.state()"))
	pgtest.Must(t, n.LoseEtcd(ctx))
	pgtest.Eventually(t, "etcd is rebuilt", func() bool { return n.Tidemark(ctx, "rebuild", "--yes").Run() == nil })
	n.awaitWritable(heir)
}
