package handoff_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func shortLease(c *config.Config) { c.Lease = 3 * time.Second }

// lock has a session on the first node of a cluster hold a lock, until the test or a handoff ends it.
func (o operator) lock(cluster, table, mode string) *pgx.Conn {
	conn, err := pgx.Connect(o.t.Context(), o.Leaders(cluster)[0].AdminConninfo)
	pgtest.Must(o.t, err)
	o.t.Cleanup(func() { conn.Close(context.Background()) })
	_, err = conn.Exec(o.t.Context(), fmt.Sprintf("SET tidemark.internal = on; BEGIN; LOCK %s IN %s MODE", table, mode))
	pgtest.Must(o.t, err)
	return conn
}

// secure commits on the first node of a cluster, and waits until that is secured. What follows lies in a later interval.
func (o operator) secure(cluster string, statements ...string) {
	pgtest.Must(o.t, trial.Exec(o.t.Context(), o.Leaders(cluster)[0].Conninfo, statements...))
	clock := o.ask(cluster, 0, "SELECT tidemark.clock()")
	pgtest.Eventually(o.t, "the statements are secured", func() bool {
		secured, _ := o.store.Secured(o.t.Context())
		return int64(secured.Through) > clock
	})
}

// addNodeThatIsNeverCopied adds n1, whose twin is cut off, and commits a row on it.
func (o operator) addNodeThatIsNeverCopied() {
	t := o.t
	ctx := t.Context()
	pgtest.Must(t, o.Partition(ctx, "west-n1"))
	adding, giveUp := context.WithCancel(ctx)
	added := make(chan error, 1)
	go func() {
		_, err := o.AddNode(adding, "--join-now")
		added <- err
	}()
	pgtest.Eventually(t, "the new node is a member", func() bool { return slices.Contains(o.role().Nodes, "n1") })
	if giveUp(); <-added == nil {
		t.Fatal("a sync point covers the new node")
	}
	pgtest.Eventually(t, "the new node takes a write", func() bool {
		return trial.Exec(ctx, o.Leaders("east")[1].Conninfo, "CREATE TABLE public.late AS SELECT 'on the new node' AS note") == nil
	})
}

func TestAFailoverKeepsWhatWasSecuredBeforeANodeJoined(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Reserve: 1, Tune: shortLease})
	ctx := t.Context()
	point := pointAfter(t, o.Lab, "CREATE TABLE public.notes (id int PRIMARY KEY)")
	o.lock("west", "public.notes", "SHARE")
	o.secure("east", "INSERT INTO public.notes VALUES (1)")

	o.addNodeThatIsNeverCopied()
	// The new node could have had a share in this one, so it must not be promoted without that node.
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("east")[0].Conninfo, "INSERT INTO public.notes VALUES (2)"))

	pgtest.Must(t, o.Kill(ctx, "east"))
	o.expectError("n1 is still being added", "failover --yes --to west")
	o.expect("west", 2, "failover --yes --to west --accept-loss")
	pgtest.Must(t, o.Start(ctx, "east"))
	if sum := o.ask("west", 0, "SELECT coalesce(sum(id), 0) FROM public.notes"); sum != 1 {
		t.Errorf("the ids add up to %d, and only the first was secured", sum)
	}
	if r := o.role(); !slices.Equal(r.Retired, []fleet.NodeName{"n1"}) {
		t.Errorf("the members are %v, and %v are retired", r.Nodes, r.Retired)
	}
	report := filepath.Join(t.TempDir(), "lost.jsonl")
	for _, command := range [][]string{{"rejoin", "--yes", "--lost-writes", report}, {"verify", "--deep"}, {"archive", "check"}} {
		_, err := o.Output(ctx, command...)
		pgtest.Must(t, err)
	}
	if lost, err := os.ReadFile(report); !strings.Contains(string(lost), `"note":"on the new node"`) {
		t.Errorf("the report lacks the retired node's row (%v): %s", err, lost)
	}
	if got := o.role().Base.Number; got <= uint64(point) {
		t.Errorf("the failover promoted sync point %d", got)
	}
}

func TestAFailoverThatFallsShortKeepsAllBeforeTheChangeThatFails(t *testing.T) {
	for name, c := range map[string]struct{ onStandby, fails string }{
		"statement": {"CREATE SCHEMA in_the_way", "CREATE SCHEMA in_the_way"},
		"row":       {"INSERT INTO public.notes VALUES (100)", "INSERT INTO public.notes VALUES (100)"},
	} {
		t.Run(name, func(t *testing.T) {
			o := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: shortLease})
			pointAfter(t, o.Lab, "CREATE TABLE public.notes (id int PRIMARY KEY)")
			pgtest.Must(t, trial.Exec(t.Context(), o.Leaders("west")[0].AdminConninfo, "SET tidemark.internal = on", c.onStandby))
			// Apply waits at the first row, so the failover finds all of these in one batch.
			o.lock("west", "public.notes", "SHARE")
			o.secure("east", "INSERT INTO public.notes VALUES (1)")
			o.secure("east", "INSERT INTO public.notes VALUES (2)")
			o.secure("east", c.fails)
			o.secure("east", "INSERT INTO public.notes VALUES (4)")
			pgtest.Must(t, o.Kill(t.Context(), "east"))

			o.expect("west", 2, "failover --yes --accept-loss --accept-damage")
			if sum := o.ask("west", 0, "SELECT coalesce(sum(id), 0) FROM public.notes WHERE id < 100"); sum != 3 {
				t.Errorf("the ids add up to %d, and 1 and 2 came before the failure", sum)
			}
		})
	}
}

// The rebuild that begins a forced failover cannot read the watermark, and the node's new spool does not know what the old one held.
func TestAForcedFailoverAsksWhenASpoolIsLostToo(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: shortLease})
	ctx := t.Context()
	pointAfter(t, o.Lab, "CREATE TABLE public.notes (id int PRIMARY KEY)")
	o.lock("west", "public.notes", "SHARE")
	o.secure("east", "INSERT INTO public.notes VALUES (1)")
	pgtest.Must(t, o.Kill(ctx, "east", "witness"))
	pgtest.Must(t, o.Kill(ctx, "agent:west-n0"))
	pgtest.Must(t, o.LoseSecondSpools(ctx, "west-n0"))
	pgtest.Must(t, o.EmptyDisk(ctx, "agent:west-n0"))

	o.expectError("--accept-loss", "failover --to west --force --yes")
	_, err := o.Output(ctx, "failover", "--to", "west", "--yes", "--accept-loss")
	pgtest.Must(t, err)
	if !takesWrites(t, o.Lab, "west") {
		t.Error("west takes no writes")
	}
}

// The old primary goes on with all its commits, so it needs the node that was being added: that may hold a shard, or half of a transfer.
func TestTheWayBackReturnsANodeThatTheFailoverHadRetired(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Reserve: 1, Tune: shortLease})
	o.addNodeThatIsNeverCopied()
	pgtest.Must(t, o.Kill(t.Context(), "east"))
	o.failOverAndReturnWithTheAddedNode()
}

// etcd has no record of the disk of a node that has had no lease.
func TestTheWayBackReturnsANodeThatNeverHadALease(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Reserve: 1, Tune: shortLease})
	ctx := t.Context()
	o.addNodeThatGetsNoLease()
	pgtest.Must(t, o.Kill(ctx, "east"))
	pgtest.Must(t, o.Start(ctx, "coordinator:west"))
	o.failOverAndReturnWithTheAddedNode()
}

func TestTheWayBackDoesNotTrustAnOldDiskOfANodeThatNeverHadALease(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Reserve: 1, Tune: shortLease})
	ctx := t.Context()
	o.addNodeThatGetsNoLease()
	pgtest.Must(t, o.SnapshotDisk(ctx, "server:east-n1"))
	pgtest.Must(t, o.Restart(ctx, "server:east-n1"))
	pgtest.Eventually(t, "the restart has ended the waiver", func() bool {
		err := trial.Exec(ctx, o.Leaders("east")[1].Conninfo, "INSERT INTO public.late VALUES ('refused')")
		return err != nil && strings.Contains(err.Error(), "25006")
	})
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("east")[1].AdminConninfo, "ALTER SYSTEM SET tidemark.require_enrolment = off"))
	pgtest.Eventually(t, "the node acknowledges a write", func() bool {
		return trial.Exec(ctx, o.Leaders("east")[1].Conninfo, "INSERT INTO public.late VALUES ('lost')") == nil
	})
	pgtest.Must(t, o.RollBackDisk(ctx, "server:east-n1"))
	pgtest.Must(t, o.Kill(ctx, "east"))
	pgtest.Must(t, o.Start(ctx, "coordinator:west"))
	o.failOverAndLoseWest()

	var said []byte
	pgtest.Eventually(t, "every node has answered", func() bool {
		said, _ = o.Tidemark(ctx, "failover", "--to", "east", "--accept-loss", "--dry-run").CombinedOutput()
		return strings.Contains(string(said), "would be lost") || strings.Contains(string(said), "remembers having acknowledged")
	})
	if !strings.Contains(string(said), "remembers having acknowledged") {
		t.Fatalf("the way back takes the old disk for the node's own:\n%s", said)
	}
}

// A failover waits only for leases to run out, and cannot reach a region that is cut off.
func TestANodeThatIsAddedTakesNoWritesBeforeItsFirstLease(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Reserve: 1, Tune: shortLease})
	o.addNodeWithoutItsAgent()
	err := trial.Exec(t.Context(), o.Leaders("east")[1].Conninfo, "CREATE TABLE public.late ()")
	if err == nil || !strings.Contains(err.Error(), "fenced") {
		t.Fatalf("a write gave %v", err)
	}
	pgtest.Must(t, o.Start(t.Context(), "agent:east-n1", "coordinator:all"))
	o.awaitWrite("east", 1, "CREATE TABLE IF NOT EXISTS public.late ()")
}

// addNodeThatGetsNoLease gives a node that takes writes all the same, as one that an earlier release added could before its fence was armed.
func (o operator) addNodeThatGetsNoLease() {
	t := o.t
	ctx := t.Context()
	o.addNodeWithoutItsAgent()
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("east")[1].AdminConninfo, "SET tidemark.internal = on", "UPDATE tidemark.node SET armed = false, joining = false"))
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("east")[1].Conninfo, "CREATE TABLE public.late AS SELECT 'on the new node' AS note"))
	if epoch := o.ask("east", 1, "SELECT tidemark.current_epoch()"); epoch != 0 {
		t.Fatalf("the node has had a lease in epoch %d", epoch)
	}
}

// addNodeWithoutItsAgent leaves that node's agent and every coordinator down.
func (o operator) addNodeWithoutItsAgent() {
	t := o.t
	ctx := t.Context()
	o.awaitPoint("east")

	// The node's agent and every coordinator could renew its lease. While a server is down, init waits, which leaves time to end that agent.
	pgtest.Must(t, o.Kill(ctx, "server:west-n0", "coordinator:all"))
	adding, giveUp := context.WithCancel(ctx)
	var ended sync.WaitGroup
	ended.Go(func() { _, _ = o.AddNode(adding) })
	pgtest.Eventually(t, "both new agents have started", func() bool {
		waits := func(agent string) bool { return strings.Contains(o.LogTail(agent, 3000), "not a member") }
		return waits("agent:east-n1-a") && waits("agent:west-n1-a")
	})
	giveUp()
	ended.Wait()
	pgtest.Must(t, o.Kill(ctx, "agent:east-n1"))
	pgtest.Must(t, o.Start(ctx, "server:west-n0"))
	pgtest.Eventually(t, "the node joins without its agent", func() bool {
		_, err := o.Output(ctx, "init", "--join-now")
		return err == nil
	})
}

func (o operator) failOverAndLoseWest() {
	t := o.t
	ctx := t.Context()
	o.expect("west", 2, "failover --yes --to west --accept-loss")
	pgtest.Must(t, o.Kill(ctx, "west"))
	pgtest.Must(t, o.Heal(ctx))
	pgtest.Must(t, o.Start(ctx, "east"))
	o.awaitQuorum()
}

func (o operator) failOverAndReturnWithTheAddedNode() {
	t := o.t
	ctx := t.Context()
	o.failOverAndLoseWest()
	o.expect("east", 3, "failover --yes --to east --accept-loss")
	if r := o.role(); !slices.Contains(r.Nodes, "n1") || len(r.Retired) > 0 {
		t.Fatalf("the members are %v, and %v are retired", r.Nodes, r.Retired)
	}
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("east")[1].Conninfo, "INSERT INTO public.late VALUES ('again')"))
	pgtest.Must(t, o.Start(ctx, "west"))
	_, err := o.Output(ctx, "rejoin", "--yes")
	pgtest.Must(t, err)
	o.awaitPoint("east")
	if rows := o.ask("west", 1, "SELECT count(*) FROM public.late"); rows != 2 {
		t.Errorf("the node's twin has %d rows", rows)
	}
}
