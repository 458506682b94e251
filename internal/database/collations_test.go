package database_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestEveryCollationThatAnIndexCanSortByIsLookedAt(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	server := pgtest.Start(t)
	server.Exec(`CREATE DATABASE sorted TEMPLATE template0 ENCODING 'UTF8' LOCALE_PROVIDER icu ICU_LOCALE 'en'`)
	conn, err := pgx.Connect(ctx, server.Conninfo(pgserver.Superuser)+" dbname=sorted")
	pgtest.Must(t, err)
	defer database.Close(conn)
	expect := func(sql string, want ...string) {
		t.Helper()
		_, err := conn.Exec(ctx, sql)
		pgtest.Must(t, err)
		outdated, err := database.OutdatedCollations(ctx, conn)
		pgtest.Must(t, err)
		var names []string
		for _, c := range outdated {
			names = append(names, c.Name)
		}
		slices.Sort(names)
		if !slices.Equal(names, want) {
			t.Fatalf("got %q, and not %q", names, want)
		}
	}
	expect(`
		CREATE TYPE span AS RANGE (SUBTYPE = text, COLLATION = "da-x-icu");
		CREATE TYPE pair AS (name text COLLATE "es-x-icu", n int);
		CREATE TABLE payees (id int, name text COLLATE "de-x-icu" UNIQUE, city text COLLATE "fr-x-icu", s span UNIQUE, p pair UNIQUE, j jsonb UNIQUE);
		CREATE INDEX ON payees (id) WHERE city < 'm'`)
	expect(`UPDATE pg_collation SET collversion = 'earlier' WHERE collprovider = 'i'; UPDATE pg_database SET datcollversion = 'earlier' WHERE datname = 'sorted'`,
		`"da-x-icu"`, `"de-x-icu"`, `"default"`, `"es-x-icu"`, `"fr-x-icu"`)
	expect(`DROP TABLE payees; DROP TYPE span, pair; ALTER DATABASE sorted REFRESH COLLATION VERSION`)
}
