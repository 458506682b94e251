package archiver

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A dump that an earlier release has made may not restore, and that release may have noted no change by hand. So an update of the extension can leave
// a row in tidemark.dump_owed. While that is there a base snapshot is due, and only one with a new dump removes it. The update also leaves
// a row in tidemark.hand_changes, so that the schema of the node's copy is not used again.

// dumpOwedAfter gives the node's newest batch at the time of the update, or 0 if no dump is owed.
func dumpOwedAfter(ctx context.Context, q database.Querier) (u fleet.Timestamp, err error) {
	if err = q.QueryRow(ctx, `SELECT after FROM tidemark.dump_owed`).Scan(&u); errors.Is(err, pgx.ErrNoRows) {
		return 0, nil
	}
	return u, err
}

// noteDumped is for a base snapshot that has been stored.
func (t *baseTaker) noteDumped(ctx context.Context) (err error) {
	if t.owesDump && t.dumped {
		_, err = t.conn.Exec(ctx, `DELETE FROM tidemark.dump_owed`)
	}
	return err
}
