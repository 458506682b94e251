package lease_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func startForSnapshots(t *testing.T, replicas int) oneNode {
	n := startWith(t, rig.Options{Replicas: replicas, Settings: []string{rig.MemorySetting, "shared_buffers = 16MB", "autovacuum = off"},
		Tune: func(c *config.Config) { c.Lease = 12 * time.Second }})
	n.exec(primary, `CREATE TABLE public.payments (id int PRIMARY KEY)`)
	n.awaitPoint(primary)
	return n
}

// loseWithMemory has the primary acknowledge a payment once these processes run, and takes its machine back to just before. The standby
// never hears of the payment. All that could connect to the server is left down.
func (n oneNode) loseWithMemory(listeners ...string) {
	n.t.Helper()
	ctx := n.t.Context()
	life, err := trial.Ask[string](ctx, n.conninfo(primary), `SELECT tidemark.incarnation()::text`)
	pgtest.Must(n.t, err)
	clients := append([]string{"agent:all", "coordinator:all"}, listeners...)
	pgtest.Must(n.t, n.Kill(ctx, clients...))
	machine, err := n.SnapshotMachine(ctx, primary)
	pgtest.Must(n.t, err)
	pgtest.Must(n.t, n.Start(ctx, listeners...))
	pgtest.Eventually(n.t, "a payment is acknowledged", func() bool {
		return trial.Exec(ctx, n.conninfo(primary), `INSERT INTO public.payments VALUES (1) ON CONFLICT DO NOTHING`) == nil
	})
	pgtest.Must(n.t, n.Kill(ctx, clients...))
	pgtest.Must(n.t, machine.TakeBack(ctx))
	// Its log soon outgrows the one that was lost, so no position shows the loss.
	n.exec(primary, `SET tidemark.internal = on`, `SELECT pg_logical_emit_message(false, 'filler', repeat('x', 1000000))`)
	if !n.is(primary, "tidemark.incarnation()::text = $1 AND pg_relation_size('public.payments') = 0", life) {
		n.t.Fatal("the server is not the same life without the payment")
	}
}

// expectOldDisk waits until the server is refused. Until then it may have the rest of its lease, but acknowledges nothing.
func (n oneNode) expectOldDisk(because string) {
	n.t.Helper()
	if trial.Exec(n.t.Context(), n.conninfo(primary), `INSERT INTO public.payments VALUES (2)`) == nil {
		n.t.Fatal("the server goes on without a payment that it has acknowledged")
	}
	n.expectRefusal(primary, because)
	pgtest.Eventually(n.t, "status names the cause", func() bool {
		out, _ := n.Tidemark(n.t.Context(), "status").CombinedOutput()
		return strings.Contains(string(out), "may lack commits that its node acknowledged")
	})
}

func TestEtcdShowsThatAServerWasTakenBackWithItsMemory(t *testing.T) {
	n := startForSnapshots(t, 0)
	ctx := t.Context()
	n.loseWithMemory("agent:east") // with no partner, a renewal hears of the payment
	pgtest.Must(t, n.Start(ctx, "agent:east"))
	n.expectOldDisk("taken back with its memory")

	// It stays an old disk when its machine has forgotten.
	pgtest.Eventually(t, "the disk knows", func() bool { return n.is(primary, "EXISTS (SELECT FROM tidemark.lives WHERE cut_short)") })
	pgtest.Must(t, n.CutPower(ctx, primary))
	pgtest.Must(t, n.Mend(ctx))
	n.expectRefusal(primary, "remembers having acknowledged")
}

func TestAPartnerShowsThatAServerWasTakenBackWithItsMemory(t *testing.T) {
	n := startForSnapshots(t, 0)
	ctx := t.Context()
	n.loseWithMemory("agent:east", "coordinator:east")
	afterPayment := fleet.TimestampAt(time.Now())
	pgtest.Eventually(t, "the second run has logged a mark beyond the payment", func() bool {
		return n.is(primary, "resolved > $1 FROM tidemark.state()", int64(afterPayment))
	})
	pgtest.Must(t, n.Mend(ctx))
	n.expectOldDisk("taken back with its memory")
	pgtest.Eventually(t, "the twin is refused the log", func() bool {
		head, err := n.etcd.Head(ctx)
		pgtest.Must(t, err)
		secured, err := n.etcd.Secured(ctx)
		pgtest.Must(t, err)
		if max(head.U, secured.Through) > afterPayment {
			t.Fatalf("the last sync point (%v) or the watermark (%v) has passed a payment that the standby lacks", head.U, secured.Through)
		}
		return n.says("west-n0-a", "may lack commits that its node acknowledged")
	})

	// A failover settles the loss, and the same life can lead again.
	for _, command := range [][]string{
		{"failover", "--to", "west", "--yes", "--accept-loss", "--accept-unarchived"},
		{"rejoin", "--yes", "--discard-unreported"},
		{"switchover", "--to", "east", "--yes", "--accept-unarchived"},
	} {
		pgtest.Eventually(t, command[0]+" succeeds", func() bool { return n.Tidemark(ctx, command...).Run() == nil })
	}
	n.awaitWritable(primary)
	n.awaitPoint(primary)
}

// The nonces go with the restart, and the log has outgrown every position that others have heard of.
func TestAServerThatWasTakenBackIsRefusedThoughItRestartsBeforeItIsFoundOut(t *testing.T) {
	t.Run("by etcd", func(t *testing.T) {
		n := startForSnapshots(t, 0)
		n.loseWithMemory("agent:east")
		n.restartOnceItSeemsNewer()
		pgtest.Must(t, n.Start(t.Context(), "agent:all"))
		n.expectOldDisk("is not the one that etcd has heard of")
	})
	t.Run("by its partner", func(t *testing.T) {
		n := startForSnapshots(t, 0)
		ctx := t.Context()
		n.loseWithMemory("agent:east", "coordinator:east")
		n.restartOnceItSeemsNewer()
		n.etcd.Close() // this client would tell the members that they have gone back
		pgtest.Must(t, n.LoseEtcd(ctx))
		pgtest.Must(t, n.Mend(ctx))
		pgtest.Eventually(t, "etcd is rebuilt", func() bool { return n.Tidemark(ctx, "rebuild", "--yes").Run() == nil })
		n.expectOldDisk("is not the one that its partner")
	})
}

func (n oneNode) restartOnceItSeemsNewer() {
	now := int64(fleet.TimestampAt(time.Now()))
	pgtest.Eventually(n.t, "the second run's disk is newer than the first's", func() bool {
		return n.is(primary, "vouched > $1 AND resolved > $1 FROM tidemark.clock_ceiling, tidemark.state()", now+2e6)
	})
	pgtest.Must(n.t, n.Restart(n.t.Context(), "server:"+primary))
}

func TestTheReplicaOfAServerThatWasTakenBackIsAdmittedWithAllItsCommits(t *testing.T) {
	n := startForSnapshots(t, 1)
	ctx := t.Context()
	const replica = "east-n0-b"
	n.loseWithMemory("server:"+replica, "agent:east", "coordinator:east")
	pgtest.Must(t, n.Start(ctx, "agent:all", "coordinator:all"))
	pgtest.Eventually(t, "the server has found out", func() bool { return n.is(primary, "tidemark.taken_back()") })
	pgtest.Must(t, n.Start(ctx, "server:"+replica))
	pgtest.Eventually(t, "the replica has met the other log", func() bool {
		return strings.Contains(n.LogTail("server-"+replica, 1<<20), "refusing to follow a server whose WAL differs")
	})
	pgtest.Must(t, n.Kill(ctx, "server:"+primary))
	n.exec(replica, `SELECT pg_promote(wait_seconds => 120)`)
	n.doWithoutReplicas(replica)
	n.awaitLeader(replica)
	if rows, err := trial.Ask[int](ctx, trial.Stale(n.conninfo(replica)), `SELECT count(*) FROM public.payments`); rows != 1 {
		t.Errorf("the new leader has %d payments: %v", rows, err)
	}
}
