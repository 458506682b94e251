package initcopy_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestACopyDestroysNoValueOfAnExcludedSchema(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `
		CREATE DOMAIN amount AS numeric; CREATE EXTENSION citext; CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1;
		CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)`)
	w.finish()
	local := func(sql string) {
		t.Helper()
		_, err := w.admin.Exec(t.Context(), `DROP SCHEMA IF EXISTS "Local" CASCADE; CREATE SCHEMA "Local"; `+sql)
		pgtest.Must(t, err)
	}
	for _, table := range []string{
		`CREATE TABLE "Local".filings (id int, v public.amount DEFAULT 1)`,
		`CREATE TABLE "Local".filings (id int, v public.citext[] DEFAULT '{a}')`,
		`CREATE TABLE "Local".filings (id int, v int GENERATED ALWAYS AS (public.twice(id)) STORED)`,
		`CREATE TYPE "Local".pair AS (v public.amount); CREATE TABLE "Local".filings (id int, v "Local".pair DEFAULT ROW(1))`,
		`CREATE TABLE "Local".filings (v int DEFAULT 1) INHERITS (public.payments)`,
	} {
		local(table + `; INSERT INTO "Local".filings (id) VALUES (7)`)
		const rows = `SELECT f FROM "Local".filings f`
		before := w.ask(rows)
		pgtest.Must(t, initcopy.Request(t.Context(), w.admin, 1))
		if err := w.run(1 << 30); err == nil || !strings.Contains(err.Error(), "Local") || problem.From(err).Code != "local_data" {
			t.Fatalf("after %s the copy gave %v", table, err)
		}
		conn, term := w.takeTerm()
		if err := initcopy.Reset(t.Context(), conn, term); err == nil {
			t.Fatalf("after %s the node gave up its books", table)
		}
		if after := w.ask(rows); after != before {
			t.Fatalf("after %s the row %s became %s", table, before, after)
		}
	}

	// A materialized view holds rows of an earlier time, which cannot be computed again.
	local(`CREATE MATERIALIZED VIEW "Local".year_end AS SELECT count(*) FROM public.payments`)
	if err := schema.RequireNoLocalData(t.Context(), w.admin); !problem.Has(err, schema.LocalData) || !strings.Contains(err.Error(), "year_end") {
		t.Fatalf("beside a materialized view the check gave %v", err)
	}

	// A prepared batch keeps its locks until the copy rolls it back, which comes after this check.
	local(`CREATE TABLE "Local".filings AS SELECT 1::public.amount`)
	_, err := w.admin.Exec(t.Context(), `BEGIN; LOCK public.payments, "Local".filings; PREPARE TRANSACTION 'locks'`)
	pgtest.Must(t, err)
	impatient, _ := w.takeTerm()
	_, err = impatient.Exec(t.Context(), `SET lock_timeout = '30s'`)
	pgtest.Must(t, err)
	if err := schema.RequireNoLocalData(t.Context(), impatient); !problem.Has(err, schema.LocalData) {
		t.Fatalf("beside a prepared batch the check gave %v", err)
	}
	_, err = w.admin.Exec(t.Context(), `ROLLBACK PREPARED 'locks'`)
	pgtest.Must(t, err)

	// These lose no value.
	local(`CREATE TABLE "Local".filings (id int REFERENCES public.payments DEFAULT public.twice(1) CHECK (public.twice(id) > 0));
		CREATE INDEX ON "Local".filings (public.twice(id)); CREATE VIEW "Local".report AS TABLE public.payments; INSERT INTO "Local".filings VALUES (1);
		CREATE MATERIALIZED VIEW "Local".unfilled AS TABLE public.payments WITH NO DATA`)
	w.finish()
	if got := w.ask(`SELECT id FROM "Local".filings`); got != "1" {
		t.Fatalf("the local table has %s", got)
	}
}
