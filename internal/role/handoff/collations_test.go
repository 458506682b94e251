package handoff_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// awaitError repeats a command until it fails with some words. A busy machine can give it another result first.
func (o operator) awaitError(words, command string) {
	o.t.Helper()
	pgtest.Eventually(o.t, command+" fails with "+words, func() bool {
		_, err := o.Output(o.t.Context(), strings.Fields(command)...)
		return err != nil && strings.Contains(err.Error(), words)
	})
}

// The upgrade of a library is played by changing the version that the servers have recorded.
func TestNoFailoverPromotesOutdatedIndexesUnasked(t *testing.T) {
	o := withNotes(t, 2)
	ctx := t.Context()
	for node := range 2 {
		o.awaitWrite("east", node, `CREATE TABLE IF NOT EXISTS public.payees (name text COLLATE "de-x-icu" PRIMARY KEY)`)
		pgtest.Eventually(t, "the standby has the table", func() bool {
			return o.ask("west", node, `SELECT count(to_regclass('public.payees'))`) == 1
		})
		for _, cluster := range []string{"east", "west"} {
			o.admin(cluster, node, `UPDATE pg_collation SET collversion = 'earlier' WHERE collname = 'de-x-icu'`)
		}
	}
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(ctx, "server:east", "agent:east"))
	const named = `n0, n1: collation "de-x-icu"`
	o.awaitError(named, "failover --to west --dry-run --accept-loss")
	o.awaitError(named, fmt.Sprint("failover --to west --dry-run --accept-loss --point ", o.head().Number))

	t.Log("nodes that were silent during the plan stay closed")
	pgtest.Must(t, o.Kill(ctx, "server:west"))
	o.awaitError("(unfinished)", "failover --yes --to west --accept-loss --accept-unarchived --deadline 1s")
	pgtest.Must(t, o.Start(ctx, "server:west"))
	o.awaitError(`"west-n1-a": collation "de-x-icu"`, "failover --yes --to west --accept-loss --deadline 1s")

	t.Log("one opens when its indexes are built again, and the other on the operator's word")
	rebuild := []string{`REINDEX TABLE public.payees`, `ALTER COLLATION "de-x-icu" REFRESH VERSION`}
	o.admin("west", 0, rebuild...)
	o.note("west", 0, "west")
	if o.ask("west", 1, "SELECT writable::int FROM tidemark.state()") == 1 {
		t.Fatal("the node with outdated indexes takes writes")
	}
	o.insist("failover --yes --to west --accept-outdated-indexes")
	o.note("west", 1, "west")

	t.Log("the way back asks too")
	pgtest.Must(t, o.Kill(ctx, "server:west", "agent:west"))
	pgtest.Must(t, o.Start(ctx, "server:east", "agent:east"))
	o.awaitError(named, "failover --to east --dry-run --accept-loss")
	o.insist("failover --to east --dry-run --accept-loss --accept-outdated-indexes")
	o.admin("east", 0, rebuild...)
	o.awaitError(`of n1: collation`, "failover --to east --dry-run --accept-loss")
}

// The node's agent is away until the rebuild has lost the record with the consent.
func TestAConsentCanBeGivenAgainAfterARebuild(t *testing.T) {
	o := withNotes(t, 2)
	ctx := t.Context()
	o.awaitWrite("east", 1, `CREATE TABLE IF NOT EXISTS public.payees (name text COLLATE "de-x-icu" PRIMARY KEY)`)
	pgtest.Eventually(t, "the standby has the table", func() bool {
		return o.ask("west", 1, `SELECT count(to_regclass('public.payees'))`) == 1
	})
	o.awaitPoint("east")
	o.admin("west", 1, `UPDATE pg_collation SET collversion = 'earlier' WHERE collname = 'de-x-icu'`)
	pgtest.Must(t, o.Kill(ctx, "server:east", "agent:east", "agent:west-n1"))
	o.awaitError("(unfinished)", "failover --yes --to west --accept-loss --accept-unarchived --accept-outdated-indexes --deadline 1s")
	o.note("west", 0, "west")
	o.insist("rebuild --yes --without east")
	pgtest.Must(t, o.Start(ctx, "agent:west-n1"))
	pgtest.Eventually(t, "the node asks for the consent", func() bool {
		return strings.Contains(o.LogTail("agent:west-n1-a", 1<<20), "--accept-outdated-indexes")
	})

	pgtest.Eventually(t, "a switchover finds the failover over", func() bool {
		_, err := o.Output(ctx, "switchover", "--yes", "--to", "west", "--accept-schema-differences")
		return err == nil || strings.Contains(err.Error(), "n1")
	})
	if now, err := o.store.Standing(ctx, 1); err != nil || now.Handoff.AcceptOutdatedIndexes {
		t.Fatalf("a switchover's consent to differences was taken for the failover's, or etcd did not answer: %v", err)
	}

	o.insist("failover --yes --to west --accept-outdated-indexes --accept-short-gaps")
	o.note("west", 1, "west")
	began, err := o.store.Standing(ctx, 1)
	if pgtest.Must(t, err); !began.Handoff.AcceptShortGaps {
		t.Fatal("the consent to short gaps was not recorded")
	}
}
