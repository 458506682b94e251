package restore

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
)

// Prove hashes the rows that the archive holds for one node at a sync point, with no database, and compares them with the
// itinerary's contents.
func Prove(ctx context.Context, a *archive.Archive, it *archive.Itinerary) error {
	return prove(ctx, a, it, "")
}

// prove keeps long rows in the folder scratch, unless that is empty.
func prove(ctx context.Context, a *archive.Archive, it *archive.Itinerary, scratch string) error {
	_, err := proveTables(ctx, a, it, scratch, func(change.TableID) bool { return true })
	return err
}

// proveTables is prove for some of the tables, and gives their checksums.
func proveTables(ctx context.Context, a *archive.Archive, it *archive.Itinerary, scratch string, wanted func(change.TableID) bool) (checksum.Tables, error) {
	n, sums := &node{Itinerary: it}, checksum.Tables{}
	n.archive, n.scratch = a, scratch
	lineages, err := lineagesOf(it)
	if err != nil {
		return nil, err
	}
	rebound := map[change.TableID]int64{}
	for id, d := range it.Contents.Definitions {
		if !wanted(id) {
			continue
		}
		sums[id] = checksum.NewTableFor(d)
		if l := lineages[id]; l != nil && l.rebound {
			rebound[id] = it.Contents.Tables[id].Rows
		} else if l != nil {
			sums[id] = sums[id].Ignoring(l.dropped)
		}
	}
	if err := n.hashSifted(ctx, rebound, sums); err != nil || len(sums) == 0 {
		return sums, err
	}
	if err := fetch(ctx, a, sourcesOf(it, scratch), func(b block) error {
		for _, c := range b.changes {
			id := change.TableID(c.Table)
			if _, sifted := rebound[id]; sifted || !wanted(id) || !it.Contents.Definitions[id].IsTable() {
				continue
			}
			unread, malformed := b.long.apply(sums[id], c.Delta)
			if unread != nil {
				return unread
			}
			if malformed != nil {
				return n.inconsistent(id, "A delta cannot be parsed.")
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	for id, sum := range sums {
		if !it.Contents.Matches(id, sum) {
			return nil, n.inconsistent(id, "Its archived rows do not give its checksum.")
		}
	}
	return sums, nil
}

// siftingBytes is the memory for hashSifted.
const siftingBytes = 32 << 20

// hashSifted is for tables whose binding has changed. Their older deltas omit values that the present form of the checksum needs, so
// the rows are put together first.
func (n *node) hashSifted(ctx context.Context, rows map[change.TableID]int64, sums checksum.Tables) error {
	n.plan = newPlan(siftingBytes)
	return n.sift(ctx, rows, nil, func(l load) (err error) {
		if l.long != nil {
			return sums[change.TableID(l.tables[0])].ChangeFrom(l.long, true)
		}
		for i := 0; err == nil && i < len(l.tables); i++ {
			err = sums[change.TableID(l.tables[i])].Apply(l.deltas[i])
		}
		return err
	})
}
