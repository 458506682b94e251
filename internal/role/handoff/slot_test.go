package handoff_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// loseGrant leaves east down, with a commit that changed no row, that west lacks, and that east's slot does not show.
func (o operator) loseGrant() {
	t := o.t
	pgtest.Must(t, o.Kill(t.Context(), "agent:east"))
	o.awaitWrite("east", 0, "GRANT SELECT ON public.notes TO PUBLIC")
	o.renewSlot("east")
	pgtest.Must(t, o.Kill(t.Context(), "east"))
}

func TestARejoinNoticesAForeignSlotAlthoughItsTwinWasRefilled(t *testing.T) {
	o := withNotes(t, 1)
	ctx := t.Context()
	o.loseGrant()
	// With no coordinator, the head that the archive has reached stays the head.
	pgtest.Must(t, o.Kill(ctx, "coordinator:west"))
	o.awaitQuorum()
	pgtest.Eventually(t, "the archive has the last sync point", func() bool {
		head, err := o.store.Head(ctx)
		if err != nil {
			return false
		}
		o.awaitArchived(head.Number)
		now, err := o.store.Head(ctx)
		return err == nil && now.Number == head.Number
	})
	pgtest.Must(t, o.EmptyDisk(ctx, "server:west-n0"))
	pgtest.Must(t, o.Start(ctx, "coordinator:west"))
	o.insist("failover --yes --to west --accept-loss")
	pgtest.Must(t, o.Start(ctx, "east"))
	o.expectStopped("slot was made anew")
}

// East has never been a standby, so it has no checksums to scan against, and a twin that has resumed has none for it either.
func TestARejoinWithNoBooksNoticesAForeignSlot(t *testing.T) {
	o := withNotes(t, 1)
	o.loseGrant()
	o.insist("failover --yes --to west --accept-loss")
	o.swapRegions("east", "west")
	o.insist("failover --yes --to east --accept-loss")
	o.swapRegions("west", "east")
	o.insist("failover --yes --to west --accept-loss")
	pgtest.Must(t, o.Start(t.Context(), "east"))
	o.expectStopped("slot was made anew")
}
