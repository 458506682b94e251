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

// checkOldRows refuses a primary that has a row which no standby could store, or an index or a function that would answer otherwise
// there. It reads every table that could hold such a row, which takes only a column of no fixed length, and keeps no writer waiting.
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
			part := []any{table.ID, page, pagesAtOnce}
			if err := admit(ctx, conn, server, "Update or delete that row", `SELECT tidemark.admit_pages($1, $2, $3)`, part...); err != nil {
				return err
			}
			if err := admit(ctx, conn, server, "Mend that index", `SELECT tidemark.admit_entries($1, $2, $3)`, part...); err != nil {
				return err
			}
		}
	}
	return admit(ctx, conn, server, "Replace that definition", `SELECT tidemark.admit_bodies()`)
}

// admit runs one of the extension's checks, and words its refusal.
func admit(ctx context.Context, conn *pgx.Conn, server config.Server, remedy, sql string, args ...any) error {
	_, err := conn.Exec(ctx, sql, args...)
	e := database.ServerError(err)
	if e.Code != featureNotSupported {
		return err
	}
	if e.Where != "" {
		e.Detail += " It was met while " + e.Where + "."
	}
	return problem.New(problem.Refused, "cannot replicate server %q: %s", server.Name, e.Message).
		WithDetail("%s", e.Detail).WithHint(`%s, and run "tidemark init" again. %s`, remedy, e.Hint)
}

const featureNotSupported = "0A000"
