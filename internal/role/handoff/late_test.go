package handoff_test

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// leaveOpen runs a command up to its question. The function that it gives says yes, and expects the command to fail with some words.
func (o operator) leaveOpen(command string) (sayYes func(words string)) {
	o.t.Helper()
	cmd := o.Tidemark(o.t.Context(), strings.Fields(command)...)
	answers, err := cmd.StdinPipe()
	pgtest.Must(o.t, err)
	complaints, err := cmd.StderrPipe()
	pgtest.Must(o.t, err)
	pgtest.Must(o.t, cmd.Start())
	said := bufio.NewReader(complaints)
	if text, err := said.ReadString('?'); err != nil { // Go ahead?
		o.t.Fatalf("%s asked nothing: %s", command, text)
	}
	return func(words string) {
		o.t.Helper()
		fmt.Fprintln(answers, "y")
		rest, _ := io.ReadAll(said)
		if err := cmd.Wait(); err == nil || !strings.Contains(string(rest), words) {
			o.t.Fatalf("after a late yes, %s did not fail with %q: %v %s", command, words, err, rest)
		}
	}
}

func (o operator) head() fleet.Marker {
	head, err := o.store.Head(o.t.Context())
	pgtest.Must(o.t, err)
	return head
}

// awaitWrite runs a statement as soon as a node takes it.
func (o operator) awaitWrite(cluster string, node int, statement string) {
	o.t.Helper()
	pgtest.Eventually(o.t, cluster+" takes a write", func() bool {
		return trial.Exec(o.t.Context(), o.Leaders(cluster)[node].Conninfo, statement) == nil
	})
}

// insist repeats a command that a busy machine may refuse or delay.
func (o operator) insist(command string) {
	o.t.Helper()
	pgtest.Eventually(o.t, command+" succeeds", func() bool {
		_, err := o.Output(o.t.Context(), strings.Fields(command)...)
		if err != nil {
			o.t.Log(err)
		}
		return err == nil
	})
}

func TestALateYesDoesNotUndoWhatHasHappenedSince(t *testing.T) {
	o := start(t, rig.Options{Nodes: 2, Shards: 2, Tune: shortLease})
	ctx := t.Context()
	o.awaitWrite("east", 0, "CREATE TABLE IF NOT EXISTS public.notes (id int PRIMARY KEY)")
	o.awaitPoint("east")
	point := o.head().Number

	t.Log("a lost primary returns")
	pgtest.Must(t, o.Kill(ctx, "server:east"))
	sayYes := o.leaveOpen(fmt.Sprint("failover --to west --accept-loss --point ", point))
	pgtest.Must(t, o.Start(ctx, "server:east"))
	o.awaitWrite("east", 0, "INSERT INTO public.notes VALUES (1) ON CONFLICT DO NOTHING")
	sayYes("has come back")
	o.awaitPoint("east")

	t.Log("a failover that was stuck finishes, and the old primary rejoins")
	pgtest.Must(t, o.Kill(ctx, "agent:west-n1"))
	pgtest.Eventually(t, "the failover is stuck", func() bool {
		_, _ = o.Output(ctx, "failover", "--yes", "--to", "west", "--accept-loss", "--deadline", "1s")
		return o.role().Primary == "west"
	})
	sayYes = o.leaveOpen(fmt.Sprint("failover --to west --accept-loss --point ", point))
	pgtest.Must(t, o.Start(ctx, "agent:west-n1"))
	o.insist("rejoin --yes")
	o.awaitWrite("west", 0, "INSERT INTO public.notes VALUES (2) ON CONFLICT DO NOTHING")
	o.awaitPoint("west")
	sayYes("(refused)")
	if rows := o.ask("west", 0, "SELECT count(*) FROM public.notes"); rows != 2 || o.role().Epoch != 2 {
		t.Fatalf("%d rows are left, in epoch %d", rows, o.role().Epoch)
	}

	t.Log("a node is retired")
	sayYes = o.leaveOpen(fmt.Sprint("failover --to east --accept-loss --point ", o.head().Number))
	_, err := o.store.SwapRole(ctx, o.role().Retire("n1"))
	pgtest.Must(t, err)
	sayYes("(refused)")
	if role := o.role(); role.Epoch != 2 || role.Phase != fleet.Open {
		t.Fatalf("epoch %d is %s", role.Epoch, role.Phase)
	}
}

func TestALateYesDoesNotReportAnOldSwitchover(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	o.awaitPoint("east")
	sayYes := o.leaveOpen("switchover --to west --deadline 5m")
	o.insist("switchover --yes --to west")
	o.insist("switchover --yes --to east")
	sayYes("another handoff")
}

func TestOnlyTheSameCommandIsARepeatOfAFailover(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	const yes = "failover --yes --accept-loss"
	o.awaitPoint("east")
	first := o.head().U.Time().Format(time.RFC3339Nano)
	o.insist(yes + " --to west --at " + first)
	o.insist("rejoin --yes")
	o.expect("west", 2, yes+" --to west --at "+first)
	o.expect("west", 2, yes+" --at "+first)

	t.Run("a later time", func(t *testing.T) {
		o := operator{o.Lab, t, o.store}
		o.awaitPoint("west")
		o.expectError("it is the primary", yes+" --to west --at "+o.head().U.Time().Format(time.RFC3339Nano))
	})
	t.Run("a standby that lags", func(t *testing.T) {
		o := operator{o.Lab, t, o.store}
		pgtest.Must(t, o.Kill(t.Context(), "coordinator:east"))
		pgtest.Eventually(t, "the last sync point is old", func() bool { return time.Since(o.head().TrueU()) > 3*time.Second })
		o.expectError("again without --to", yes+" --deadline 1s")
	})
}
