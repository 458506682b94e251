package restore

import (
	"context"
	"math/rand/v2"

	"github.com/tidemark-db/tidemark/internal/audit/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/history"
)

// proofSieveRows keeps the sieve of one node within about 128 MiB.
const proofSieveRows = 2 << 20

// Prove hashes the rows that the archive holds for one node at a sync point, with no database, and compares them with the
// itinerary's contents.
func Prove(ctx context.Context, a *archive.Archive, it *archive.Itinerary) error {
	n, sums := &node{Itinerary: it}, checksum.Sums{}
	sources, err := presentSources(it)
	if err != nil {
		return err
	}
	// Adding up the deltas would be simpler. But a sum cannot show that an element is there 65,536 times, or less than never.
	for rows := newSieve(rand.Uint64(), proofSieveRows); rows.nextPass(); {
		if err := fetch(ctx, a, sources, func(b block) error {
			for _, c := range b.changes {
				id := change.TableID(c.Table)
				count := func(image change.Image) { sums.Of(id).Change(change.Pair{New: image}) }
				if it.Contents.Definitions[id].IsTable() && rows.sift(id, c.Delta, count) != nil {
					return n.inconsistent(id, "A delta cannot be parsed.")
				}
			}
			return nil
		}); err != nil {
			return err
		}
		if err := n.checkLeftovers(rows); err != nil {
			return err
		}
	}
	provisional, err := n.proveProvisional(ctx, a)
	if err != nil {
		return err
	}
	found := history.NewContents()
	for id := range it.Contents.Definitions {
		if found.SetTable(id, sums.Of(id)); found.Tables[id] != provisional.wanted(it.Contents, id) {
			return n.inconsistent(id, "Its archived rows do not give its checksum.")
		}
	}
	return nil
}
