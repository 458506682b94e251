package history

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// NetSince is a query for all that has changed in the tables $2 since the batch $1. It gives table ids and the pieces of deltas. Unlike
// those of history, their images omit no value.
const NetSince = `SELECT id, tidemark.pieces(tidemark.net_since(id, $1)) FROM unnest($2::bigint[]) id`

// SplitByRebinding is for a caller who takes history out of the tables' rows, to hash them as they were at u. If a table has got
// another binding since, the values that its history omits do not cancel in its checksum of that time, so it needs NetSince.
func SplitByRebinding(ctx context.Context, q database.Querier, u fleet.Timestamp, tables []int64) (same, rebound []int64, err error) {
	err = q.QueryRow(ctx, `SELECT ARRAY(SELECT DISTINCT table_id FROM tidemark.turns WHERE u > $1 AND table_id = ANY ($2) AND rebinds)`,
		int64(u), tables).Scan(&rebound)
	return slices.DeleteFunc(slices.Clone(tables), func(id int64) bool { return slices.Contains(rebound, id) }), rebound, err
}
