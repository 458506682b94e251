package history

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/database"
)

// A statement that empties or drops a large table logs no rows. It discards the table's id, and the standby sets the files aside until
// history expires. See extension/src/past/aside.c.

// StoredTables is SQL for the relations that hold the rows of each id, be it in use or discarded. It has the columns id and relid.
const StoredTables = `(SELECT id, relid FROM tidemark.tables
	UNION ALL SELECT id, relid FROM tidemark.set_aside_tables WHERE id IN (SELECT table_id FROM tidemark.discarded_tables))`

// Applied is a condition on tidemark.history for the deltas that were applied. It leaves out schema changes, and the rows of files
// that could not stay set aside and the values of dropped columns, which are added to their batch at any later time.
const Applied = `table_id <> 0 AND step < 2147483647 AND (u, step) NOT IN (SELECT u, step FROM tidemark.dropped_columns)`

func pruneDiscarded(ctx context.Context, q database.Querier, term Term) error {
	statements := term.Statements()
	statements.Queue(`SELECT tidemark.prune_discarded_tables()`)
	return q.SendBatch(ctx, statements).Close()
}
