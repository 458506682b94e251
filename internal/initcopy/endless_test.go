package initcopy_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/redact"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The tests in this file are of copies that used to go on for ever.

func TestACopyEndsTheReadersInItsWay(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TABLE t AS SELECT 1 n`)
	w.finish()
	// A new copy empties the history, and then drops the table. The third session is in the way of neither.
	for _, sql := range []string{`BEGIN; SELECT FROM tidemark.history`, `SET tidemark.internal = on; BEGIN; SELECT FROM t; RESET tidemark.internal`} {
		_, err := w.standby.Connect(pgserver.Superuser).Exec(t.Context(), sql)
		pgtest.Must(t, err)
	}
	bystander := w.standby.Connect(pgserver.Superuser)
	_, err := bystander.Exec(t.Context(), `BEGIN; SELECT FROM pg_class`)
	pgtest.Must(t, err)

	pgtest.Must(t, initcopy.Request(t.Context(), w.admin, 1))
	copied := make(chan error, 1)
	go func() { copied <- w.run(1 << 30) }()
	pgtest.Eventually(t, "the copy ends", func() bool { return len(copied) > 0 })
	pgtest.Must(t, <-copied)
	pgtest.Must(t, bystander.Ping(t.Context()))
	w.mustBeEqual()
}

func TestACopyThatFailedAtAnIndexSeesTheMendOnThePrimary(t *testing.T) {
	t.Parallel()
	for name, mend := range map[string]string{
		"the row is deleted":   `DELETE FROM t WHERE id = 0`,
		"the table is dropped": `DROP TABLE t`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startTwins(t, `
				CREATE FUNCTION fails_on_the_standby(i int) RETURNS int IMMUTABLE LANGUAGE sql
					RETURN 1 / (i + (to_regnamespace('"Local"') IS NOT NULL)::int);
				CREATE SCHEMA "Local";
				CREATE TABLE t (id int PRIMARY KEY); CREATE INDEX ON t (fails_on_the_standby(id)); INSERT INTO t VALUES (0), (1)`)
			for range 2 {
				if err := w.run(1 << 30); err == nil || !strings.Contains(err.Error(), "could not create INDEX") {
					t.Fatalf("the copy should have failed at the index, and gave %v", err)
				}
			}
			w.primary.Exec(mend)
			w.finish()
			w.mustBeEqual()
		})
	}
}

func TestACopyTakesRowsThatConflictOnlyUnderTheOwnersSettings(t *testing.T) {
	t.Parallel()
	for name, index := range map[string]string{
		"a unique index":          `CREATE UNIQUE INDEX ON days (public.day(at))`,
		"an exclusion constraint": `ALTER TABLE days ADD EXCLUDE (public.day(at) WITH =)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startTwins(t, `
				CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date';
				ALTER DATABASE postgres SET TimeZone = 'UTC'; SET TimeZone = 'Asia/Tokyo';
				CREATE TABLE days (at timestamptz PRIMARY KEY); INSERT INTO days VALUES ('2027-01-01 23:00'), ('2027-01-02 01:00')`)
			// Enrolment refuses such an index, but a node that an earlier release has enrolled may have one.
			w.primary.Exec(`SET tidemark.internal = on; SET TimeZone = 'Asia/Tokyo'; SET search_path = public;` + index)
			if err := w.run(1 << 30); !problem.Has(err, initcopy.RowRefused) {
				t.Fatalf("the first attempt should have named the conflict, and gave %v", err)
			} else if shown := redact.Text(err.Error()); strings.Contains(shown, "2027-01") || !strings.Contains(shown, "public.days") || !strings.Contains(err.Error(), "2027-01") {
				t.Errorf("only an operator may see the key, who gets %q, while a viewer gets %q", err, shown)
			}
			w.finish()
			const held = `(SELECT count(*) FROM public.days), (SELECT count(*) FROM pg_index WHERE indrelid = 'public.days'::regclass AND indisvalid)`
			if got := w.ask(held); got != "(2,2)" {
				t.Fatalf("the rows and the valid indexes number %s", got) // mustBeEqual would find fault with the primary's index
			}
		})
	}
}

func TestACopyEndsThoughATableIsEmptiedAfterEverySnapshot(t *testing.T) {
	t.Parallel()
	w := startTwins(t, twoTables, `CREATE TABLE staging AS SELECT 1 n`)
	w.config.Agent.CopyWorkers = 3
	primary := w.connect(w.server("east", w.primary))
	snapshots, stage := 0, ""
	w.onProgress = func(p initcopy.Progress) {
		if p.Stage == "rows" && stage != "rows" && snapshots < 10 {
			snapshots++
			// It gives up if the copy makes it wait.
			_, _ = primary.Exec(t.Context(), `SET LOCAL lock_timeout = 100; TRUNCATE public.staging`)
		}
		stage = p.Stage
	}
	w.finish()
	if snapshots == 10 {
		t.Error("the copy ended only when the table was no longer emptied")
	}
	w.mustBeEqual()
}

func TestATableThatIsRewrittenDoesNotCostTheTablesBeforeIt(t *testing.T) {
	t.Parallel()
	w := startTwins(t, twoTables)
	w.config.Agent.CopyWorkers = 6 // every piece is in flight at once
	var rewrite sync.Once
	w.onProgress = func(p initcopy.Progress) {
		if p.Stage == "rows" {
			rewrite.Do(func() { w.primary.Exec(`VACUUM FULL second`) })
		}
	}
	w.finish()
	overlap, err := initcopy.Overlap(t.Context(), w.admin)
	pgtest.Must(t, err)
	if s := overlap.Snapshots; len(s) != 2 || len(s[0].Tables) != 1 {
		t.Errorf("the first table should have been kept, and the overlap is %v", overlap)
	}
	w.mustBeEqual()
}

// No snapshot outlasts the next TRUNCATE here, and that is never given up: it queues behind any lock, and others queue behind it.
func TestACopyEndsThoughTablesAreEmptiedWithoutPause(t *testing.T) {
	t.Parallel()
	for name, rows := range map[string]string{
		"a small table": `SELECT 1, 'one'`,
		// Each row takes a page, so it is too large to be set aside on suspicion.
		"a large table": `SELECT g, repeat(md5(g::text), 15) FROM generate_series(1, 9000) g`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startTwins(t, `
				CREATE TABLE staging (n int, note text) PARTITION BY RANGE (n); CREATE TABLE part PARTITION OF staging DEFAULT WITH (fillfactor = 10);
				CREATE TABLE hot AS SELECT 1 n; INSERT INTO staging `+rows)
			job := w.connect(w.server("east", w.primary))
			ctx, stop := context.WithCancel(t.Context())
			var ended sync.WaitGroup
			ended.Go(func() {
				_, _ = job.Exec(ctx, `DO $$ BEGIN LOOP TRUNCATE public.hot; INSERT INTO public.hot VALUES (1); COMMIT; PERFORM pg_sleep(0.005); END LOOP; END $$`)
			})
			defer ended.Wait()
			defer stop()
			// The job above may be slow on a busy machine. These are sure to come between each snapshot and its first read.
			primary := w.connect(w.server("east", w.primary))
			snapshots := 0
			stage := ""
			w.onProgress = func(p initcopy.Progress) {
				if p.Stage == "rows" && stage != "rows" && snapshots < 10 {
					snapshots++
					if _, err := primary.Exec(t.Context(), `TRUNCATE public.staging; INSERT INTO public.staging `+rows); err != nil {
						t.Error(err)
					}
				}
				stage = p.Stage
			}
			pgtest.Eventually(t, "the copy ends", func() bool { return w.run(1<<30) == nil })
			if snapshots == 10 {
				t.Error("the copy ended only when the table was no longer emptied")
			}
			var want string
			pgtest.Must(t, primary.QueryRow(t.Context(), `SELECT (count(*), 1)::text FROM public.staging`).Scan(&want))
			if got := w.ask(`(SELECT count(*) FROM public.staging), (SELECT count(*) FROM public.hot)`); got != want {
				t.Errorf("the tables have %s rows, and should have %s", got, want)
			}
		})
	}
}

func TestTheTruncateOfALargeTableDoesNotCostTheTablesBeforeIt(t *testing.T) {
	t.Parallel()
	w := startTwins(t, twoTables)
	w.config.Agent.CopyWorkers = 6 // every piece is in flight at once
	stage := ""
	w.onProgress = func(p initcopy.Progress) {
		if p.Stage == "rows" && stage != "rows" {
			w.primary.Exec(`SET tidemark.small_table_size = 0; TRUNCATE second; INSERT INTO second SELECT * FROM first LIMIT 3`)
		}
		stage = p.Stage
	}
	w.finish()
	overlap, err := initcopy.Overlap(t.Context(), w.admin)
	pgtest.Must(t, err)
	if s := overlap.Snapshots; len(s) != 2 || len(s[0].Tables) != 1 {
		t.Errorf("the first table should have been kept, and the overlap is %v", overlap)
	}
	if held := w.ask(`(SELECT count(*) FROM public.second)`); held != "0" {
		t.Errorf("the rows since the TRUNCATE are the stream's to bring, and the copy has %s", held)
	}
}
