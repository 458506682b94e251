package lease_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/transport"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// oneNode is a lab of one node, in which the test plays the failover tool.
type oneNode struct {
	*rig.Lab
	t    *testing.T
	etcd *store.Store
}

func startOneNode(t *testing.T, replicas int) oneNode { return startTuned(t, replicas, nil) }

func startTuned(t *testing.T, replicas int, tune func(*config.Config)) oneNode {
	return startWith(t, rig.Options{Replicas: replicas, Tune: tune})
}

func startWith(t *testing.T, o rig.Options) oneNode {
	t.Parallel()
	o.Nodes, o.Shards = 1, 1
	lab := labtest.Start(t, o)
	cfg, err := config.Load(lab.ConfigPath())
	pgtest.Must(t, err)
	network, err := transport.New(cfg, "")
	pgtest.Must(t, err)
	etcd, err := store.Open(cfg, "", network)
	pgtest.Must(t, err)
	t.Cleanup(etcd.Close)
	return oneNode{lab, t, etcd}
}

func (n oneNode) conninfo(server string) string {
	for _, s := range n.Servers() {
		if s.Name == server {
			return s.AdminConninfo
		}
	}
	n.t.Fatalf("there is no server %s", server)
	return ""
}

func (n oneNode) exec(server string, statements ...string) {
	n.t.Helper()
	pgtest.Must(n.t, trial.Exec(n.t.Context(), n.conninfo(server), statements...))
}

func (n oneNode) is(server, condition string, args ...any) bool {
	holds, _ := trial.Ask[bool](n.t.Context(), n.conninfo(server), "SELECT "+condition, args...)
	return holds
}

func (n oneNode) says(server, words string) bool {
	return strings.Contains(n.LogTail("agent-"+server, 1<<20), words)
}

func (n oneNode) awaitWritable(server string) {
	n.t.Helper()
	pgtest.Eventually(n.t, server+" takes writes", func() bool { return n.is(server, "writable FROM tidemark.state()") })
}

func (n oneNode) awaitLeader(server string) {
	n.t.Helper()
	cluster, _, _ := strings.Cut(server, "-")
	pgtest.Eventually(n.t, server+" is admitted", func() bool {
		leader, _ := n.etcd.Leader(n.t.Context(), fleet.ClusterName(cluster), "n0")
		return string(leader.Server) == server
	})
}

// awaitPoint waits for a sync point beyond all that a server of the primary has committed.
func (n oneNode) awaitPoint(server string) {
	n.t.Helper()
	clock, err := trial.Ask[int64](n.t.Context(), n.conninfo(server), "SELECT tidemark.clock()")
	pgtest.Must(n.t, err)
	pgtest.Eventually(n.t, "a sync point is published", func() bool {
		head, _ := n.etcd.Head(n.t.Context())
		return int64(head.U) > clock
	})
}

// doWithoutReplicas stands in for giving a leader a synchronous replica.
func (n oneNode) doWithoutReplicas(server string) {
	n.exec(server, "SET tidemark.internal = on", "ALTER SYSTEM SET synchronous_standby_names = ''", "SELECT pg_reload_conf()")
}

// expectRefusalOfSnapshot brings the primary back with its snapshot, whose age is made to pass for the newest.
func (n oneNode) expectRefusalOfSnapshot() {
	n.t.Helper()
	ctx := n.t.Context()
	pgtest.Must(n.t, n.Kill(ctx, "agent:east", "coordinator:all"))
	pgtest.Must(n.t, n.RollBackDisk(ctx, "server:east"))
	n.exec("east-n0-a", "SET tidemark.internal = on", "UPDATE tidemark.clock_ceiling SET vouched = vouched + 3600e6")
	// A second start has marks of its own in the log, which are later than any that were lost.
	pgtest.Eventually(n.t, "it has logged a mark", func() bool { return n.is("east-n0-a", "resolved > boot_ceiling FROM tidemark.state()") })
	pgtest.Must(n.t, n.Restart(ctx, "server:east"))
	pgtest.Must(n.t, n.Mend(ctx))
	pgtest.Eventually(n.t, "the disk is refused", func() bool {
		if n.is("east-n0-a", "writable FROM tidemark.state()") {
			n.t.Fatal("the old disk takes writes")
		}
		return n.says("east-n0-a", "old_disk")
	})
}

// A leader that was replaced while it slept goes on raising the age of its disk when it wakes.
func TestADiskThatLacksTheLastLeasedLifeGetsNoLeaseWhateverItsAge(t *testing.T) {
	n := startOneNode(t, 0)
	pgtest.Must(t, n.SnapshotDisk(t.Context(), "server:east"))
	pgtest.Must(t, n.Restart(t.Context(), "server:east"))
	n.awaitWritable("east-n0-a")
	n.expectRefusalOfSnapshot()
}

// A disk that has lost only its last moment is as new as the last renewal says.
func TestADiskThatLacksAPublishedPointGetsNoLeaseWhateverItsAge(t *testing.T) {
	n := startOneNode(t, 0)
	pgtest.Must(t, n.SnapshotDisk(t.Context(), "server:east"))
	n.awaitPoint("east-n0-a")
	n.expectRefusalOfSnapshot()
}

func TestALifeThatHadNoLeaseDoesNotHideThatADiskLacksAPublishedPoint(t *testing.T) {
	n := startOneNode(t, 0)
	ctx := t.Context()
	pgtest.Must(t, n.SnapshotDisk(ctx, "server:east"))
	n.awaitPoint("east-n0-a")
	pgtest.Must(t, n.Kill(ctx, "agent:east", "coordinator:all"))
	role, err := n.etcd.Role(ctx)
	pgtest.Must(t, err)
	pgtest.Eventually(t, "another life is admitted", func() bool {
		incumbent, err := n.etcd.Incumbent(ctx, role, "east", "n0")
		pgtest.Must(t, err)
		next := incumbent.Leader
		next.Incarnation = "1"
		leader, err := n.etcd.Replace(ctx, role, "east", "n0", incumbent, next)
		return err == nil && leader.Is(next)
	})
	n.expectRefusalOfSnapshot()
}

// A replica that is restored from an old backup ends its recovery by itself, on a later timeline.
func TestAStaleServerDoesNotReplaceTheStandbysLeader(t *testing.T) {
	n := startOneNode(t, 1)
	n.exec("west-n0-b", "ALTER SYSTEM SET primary_conninfo = ''", "SELECT pg_reload_conf()")
	pgtest.Eventually(t, "the replica has left", func() bool { return n.is("west-n0-b", "NOT EXISTS (SELECT FROM pg_stat_wal_receiver)") })
	n.doWithoutReplicas("west-n0-a")
	n.awaitPoint("east-n0-a")
	n.exec("west-n0-b", "SELECT pg_promote(true, 120)")
	n.doWithoutReplicas("west-n0-b")
	expectRefusal := func(words string) {
		pgtest.Eventually(t, "the agent says that the leader "+words, func() bool {
			if n.says("west-n0-b", "admitted as") {
				t.Fatal("the stale server was admitted")
			}
			return n.says("west-n0-b", words)
		})
	}
	expectRefusal("has the node's data")
	pgtest.Must(t, n.Kill(t.Context(), "server:west-n0-a"))
	expectRefusal("may have the node's data")
	pgtest.Must(t, n.Start(t.Context(), "server:west-n0-a"))
	n.awaitPoint("east-n0-a")
}

func TestAReplicaThatItsLeaderWentOnWithoutAppliesWhatItMissedBeforeItIsRead(t *testing.T) {
	n, ctx := startOneNode(t, 1), t.Context()
	n.exec("east-n0-a", "CREATE TABLE public.t (id int PRIMARY KEY)")
	n.awaitPoint("east-n0-a")
	n.awaitPoint("east-n0-a")
	pgtest.Must(t, n.Kill(ctx, "west-n0-b"))
	for _, statement := range []string{"INSERT INTO public.t VALUES (1)", "ALTER TABLE public.t ADD note text", "INSERT INTO public.t VALUES (2)"} {
		n.exec("east-n0-a", statement)
		n.awaitPoint("east-n0-a")
	}
	pgtest.Eventually(t, "etcd knows that the leader is solo", func() bool {
		solo, _ := n.etcd.Solo(ctx, "west", "n0")
		return solo.Reign != 0
	})
	pgtest.Must(t, n.Kill(ctx, "west-n0-a"))
	pgtest.Must(t, n.Start(ctx, "server:west-n0-b"))
	pgtest.Must(t, n.Promote(ctx, "west-n0-b"))
	// No agent has told it yet that it is stale, and a restart must not make it forget its promotion.
	pgtest.Must(t, n.Kill(ctx, "server:west-n0-b"))
	pgtest.Must(t, n.Start(ctx, "server:west-n0-b"))
	var readers sync.WaitGroup
	for _, read := range []string{
		"TABLE public.t", "COPY public.t TO STDOUT", "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE public.t", "TABLE tidemark.sync_points",
		"SELECT * FROM tidemark.at(NULL::public.t, (SELECT max(d) FROM tidemark.sync_points))",
	} {
		readers.Go(func() {
			if err := trial.Exec(ctx, n.conninfo("west-n0-b"), read); err == nil || !strings.Contains(err.Error(), "sync points that it had missed") {
				t.Errorf("with no agent, %s gave: %v", read, err)
			}
		})
	}
	readers.Wait()
	blocker, err := pgx.Connect(ctx, n.conninfo("west-n0-b"))
	pgtest.Must(t, err)
	defer blocker.Close(ctx)
	_, err = blocker.Exec(ctx, "SET tidemark.internal = on; BEGIN; LOCK public.t IN SHARE MODE")
	pgtest.Must(t, err)
	pgtest.Must(t, n.Start(ctx, "agent:west-n0-b"))
	if err := trial.Exec(ctx, n.conninfo("west-n0-b"), "TABLE public.t"); err == nil || !strings.Contains(err.Error(), "sync points that it had missed") {
		t.Fatalf("a read of the stale server gave: %v", err)
	}
	blocker.Close(ctx)

	n.awaitPoint("east-n0-a")
	if !n.is("west-n0-b", "count(*) = 2 FROM public.t") {
		t.Error("the promoted replica lacks rows")
	}
	if !n.is("west-n0-b", "bool_and(u IN (SELECT u FROM tidemark.batches)) AND count(*) = max(number) FROM tidemark.markers") {
		t.Error("the promoted replica lacks a sync point")
	}
	verifying, cancel := context.WithTimeout(ctx, pgtest.Patience)
	defer cancel()
	_, err = n.Output(verifying, "verify", "--deep")
	pgtest.Must(t, err)
}

func TestAReplicaThatHasFilesSetAsideGoesOnAloneOnceItIsPromoted(t *testing.T) {
	n, ctx := startOneNode(t, 1), t.Context()
	n.awaitPoint("east-n0-a")
	n.exec("east-n0-a", "CREATE TABLE public.t AS SELECT 1 AS id", "SET tidemark.small_table_size = 0", "TRUNCATE public.t")
	n.awaitPoint("east-n0-a")
	pgtest.Eventually(t, "the replica has the table that holds the files", func() bool {
		return n.is("west-n0-b", "EXISTS (SELECT FROM pg_class WHERE relnamespace = 'tidemark'::regnamespace AND relkind = 'r' AND relrewrite = 0)")
	})
	pgtest.Must(t, n.Kill(ctx, "west-n0-a"))
	pgtest.Must(t, n.Promote(ctx, "west-n0-b"))
	n.awaitPoint("east-n0-a")
}

func TestAnEmptyServerIsNotTakenInWhileAnotherMayHoldItsNode(t *testing.T) {
	n := startOneNode(t, 1)
	ctx := t.Context()
	n.awaitPoint("east-n0-a")
	expectRefusal := func(words string) {
		pgtest.Eventually(t, "the agent says that its replica "+words, func() bool {
			if n.is("west-n0-a", "EXISTS (SELECT FROM tidemark.node)") {
				t.Fatal("the empty server was enrolled")
			}
			return n.says("west-n0-a", words)
		})
	}
	// Detached, so that it does not stop at the sight of a leader that is behind it.
	n.exec("west-n0-b", "ALTER SYSTEM SET primary_conninfo = ''", "SELECT pg_reload_conf()")
	pgtest.Must(t, n.EmptyDisk(ctx, "server:west-n0-a"))
	n.doWithoutReplicas("west-n0-a")
	expectRefusal("has the node's data")
	pgtest.Must(t, n.Kill(ctx, "server:west-n0-b"))
	expectRefusal("may have the node's data")

	// The operator gives the data up, by making the other server a replica of the empty one.
	n.exec("west-n0-a", "SET tidemark.internal = on", "ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()")
	pgtest.Must(t, n.EmptyDisk(ctx, "server:west-n0-b"))
	n.awaitPoint("east-n0-a")
}

// promoteSecond kills the coordinators and a node's first server, and promotes the second. The third does not follow it.
func (n oneNode) promoteSecond(node string) {
	t, ctx := n.t, n.t.Context()
	first, second, third := node+"-a", node+"-b", node+"-c"
	// Both replicas must have all that counts, so nothing is published or renewed while they catch up.
	pgtest.Must(t, n.Kill(ctx, "coordinator:all", "agent:"+first))
	pgtest.Must(t, n.Pause(ctx, "agent:"+second, "agent:"+third))
	end, err := trial.Ask[string](ctx, n.conninfo(first), "SELECT pg_current_wal_flush_lsn()::text")
	pgtest.Must(t, err)
	for _, replica := range []string{second, third} {
		pgtest.Eventually(t, replica+" has caught up", func() bool { return n.is(replica, "pg_last_wal_replay_lsn() >= $1::text::pg_lsn", end) })
	}
	pgtest.Must(t, n.Kill(ctx, first))
	if first == primary { // its successor waits for its partner, which may be a coordinator of either region
		pgtest.Must(t, n.Start(ctx, "coordinator:all"))
	}
	pgtest.Must(t, n.Resume(ctx, "agent:"+second, "agent:"+third))
	n.exec(second, "SELECT pg_promote(true, 120)")
	n.awaitLeader(second)
}

func TestAServerTakesOverFromADeadOneWhoseTimelineHasTheSameNumber(t *testing.T) {
	n := startOneNode(t, 2)
	ctx := t.Context()
	promoteTwo := func(node string) {
		second, third := node+"-b", node+"-c"
		n.promoteSecond(node)
		pgtest.Must(t, n.Kill(ctx, second))
		n.exec(third, "SELECT pg_promote(true, 120)")
		pgtest.Eventually(t, "it is refused while it has no replica", func() bool { return n.says(third, "deposed") })
	}
	n.awaitPoint("east-n0-a")

	promoteTwo("west-n0")
	out, err := n.Tidemark(ctx, "failover", "--to", "west", "--dry-run", "--accept-loss").CombinedOutput()
	if !strings.Contains(string(out), "cannot admit") {
		t.Errorf("a failover counts on a server that is not admitted: %v\n%s", err, out)
	}
	n.doWithoutReplicas("west-n0-c")
	n.awaitLeader("west-n0-c")
	pgtest.Must(t, n.Start(ctx, "coordinator:all"))
	n.awaitPoint("east-n0-a")

	pgtest.Eventually(t, "the primary has a partner again", func() bool {
		return n.write(primary) == nil && n.is(primary, "partner <> '' AND NOT unheard FROM tidemark.hearing()")
	})
	promoteTwo("east-n0")
	n.doWithoutReplicas("east-n0-c")
	n.awaitLeader("east-n0-c")
	// A primary takes no writes alone for as long as its agent's configuration gives it replicas.
	cfg, err := config.Load(n.SiteConfigPath("east"))
	pgtest.Must(t, err)
	cfg.Clusters[0].Nodes[0].Servers = cfg.Clusters[0].Nodes[0].Servers[2:]
	text, err := yaml.Marshal(cfg)
	pgtest.Must(t, errors.Join(err, os.WriteFile(cfg.Path, text, 0o644)))
	n.awaitWritable("east-n0-c")
}
