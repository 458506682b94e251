package history

import (
	"bytes"
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
)

// HashRows reads a table once, and adds its rows to each of the sums. It hashes on so many goroutines.
func HashRows(ctx context.Context, q database.Querier, table change.TableID, hashers int, sums ...*checksum.Table) error {
	return hashImages(ctx, q, hashers, sums, `tidemark.images($1)`, int64(table))
}

// HashPages is HashRows for so many of the table's pages.
func HashPages(ctx context.Context, q database.Querier, table change.TableID, first, pages int64, hashers int, sum *checksum.Table) error {
	return hashImages(ctx, q, hashers, []*checksum.Table{sum}, `tidemark.page_images($1, $2, $3)`, int64(table), first, pages)
}

// HashShadow is HashRows for a table's shadow.
func HashShadow(ctx context.Context, q database.Querier, table change.TableID, shadow uint32, hashers int, sum *checksum.Table) error {
	return hashImages(ctx, q, hashers, []*checksum.Table{sum}, `tidemark.shadow_images($1, $2)`, int64(table), shadow)
}

func hashImages(ctx context.Context, q database.Querier, hashers int, sums []*checksum.Table, call string, args ...any) error {
	var mu sync.Mutex
	// hash passes the delta through each of the sums, because a long one can be read only once.
	var hash func(delta change.Flow, sums []*checksum.Table) error
	hash = func(delta change.Flow, sums []*checksum.Table) (err error) {
		mu.Lock()
		part := sums[0].Blank()
		mu.Unlock()
		if len(sums) == 1 {
			err = part.ApplyFlow(delta)
		} else {
			err = part.Watch(delta, func(delta change.Flow) error { return hash(delta, sums[1:]) })
		}
		mu.Lock()
		defer mu.Unlock()
		sums[0].Add(part)
		return err
	}
	var group errgroup.Group
	group.SetLimit(hashers)
	rows, _ := q.Query(ctx, `SELECT tidemark.pieces(delta) FROM (SELECT `+call+` delta) deltas`, args...)
	err := database.EachDelta(rows, nil, func(delta change.Flow) error {
		if delta.Rest != nil {
			return hash(delta, sums)
		}
		delta.Head = bytes.Clone(delta.Head)
		group.Go(func() error { return hash(delta, sums) })
		return nil
	})
	return cmp.Or(err, group.Wait())
}
