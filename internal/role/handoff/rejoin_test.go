package handoff_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func (o operator) must(command string) string {
	o.t.Helper()
	out, err := o.Output(o.t.Context(), strings.Fields(command)...)
	pgtest.Must(o.t, err)
	return string(out)
}

// admin runs statements as the superuser, past the fence and unseen by Tidemark.
func (o operator) admin(cluster string, node int, statements ...string) {
	o.t.Helper()
	pgtest.Must(o.t, trial.Exec(o.t.Context(), o.Leaders(cluster)[node].AdminConninfo, append([]string{"SET tidemark.internal = on"}, statements...)...))
}

// expectStopped runs a rejoin that must stop and ask, and checks what it says of each node.
func (o operator) expectStopped(reasons ...string) {
	o.t.Helper()
	_, err := o.Output(o.t.Context(), "rejoin", "--yes", "--deadline", trial.Patience.String())
	for _, words := range append(reasons, "unreported_writes") {
		if err == nil || !strings.Contains(err.Error(), words) {
			o.t.Fatalf("the rejoin did not stop with %q: %v", words, err)
		}
	}
}

// Each node of the old primary has lost something that its log cannot show, in another way.
func TestARejoinDestroysNothingThatItCouldNotList(t *testing.T) {
	o := start(t, rig.Options{Nodes: 4, Shards: 4})
	ctx := t.Context()
	for node := range 4 {
		o.run("east", node, "CREATE TABLE public.payments (id int PRIMARY KEY)")
	}
	o.run("east", 2, "INSERT INTO public.payments SELECT generate_series(1, 1000)")
	for node := range 4 {
		clock := o.ask("east", node, "SELECT tidemark.clock()")
		pgtest.Eventually(t, "a sync point has the table", func() bool {
			head, _ := o.store.Head(ctx)
			return int64(head.U) > clock
		})
	}
	pgtest.Must(t, o.Kill(ctx, "agent:east"))
	pgtest.Must(t, o.Kill(ctx, "agent:west"))
	write := func(node int, sql string) { // a coordinator takes over the lease
		pgtest.Eventually(t, "east takes a write", func() bool { return trial.Exec(ctx, o.Leaders("east")[node].Conninfo, sql) == nil })
	}

	t.Log("n0's slot is made anew by somebody else, and a schema change follows")
	write(0, "INSERT INTO public.payments SELECT generate_series(1, 50) ON CONFLICT DO NOTHING")
	pgtest.Must(t, o.DropSlot(ctx, "server:east-n0"))
	o.admin("east", 0, "SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')")
	write(0, "CREATE TABLE IF NOT EXISTS public.tomorrow ()")

	t.Log("n1's is made anew as for a copy, and what it skips has changed no row")
	write(1, "GRANT SELECT ON public.payments TO PUBLIC")
	pgtest.Must(t, o.DropSlot(ctx, "server:east-n1"))
	conn, err := database.Connect(ctx, config.Server{Conninfo: o.Leaders("east")[1].AdminConninfo}, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	_, err = database.EnsureSlot(ctx, conn)
	pgtest.Must(t, err)

	t.Log("n3's is made anew by somebody else, and what it skips has changed no row")
	write(3, "GRANT SELECT ON public.payments TO PUBLIC")
	pgtest.Must(t, o.DropSlot(ctx, "server:east-n3"))
	o.admin("east", 3, "SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')")

	t.Log("n2 has a page that cannot be read")
	o.admin("east", 2, "VACUUM FREEZE public.payments", "CHECKPOINT")
	path, err := trial.Ask[string](ctx, o.Leaders("east")[2].AdminConninfo, "SELECT current_setting('data_directory') || '/' || pg_relation_filepath('public.payments')")
	pgtest.Must(t, err)
	pgtest.Must(t, o.Kill(ctx, "east"))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	pgtest.Must(t, err)
	_, err = file.WriteAt([]byte(strings.Repeat("\xff", 512)), 8192)
	pgtest.Must(t, err)
	pgtest.Must(t, file.Close())

	pgtest.Must(t, o.Start(ctx, "agent:west"))
	o.must("failover --yes --to west --accept-loss --deadline " + trial.Patience.String())
	// As after a refill, the twins of n0 and n1 do not know the base's position, so the other checks have to notice.
	o.admin("west", 0, "UPDATE tidemark.batches SET resume_lsn = '0/0'")
	o.admin("west", 1, "UPDATE tidemark.batches SET resume_lsn = '0/0'")
	pgtest.Must(t, o.Start(ctx, "east"))
	o.expectStopped()
	reports, err := o.store.Reports(ctx, o.role().Reign, store.Following)
	pgtest.Must(t, err)
	for node, why := range map[fleet.NodeName]string{
		"n0": "public.payments still differs", "n1": "slot was made anew", "n2": "tables cannot be read", "n3": "slot was made anew",
	} {
		if obstacle := reports[node].Obstacle; obstacle == nil || !strings.Contains(obstacle.Fact, why) {
			t.Fatalf("%s should have stopped with %q, and reports %+v", node, why, obstacle)
		}
	}
	if rows := o.ask("east", 0, "SELECT count(*) FROM public.payments"); rows != 50 {
		t.Fatalf("%d of the payments that no report lists are left", rows)
	}

	report := filepath.Join(t.TempDir(), "lost.jsonl")
	if out := o.must("rejoin --yes --discard-unreported --lost-writes " + report); !strings.Contains(out, "may be incomplete for") {
		t.Fatalf("the rejoin does not say that its report is incomplete: %s", out)
	}
	if text, err := os.ReadFile(report); err != nil || !strings.Contains(string(text), "tomorrow") {
		t.Fatalf("the report lacks what the log did show: %s, %v", text, err)
	}
	o.must("verify --deep")
}

func TestARejoinAsksIfTheTwinsHistoryDoesNotLeadBackToThePoint(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	o.run("east", 0, "CREATE FUNCTION public.fee() RETURNS int RETURN 1")
	o.awaitPoint("east")
	point, err := o.store.Head(t.Context())
	pgtest.Must(t, err)
	o.awaitArchived(point.Number)
	o.switchOver("west")
	o.run("west", 0, "DROP FUNCTION public.fee")
	o.awaitPoint("west")
	o.must(fmt.Sprint("failover --yes --to east --accept-loss --deadline ", trial.Patience, " --point ", point.Number))

	o.expectError("incomplete for n0", "lost-writes "+filepath.Join(t.TempDir(), "undone.jsonl"))
	o.expectStopped("does not lead back")
	o.must("rejoin --yes --discard-unreported")
	if o.ask("west", 0, "SELECT count(*) FROM pg_proc WHERE proname = 'fee'") != 1 {
		t.Fatal("the standby has kept a lost DROP FUNCTION")
	}
}

func TestAnOldDiskOfTheFormerPrimaryIsCopiedAgainOrStopsTheRejoin(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	ctx := t.Context()
	o.run("east", 0, "CREATE TABLE public.payments (id int)")
	o.awaitPoint("east")
	pgtest.Must(t, o.SnapshotDisk(ctx, "server:east-n0", "server:west-n0"))
	pgtest.Eventually(t, "east takes a write", func() bool {
		return trial.Exec(ctx, o.Leaders("east")[0].Conninfo, "CREATE OR REPLACE FUNCTION public.fee() RETURNS int RETURN 1") == nil
	})
	o.switchOver("west")
	o.must("rejoin --yes")

	t.Log("a switchover has lost nothing, so a disk from before it is copied again unasked")
	pgtest.Must(t, o.RollBackDisk(ctx, "server:east-n0"))
	o.awaitPoint("west")
	o.must("verify --deep")

	t.Log("after a failover, a disk from when the node was the standby cannot show what was lost")
	pgtest.Must(t, o.Kill(ctx, "west"))
	pgtest.Must(t, o.RollBackDisk(ctx, "server:west-n0"))
	o.must("failover --yes --to east --accept-loss --deadline " + trial.Patience.String())
	pgtest.Must(t, o.Mend(ctx))
	o.expectStopped("before the last reign")
	if out := o.must("rejoin --yes --discard-unreported"); !strings.Contains(out, "may be incomplete for") {
		t.Fatalf("the rejoin does not say that its report is incomplete: %s", out)
	}

	t.Log("the report was incomplete, so another old disk is asked about again, and status says so")
	pgtest.Must(t, o.RollBackDisk(ctx, "server:west-n0"))
	pgtest.Eventually(t, "status asks for a rejoin", func() bool {
		out, _ := o.Output(ctx, "status")
		return strings.Contains(string(out), "tidemark rejoin")
	})
	o.expectStopped("before the last reign")
}

// switchOver tries again if a busy machine has made the switchover give up.
func (o operator) switchOver(to string) {
	o.t.Helper()
	pgtest.Eventually(o.t, "the switchover succeeds", func() bool {
		_, err := o.Output(o.t.Context(), "switchover", "--yes", "--to", to)
		return err == nil
	})
}

func (o operator) awaitArchived(point uint64) {
	o.t.Helper()
	pgtest.Eventually(o.t, "the sync point is archived", func() bool {
		_, err := o.Output(o.t.Context(), "verify", "--archive", "--point", fmt.Sprint(point))
		return err == nil
	})
}

func TestARepeatedRejoinKeepsItsReport(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	ctx := t.Context()
	o.run("east", 0, "CREATE TABLE public.payments (note text)")
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "agent:east"))
	pgtest.Eventually(t, "east takes a write", func() bool {
		return trial.Exec(ctx, o.Leaders("east")[0].Conninfo, "INSERT INTO public.payments VALUES ('lost payment')") == nil
	})
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.must("failover --yes --to west --accept-loss --deadline " + trial.Patience.String())
	pgtest.Must(t, o.Start(ctx, "east"))

	report := filepath.Join(t.TempDir(), "lost.jsonl")
	expect := func(file, words string) {
		t.Helper()
		if text, err := os.ReadFile(file); err != nil || !strings.Contains(string(text), words) {
			t.Fatalf("%s lacks %q: %q, %v", file, words, text, err)
		}
	}
	pgtest.Must(t, os.WriteFile(report, []byte("the report of an earlier failover"), 0o600))
	o.must("rejoin --yes --lost-writes " + report)
	expect(report, "lost payment")
	o.switchOver("east")
	o.must("rejoin --yes --lost-writes " + report)
	expect(report, "lost payment")
	expect(report+".1", "an earlier failover")
	if _, err := os.Stat(report + ".2"); err == nil {
		t.Fatal("the second report differs from the first")
	}
}

func TestARejoinAfterAForkNoticesASlotThatSomebodyElseMadeAnew(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	ctx := t.Context()
	o.run("east", 0, "CREATE TABLE public.cards (number text)")
	o.awaitPoint("east")
	point, err := o.store.Head(ctx)
	pgtest.Must(t, err)
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "agent:east"))
	pgtest.Eventually(t, "east takes a write", func() bool {
		return trial.Exec(ctx, o.Leaders("east")[0].Conninfo, "GRANT SELECT ON public.cards TO PUBLIC") == nil
	})
	pgtest.Must(t, o.DropSlot(ctx, "server:east-n0"))
	o.admin("east", 0, "SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')")
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.must(fmt.Sprint("failover --yes --to west --accept-loss --deadline ", trial.Patience, " --point ", point.Number))
	pgtest.Must(t, o.Start(ctx, "east"))
	o.expectStopped("slot was made anew")
}

func TestARejoinReadsEverySpanOfALargeTable(t *testing.T) {
	o, ctx := start(t, rig.Options{Nodes: 1, Shards: 1, Tune: shortLease}), t.Context()
	// Each row has a page to itself.
	o.run("east", 0, "CREATE TABLE public.wide (id int, note text) WITH (fillfactor = 10)",
		"INSERT INTO public.wide SELECT i, repeat('x', 800) FROM generate_series(1, 5000) i",
		"CREATE TABLE public.parted (id int) PARTITION BY RANGE (id)")
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.insist("failover --yes --accept-loss --to west")
	pgtest.Must(t, o.Start(ctx, "east"))
	o.rejoinWithoutCopy("west")
}
