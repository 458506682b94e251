package handoff_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// In these tests a node comes back with a disk from a moment of a handoff that normally lasts a few milliseconds. They hold that
// moment open by disabling a function of the extension that the next step needs, so none of them has a race to win.

// disable makes every call of these functions fail on a node's leader, until the function that it returns is called.
func (o operator) disable(cluster string, node int, functions ...string) (restore func()) {
	define := func(definition string) string {
		statements, err := trial.Ask[string](o.t.Context(), o.Leaders(cluster)[node].AdminConninfo, fmt.Sprintf(
			`SELECT string_agg(%s, ';') FROM pg_proc WHERE pronamespace = 'tidemark'::regnamespace AND proname = ANY ('{%s}')`, definition, strings.Join(functions, ",")))
		pgtest.Must(o.t, err)
		return statements
	}
	original := define(`pg_get_functiondef(oid)`)
	const unseen = "SET tidemark_program.session = on" // else these would count as changes by hand
	o.admin(cluster, node, unseen, define(`format($f$CREATE OR REPLACE FUNCTION tidemark.%I(%s) RETURNS %s LANGUAGE plpgsql AS $$BEGIN RAISE 'disabled'; END$$ $f$,
		proname, pg_get_function_arguments(oid), pg_get_function_result(oid))`))
	return func() { o.admin(cluster, node, unseen, original) }
}

// replacement is a way in which a node with a replica, or without one, comes to be led from an old disk.
type replacement struct {
	name     string
	replicas int
	// saved is the server whose disk the test saves, with %s for the node.
	saved string
	do    func(o operator, node string)
}

var replacements = []replacement{
	{"old disk", 0, "server:%s", func(o operator, node string) {
		pgtest.Must(o.t, o.Kill(o.t.Context(), node))
		pgtest.Must(o.t, o.RollBackDisk(o.t.Context(), "server:"+node))
		pgtest.Must(o.t, o.Start(o.t.Context(), node))
	}},
	{"lagging replica", 1, "replica:server:%s", func(o operator, node string) {
		pgtest.Must(o.t, o.Kill(o.t.Context(), node))
		pgtest.Must(o.t, o.RollBackDisk(o.t.Context(), "replica:server:"+node))
		pgtest.Must(o.t, o.MoveLeader(o.t.Context(), node, rig.Move{How: rig.Killed, Stale: true}))
	}},
}

// saveDisk saves the disk that a replacement will bring back, with all that the node's leader has done so far.
func (o operator) saveDisk(r replacement, cluster string, node int) {
	through := o.ask(cluster, node, "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint")
	pgtest.Eventually(o.t, "the replica has caught up", func() bool {
		return o.ask(cluster, node, fmt.Sprintf("SELECT count(*) FROM pg_stat_replication WHERE replay_lsn - '0/0' >= %d AND sync_state <> 'async'", through)) == int64(r.replicas)
	})
	pgtest.Must(o.t, o.SnapshotDisk(o.t.Context(), fmt.Sprintf(r.saved, fmt.Sprintf("%s-n%d", cluster, node))))
}

// A node that has had no lease may open again from any disk that holds the base. Its twin has the place in the log that the first
// opening gave it, which in the second log lies beyond commits.
func TestATwinGetsEveryCommitOfANodeThatOpenedTwice(t *testing.T) {
	for _, r := range replacements {
		t.Run(r.name, func(t *testing.T) {
			o, ctx := start(t, rig.Options{Nodes: 1, Shards: 1, Replicas: r.replicas}), t.Context()
			o.run("east", 0, "CREATE TABLE public.notes (note text)")
			o.awaitPoint("east")
			o.saveDisk(r, "west", 0)
			growLog := func() { o.admin("west", 0, "SELECT pg_logical_emit_message(false, 'filler', ''), pg_switch_wal()") }
			for range 4 {
				growLog()
			}
			o.awaitPoint("east")
			o.awaitArchived(o.head().Number)

			o.disable("west", 0, "lease_begin", "wake_backend") // so it gets no lease, and ships nothing
			pgtest.Eventually(t, "the clusters are swapped", func() bool {
				_, err := o.Output(ctx, "switchover", "--yes", "--to", "west", "--deadline", "10s") // it waits for the lease in vain
				t.Log(err)
				return o.role().Primary == "west"
			})
			pgtest.Eventually(t, "east follows", func() bool {
				return o.ask("east", 0, "SELECT count(*) FROM tidemark.reigns WHERE pin IS NULL AND todo IS NULL") == 1
			})
			o.awaitArchived(o.role().Base.Number)
			const place = "SELECT (%s - '0/0')::bigint"
			firstPin := o.ask("west", 0, fmt.Sprintf(place, "(SELECT max(pin) FROM tidemark.reigns)"))

			r.do(o, "west-n0")
			o.note("west", 0, "acknowledged")
			end := func() int64 { return o.ask("west", 0, fmt.Sprintf(place, "pg_current_wal_insert_lsn()")) }
			if end() >= firstPin {
				t.Fatal("the commit lies beyond the place of the first opening, so the test shows nothing")
			}
			for end() <= firstPin {
				growLog()
			}
			o.awaitPoint("west")
			if rows := o.ask("east", 0, countNotes); rows != 1 {
				t.Fatalf("the standby has %d rows at a sync point after the commit", rows)
			}
		})
	}
}

// transferLeftPrepared commits the home's half of a transfer on east's n1, and leaves the other half prepared on n0 until the
// function that it returns is called.
func (o operator) transferLeftPrepared() (resolve func()) {
	resolve = o.disable("east", 1, "peer_resolve", "peer_inquire")
	const gid = "tidemark:n1:transfer"
	ticket := o.lastValue("east", 0, "BEGIN; INSERT INTO public.notes VALUES ('half'); PREPARE TRANSACTION '"+gid+"'; SELECT tidemark.ticket()")
	o.lastValue("east", 1, fmt.Sprintf("BEGIN; INSERT INTO public.notes VALUES ('half'); SELECT tidemark.decide('%s', '%s'); COMMIT", gid, ticket))
	return resolve
}

// lastValue runs statements in one session of the application, and gives the last value that they return.
func (o operator) lastValue(cluster string, node int, statements string) (value string) {
	conn, err := pgx.Connect(o.t.Context(), o.Leaders(cluster)[node].Conninfo)
	pgtest.Must(o.t, err)
	defer conn.Close(context.Background())
	results, err := conn.PgConn().Exec(o.t.Context(), statements).ReadAll()
	pgtest.Must(o.t, err)
	for _, result := range results {
		for _, row := range result.Rows {
			value = string(row[0])
		}
	}
	return value
}

// saveDiskAfterDrain saves the disk of east's n0 as one attempt to drain it leaves it. The node then takes writes again, as a
// switchover needs in order to begin.
func (o operator) saveDiskAfterDrain(r replacement) {
	o.admin("east", 0, "SELECT tidemark.drain(1)")
	o.saveDisk(r, "east", 0)
	o.admin("east", 0, "UPDATE tidemark.node SET sealed_epoch = 0, drained_epoch = 0")
	pgtest.Must(o.t, o.Restart(o.t.Context(), "leader:server:east-n0")) // the seal is in its memory too
}

// expectNotesAfterOldDisk switches over, and brings east's n0 back from the saved disk. It must then come to hold these many notes.
func (o operator) expectNotesAfterOldDisk(r replacement, notes int64) {
	o.insist("switchover --yes --to west")
	o.awaitPoint("west")
	o.awaitArchived(o.head().Number)
	r.do(o, "east-n0")
	o.awaitPoint("west")
	if rows := o.ask("east", 0, countNotes); rows != notes {
		o.t.Fatalf("the standby has %d of %d rows at a new sync point", rows, notes)
	}
}

func TestADiskFromAmidTheDrainDoesNotPassForTheBase(t *testing.T) {
	for _, r := range replacements {
		t.Run(r.name, func(t *testing.T) {
			o := start(t, rig.Options{Nodes: 2, Shards: 2, ReplicasOf: map[int]int{0: r.replicas}})
			for node := range 2 {
				o.run("east", node, "CREATE TABLE public.notes (note text)")
			}
			o.awaitPoint("east")
			resolve := o.transferLeftPrepared()
			o.saveDiskAfterDrain(r) // it has stored the seal, and waits for the prepared half
			resolve()
			o.expectNotesAfterOldDisk(r, 1)
		})
	}
}

// A leader that was replaced during a switchover can have drained, while its successor took more commits.
func TestADrainedDiskThatLacksACommitDoesNotPassForTheBase(t *testing.T) {
	o := withTunedNotes(t, 1, nil)
	o.saveDiskAfterDrain(replacements[0])
	o.note("east", 0, "acknowledged")
	o.expectNotesAfterOldDisk(replacements[0], 2)
}

func TestNoReportIsReadFromTheOldDiskOfANodeThatTheFailoverRetired(t *testing.T) {
	o, ctx := start(t, rig.Options{Nodes: 1, Shards: 1, Reserve: 1, Tune: shortLease}), t.Context()
	o.addNodeThatIsNeverCopied()
	pgtest.Must(t, o.SnapshotDisk(ctx, "server:east-n1"))
	o.awaitWrite("east", 1, "INSERT INTO public.late VALUES ('acknowledged')")
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.insist("failover --yes --accept-loss --to west")
	pgtest.Must(t, o.RollBackDisk(ctx, "server:east-n1"))
	pgtest.Must(t, o.Start(ctx, "east"))

	o.expectStopped("could not list the commits of n1")
	if out := o.must("rejoin --yes --discard-unreported"); !strings.Contains(out, "may be incomplete for n1") {
		t.Errorf("the rejoin does not name the node: %s", out)
	}
}

// The retired node has no agent at work, so the command has to check its disk before another node can believe its refusal.
func TestARejoinNeedsNoGuessBesideARetiredHomeWithItsOwnDisk(t *testing.T) {
	o, ctx := start(t, rig.Options{Nodes: 1, Shards: 1, Reserve: 1, Tune: shortLease}), t.Context()
	o.run("east", 0, "CREATE TABLE public.notes (note text)")
	o.awaitPoint("east")
	o.addNodeThatIsNeverCopied()
	restore := o.disable("east", 1, "peer_resolve", "peer_inquire")
	o.awaitWrite("east", 0, "BEGIN; INSERT INTO public.notes VALUES ('undecided'); PREPARE TRANSACTION 'tidemark:n1:transfer'")
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.insist("failover --yes --accept-loss --to west")
	pgtest.Must(t, o.Start(ctx, "east"))
	restore()

	file := filepath.Join(t.TempDir(), "lost.jsonl")
	if out := o.must("rejoin --yes --json --deadline " + trial.Patience.String() + " --lost-writes " + file); strings.Contains(out, "incomplete") {
		t.Errorf("the rejoin has guessed: %s", out)
	}
	if lost, err := os.ReadFile(file); !strings.Contains(string(lost), "on the new node") || strings.Contains(string(lost), "undecided") {
		t.Errorf("the report is wrong (%v): %s", err, lost)
	}
}

// The home has to stop and ask. The other node can only wait for it, and is amid an attempt without consent when that is given.
func TestARejoinAsksOnceIfAPartWaitsForAHomeWithAnOldDisk(t *testing.T) {
	o, ctx := withNotes(t, 2), t.Context()
	pgtest.Must(t, o.SnapshotDisk(ctx, "server:east-n1"))
	o.transferLeftPrepared()
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.insist("failover --yes --accept-loss --to west")
	pgtest.Must(t, o.RollBackDisk(ctx, "server:east-n1"))
	pgtest.Must(t, o.Start(ctx, "east"))
	pgtest.Eventually(t, "the rejoin stops and asks", func() bool {
		_, err := o.Output(ctx, "rejoin", "--yes", "--deadline", "5s") // the nodes may not have started by then
		return err != nil && strings.Contains(err.Error(), "(unreported_writes)")
	})
	o.must("rejoin --yes --discard-unreported --deadline " + trial.Patience.String())
}

func TestARejoinDoesNotWaitOutItsDeadlineForAHomeThatHasAsked(t *testing.T) {
	o, ctx := withNotes(t, 2), t.Context()
	pgtest.Must(t, o.SnapshotDisk(ctx, "server:east-n1"))
	o.transferLeftPrepared()
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.insist("failover --yes --accept-loss --to west")
	pgtest.Must(t, o.RollBackDisk(ctx, "server:east-n1"))
	pgtest.Must(t, o.Start(ctx, "east"))
	// At the deadline it would ask for the home alone, and name the other node as unfinished.
	_, err := o.Output(ctx, "rejoin", "--yes", "--deadline", trial.Patience.String())
	if err == nil || !strings.Contains(err.Error(), "(unreported_writes)") || strings.Contains(err.Error(), "First make sure") {
		t.Fatalf("the rejoin did not ask for both nodes: %v", err)
	}
}
