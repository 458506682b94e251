package rejoin

import (
	"bytes"
	"context"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// The values that an update omits cancel in a checksum only under a key that the update kept. A lost migration may have given a table
// another key than its checksum has. Such an update's images then wait for the next image of their row that has those values.

// waitingImages has one table's, by the outline that each row has now.
type waitingImages map[string][]change.Pair

// addLostRows adds the saved history above floor to the tables' checksums. If it cannot find an omitted value, as in a long row, that
// table's checksum will not be that of its rows.
func addLostRows(ctx context.Context, q database.Querier, floor fleet.Timestamp, sums checksum.Tables, lost lostChanges) error {
	waiting := map[change.TableID]waitingImages{}
	var id change.TableID
	rows, _ := q.Query(ctx, `SELECT table_id, tidemark.pieces(delta) FROM tidemark.history WHERE u > $1 AND table_id <> 0 ORDER BY u, step`, int64(floor))
	if err := database.EachDelta(rows, []any{(*int64)(&id)}, func(delta change.Flow) error {
		sum := sums.Of(id, nil)
		if delta.Rest != nil {
			return sum.ApplyFlow(delta)
		}
		if waiting[id] == nil {
			waiting[id] = waitingImages{}
		}
		return change.Delta(delta.Head).Each(func(p change.Pair) { waiting[id].add(sum, p.Without(lost.unloggedDrops[id])) })
	}); err != nil {
		return err
	}
	for id, w := range waiting {
		if len(w) == 0 {
			continue
		}
		rows, _ := q.Query(ctx, `SELECT tidemark.pieces(tidemark.images(id)) FROM tidemark.tables WHERE id = $1`, int64(id))
		if err := database.EachDelta(rows, nil, func(stored change.Flow) error {
			// The head of a long delta ends in the middle of its last row.
			_ = change.Delta(stored.Head).Each(func(p change.Pair) { w.complete(sums[id], p.New) })
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (w waitingImages) add(sum *checksum.Table, p change.Pair) {
	left := w.complete(sum, p.Old)
	keepsKey := len(sum.Binding()) > 0 && bytes.Equal(sum.AppendKey(nil, p.Old), sum.AppendKey(nil, p.New))
	if keepsKey || !p.Old.Omits() {
		sum.Change(p)
	} else {
		left = append(left, change.Pair{Old: bytes.Clone(p.Old), New: bytes.Clone(p.New)})
	}
	if len(left) > 0 {
		w[string(p.New.AppendOutline(nil))] = left
	}
}

// complete hashes the changes that have waited for an image's values, and gives those that still lack one.
func (w waitingImages) complete(sum *checksum.Table, image change.Image) (left []change.Pair) {
	if len(w) == 0 {
		return nil
	}
	outline := image.AppendOutline(nil)
	pairs := w[string(outline)]
	delete(w, string(outline))
	if bytes.Equal(outline, image) { // it carries no large value
		return pairs
	}
	for _, p := range pairs {
		if p = (change.Pair{Old: p.Old.Filled(image), New: p.New.Filled(image)}); p.Old.Omits() {
			left = append(left, p)
		} else {
			sum.Change(p)
		}
	}
	return left
}
