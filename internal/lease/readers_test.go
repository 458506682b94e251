package lease_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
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

func TestAReplicaThatFallsBehindAndADeposedLeaderAreNotRead(t *testing.T) {
	n := startOneNode(t, 1)
	n.exec("east-n0-a", "CREATE TABLE public.t (id int PRIMARY KEY)")
	n.awaitRows("west-n0-b", 0)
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
