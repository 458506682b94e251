package lease_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// A failover tool promotes servers, and recovers them on its own. None of that may take a disk past the node's partner.

func (n oneNode) dataDir(server string) string {
	dir, err := trial.Ask[string](n.t.Context(), n.conninfo(server), "SHOW data_directory")
	pgtest.Must(n.t, err)
	return dir
}

// promote makes a replica a leader, behind the lab's back.
func (n oneNode) promote(server string) {
	pgtest.Eventually(n.t, server+" is promoted", func() bool {
		return n.is(server, "CASE WHEN pg_is_in_recovery() THEN pg_promote() ELSE true END")
	})
}

// detach makes a replica leave its leader.
func (n oneNode) detach(replica string) {
	n.exec(replica, "ALTER SYSTEM SET primary_conninfo = ''", "SELECT pg_reload_conf()")
	pgtest.Eventually(n.t, "a replica has left", func() bool { return n.is(replica, "NOT EXISTS (SELECT FROM pg_stat_wal_receiver)") })
}

// attach makes it the synchronous replica of another.
func (n oneNode) attach(replica, leader string) {
	n.exec(replica, "ALTER SYSTEM SET primary_conninfo = '"+n.conninfo(leader)+"'", "ALTER SYSTEM SET primary_slot_name = ''", "SELECT pg_reload_conf()")
	n.exec(leader, "SET tidemark.internal = on", "ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
}

func (n oneNode) awaitPartner() {
	pgtest.Eventually(n.t, "a coordinator of east is the partner", func() bool { return n.is(primary, "partner LIKE 'east-c%' FROM tidemark.hearing()") })
}

// Patroni starts a leader that has crashed as a replica, and then promotes it.
func TestAShortDiskIsRefusedThoughItsServerWasPromoted(t *testing.T) {
	n := startOneNode(t, 1)
	ctx := t.Context()
	pgtest.Must(t, os.WriteFile(filepath.Join(n.dataDir(primary), "standby.signal"), nil, 0o644))
	n.loseLastCommit()
	pgtest.Must(t, n.Kill(ctx, "server:east-n0-b"))
	n.promote(primary)
	n.doWithoutReplicas(primary)
	pgtest.Must(t, n.Start(ctx, "etcd:all", "coordinator:all", "agent:all"))
	n.expectRefusal(primary, "its partner")
}

func TestAPromotedReplicaWaitsForThePartnerOfItsLostLeader(t *testing.T) {
	n := startOneNode(t, 1)
	ctx := t.Context()
	const heir = "east-n0-b"
	n.awaitPartner()
	pgtest.Must(t, n.write(primary))
	pgtest.Must(t, n.CutPower(ctx, primary))
	pgtest.Must(t, n.Kill(ctx, "coordinator:all"))
	pgtest.Must(t, n.Promote(ctx, heir))
	pgtest.Must(t, n.EmptyDisk(ctx, "server:"+primary))
	n.expectRefusal(heir, "disk_unconfirmed")
	pgtest.Eventually(t, "it is unfenced", func() bool { return n.Tidemark(ctx, "unfence", "--yes").Run() == nil })
	n.awaitWritable(heir)
}

func TestTheReplicaThatLacksTheLastCommitIsRefused(t *testing.T) {
	n := startOneNode(t, 2)
	ctx := t.Context()
	const laggard = "east-n0-c"
	n.writeUnseen(func() { pgtest.Must(t, n.Kill(ctx, "server:"+laggard)) })
	pgtest.Must(t, n.CutPower(ctx, primary))
	pgtest.Must(t, n.Kill(ctx, "agent:east", "coordinator:all"))
	pgtest.Must(t, n.Start(ctx, "server:"+laggard))
	n.promote(laggard)
	n.doWithoutReplicas(laggard)
	pgtest.Must(t, n.Start(ctx, "etcd:all", "coordinator:all", "agent:all"))
	n.expectRefusal(laggard, "old_disk")
}

// pg_rewind and Patroni recover a server in single-user mode, which ends with a clean shutdown.
func TestARecoveryInSingleUserModeDoesNotVouchForADisk(t *testing.T) {
	n := startOneNode(t, 0)
	ctx := t.Context()
	dir := n.dataDir(primary)
	n.awaitPartner()
	pgtest.Must(t, n.CutPower(ctx, primary))
	pgtest.Must(t, n.Kill(ctx, "coordinator:all"))
	pgtest.Must(t, os.RemoveAll(filepath.Join(dir, "postmaster.pid")))
	pgtest.Must(t, pgtest.Programs(t).Run("postgres", "--single", "-D", dir, "template1"))
	pgtest.Must(t, n.Start(ctx, "server:east"))
	n.expectRefusal(primary, "disk_unconfirmed")
}

func TestAShortDiskIsRefusedThoughItsReplicaHasNotReplayedTheCommit(t *testing.T) {
	n := startOneNode(t, 1)
	ctx := t.Context()
	const replica = "east-n0-b"
	n.exec(replica, "SELECT pg_wal_replay_pause()")
	n.loseLastCommit()
	pgtest.Must(t, n.Start(ctx, "etcd:all", "coordinator:all", "agent:all"))
	n.expectRefusal(primary, "old_disk")
}

func TestTheRejoinWaitsForThePartnerOfADiskThatMayBeShort(t *testing.T) {
	for name, replicas := range map[string]int{"alone": 0, "with a replica": 1} {
		t.Run(name, func(t *testing.T) {
			n := startOneNode(t, replicas)
			ctx := t.Context()
			n.awaitPoint(primary)
			n.loseLastCommit()
			if replicas > 0 {
				pgtest.Must(t, n.Kill(ctx, "server:east-n0-b"))
				n.doWithoutReplicas(primary)
			}
			pgtest.Must(t, n.Start(ctx, "etcd:all", "agent:west", "coordinator:west"))
			pgtest.Eventually(t, "west takes over", func() bool {
				return n.Tidemark(ctx, "failover", "--to", "west", "--yes", "--accept-loss", "--force").Run() == nil
			})
			expect := func(words string) {
				pgtest.Eventually(t, "the rejoin says "+words, func() bool {
					out, err := n.Tidemark(ctx, "rejoin", "--yes", "--deadline", "3s").CombinedOutput()
					if err == nil || n.is(primary, "side = 'standby' FROM tidemark.node") {
						t.Fatalf("the node has rejoined:\n%s", out)
					}
					return strings.Contains(string(out), words)
				})
			}
			pgtest.Must(t, n.Start(ctx, "agent:east"))
			expect("cannot tell yet")
			pgtest.Must(t, n.Start(ctx, "coordinator:east"))
			expect("has heard of commits")
		})
	}
}

// startBesideItsLeader promotes a replica after a step, while the leader goes on with another. A renewal would show that the leader is
// ahead, so the lease is too long to need one.
func startBesideItsLeader(t *testing.T, replicas int, heir string, step func(oneNode)) oneNode {
	n := startTuned(t, replicas, func(c *config.Config) { c.Lease = 10 * time.Minute })
	ctx := t.Context()
	pgtest.Eventually(t, "the leader has a partner", func() bool {
		return n.write(primary) == nil && n.is(primary, "partner <> '' AND NOT unheard FROM tidemark.hearing()")
	})
	pgtest.Must(t, n.Kill(ctx, "agent:east"))
	n.exec(primary, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'tidemark%lease'")
	step(n)
	written, err := trial.Ask[string](ctx, n.conninfo(primary), "SELECT pg_current_wal_lsn()::text")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the heir has every commit", func() bool { return n.is(heir, "pg_last_wal_replay_lsn() >= $1::text::pg_lsn", written) })
	n.promote(heir)
	n.doWithoutReplicas(heir)
	pgtest.Must(t, n.Start(ctx, "agent:"+heir))
	return n
}

func TestALeaderAcknowledgesNothingOnceItsSuccessorIsAdmitted(t *testing.T) {
	const heir = "east-n0-b"
	n := startBesideItsLeader(t, 2, heir, func(oneNode) {})
	n.awaitLeader(heir)

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if trial.Exec(ctx, n.conninfo(primary), "NOTIFY probe") == nil {
		t.Fatal("the old leader has acknowledged a commit that its successor lacks")
	}

	// Nor does the partner hold that commit against the successor.
	admissions := func() int { return strings.Count(n.LogTail("agent-"+heir, 1<<20), "taking up duty") }
	pgtest.Must(t, n.Kill(t.Context(), heir))
	before := admissions()
	pgtest.Must(t, n.Start(t.Context(), heir))
	pgtest.Eventually(t, "the successor's next life is admitted", func() bool { return admissions() > before })
}

// In the lab both servers share a machine, whose memory vouches for the replica's disk as it is promoted.
func TestASuccessorWaitsForAPartnerThatCouldStillAnswerItsLeader(t *testing.T) {
	const heir = "east-n0-b"
	n := startBesideItsLeader(t, 2, heir, func(n oneNode) { pgtest.Must(t, n.Pause(t.Context(), "coordinator:all")) })
	pgtest.Eventually(t, "the successor waits", func() bool {
		if n.says(heir, "taking up duty") {
			t.Fatal("it was admitted")
		}
		return n.says(heir, "disk_unconfirmed")
	})
	pgtest.Must(t, n.Resume(t.Context(), "coordinator:all"))
	n.awaitLeader(heir)
}

// The rival runs on with its second replica and nearly ten minutes of its lease, and knows nothing of its successor.
func TestASuccessorOpensBesideADismissedRivalThatNobodyCanRead(t *testing.T) {
	const heir, follower, heirsReplica = "east-n0-b", "east-n0-c", "east-n0-d"
	n := startBesideItsLeader(t, 3, heir, func(n oneNode) {
		n.exec(primary, "CREATE TABLE public.t (id int PRIMARY KEY)", "INSERT INTO public.t VALUES (1)")
		pgtest.Must(t, n.Start(t.Context(), "agent:"+follower))
		n.awaitRows(follower, 1)
		n.detach(heirsReplica)
	})
	n.attach(heirsReplica, heir)
	pgtest.Eventually(t, "the successor takes a write", func() bool {
		return trial.Exec(t.Context(), n.conninfo(heir), "DELETE FROM public.t") == nil
	})
	if !n.is(primary, "lease_ms > 60000 FROM tidemark.state()") {
		t.Fatal("the rival has lost its lease, so this shows nothing")
	}
	var readers sync.WaitGroup
	for _, c := range []struct{ server, sql string }{
		{follower, "TABLE public.t"},
		{primary, "TABLE public.t"},
		{primary, "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SELECT 1; COPY public.t TO STDOUT"},
		{primary, "SELECT tidemark.promise()"},
		{primary, "SELECT 1 / count(tidemark.current_epoch())"},
	} {
		readers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if trial.Exec(ctx, n.conninfo(c.server), c.sql) == nil {
				t.Errorf("%s has answered %s", c.server, c.sql)
			}
		})
	}
	readers.Wait()
}

// Patroni rewinds a replica only from a server that libpq takes for writable. Its role is told nothing of an ordinary fence.
func TestNoFailoverToolTakesAnOldDiskForASourceOfARewind(t *testing.T) {
	n := startOneNode(t, 0)
	ctx := t.Context()
	n.exec(primary, "SET tidemark.internal = on", "CREATE ROLE rewinder LOGIN", "ALTER ROLE rewinder SET tidemark.announce_fence = off")
	isSource := func(database string) bool {
		psql := pgtest.Programs(t).Command("psql", "-X", "-c", "SELECT", "-d", n.conninfo(primary)+" user=rewinder target_session_attrs=read-write dbname="+database)
		said, err := psql.CombinedOutput()
		if err != nil && !strings.Contains(string(said), "read-only") {
			t.Fatalf("%v: %s", err, said)
		}
		return err == nil
	}
	if !isSource("postgres") || !isSource("template1") {
		t.Fatal("a sound disk is no source")
	}
	n.loseLastCommit()
	pgtest.Must(t, n.Mend(ctx))
	n.expectRefusal(primary, "old_disk")
	pgtest.Eventually(t, "the old disk is no source", func() bool { return !isSource("postgres") && !isSource("template1") })

	pgtest.Eventually(t, "west takes over", func() bool {
		return n.Tidemark(ctx, "failover", "--to", "west", "--yes", "--accept-loss", "--force").Run() == nil
	})
	pgtest.Eventually(t, "its replicas may follow it again", func() bool { return isSource("postgres") })
}
