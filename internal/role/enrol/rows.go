package enrol

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// pagesAtOnce is how much of a table is checked under one snapshot.
const pagesAtOnce = 4096

// checkOldRows refuses a primary that has a row which no standby could store. It reads every table that could hold such a row,
// which takes only a column of no fixed length, and keeps no writer waiting.
//
// A server gets its slot only after it has passed. So one that has a slot is not read again.
func checkOldRows(ctx context.Context, conn *pgx.Conn, server config.Server) error {
	if slot, err := database.SlotPosition(ctx, conn); err != nil || slot != 0 {
		return err
	}
	rows, _ := conn.Query(ctx, `
		SELECT id, pg_relation_size(relid) / current_setting('block_size')::int FROM tidemark.tables WHERE kind = 'table'`)
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct{ ID, Pages int64 }])
	if err != nil {
		return err
	}
	for _, table := range tables {
		for page := int64(0); page < table.Pages; page += pagesAtOnce {
			_, err := conn.Exec(ctx, `SELECT tidemark.admit_pages($1, $2, $3)`, table.ID, page, pagesAtOnce)
			if e := database.ServerError(err); e.Code == featureNotSupported {
				return problem.New(problem.Refused, "cannot replicate server %q: %s", server.Name, e.Message).
					WithDetail("%s It was met while %s.", e.Detail, e.Where).
					WithHint(`Update or delete that row, and run "tidemark init" again. %s`, e.Hint)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

const featureNotSupported = "0A000"
