package handoff_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestTransactionIdsNeverGoBackAtAHandoff(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1, Replicas: 1})
	ctx := t.Context()
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("east")[0].Conninfo, "CREATE TABLE public.outbox (writer bigint DEFAULT txid_current())"))
	var last int64
	write := func(primary string) {
		t.Helper()
		id := o.ask(primary, 0, "INSERT INTO public.outbox DEFAULT VALUES RETURNING writer")
		if id <= last {
			t.Fatalf("%s gave out transaction id %d after %d", primary, id, last)
		}
		last = id
		o.awaitPoint(primary)
	}
	// age stands for the years in which a primary uses far more ids than its twin.
	age := func(primary string) {
		o.raiseXidEpoch(primary, "(tidemark.unused_xid_epoch() + 40)::int")
		write(primary)
	}

	age("east")
	pgtest.Eventually(t, "the standby is ahead before any handoff", func() bool { return o.ask("west", 0, "SELECT tidemark.next_xid()") > last })
	pgtest.Must(t, o.MoveLeader(ctx, "west-n0", rig.Move{How: rig.Killed}))
	o.awaitPoint("east")
	o.expect("west", 2, "switchover --yes")
	write("west")

	// A reader of the standby leaves it no instant in which to follow, so the promotion has to end that session.
	reader, err := pgx.Connect(ctx, o.Leaders("east")[0].Conninfo)
	pgtest.Must(t, err)
	defer reader.Close(ctx)
	_, err = reader.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	pgtest.Must(t, err)
	age("west")
	if id := o.ask("east", 0, "SELECT tidemark.next_xid()"); id > last {
		t.Fatalf("the standby's ids were raised to %d under a snapshot", id)
	}
	pgtest.Must(t, o.Kill(ctx, "west"))
	o.expect("east", 3, "failover --yes --accept-loss")
	if id := o.ask("east", 0, "SELECT txid_current()"); id <= last {
		t.Fatalf("after a failover, transaction id %d came after %d", id, last)
	}
}

func TestTransactionIdsDoNotGoBackOnTheWayBack(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(t.Context(), "east"))
	o.must("failover --yes --to west --accept-loss --deadline " + trial.Patience.String())
	seen := o.ask("west", 0, "SELECT txid_current()")
	pgtest.Must(t, o.Start(t.Context(), "east"))
	pgtest.Must(t, o.Kill(t.Context(), "server:west", "agent:west"))
	other := o.Leaders("east")[0].AdminConninfo + " dbname=template1"
	pgtest.Must(t, trial.Exec(t.Context(), other, "BEGIN; PREPARE TRANSACTION 'orphan'"))
	o.awaitError("'orphan' in database template1", "failover --dry-run --to east --accept-loss")
	pgtest.Must(t, trial.Exec(t.Context(), other, "ROLLBACK PREPARED 'orphan'"))
	pgtest.Eventually(t, "east is the primary again", func() bool {
		_, err := o.Output(t.Context(), "failover", "--yes", "--to", "east", "--accept-loss")
		return err == nil
	})
	if id := o.ask("east", 0, "SELECT txid_current()"); id <= seen {
		t.Fatalf("on the way back, transaction id %d came after %d", id, seen)
	}
}

func TestASwitchoverIsRefusedWhileAnotherDatabaseKeepsTheStandbysIdsDown(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	ctx := t.Context()
	o.awaitPoint("east")
	other := o.Leaders("west")[0].AdminConninfo + " dbname=template1"
	pgtest.Eventually(t, "the standby is ahead", func() bool {
		return o.ask("west", 0, "SELECT tidemark.next_xid() >> 32") >= o.ask("east", 0, "SELECT tidemark.unused_xid_epoch()")
	})
	pgtest.Must(t, trial.Exec(ctx, other, "BEGIN; PREPARE TRANSACTION 'orphan'"))
	o.insist("failover --dry-run") // no raise is due yet
	o.raiseXidEpoch("east", "40")
	// On a busy machine it can first be refused for another reason.
	pgtest.Eventually(t, "the refusal names the transaction", func() bool {
		_, err := o.Output(ctx, "switchover", "--yes", "--dry-run")
		return err != nil && strings.Contains(err.Error(), "'orphan' in database template1")
	})
	o.awaitError("'orphan' in database template1", "failover --dry-run")
	o.insist("failover --dry-run --accept-closed-nodes")
	pgtest.Must(t, trial.Exec(ctx, other, "ROLLBACK PREPARED 'orphan'"))
	o.awaitPoint("east")
	o.expect("west", 2, "switchover --yes")
	if epoch := o.ask("west", 0, "SELECT txid_current() >> 32"); epoch <= 40 {
		t.Errorf("the new primary's ids are in epoch %d", epoch)
	}
}

// raiseXidEpoch ages a running primary, which Tidemark itself never does. That needs an instant without snapshots, and the WAL sender and
// the sessions that wait for commits always have one. So it ends whoever is in the way.
func (o operator) raiseXidEpoch(primary, epoch string) {
	o.t.Helper()
	ctx := o.t.Context()
	conn, err := pgx.Connect(ctx, o.Leaders(primary)[0].AdminConninfo) // they are back sooner than a new connection would be made
	pgtest.Must(o.t, err)
	defer conn.Close(ctx)
	pgtest.Eventually(o.t, "the primary's ids are raised", func() bool {
		var ended int
		pgtest.Must(o.t, conn.QueryRow(ctx, "SELECT count(pg_terminate_backend(busy)) FROM unnest(tidemark.raise_xid_epoch("+epoch+")) busy").Scan(&ended))
		return ended == 0
	})
}
