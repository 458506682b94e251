package handoff_test

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// blockOpening stops a node's promotion just before its last transaction commits, until the server or the connection ends.
func (o operator) blockOpening(cluster string, node int) *pgx.Conn {
	conn, err := pgx.Connect(o.t.Context(), o.Leaders(cluster)[node].AdminConninfo)
	pgtest.Must(o.t, err)
	o.t.Cleanup(func() { conn.Close(o.t.Context()) })
	// A promotion ends any session that blocks it, unless that is one of Tidemark's own.
	_, err = conn.Exec(o.t.Context(), "SET application_name = 'tidemark test'; SET tidemark.internal = on; BEGIN; LOCK tidemark.reigns IN SHARE MODE")
	pgtest.Must(o.t, err)
	return conn
}

func (o operator) run(cluster string, node int, statements ...string) {
	o.t.Helper()
	pgtest.Must(o.t, trial.Exec(o.t.Context(), o.Leaders(cluster)[node].Conninfo, statements...))
}

// rejoinWithoutCopy gives what the command printed, and then has every row compared.
func (o operator) rejoinWithoutCopy(primary string) string {
	o.t.Helper()
	out, err := o.Output(o.t.Context(), "rejoin", "--yes", "--json")
	if pgtest.Must(o.t, err); strings.Contains(string(out), "recopied") {
		o.t.Fatalf("the rejoin needed a copy: %s", out)
	}
	o.awaitPoint(primary)
	_, err = o.Output(o.t.Context(), "verify", "--deep")
	pgtest.Must(o.t, err)
	return string(out)
}

// The two cases share a lab, so the second also shows a fork in a reign that began by going back.
func TestTheWayBackFromAStuckSwitchoverAndAForkThatIsInterrupted(t *testing.T) {
	o := start(t, rig.Options{Nodes: 2, Shards: 2})
	ctx := t.Context()
	const count = "SELECT count(*) FROM public.notes"
	for node := range 2 {
		o.run("east", node, "CREATE TABLE public.notes (id serial PRIMARY KEY)", "INSERT INTO public.notes DEFAULT VALUES")
	}
	o.awaitPoint("east")

	t.Log("one node of west opens and is followed, and the other never opens")
	o.blockOpening("west", 1)
	pgtest.Eventually(t, "the switchover is stuck", func() bool {
		_, _ = o.Output(ctx, "switchover", "--yes", "--to", "west", "--deadline", "4s") // on a busy machine it may be refused or aborted
		return o.role().Primary == "west"
	})
	stuck := int(o.role().Epoch)
	pgtest.Eventually(t, "the first node takes a write", func() bool {
		return trial.Exec(ctx, o.Leaders("west")[0].Conninfo, "INSERT INTO public.notes DEFAULT VALUES") == nil
	})
	pgtest.Eventually(t, "its twin follows it", func() bool {
		return o.ask("east", 0, "SELECT count(*) FROM tidemark.reigns WHERE todo IS NULL") == 1
	})
	pgtest.Must(t, o.Kill(ctx, "west-n1"))
	o.expectError("--accept-loss", "failover --yes --to east")
	o.expect("east", stuck+1, "failover --yes --to east --accept-loss")
	o.expect("east", stuck+1, "failover --yes --to east --accept-loss")
	for node := range 2 {
		o.run("east", node, "INSERT INTO public.notes DEFAULT VALUES")
	}
	pgtest.Must(t, o.Start(ctx, "west-n1"))
	if out := o.rejoinWithoutCopy("east"); !strings.Contains(strings.ReplaceAll(out, " ", ""), `"lost_transactions":1`) {
		t.Fatalf("the write to west is not the one lost transaction: %s", out)
	}
	if n0, n1 := o.ask("west", 0, count), o.ask("west", 1, count); n0 != 2 || n1 != 2 {
		t.Fatalf("west has %d and %d rows", n0, n1)
	}

	t.Log("a server is killed when it has undone its history, and has not opened yet")
	before, err := o.store.Head(ctx)
	pgtest.Must(t, err)
	o.run("east", 1, "DELETE FROM public.notes")
	o.awaitPoint("east")
	command := fmt.Sprint("failover --yes --to west --accept-loss --point ", before.Number)
	o.insist(command + " --dry-run") // it waits for the base snapshots that follow the rejoin, for which the short deadline leaves no time
	o.blockOpening("west", 1)
	o.expectError("(unfinished)", command+" --deadline 1s")
	pgtest.Eventually(t, "the node is at the fork's record", func() bool {
		return o.ask("west", 1, "SELECT count(*) FROM tidemark.batches WHERE u = "+o.role().Base.U.String()) == 1 && o.role().Forked()
	})
	pgtest.Must(t, o.Restart(ctx, "west-n1"))
	o.expect("west", stuck+2, command)
	if rows := o.ask("west", 1, count); rows != 2 {
		t.Fatalf("the new primary has %d rows", rows)
	}
	o.rejoinWithoutCopy("west")
	o.expect("east", stuck+3, "switchover --yes --to east")
	if rows := o.ask("east", 1, count); rows != 2 {
		t.Fatalf("the old primary has %d rows", rows)
	}
}

func TestAPrimaryThatComesBackWhileTheOperatorReadsIsNotLeft(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	ctx := t.Context()
	pgtest.Must(t, o.Kill(ctx, "server:east"))
	failover := o.Tidemark(ctx, "failover", "--to", "west")
	answers, err := failover.StdinPipe()
	pgtest.Must(t, err)
	complaints, err := failover.StderrPipe()
	pgtest.Must(t, err)
	pgtest.Must(t, failover.Start())
	said := bufio.NewReader(complaints)
	_, err = said.ReadString('?') // Go ahead?
	pgtest.Must(t, err)

	pgtest.Must(t, o.Start(ctx, "server:east"))
	pgtest.Eventually(t, "east takes writes again", func() bool { return o.ask("east", 0, "SELECT writable::int FROM tidemark.state()") == 1 })
	fmt.Fprintln(answers, "y")
	rest, _ := io.ReadAll(said)
	if failover.Wait() == nil || !strings.Contains(string(rest), "has come back") || o.role().Epoch != 1 {
		t.Fatalf("the failover was not refused: %s", rest)
	}
}
