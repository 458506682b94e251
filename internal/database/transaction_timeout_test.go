package database_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The setting transaction_timeout exists from PostgreSQL 17 on.
func TestNoTimeoutOfTheOperatorsEndsOurTransactions(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	const timeouts = `pg_settings WHERE name IN ('statement_timeout', 'lock_timeout', 'idle_in_transaction_session_timeout', 'transaction_timeout')`
	s.Exec(`DO $$ BEGIN EXECUTE (SELECT string_agg(format('ALTER ROLE ALL SET %s = ''1h''', name), ';') FROM ` + timeouts + `); END $$`)
	conn, err := database.Connect(t.Context(), config.Server{Name: "s", Conninfo: s.Conninfo(pgserver.Superuser)}, "test")
	pgtest.Must(t, err)
	defer database.Close(conn)
	var left []string
	pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT ARRAY(SELECT name FROM `+timeouts+` AND setting <> '0')`).Scan(&left))
	if len(left) > 0 {
		t.Errorf("our session keeps the operator's %v", left)
	}
}
