package history

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// discardLocalContents empties the unlogged tables and materialized views that a former primary has filled, as PostgreSQL does
// to unlogged tables after a crash. Sessions that use them are ended. On any other standby it finds nothing to do.
func discardLocalContents(ctx context.Context, conn *pgx.Conn, term Term) error {
	for {
		rows, _ := conn.Query(ctx, `SELECT relid::oid FROM tidemark.locally_filled, tidemark.node
			WHERE side = 'standby' AND (is_view AND populated OR pg_relation_size(relid) > 0)`)
		filled, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
		if err != nil || len(filled) == 0 {
			return err
		}
		// A transaction each, so that the locks do not add up. A view takes two rounds.
		for _, relid := range filled {
			statements := term.Statements()
			statements.Queue(`SELECT set_config('lock_timeout', '5s', true)`)
			statements.Queue(`SELECT pg_terminate_backend(pid) FROM pg_locks WHERE relation = $1 AND pid <> pg_backend_pid()
				AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`, relid)
			statements.Queue(`SELECT tidemark.discard_contents($1::oid)`, relid)
			if err := conn.SendBatch(ctx, statements).Close(); err != nil {
				return fmt.Errorf("could not empty an unlogged table or a materialized view: %w", err)
			}
		}
	}
}
