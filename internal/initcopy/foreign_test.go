package initcopy_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const (
	tablesOfEachKind = `
		CREATE TABLE t AS SELECT 1 n; CREATE UNLOGGED TABLE scratch (n int); CREATE MATERIALIZED VIEW total AS SELECT 1 n;
		CREATE SCHEMA other CREATE TABLE whole (n int) PARTITION BY LIST (n); CREATE TABLE other.part PARTITION OF other.whole DEFAULT`
	makePrecious = `CREATE TABLE public.precious AS SELECT 1 n`
)

// mustSpare expects a refusal that names the table, and then drops it as the hint says.
func (w *twins) mustSpare(table, when string, err error) {
	w.t.Helper()
	if p := problem.From(err); p == nil || !strings.Contains(p.Error()+p.Detail, table) || w.ask(`SELECT count(*) FROM `+table) != "1" {
		w.t.Fatalf("%s, the copy gave %v", when, err)
	}
	w.onStandby(`DROP TABLE ` + table)
}

// stopAmidSchema ends a new copy when it has made its tables, and has given none of them an identity.
func (w *twins) stopAmidSchema() {
	w.t.Helper()
	pgtest.Must(w.t, initcopy.Request(w.t.Context(), w.admin, 1))
	w.onProgress = func(p initcopy.Progress) {
		if p.Stage == "schema" && p.Done == p.Total {
			w.onStandby(`SELECT tidemark.take_term()`)
		}
	}
	err := w.run(1 << 30)
	w.onProgress = nil
	if err == nil || w.ask(`SELECT to_regclass('public.t') IS NOT NULL AND NOT EXISTS (SELECT FROM tidemark.tables)`) != "true" {
		w.t.Fatalf("the copy should have stopped amid its schema, and gave %v", err)
	}
}

func TestACopyThatStartsAgainDropsOnlyItsOwnTables(t *testing.T) {
	t.Parallel()
	w := startTwins(t, tablesOfEachKind)
	request := func() { pgtest.Must(t, initcopy.Request(t.Context(), w.admin, 1)) }
	columns := 0
	migrate := func() {
		columns++
		w.service.Close() // so that the next attempt gets a new snapshot, which shows the change
		w.primary.Exec(fmt.Sprintf(`ALTER TABLE t ADD added_%d int`, columns))
	}
	for stage, stop := range map[string]func(){"schema": w.stopAmidSchema, "rows": func() { request(); w.interrupt(0) }} {
		for reason, startAgain := range map[string]func(){"a request": request, "a migration": migrate} {
			stop()
			w.onStandby(makePrecious)
			startAgain()
			w.mustSpare("public.precious", "in the stage "+stage+" and after "+reason, w.run(1<<30))
			w.finish()
		}
		// A copy that only goes on drops nothing, so it has nothing to ask.
		stop()
		w.onStandby(makePrecious)
		w.finishNaming("table public.precious")
		w.onStandby(`DROP TABLE public.precious`)
	}
	w.mustBeEqual()
}

func TestACopyDropsNoTableThatIsCommittedWhileItsDropWaits(t *testing.T) {
	t.Parallel()
	w := startTwins(t, tablesOfEachKind)
	w.finish()
	w.onStandby(`CREATE SCHEMA "Local"`)
	maker := w.connect(w.server("west", w.standby))
	for table, sql := range map[string]string{
		"public.precious":  makePrecious,
		`"Local".precious`: `CREATE TABLE "Local".precious () INHERITS (public.t); INSERT INTO "Local".precious VALUES (1)`,
	} {
		_, err := maker.Exec(t.Context(), `BEGIN; `+sql)
		pgtest.Must(t, err)
		pgtest.Must(t, initcopy.Request(t.Context(), w.admin, 1))
		result := make(chan error, 1)
		go func() { result <- w.run(1 << 30) }()
		pgtest.Eventually(t, "the drop waits", func() bool {
			return w.ask(`SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE 'DROP SCHEMA%'`) == "1"
		})
		_, err = maker.Exec(t.Context(), `COMMIT`)
		pgtest.Must(t, err)
		w.mustSpare(table, "with a drop that had waited", <-result)
		w.finish()
	}
	w.mustBeEqual()
}

func TestARefillDropsOnlyTablesThatTidemarkMade(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	w := startTwins(t, tablesOfEachKind)
	west := w.server("west", w.standby)
	// It has no definitions, so its tables stay without identities, as those of a refill that is interrupted do.
	dump, err := schema.Describe(ctx, w.server("east", w.primary))
	pgtest.Must(t, err)
	worker, err := schema.ConnectWorker(ctx, west, "restore")
	pgtest.Must(t, err)
	defer database.Close(worker)

	w.stopAmidSchema()
	conn, term := w.takeTerm()
	env := initcopy.Env{Server: west, Conn: conn, Term: term, Log: slog.New(slog.DiscardHandler)}
	for range 2 {
		pgtest.Must(t, schema.MayRefill(ctx, conn, west))
		w.onStandby(makePrecious)
		w.mustSpare("public.precious", "after an unfinished attempt", schema.MayRefill(ctx, conn, west))

		pgtest.Must(t, initcopy.Reset(ctx, conn, term))
		w.onStandby(makePrecious)
		w.mustSpare("public.precious", "with the books given up", schema.MayRefill(ctx, conn, west))
		w.onStandby(makePrecious)
		w.mustSpare("public.precious", "in a refill that goes on", initcopy.Install(ctx, env, []*pgx.Conn{worker}, dump))
		pgtest.Must(t, initcopy.Install(ctx, env, []*pgx.Conn{worker}, dump))
	}
}

// The stream creates such a table on the standby, and gives it no identity.
func TestATableThatPgRepackIsFillingStopsNoCopyOrRefill(t *testing.T) {
	pgtest.Needs(t, "pg_repack")
	t.Parallel()
	w := startTwins(t, tablesOfEachKind, `CREATE EXTENSION pg_repack`)
	w.finish()
	w.onStandby(`CREATE TABLE repack.table_16400 (n int); CREATE TABLE repack.table_precious AS SELECT 1 n`)
	w.mustSpare("repack.table_precious", "beside a table of pg_repack's", schema.MayRefill(t.Context(), w.admin, w.server("west", w.standby)))
	pgtest.Must(t, schema.MayRefill(t.Context(), w.admin, w.server("west", w.standby)))
	pgtest.Must(t, initcopy.Request(t.Context(), w.admin, 1))
	w.finish()
}

func TestAFormerPrimaryWithUnloggedTablesIsCopiedAfterAGap(t *testing.T) {
	t.Parallel()
	w := startTwins(t, tablesOfEachKind)
	w.finish()
	w.onStandby(`DELETE FROM tidemark.copy`) // neither a former primary nor a refilled node has a row here
	conn, term := w.takeTerm()
	pgtest.Must(t, initcopy.Run(t.Context(), initcopy.Env{
		Config: w.config, Server: w.server("west", w.standby), Conn: conn, Term: term, Twin: w.link, TwinID: &wire.Twin{Reign: 1},
		Log: slog.New(slog.DiscardHandler), MayReplace: func(context.Context) error { return nil },
	}))
	w.mustBeEqual()
}

// That search reads all of pg_depend, which would take many minutes if it were repeated for thousands of shards.
func TestADropThatOnlyLocksLocalTablesDoesNotSearchForLocalData(t *testing.T) {
	t.Parallel()
	w := startTwins(t, tablesOfEachKind)
	w.finish()
	w.onStandby(`
		CREATE SCHEMA "Local" CREATE TABLE codes (n int PRIMARY KEY, former int) CREATE VIEW report AS TABLE public.t;
		ALTER TABLE "Local".codes DROP former; INSERT INTO "Local".codes VALUES (1);
		ALTER TABLE public.t ADD FOREIGN KEY (n) REFERENCES "Local".codes`)
	conn, term := w.takeTerm()
	env := initcopy.Env{Server: w.server("west", w.standby), Conn: conn, Term: term}
	pgtest.Must(t, env.Loader().Drop(t.Context(), w.connect(env.Server), `DROP SCHEMA public CASCADE`))
	if w.ask(fmt.Sprintf(`SELECT query LIKE '%%WITH RECURSIVE dropped%%' FROM pg_stat_activity WHERE pid = %d`, conn.PgConn().PID())) != "false" {
		t.Error("the drop searched for local data")
	}

	w.onStandby(`CREATE SCHEMA kinds; CREATE DOMAIN kinds.amount AS int; ALTER TABLE "Local".codes ADD precious kinds.amount DEFAULT 7`)
	if err := env.Loader().Drop(t.Context(), w.connect(env.Server), `DROP SCHEMA kinds CASCADE`); !problem.Has(err, schema.LocalData) {
		t.Errorf("a drop that takes a local column gave %v", err)
	}
}

// A node that was only said not to await a copy would be copied with no salvage, if the table went just afterwards.
func TestATableThatStopsASalvageIsARefusal(t *testing.T) {
	t.Parallel()
	w := startTwins(t, tablesOfEachKind)
	conn, _ := w.takeTerm()
	w.onStandby(makePrecious)
	_, err := initcopy.AwaitsCopy(t.Context(), conn, w.server("west", w.standby))
	w.mustSpare("public.precious", "before the salvage", err)
	if awaits, err := initcopy.AwaitsCopy(t.Context(), conn, w.server("west", w.standby)); err != nil || !awaits {
		t.Fatalf("the salvage would not begin: %v", err)
	}
}

// The twin keeps its log for a salvage only for a while, so one that drops nothing must not wait for an operator.
func TestASalvageGoesOnBesideATableThatTidemarkDidNotMake(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	w := startTwins(t, tablesOfEachKind)
	west := w.server("west", w.standby)
	dump, err := schema.Describe(ctx, w.server("east", w.primary))
	pgtest.Must(t, err)
	conn, term := w.takeTerm()
	w.onStandby(`INSERT INTO tidemark.restore (point, marker, node, shard, plan, stage) VALUES (1, '', 'n0', '', '{}', 'schema')`)
	pgtest.Must(t, initcopy.Install(ctx, initcopy.Env{Server: west, Conn: conn, Term: term, Log: slog.New(slog.DiscardHandler)}, []*pgx.Conn{w.connect(west)}, dump))
	w.onStandby(makePrecious)
	if awaits, err := initcopy.AwaitsCopy(ctx, conn, west); err != nil || !awaits {
		t.Fatalf("the salvage would not go on: %v", err)
	}
	w.mustSpare("public.precious", "after the salvage", w.run(1<<30))
}

// A table that stores the rows of a type loses a field with it, and is not even locked.
func TestADropTakesNoFieldOfAValueThatIsNotTidemarks(t *testing.T) {
	t.Parallel()
	w := startTwins(t, tablesOfEachKind)
	w.finish()
	conn, term := w.takeTerm()
	env := initcopy.Env{Server: w.server("west", w.standby), Conn: conn, Term: term}
	worker := w.connect(env.Server)
	for _, c := range []struct {
		sql  string
		want problem.Code
	}{
		{`CREATE TABLE "Local".shape (v kinds.amount); CREATE TABLE "Local".kept AS SELECT ROW(7)::"Local".shape`, schema.LocalData},
		{`CREATE TABLE "Local".shape (n int, v kinds.amount) PARTITION BY LIST (n); CREATE TABLE "Local".kept AS SELECT ARRAY[(1, 7)::"Local".shape]`, schema.LocalData},
		{`CREATE TYPE other.shape AS (v kinds.amount); CREATE TABLE "Local".kept AS SELECT ROW(7)::other.shape`, schema.LocalData},
		{`CREATE TYPE other.shape AS (v kinds.amount); CREATE TABLE other.kept AS SELECT ROW(7)::other.shape`, problem.Refused},
		{`CREATE TABLE "Local".shape (v kinds.amount); CREATE VIEW "Local".report AS TABLE "Local".shape`, ""},
	} {
		w.onStandby(`DROP SCHEMA IF EXISTS kinds, other, "Local" CASCADE; CREATE SCHEMA kinds; CREATE SCHEMA other; CREATE SCHEMA "Local";
			CREATE DOMAIN kinds.amount AS int;` + c.sql)
		if err := env.Loader().Drop(t.Context(), worker, `DROP SCHEMA kinds CASCADE`); c.want == "" && err != nil || c.want != "" && !problem.Has(err, c.want) {
			t.Errorf("after %s the drop gave %v", c.sql, err)
		}
	}
}

func TestACopyOrARefillDropsNoTableOfTheStandbysOwnExtension(t *testing.T) {
	t.Parallel()
	pgtest.Needs(t, "pg_partman")
	w := startTwins(t, tablesOfEachKind, `CREATE SCHEMA partman; CREATE EXTENSION pg_partman SCHEMA partman`)
	// The tables that the script of the primary's extension has made here have no identities yet, and must stop nothing.
	for range 2 {
		w.stopAmidSchema()
	}
	pgtest.Must(t, schema.MayRefill(t.Context(), w.admin, w.server("west", w.standby)))
	w.finish()

	w.onStandby(makePrecious + `; CREATE EXTENSION citext SCHEMA public; ALTER EXTENSION citext ADD TABLE public.precious`)
	pgtest.Must(t, initcopy.Request(t.Context(), w.admin, 1))
	conn, term := w.takeTerm()
	env := initcopy.Env{Server: w.server("west", w.standby), Conn: conn, Term: term}
	mustRefuse := func(what string, err error) {
		t.Helper()
		if !problem.Has(err, problem.Refused) || problem.From(err).Detail != "Among them are public.precious." {
			t.Fatalf("%s gave %v", what, err)
		}
	}
	mustRefuse("a refill", schema.MayRefill(t.Context(), conn, env.Server))
	mustRefuse("a drop", env.Loader().Drop(t.Context(), w.connect(env.Server), `DROP EXTENSION citext CASCADE`))
	mustRefuse("a copy", w.run(1<<30))
	if got := w.ask(`SELECT count(*) FROM public.precious`); got != "1" {
		t.Fatalf("the table has %s rows", got)
	}
	w.onStandby(`DROP EXTENSION citext`)
	w.finish()
	w.mustBeEqual()
}
