package initcopy_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const indexedPayments = `
	CREATE TABLE payments (id int PRIMARY KEY, reference text); CREATE UNIQUE INDEX once ON payments (reference);
	CREATE TABLE refunds (payment int REFERENCES payments); CREATE FUNCTION fee() RETURNS int RETURN 1;
	CREATE TABLE entries (day int) PARTITION BY LIST (day); CREATE TABLE entries_1 PARTITION OF entries DEFAULT; CREATE INDEX ON entries (day)`

// reindexDuring has a REINDEX CONCURRENTLY replace its index after a dump has taken its snapshot, and before pg_dump prints anything.
func (w *twins) reindexDuring(index string, isCopy bool, dump func()) {
	t := w.t
	report, obstacle, watcher := w.primary.Connect(pgserver.Superuser), w.connect(w.server("east", w.primary)), w.connect(w.server("east", w.primary))
	await := func(what, condition string) {
		pgtest.Eventually(t, what, func() (met bool) {
			pgtest.Must(t, watcher.QueryRow(t.Context(), `SELECT EXISTS (SELECT FROM `+condition+`)`).Scan(&met))
			return met
		})
	}
	_, err := report.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`)
	pgtest.Must(t, err)
	reindexer, reindexed, dumped := w.primary.Connect(pgserver.Superuser), make(chan error, 1), make(chan struct{})
	go func() {
		_, err := reindexer.Exec(t.Context(), `REINDEX INDEX CONCURRENTLY `+index)
		reindexed <- err
	}()
	await("the REINDEX waits for the report", `pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots' AND current_locker_pid <> 0`)
	// A copy begins by waiting for the transactions that have an id, as the obstacle's will. So it is first stopped just after that.
	gate := w.connect(w.server("east", w.primary))
	obstruct := func() {
		_, err = obstacle.Exec(t.Context(), `BEGIN; LOCK pg_ts_template`) // the fingerprint reads this catalog, and nothing else here does
		pgtest.Must(t, err)
	}
	if isCopy {
		_, err = gate.Exec(t.Context(), `BEGIN; SELECT tidemark.hold_schema()`)
		pgtest.Must(t, err)
	} else {
		obstruct()
	}
	go func() {
		defer close(dumped)
		dump()
	}()
	if isCopy {
		await("the copy asks for the schema", `pg_stat_activity WHERE application_name = 'tidemark copy shield' AND query ~ 'hold_schema' AND wait_event_type = 'Lock'`)
		obstruct()
		pgtest.Must(t, gate.Close(t.Context()))
	}
	await("the dump has its snapshot", `pg_locks WHERE relation = 'pg_ts_template'::regclass AND NOT granted`)
	pgtest.Must(t, report.Close(t.Context()))
	pgtest.Must(t, <-reindexed)
	pgtest.Must(t, obstacle.Close(t.Context()))
	<-dumped
}

func TestADumpHasAnIndexThatIsRebuiltMeanwhile(t *testing.T) {
	t.Parallel()
	w := startTwins(t, indexedPayments)
	describe := func() string {
		dump, err := schema.Describe(t.Context(), w.server("east", w.primary))
		return fmt.Sprint(dump.GetSteps(), err)
	}
	want := describe()
	for _, index := range []string{"once", "payments_pkey", "entries_1_day_idx"} {
		w.reindexDuring(index, false, func() {
			if got := describe(); got != want {
				t.Errorf("beside a REINDEX of %s the dump is\n%s\nand not\n%s", index, got, want)
			}
		})
	}
	w.reindexDuring("once", true, w.finish)
	w.mustBeEqual()
}

func TestADumpFailsIfAnObjectChangesAfterItsSnapshot(t *testing.T) {
	t.Parallel()
	w := startTwins(t, indexedPayments)
	server := w.server("east", w.primary)
	for change, named := range map[string]string{
		`CREATE OR REPLACE FUNCTION public.fee() RETURNS int RETURN abs(2)`: "function public.fee()",
		`DROP INDEX public.once`:                          "index public.once",
		`CREATE INDEX ON public.refunds (payment)`:        "",
		`TRUNCATE public.entries; CREATE TEMP TABLE t ()`: "",
	} {
		conn := w.connect(server)
		var export string
		_, err := conn.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ`)
		pgtest.Must(t, err)
		pgtest.Must(t, conn.QueryRow(t.Context(), `SELECT pg_export_snapshot()`).Scan(&export))
		_, err = w.connect(server).Exec(t.Context(), change)
		pgtest.Must(t, err)
		_, _, err = schema.Dump(t.Context(), server, conn, export, "test")
		if (err == nil) != (named == "") || err != nil && !(problem.Has(err, problem.Superseded) && strings.Contains(err.Error(), named)) {
			t.Errorf("after %s the dump gives %v", change, err)
		}
		pgtest.Must(t, conn.Close(t.Context()))
	}
}
