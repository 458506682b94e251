package database

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// A background worker, such as a subscription's, loads no session library. So if the server starts without ours, nothing can refuse
// that worker's commits, and the server must not start at all. PostgreSQL has one setting for that: it refuses to start if
// wal_consistency_checking names a resource manager that no library has registered. Ours logs no pages, so to name it costs nothing.

// checkedSQL gives the names in that setting, as of the next start.
const checkedSQL = `(
	SELECT array_remove(string_to_array(replace(coalesce(
		(SELECT setting FROM pg_file_settings WHERE name = 'wal_consistency_checking' ORDER BY seqno DESC LIMIT 1), ''), ' ', ''), ','), '') AS names) checked`

// RequireLibraryForWorkers keeps a fenced server from starting without the library, once its database has a subscription. That lasts until
// the server is released. The library does the same before any worker's first write, but a replica sees none.
func RequireLibraryForWorkers(ctx context.Context, conn *pgx.Conn) error {
	var due bool
	err := conn.QueryRow(ctx, `
		SELECT current_setting('wal_consistency_checking') !~ 'tidemark' AND current_setting('shared_preload_libraries') ~ 'tidemark'
		   AND current_setting('tidemark.require_enrolment', true)::boolean IS TRUE AND NOT `+removingSQL+`
		   AND EXISTS (SELECT FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE datname = current_database())`).Scan(&due)
	if err != nil || !due {
		return err
	}
	return setChecked(ctx, conn, `SELECT array_append(array_remove(names, 'tidemark'), 'tidemark') FROM `+checkedSQL)
}

func allowStartWithoutLibrary(ctx context.Context, conn *pgx.Conn) error {
	return setChecked(ctx, conn, `SELECT array_remove(names, 'tidemark') FROM `+checkedSQL+` WHERE 'tidemark' = ANY (names)`)
}

// setChecked sets the names that a query gives, unless it gives no row.
func setChecked(ctx context.Context, conn *pgx.Conn, query string) error {
	var statement *string
	err := conn.QueryRow(ctx, `SELECT 'ALTER SYSTEM SET wal_consistency_checking = ' || quote_literal(array_to_string((`+query+`), ','))`).Scan(&statement)
	if err != nil || statement == nil {
		return err
	}
	if _, err := conn.Exec(ctx, *statement); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, `SELECT pg_reload_conf()`)
	return err
}
