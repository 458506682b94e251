package handoff_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// renewSlot does to a primary's slot what somebody might who knows nothing of Tidemark.
func (o operator) renewSlot(cluster string) {
	o.t.Helper()
	pgtest.Must(o.t, o.DropSlot(o.t.Context(), "server:"+cluster+"-n0"))
	o.admin(cluster, 0, "SELECT pg_create_logical_replication_slot('tidemark', 'tidemark')")
}

func TestANodeThatHasListedItsCommitsAndUndoneNoneKeepsThem(t *testing.T) {
	o := withNotes(t, 1)
	ctx := t.Context()
	pgtest.Must(t, o.Kill(ctx, "agent:east"))
	o.note("east", 0, "unlisted")
	o.renewSlot("east")
	o.note("east", 0, "listed")
	pgtest.Must(t, o.Kill(ctx, "east"))
	o.insist("failover --yes --to west")
	pgtest.Must(t, o.Start(ctx, "east"))
	o.expectStopped("slot was made anew")
	if o.ask("east", 0, "SELECT count(*) FROM tidemark.lost_writes") != 1 {
		t.Fatal("the rejoin has not listed the commit that the log shows")
	}

	o.swapRegions("east", "west")
	o.insist("failover --yes --accept-loss --to east")
	if rows := o.ask("east", 0, countNotes); rows != 3 {
		t.Fatalf("east has kept %d of its 3 rows", rows)
	}
	if o.ask("east", 0, "SELECT (SELECT count(*) FROM tidemark.lost_writes) + (SELECT count(*) FROM tidemark.history)") != 0 {
		t.Fatal("a commit that east has kept still counts as lost")
	}
}
