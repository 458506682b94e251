package extension_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// beginPlain runs statements in a transaction that stays open, and hears of its build.
func (w *spareTwins) beginPlain(sql string) {
	w.t.Helper()
	w.exec(w.migrant, `BEGIN; `+sql)
	pgtest.Must(w.t, w.admin.QueryRow(w.t.Context(), `SELECT * FROM tidemark.ask_for_builds('{}')`).Scan(&w.number, &w.table, &w.definition))
}

func TestAPlainBuildAdoptsItsSpare(t *testing.T) {
	w := startSpareTwins(t)
	for _, sql := range []string{
		`CREATE UNIQUE INDEX i ON t (id, n DESC)`,
		`CREATE INDEX i ON t (twice(n)) WHERE id > 3`,
		`UPDATE t SET n = -n; CREATE INDEX i ON t (n); INSERT INTO t VALUES (0, 0)`,
		`SAVEPOINT a; CREATE INDEX i ON t (n); RELEASE a; SAVEPOINT b; ALTER TABLE t DROP n; ROLLBACK TO b; ALTER TABLE t ADD more int`,
	} {
		w.beginPlain(sql)
		w.steps(3)
		w.exec(w.migrant, `COMMIT`)
		w.finish(true)
	}
}

func TestOnlyASpareWhoseTableWasWrittenIsSearchedForMissingRows(t *testing.T) {
	w := startSpareTwins(t)
	w.beginPlain(`CREATE INDEX i ON t (n)`)
	w.steps(2)
	var before, after int
	pgtest.Must(t, w.builder.QueryRow(t.Context(), `SELECT pg_stat_get_xact_numscans('s.t'::regclass), tidemark.advance_spare($1, $2, $3),
		pg_stat_get_xact_numscans('s.t'::regclass)`, w.number, w.table, w.definition).Scan(&before, nil, &after))
	if after != before {
		t.Errorf("the last step took the table's scans from %d to %d", before, after)
	}
	w.exec(w.migrant, `COMMIT`)
	w.finish(true)

	t.Log("a writer that began before the fill commits after it")
	w.beginPlain(`INSERT INTO t VALUES (0, 0); CREATE INDEX i ON t (n)`)
	w.steps(1)
	w.exec(w.reader, `BEGIN; SET LOCAL tidemark.internal = on; INSERT INTO s.t VALUES (-1, -1)`)
	w.steps(1)
	w.exec(w.reader, `COMMIT`)
	w.steps(1)
	w.exec(w.reader, `BEGIN; SET LOCAL tidemark.internal = on; SET LOCAL enable_seqscan = off;
		UPDATE pg_index SET indisvalid = true, indcheckxmin = false WHERE indexrelid = (SELECT index FROM tidemark.spares())`)
	w.expect(w.reader, `SELECT count(*) FROM s.t WHERE n = -1`, "1")
	w.expect(w.reader, `SELECT pg_stat_get_xact_numscans(index) > 0 FROM tidemark.spares()`, "true")
}

func TestABatchWaitsForTheSpareOfAPlainBuild(t *testing.T) {
	w := startSpareTwins(t)
	w.replicates(`CREATE FUNCTION slow(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
		BEGIN
			WHILE current_setting('application_name') = 'slow' AND NOT pg_try_advisory_xact_lock(1) LOOP
				PERFORM pg_sleep(0.01);
			END LOOP;
			RETURN $1;
		END $$`)
	w.exec(w.builder, `SET application_name = slow`)
	w.beginPlain(`CREATE INDEX i ON t (slow(n))`)
	w.steps(1)
	gate := w.standby.Connect(pgserver.Superuser)
	w.exec(gate, `SET tidemark.internal = on; SELECT pg_advisory_lock(1)`)
	built := make(chan error, 2)
	go func() {
		// The fill goes on only once the batch has held the lock on all spares for longer than it waits between two steps.
		_, err := gate.Exec(t.Context(), `DO $$ BEGIN
			WHILE NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'object' AND objsubid = 20) LOOP PERFORM pg_sleep(0.01); END LOOP;
			PERFORM pg_sleep(1), pg_advisory_unlock(1);
		END $$`)
		built <- err
	}()
	go func() {
		step := fmt.Sprintf(`PERFORM tidemark.advance_spare(%d, %d, '%s');`, w.number, w.table, w.definition)
		_, err := w.builder.Exec(t.Context(), `DO $$ BEGIN `+step+` COMMIT; `+step+` END $$`)
		built <- err
	}()
	w.until(w.reader, `EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')`)
	w.exec(w.migrant, `COMMIT`)
	file := w.text(w.reader, `SELECT pg_relation_filenode(index) FROM tidemark.spares()`)
	w.replicates()
	pgtest.Must(t, errors.Join(<-built, <-built))
	w.expect(w.reader, `pg_relation_filenode('s.i')`, file)

	t.Log("it does not wait for a spare that nobody is building")
	w.exec(w.builder, `SELECT tidemark.drop_retired_spare(index) FROM tidemark.spares()`)
	w.replicates(`DROP INDEX i`)
	w.beginPlain(`CREATE INDEX i ON t (n)`)
	w.steps(2)
	w.exec(w.migrant, `COMMIT`)
	w.finish(false)
}

func TestTheSpareOfAPlainBuildIsInNoStatementsWay(t *testing.T) {
	w := startSpareTwins(t)
	const listed = `SELECT count(*) FROM tidemark.ask_for_builds('{}')`
	for i, rest := range []string{
		`ROLLBACK TO a; ALTER TABLE t ALTER n TYPE bigint; COMMIT`,
		`ALTER TABLE t ALTER n TYPE int; COMMIT`,
		`TRUNCATE t; INSERT INTO t VALUES (1, 1); COMMIT`,
		`ROLLBACK; ALTER TABLE t DROP n`,
	} {
		w.beginPlain(fmt.Sprintf(`SAVEPOINT a; CREATE INDEX i%d ON t (n)`, i))
		w.steps(3)
		w.exec(w.migrant, rest)
		w.expect(w.admin, listed, "0")
		w.replicates()
		w.expect(w.reader, `SELECT bool_and(is_retired) FROM tidemark.spares()`, "true")
		pgtest.Must(t, migrate.CheckIndexes(t.Context(), w.applier))
	}

	t.Log("a build that follows another change, or to which an event trigger adds one, has no spare")
	w.exec(w.migrant, `BEGIN; ALTER TABLE t ADD n int; CREATE INDEX ON t (n)`)
	w.expect(w.admin, listed, "0")
	w.exec(w.migrant, `COMMIT`)
	w.exec(w.admin, `CREATE FUNCTION s.empty() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE s.t; END';
		CREATE EVENT TRIGGER empty ON ddl_command_end WHEN TAG IN ('CREATE INDEX') EXECUTE FUNCTION s.empty()`)
	w.exec(w.migrant, `BEGIN; CREATE INDEX ON t (n)`)
	w.expect(w.admin, listed, "0")
	w.exec(w.migrant, `COMMIT`)
	w.replicates()
}

func TestAPlainBuildSleepsForItsSpareUnlessAWriterWaits(t *testing.T) {
	w := startSpareTwins(t)
	w.replicates(`CREATE FUNCTION held(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
		BEGIN WHILE NOT pg_try_advisory_xact_lock(1) LOOP PERFORM pg_sleep(0.01); END LOOP; RETURN $1; END $$`)
	s := connectPaced(t, w.primary)
	s.run(`SET tidemark.small_table_size = 0`)
	for i, want := range []string{"a spare", ""} {
		w.exec(w.holder, `SELECT pg_advisory_lock(1)`)
		slept := make(chan string, 1)
		go func() { slept <- s.run(`CREATE INDEX ON t (held(n))`) }()
		w.until(w.admin, `EXISTS (SELECT FROM tidemark.ask_for_builds('{}'))`)
		stop := w.keepReporting(`false, '{}', ARRAY(SELECT number FROM tidemark.ask_for_builds('{}'))`)
		var writer <-chan error
		if i == 1 {
			writer = w.startBlocked(w.app, `UPDATE t SET n = 0`)
		}
		w.exec(w.holder, `SELECT pg_advisory_unlock(1)`)
		if got := <-slept; got != want {
			t.Errorf("it slept for %q, and should have for %q", got, want)
		}
		stop()
		if writer != nil {
			pgtest.Must(t, <-writer)
		}
	}
}
