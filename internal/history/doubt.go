package history

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// DoubtBases must come before a repair or a resync makes a node's rows the primary's. If a table is provisional, no digest says
// whether either twin has the rows that the archive leads to. The opening sum may then be that of other rows, and no later sync
// point could be restored from the bases that exist. So this asks for a new one.
func DoubtBases(ctx context.Context, q database.Querier) error {
	_, err := q.Exec(ctx, `
		INSERT INTO tidemark.doubted_bases (through)
		SELECT u FROM (SELECT u, provisional FROM tidemark.batches ORDER BY u DESC LIMIT 1) newest WHERE provisional > 0
		ON CONFLICT (singleton) DO UPDATE SET through = excluded.through`)
	return err
}

// DoubtedBases gives the U up to which a base snapshot is not to be relied on for later sync points, or zero.
func DoubtedBases(ctx context.Context, q database.Querier) (through fleet.Timestamp, err error) {
	err = q.QueryRow(ctx, `SELECT coalesce(max(through), 0) FROM tidemark.doubted_bases`).Scan(&through)
	return through, err
}
