package lease_test

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// refusesReads tells whether a plain read fails because the server may be behind the ledger.
func (n oneNode) refusesReads(server string) bool {
	err := trial.Exec(n.t.Context(), n.conninfo(server), "TABLE public.t")
	return err != nil && strings.Contains(err.Error(), "sync points that it had missed")
}

func (n oneNode) awaitRows(server string, rows int) {
	n.t.Helper()
	pgtest.Eventually(n.t, server+" shows the rows", func() bool { return n.is(server, "count(*) = $1 FROM public.t", rows) })
}

func TestAStandbyWithAnOldDiskIsNotReadUntilItHasCaughtUp(t *testing.T) {
	n, ctx := startOneNode(t, 0), t.Context()
	n.exec("east-n0-a", "CREATE TABLE public.t (id int PRIMARY KEY)")
	n.awaitRows("west-n0-a", 0)
	pgtest.Must(t, n.SnapshotDisk(ctx, "server:west"))
	n.exec("east-n0-a", "INSERT INTO public.t VALUES (1)")
	n.awaitPoint("east-n0-a")

	pgtest.Must(t, n.Kill(ctx, "agent:west", "coordinator:west"))
	pgtest.Must(t, n.RollBackDisk(ctx, "server:west"))
	if !n.refusesReads("west-n0-a") {
		t.Error("with no agent, the old disk was read")
	}
	pgtest.Must(t, n.Start(ctx, "agent:west"))
	if !n.refusesReads("west-n0-a") {
		t.Error("with an agent that cannot apply, the old disk was read")
	}
	pgtest.Must(t, n.Mend(ctx))
	n.awaitRows("west-n0-a", 1)

	// A whole disk needs no coordinator to be read, and after a removal no agent either.
	n.awaitPoint("east-n0-a")
	pgtest.Must(t, n.Kill(ctx, "coordinator:west"))
	pgtest.Must(t, n.Restart(ctx, "server:west"))
	n.awaitRows("west-n0-a", 1)
	pgtest.Must(t, n.Mend(ctx))
	n.awaitPoint("east-n0-a")
	_, err := n.Output(ctx, "remove", "--yes", "--accept-unarchived")
	pgtest.Must(t, err)
	pgtest.Must(t, n.Kill(ctx, "agent:west"))
	pgtest.Must(t, n.Restart(ctx, "server:west"))
	n.awaitRows("west-n0-a", 1)
}

func TestAReplicaOfThePrimaryIsNotReadOnceItIsLeftBehind(t *testing.T) {
	n := startOneNode(t, 1)
	n.exec("east-n0-a", "CREATE TABLE public.t (id int PRIMARY KEY)")
	n.awaitRows("east-n0-b", 0)
	refuses := func() bool {
		err := trial.Exec(t.Context(), n.conninfo("east-n0-b"), "TABLE public.t")
		return err != nil && strings.Contains(err.Error(), "may lack commits of its node's leader")
	}
	// It still receives the log, so its leader goes on. It does not learn of the switchover.
	n.exec("east-n0-b", "SELECT pg_wal_replay_pause()")
	pgtest.Eventually(t, "the replica refuses reads", refuses)
	pgtest.Eventually(t, "the switchover succeeds", func() bool {
		_, err := n.Output(t.Context(), "switchover", "--to", "west", "--yes")
		return err == nil
	})
	n.exec("west-n0-a", "INSERT INTO public.t VALUES (1)")
	if !refuses() {
		t.Error("a replica that has missed the switchover was read")
	}
	n.exec("east-n0-b", "SELECT pg_wal_replay_resume()")
	n.awaitRows("east-n0-b", 1)
	n.awaitRows("west-n0-b", 1)
}

func TestAReplicaThatFallsBehindAndADeposedLeaderAreNotRead(t *testing.T) {
	n := startOneNode(t, 1)
	n.exec("east-n0-a", "CREATE TABLE public.t (id int PRIMARY KEY)")
	n.awaitRows("west-n0-b", 0)
	n.exec("west-n0-a", "SET tidemark.internal = on; UPDATE tidemark.pins SET follows_ledger = false")
	pgtest.Eventually(t, "the agent has made the node follow the ledger again", func() bool { return n.is("west-n0-a", "follows_ledger FROM tidemark.pins") })
	n.exec("east-n0-a", "CREATE TABLE public.later ()")
	pgtest.Eventually(t, "the replica has replayed that", func() bool { return n.is("west-n0-b", "to_regclass('public.later') IS NOT NULL") })
	n.exec("west-n0-b", "SELECT pg_wal_replay_pause()")
	n.exec("east-n0-a", "INSERT INTO public.t VALUES (1)")
	pgtest.Eventually(t, "the replica refuses reads", func() bool { return n.refusesReads("west-n0-b") })
	n.exec("west-n0-b", "SELECT pg_wal_replay_resume()")
	n.awaitRows("west-n0-b", 1)

	n.awaitRows("west-n0-a", 1)
	pgtest.Must(t, n.Kill(t.Context(), "coordinator:west")) // so that the replica lacks no sync point
	pgtest.Eventually(t, "the replica has the last sync point", func() bool {
		head, err := n.etcd.Head(t.Context())
		return err == nil && n.is("west-n0-b", "max(u) >= $1 FROM tidemark.batches", int64(head.U))
	})
	n.exec("west-n0-b", "SELECT pg_promote(true, 120)")
	n.doWithoutReplicas("west-n0-b")
	n.awaitLeader("west-n0-b")
	pgtest.Eventually(t, "the deposed leader refuses reads", func() bool { return n.refusesReads("west-n0-a") })
	n.awaitRows("west-n0-b", 1)
}

func TestNoServerShowsOlderRowsThanItsNodeHasConfirmed(t *testing.T) {
	n := startOneNode(t, 1)
	n.exec(primary, "CREATE TABLE public.t (id int PRIMARY KEY)")
	n.awaitRows("east-n0-b", 0)
	n.awaitRows("west-n0-b", 0)
	for _, replica := range []string{"east-n0-b", "west-n0-b"} {
		pgtest.Must(t, n.Kill(t.Context(), "agent:"+replica))
		n.exec(replica, "SELECT pg_wal_replay_pause()")
	}
	n.exec(primary, "INSERT INTO public.t VALUES (1)")
	expectNoOldRows := func(server string) {
		if rows, err := trial.Ask[int](t.Context(), n.conninfo(server)+" statement_timeout=300", "SELECT count(*) FROM public.t"); err == nil {
			t.Errorf("%s shows %d rows", server, rows)
		}
	}
	expectNoOldRows("east-n0-b")
	n.awaitPoint(primary)
	expectNoOldRows("west-n0-b")
	pgtest.Must(t, n.Mend(t.Context()))
	for _, replica := range []string{"east-n0-b", "west-n0-b"} {
		expectNoOldRows(replica)
		n.exec(replica, "SELECT pg_wal_replay_resume()")
		n.awaitRows(replica, 1)
	}
}

// A reader keeps each replica's permit alive, while the node goes on with its other replica.
func TestAReplicaThatIsCutOffAmidItsPermitShowsNoOlderRows(t *testing.T) {
	n := startWith(t, rig.Options{Replicas: 2, Settings: []string{"tidemark.clock_freezes = never"}})
	n.exec(primary, "CREATE TABLE public.t (id int PRIMARY KEY)")
	for rows, replica := range []string{"east-n0-b", "west-n0-b"} {
		n.awaitRows(replica, rows)
		reader, err := pgx.Connect(t.Context(), n.conninfo(replica)+" statement_timeout=300")
		pgtest.Must(t, err)
		defer reader.Close(t.Context())
		count := func() (shown int, err error) {
			err = reader.QueryRow(t.Context(), "SELECT count(*) FROM public.t").Scan(&shown)
			return shown, err
		}
		receiver, err := trial.Ask[int](t.Context(), n.conninfo(replica), "SELECT pid FROM pg_stat_wal_receiver")
		pgtest.Must(t, err)
		for range 100 {
			_, _ = count()
		}
		pgtest.Must(t, syscall.Kill(receiver, syscall.SIGSTOP))
		defer syscall.Kill(receiver, syscall.SIGCONT)
		n.exec(primary, fmt.Sprintf("INSERT INTO public.t VALUES (%d)", rows))
		if replica == "west-n0-b" {
			n.awaitPoint(primary)
		}
		if shown, err := count(); err == nil {
			t.Errorf("%s shows %d rows of %d", replica, shown, rows+1)
		}
		pgtest.Must(t, syscall.Kill(receiver, syscall.SIGCONT))
		n.awaitRows(replica, rows+1)
	}
}

func TestAReplicaOfThePrimaryIsReadWhileItsLeaderIsDown(t *testing.T) {
	const replica = "east-n0-b"
	n := startOneNode(t, 1)
	n.exec(primary, "CREATE TABLE public.t (id int PRIMARY KEY)")
	n.awaitRows(replica, 0)
	n.exec(replica, "SELECT pg_wal_replay_pause()")
	pgtest.Eventually(t, "replay has paused", func() bool { return n.is(replica, "pg_get_wal_replay_pause_state() = 'paused'") })
	n.exec(primary, "INSERT INTO public.t VALUES (1)")
	pgtest.Must(t, n.Kill(t.Context(), "server:"+primary, "agent:"+primary))
	if rows, err := trial.Ask[int](t.Context(), n.conninfo(replica)+" statement_timeout=1000", "SELECT count(*) FROM public.t"); err == nil {
		t.Errorf("it shows %d rows before it has replayed the last commit", rows)
	}
	n.exec(replica, "SELECT pg_wal_replay_resume()")
	n.awaitRows(replica, 1)
}

// For all that such a replica can tell, the standby has been promoted by force, through another etcd.
func TestAReplicaWithoutItsLeaderIsNotReadOnEtcdsWordAlone(t *testing.T) {
	n, ctx := startOneNode(t, 1), t.Context()
	n.exec(primary, "CREATE TABLE public.t (id int PRIMARY KEY)")
	n.awaitPoint(primary)
	replicas := []string{"east-n0-b", "west-n0-b"}
	for _, replica := range replicas {
		n.awaitRows(replica, 0)
	}
	pgtest.Must(t, n.Kill(ctx, "coordinator:west"))
	pgtest.Eventually(t, "the standby's replica has the last sync point", func() bool {
		head, err := n.etcd.Head(ctx)
		return err == nil && n.is("west-n0-b", "max(u) >= $1 FROM tidemark.batches", int64(head.U))
	})
	pgtest.Must(t, n.Kill(ctx, primary, "west-n0-a"))
	pgtest.Must(t, n.Restart(ctx, "agent:east-n0-b", "agent:west-n0-b")) // they forget what they have been told
	var reads sync.WaitGroup
	for _, replica := range replicas {
		reads.Go(func() {
			if err := trial.Exec(ctx, n.conninfo(replica), "TABLE public.t"); database.ServerError(err).Code != "40001" {
				t.Errorf("a read on %s gave %v", replica, err)
			}
		})
	}
	reads.Wait()

	pgtest.Must(t, n.Start(ctx, "west-n0-a"))
	for _, replica := range replicas {
		n.awaitRows(replica, 0)
	}
}
