package handoff_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const countNotes = "SELECT count(*) FROM public.notes"

// withNotes starts a lab in which each node of east has published one row.
func withNotes(t *testing.T, nodes int) operator { return withTunedNotes(t, nodes, shortLease) }

func withTunedNotes(t *testing.T, nodes int, tune func(*config.Config)) operator {
	o := start(t, rig.Options{Nodes: nodes, Shards: nodes, Tune: tune})
	for node := range nodes {
		o.awaitWrite("east", node, "CREATE TABLE IF NOT EXISTS public.notes AS SELECT 'published' AS note")
	}
	for node := range nodes {
		pgtest.Eventually(t, "the standby has the table", func() bool {
			return trial.Exec(t.Context(), o.Leaders("west")[node].AdminConninfo, countNotes) == nil
		})
	}
	o.awaitPoint("east")
	return o
}

// note has a node commit one row. A commit that outlives its lease gets no answer, so the statement must be safe to repeat.
func (o operator) note(cluster string, node int, text string) {
	o.t.Helper()
	o.awaitWrite(cluster, node, fmt.Sprintf("INSERT INTO public.notes SELECT '%[1]s' WHERE NOT EXISTS (SELECT FROM public.notes WHERE note = '%[1]s')", text))
}

// expectRejoin checks how many lost transactions a rejoin lists, and that it needs no copy.
func (o operator) expectRejoin(primary, lost string) {
	o.t.Helper()
	if out := o.rejoinWithoutCopy(primary); !strings.Contains(strings.ReplaceAll(out, " ", ""), `"lost_transactions":`+lost) {
		o.t.Fatalf("the rejoin should list %s transactions: %s", lost, out)
	}
}

// loseEast fails over to west while each node of east has one row that has not crossed the link. Each node of west then takes one.
func (o operator) loseEast() {
	t := o.t
	pgtest.Must(t, o.Kill(t.Context(), "agent:east"))
	for node := range o.Leaders("east") {
		o.note("east", node, "east")
	}
	pgtest.Must(t, o.Kill(t.Context(), "east"))
	o.insist("failover --yes --to west")
	for node := range o.Leaders("west") {
		o.note("west", node, "west")
	}
}

// swapRegions brings one region back, and loses the other.
func (o operator) swapRegions(back, lost string) {
	t := o.t
	pgtest.Must(t, o.Start(t.Context(), back))
	pgtest.Eventually(t, "every member of etcd answers", func() bool {
		return !slices.ContainsFunc(o.store.Members(t.Context()), func(m store.MemberHealth) bool { return m.Err != nil })
	})
	pgtest.Must(t, o.Kill(t.Context(), lost))
	o.awaitQuorum()
}

func (o operator) awaitQuorum() {
	pgtest.Eventually(o.t, "etcd has a quorum", func() bool {
		_, err := o.store.Role(o.t.Context())
		return err == nil
	})
}

func TestThePrimaryIsLostJustAfterASwitchover(t *testing.T) {
	o := withNotes(t, 1)
	ctx := t.Context()
	blocker := o.blockOpening("east", 0) // it keeps a node from stepping down too
	o.insist("switchover --yes --to west")
	o.note("west", 0, "west")
	pgtest.Must(t, o.Kill(ctx, "west", "agent:east"))
	pgtest.Must(t, blocker.Close(ctx))
	pgtest.Must(t, o.Start(ctx, "agent:east"))
	o.awaitQuorum()

	o.expectError("--accept-loss", "failover --yes --to east")
	o.expect("east", int(o.role().Epoch)+1, "failover --yes --accept-loss --to east")
	o.note("east", 0, "east")
	pgtest.Must(t, o.Start(ctx, "west"))
	o.expectRejoin("east", "1")
	if rows := o.ask("west", 0, countNotes); rows != 2 {
		t.Fatalf("west has %d rows", rows)
	}
}

func TestThePrimaryIsLostBeforeTheOldOneHasRejoined(t *testing.T) {
	o := withNotes(t, 1)
	ctx := t.Context()
	o.loseEast()
	o.swapRegions("east", "west")
	o.expectError("again without --to", "failover --yes --accept-loss")
	o.expectError("none of its nodes renews", "failover --yes --accept-loss --to west")
	// The operator tries a rejoin first. East steps down, and waits for its twin.
	o.expectError("(unfinished)", "rejoin --yes --deadline 1s")
	pgtest.Eventually(t, "east has stepped down", func() bool { return o.ask("east", 0, "SELECT count(*) FROM tidemark.reigns") == 1 })
	o.expect("east", 3, "failover --yes --accept-loss --to east")
	if rows := o.ask("east", 0, countNotes+" WHERE note = 'east'"); rows != 1 {
		t.Fatal("east has not kept its own commit")
	}

	t.Log("the same again, the other way")
	o.note("east", 0, "east again")
	o.swapRegions("west", "east")
	o.expect("west", 4, "failover --yes --accept-loss --to west")
	pgtest.Must(t, o.Start(ctx, "east"))
	out, err := o.Output(ctx, "rejoin", "--yes", "--json")
	pgtest.Must(t, err)
	if !strings.Contains(strings.ReplaceAll(string(out), " ", ""), `"lost_transactions":2`) {
		t.Fatalf("the rejoin should list both commits of east: %s", out)
	}
	if rows := o.ask("east", 0, countNotes+" WHERE note IN ('published', 'west')"); rows != 2 || o.ask("east", 0, countNotes) != 2 {
		t.Fatal("east is not equal to west")
	}
}

func TestThePrimaryIsLostInTheMiddleOfARejoin(t *testing.T) {
	o := withNotes(t, 2)
	ctx := t.Context()
	o.subscribeNotes(1)
	o.loseEast()
	pgtest.Must(t, o.Start(ctx, "etcd:east", "coordinator:east", "east-n0", "server:east-n1"))
	o.expectError("(unfinished)", "rejoin --yes --deadline 1s")
	pgtest.Eventually(t, "n0 has undone its commit", func() bool { return o.ask("east", 0, "SELECT count(*) FROM tidemark.reigns WHERE todo IS NULL") == 1 })
	pgtest.Eventually(t, "the archive has the base", func() bool {
		_, err := o.Output(ctx, "verify", "--archive", "--point", fmt.Sprint(o.role().Base.Number))
		return err == nil
	})
	// East's second agent starts only once west is gone. Otherwise it may finish its part first, and the rejoin is no longer in its middle.
	o.swapRegions("etcd:east", "west")
	pgtest.Must(t, o.Start(ctx, "east"))

	o.expectError("--discard-unreported", "failover --yes --accept-loss --to east")
	o.expect("east", 3, "failover --yes --accept-loss --discard-unreported --to east")
	for node := range 2 {
		if rows := o.ask("east", node, countNotes); rows != 1 {
			t.Fatalf("node %d has %d rows, and the sync point has one", node, rows)
		}
	}
	o.expectDisabled(1)
	undone := filepath.Join(t.TempDir(), "undone.jsonl")
	o.expectError("incomplete for n1", "lost-writes "+undone)
	if text, err := os.ReadFile(undone); err != nil || !strings.Contains(string(text), `"note":"east"`) {
		t.Errorf("the commit that n0 undid is not listed: %v %s", err, text)
	}
	pgtest.Must(t, o.Start(ctx, "west"))
	o.expectRejoin("east", "2")
}

func TestAPrimaryThatIsForcedBackCanBeFollowed(t *testing.T) {
	for name, command := range map[string]string{
		"by a forced failover": "failover --yes --accept-loss --force --to east",
		"by a rebuild":         "rebuild --yes --without west",
	} {
		t.Run(name, func(t *testing.T) {
			o := withNotes(t, 1)
			ctx := t.Context()
			o.loseEast()
			pgtest.Must(t, o.Kill(ctx, "west", "witness"))
			pgtest.Must(t, o.Start(ctx, "east"))
			o.insist(command)
			o.note("east", 0, "east again")
			pgtest.Must(t, o.Start(ctx, "west", "witness"))
			pgtest.Eventually(t, "status leads to a rejoin", func() bool {
				screen, _ := o.Tidemark(ctx, "status").Output() // it exits with a failure, since the deployment is not healthy
				if strings.Contains(string(screen), `"tidemark rebuild"`) {
					_, _ = o.Output(ctx, "rebuild", "--yes", "--believe", o.Leaders("east")[0].Name)
					return false
				}
				_, err := o.Output(ctx, "rejoin", "--yes", "--deadline", "10s")
				return err == nil
			})
			o.expectRejoin("east", "1")
			if rows := o.ask("west", 0, countNotes+" WHERE note <> 'west'"); rows != 3 {
				t.Fatalf("west has %d of east's rows", rows)
			}
		})
	}
}

// n0 and n1 each wait for the other to decide a migration that has locked a sequence. The home of n2's is n3, which opens at once.
func TestPreparedMigrationsDoNotBlockTheWayBack(t *testing.T) {
	o := withNotes(t, 4)
	ctx := t.Context()
	for node := range 3 {
		o.awaitWrite("east", node, "CREATE SEQUENCE IF NOT EXISTS public.ids AS int")
	}
	o.awaitPoint("east")
	// With no agents nothing is resolved, and the coordinators renew the leases.
	pgtest.Must(t, o.Kill(ctx, "agent:east"))
	for node, home := range []string{"n1", "n0", "n3"} {
		o.awaitWrite("east", node, "BEGIN; ALTER SEQUENCE public.ids AS bigint; PREPARE TRANSACTION 'tidemark:"+home+":migration'")
	}
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.insist("failover --yes --to west")
	o.swapRegions("east", "west")
	o.expect("east", 3, "failover --yes --accept-loss --to east")
	for node := range 3 {
		o.awaitWrite("east", node, "SELECT nextval('public.ids')")
		// West could have given out a million values in a second.
		if last := o.ask("east", node, "SELECT last_value FROM public.ids"); last < 1e6 {
			t.Errorf("the sequence of node %d goes on from %d, with no gap", node, last)
		}
	}
	pgtest.Eventually(t, "n2 has resolved its migration", func() bool { return o.ask("east", 2, "SELECT count(*) FROM pg_prepared_xacts") == 0 })
}

func TestTheReportsHaveEveryReignSinceTheLastSyncPoint(t *testing.T) {
	o := withNotes(t, 2)
	ctx := t.Context()
	earlier := o.head().Number
	o.awaitPoint("east")
	awaitEpoch := func(command string, epoch int) {
		pgtest.Eventually(t, "the first node has opened", func() bool {
			if int(o.role().Reign) < epoch {
				_, _ = o.Output(ctx, strings.Fields(command+" --yes --accept-loss --deadline 1s")...) // it waits for n1 in vain
			}
			return o.ask("west", 0, "SELECT (writable AND epoch >= "+fmt.Sprint(epoch)+")::int FROM tidemark.state()") == 1
		})
	}
	expectListed := func(file string) {
		t.Helper()
		if text, err := os.ReadFile(file); err != nil || !strings.Contains(string(text), "first attempt") {
			t.Errorf("%s lacks the commit of the first attempt: %v %s", filepath.Base(file), err, text)
		}
	}
	pgtest.Must(t, o.Kill(ctx, "server:east", "agent:west-n1"))
	awaitEpoch("failover --to west", 2)
	o.note("west", 0, "first attempt")

	t.Log("a rebuild uses up an epoch, and the failover is started again")
	pgtest.Must(t, o.Start(ctx, "server:east"))
	o.insist("rebuild --yes --believe " + o.Leaders("west")[0].Name)
	awaitEpoch(fmt.Sprint("failover --to west --point ", earlier), int(o.role().Epoch)+1)
	undone := filepath.Join(t.TempDir(), "undone.jsonl")
	_, _ = o.Output(ctx, "lost-writes", undone) // it says that n1 has saved nothing yet
	expectListed(undone)

	t.Log("then the way back is taken")
	o.insist("failover --yes --accept-loss --to east")
	pgtest.Must(t, o.Start(ctx, "agent:west-n1"))
	lost := filepath.Join(t.TempDir(), "lost.jsonl")
	o.insist("rejoin --yes --lost-writes " + lost)
	expectListed(lost)
}

// startStuck gives a failover in which west's n0 has opened and n1 cannot, and an earlier sync point that the archive has.
func startStuck(t *testing.T) (o operator, earlier uint64, awaitReign func(command string, reign fleet.Epoch)) {
	o = withNotes(t, 2)
	ctx := t.Context()
	earlier = o.head().Number
	pgtest.Eventually(t, "the archive has the point", func() bool {
		_, err := o.Output(ctx, "verify", "--archive", "--point", fmt.Sprint(earlier))
		return err == nil
	})
	pgtest.Must(t, o.Kill(ctx, "server:east", "agent:west-n1"))
	awaitReign = func(command string, reign fleet.Epoch) {
		pgtest.Eventually(t, "the clusters are swapped", func() bool {
			_, _ = o.Output(ctx, strings.Fields(command+" --yes --accept-loss --deadline 1s")...) // it waits for n1 in vain
			return o.role().Reign == reign
		})
	}
	awaitReign("failover --to west", 2)
	return o, earlier, awaitReign
}

func TestStartingAgainAsksBeforeItDiscardsCommitsThatNoReportLists(t *testing.T) {
	o, earlier, awaitReign := startStuck(t)
	ctx := t.Context()
	o.note("west", 0, "only here")
	pgtest.Eventually(t, "the slot is dropped", func() bool {
		return trial.Exec(ctx, o.Leaders("west")[0].AdminConninfo, "SELECT pg_drop_replication_slot('tidemark')") == nil
	})

	again := fmt.Sprint("failover --to west --point ", earlier)
	awaitReign(again, 3)
	pgtest.Eventually(t, "n0 asks", func() bool {
		opened, _ := o.store.Reports(ctx, o.role().Epoch, store.Opened)
		if len(opened.Missing([]fleet.NodeName{"n0"})) == 0 {
			t.Fatal("n0 has opened, so its commit is gone")
		}
		return opened["n0"].Obstacle != nil && strings.Contains(opened["n0"].Obstacle.Hint, "--discard-unreported")
	})
	if rows := o.ask("west", 0, countNotes); rows != 2 {
		t.Fatalf("n0 has %d rows", rows)
	}
	pgtest.Must(t, o.Start(ctx, "agent:west-n1"))
	o.insist(again + " --yes --accept-loss --discard-unreported")
	if rows := o.ask("west", 0, countNotes); rows != 1 {
		t.Fatalf("n0 has %d rows", rows)
	}
	o.expectError("incomplete for n0", "lost-writes "+filepath.Join(t.TempDir(), "undone.jsonl"))
}

func TestStartingAgainFromAnOldDiskSaysThatItsReportIsIncomplete(t *testing.T) {
	o, earlier, awaitReign := startStuck(t)
	ctx := t.Context()
	o.note("west", 0, "on the old disk")
	oldDisk := replacements[0]
	o.saveDisk(oldDisk, "west", 0)
	o.note("west", 0, "only on the disk that is lost")
	oldDisk.do(o, "west-n0")

	again := fmt.Sprint("failover --to west --discard-unreported --point ", earlier)
	awaitReign(again, 3)
	pgtest.Must(t, o.Start(ctx, "agent:west-n1"))
	o.insist(again + " --yes --accept-loss")
	o.expectError("incomplete for n0", "lost-writes "+filepath.Join(t.TempDir(), "undone.jsonl"))
}

func TestStartingAgainCallsNoListWholeThatANodeHasNotSaved(t *testing.T) {
	o, _, awaitReign := startStuck(t)
	ctx, list := t.Context(), "lost-writes "+filepath.Join(t.TempDir(), "undone.jsonl")
	o.note("west", 0, "only here")
	pgtest.Must(t, o.Kill(ctx, "agent:west-n0"))
	again := fmt.Sprint("failover --to west --point ", o.role().Base.Number)
	awaitReign(again, 3)
	o.expectError("incomplete for n0", list)

	t.Log("the commit is lost with the disk. The other node never opened, so it has nothing to list")
	pgtest.Must(t, o.EmptyDisk(ctx, "server:west-n0"))
	pgtest.Must(t, o.Start(ctx, "agent:west"))
	o.insist(again + " --yes --accept-loss")
	o.expectError("incomplete for n0 (", list)
}
