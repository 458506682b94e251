package archiver

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// While tidemark.dump_owed has a row a base snapshot is due, and only one with a new dump of the standby removes that. The upgrades
// to formats 3 and 4 have left such a row where older dumps may not restore, and the snapshot may still be due.

// dumpOwedAfter gives the node's newest batch at the time when a dump last became owed, or 0 if no dump is owed.
func dumpOwedAfter(ctx context.Context, q database.Querier) (u fleet.Timestamp, err error) {
	err = q.QueryRow(ctx, `SELECT coalesce(max(after), 0) FROM tidemark.dump_owed`).Scan(&u)
	return u, err
}

// noteDumped is for a base snapshot that has been stored.
func (t *baseTaker) noteDumped(ctx context.Context) (err error) {
	if t.paysDump != 0 {
		_, err = t.conn.Exec(ctx, `DELETE FROM tidemark.dump_owed WHERE after <= $1`, int64(t.paysDump))
	}
	return err
}
