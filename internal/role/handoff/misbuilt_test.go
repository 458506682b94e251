package handoff_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The finding is stored as a refill during the failover would store it, and the plan cannot see it.
func TestANodeWithAMisbuiltObjectOpensOnlyWithConsent(t *testing.T) {
	o := withNotes(t, 1)
	ctx := t.Context()
	o.awaitPoint("east")
	o.admin("west", 0, `DELETE FROM tidemark.scans`, `
		INSERT INTO tidemark.scans (reign, finished, mismatches, good_point)
		SELECT reign, now(), jsonb_build_array(jsonb_build_object('in', 'schema', 'object', 'view public.v', 'detail', $$`+schema.BuiltOtherwise+`$$)), 0
		FROM tidemark.node`)
	pgtest.Must(t, o.Kill(ctx, "server:east", "agent:east", "server:west"))
	o.awaitError("(unfinished)", "failover --yes --to west --accept-loss --accept-unarchived --deadline 1s")
	pgtest.Must(t, o.Start(ctx, "server:west"))
	o.awaitError("could not rebuild the view public.v", "failover --yes --to west --accept-loss --deadline 1s")
	if o.ask("west", 0, "SELECT writable::int FROM tidemark.state()") == 1 {
		t.Fatal("the node takes writes")
	}
	o.insist("failover --yes --to west --accept-schema-differences")
	o.note("west", 0, "west")
}
