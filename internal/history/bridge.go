package history

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Bridge is what a resync has staged: it leads from a sealed batch across a gap in the stream. It becomes the start of the next
// batch, which removes rows, then changes the schema, and then adds rows. The rows themselves are in tidemark.resync_deltas.
type Bridge struct {
	// Position is where it ends, and the stream goes on.
	fleet.Position
	// Removed and Added are what the deltas do to their tables' Sums.
	Removed, Added checksum.Sums
	SchemaChanges  [][]byte
}

// ReadBridge gives the bridge that starts at the batch u, or nil if there is none.
func ReadBridge(ctx context.Context, q database.Querier, u fleet.Timestamp) (*Bridge, error) {
	var stored []byte
	err := q.QueryRow(ctx, `SELECT plan FROM tidemark.resync JOIN tidemark.node USING (reign) WHERE staged AND from_u = $1`, int64(u)).Scan(&stored)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var plan wire.ResyncPlan
	if err := proto.Unmarshal(stored, &plan); err != nil {
		return nil, err
	}
	b := &Bridge{Position: plan.To.Value(), Removed: checksum.Sums{}, Added: checksum.Sums{}, SchemaChanges: plan.Changes}
	var id int64
	var inserts bool
	rows, _ := q.Query(ctx, `
		SELECT table_id, inserts, CASE WHEN inserts THEN added ELSE removed END
		FROM tidemark.resync_tables JOIN tidemark.resync_deltas USING (table_id) WHERE number = 0`)
	_, err = pgx.ForEachRow(rows, []any{&id, &inserts, &stored}, func() (err error) {
		if inserts {
			b.Added[change.TableID(id)], err = checksum.ParseSum(stored)
		} else {
			b.Removed[change.TableID(id)], err = checksum.ParseSum(stored)
		}
		return err
	})
	return b, err
}

// QueueForgetResync removes the order for a resync, and all that it has staged.
func QueueForgetResync(statements *pgx.Batch) {
	statements.Queue(`DELETE FROM tidemark.resync`)
	statements.Queue(`TRUNCATE tidemark.resync_tables, tidemark.resync_deltas, tidemark.resync_parts`)
}
