package restore

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/history"
)

// Prove hashes the rows that the archive holds for one node at a sync point, with no database, and compares them with the
// itinerary's contents.
func Prove(ctx context.Context, a *archive.Archive, it *archive.Itinerary) error {
	return prove(ctx, a, it, "")
}

// prove keeps long rows in the folder scratch, unless that is empty.
func prove(ctx context.Context, a *archive.Archive, it *archive.Itinerary, scratch string) error {
	n, sums := &node{Itinerary: it}, checksum.Tables{}
	if err := fetch(ctx, a, sourcesOf(it, scratch), func(b block) error {
		for _, c := range b.changes {
			id := change.TableID(c.Table)
			if !it.Contents.Definitions[id].IsTable() {
				continue
			}
			unread, malformed := b.long.apply(sums.Of(id, it.Contents.Definitions[id].Binding), c.Delta)
			if unread != nil {
				return unread
			}
			if malformed != nil {
				return n.inconsistent(id, "A delta cannot be parsed.")
			}
		}
		return nil
	}); err != nil {
		return err
	}
	found := history.NewContents()
	for id := range it.Contents.Definitions {
		if found.SetTable(id, sums.Of(id, nil)); found.Tables[id] != it.Contents.Tables[id] {
			return n.inconsistent(id, "Its archived rows do not give its checksum.")
		}
	}
	return nil
}
