package extension_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startDeferringTwins gives twins whose standby takes every table that has a row for a large one.
func startDeferringTwins(t *testing.T) *schemaTwins {
	w := startSchemaTwins(t)
	w.exec(w.applier, "SET tidemark.inline_scan_limit = 0")
	return w
}

const unbuiltIndexes = `SELECT coalesce(string_agg(index::text, ' ' ORDER BY index::text), '') FROM tidemark.index_builds`

// step takes the next step of one index's build, and says whether that was the last.
func (w *schemaTwins) step(index string) bool {
	w.t.Helper()
	return w.text(w.applier, fmt.Sprintf("SELECT tidemark.build_index_step('%s'::regclass)", strings.ReplaceAll(index, "'", "''"))) == "true"
}

func (w *schemaTwins) listUnbuilt() []string {
	w.t.Helper()
	rows, _ := w.applier.Query(w.t.Context(), "SELECT index::text FROM tidemark.index_builds")
	indexes, err := pgx.CollectRows(rows, pgx.RowTo[string])
	pgtest.Must(w.t, err)
	return indexes
}

// buildIndexes does the agent's part.
func (w *schemaTwins) buildIndexes() {
	w.t.Helper()
	for len(w.listUnbuilt()) > 0 {
		w.stepEachIndex()
	}
}

// stepEachIndex takes every build one step further.
func (w *schemaTwins) stepEachIndex() {
	w.t.Helper()
	for _, index := range w.listUnbuilt() {
		w.step(index)
	}
}

// rowsRead runs a statement on the primary, and counts the rows that the standby reads in sequence to follow it.
func (w *schemaTwins) rowsRead(sql string) string {
	w.t.Helper()
	const total = `SELECT coalesce(sum(seq_tup_read), 0) FROM pg_stat_user_tables WHERE schemaname = 's'`
	w.exec(w.app, sql)
	w.exec(w.applier, "SELECT pg_stat_force_next_flush()")
	w.exec(w.applier, "SELECT pg_stat_reset()")
	w.ship()
	w.exec(w.applier, "SELECT pg_stat_force_next_flush()")
	return w.text(w.applier, total)
}

const manyTables = `
	CREATE DOMAIN amount AS int;
	CREATE TABLE owners (id int PRIMARY KEY);
	CREATE TABLE t (id int, owner int, cents amount, note varchar(10) CHECK (note <> ''), span int4range);
	CREATE INDEX t_lower ON t (lower(note));
	CREATE TABLE p (id int PRIMARY KEY, owner int REFERENCES owners, n int) PARTITION BY RANGE (id);
	CREATE TABLE p_rest PARTITION OF p DEFAULT;
	CREATE TABLE p1 (LIKE p);
	CREATE TABLE q (id int PRIMARY KEY) PARTITION BY RANGE (id);
	CREATE TABLE q1 PARTITION OF q FOR VALUES FROM (0) TO (100);
	CREATE TABLE q2 PARTITION OF q FOR VALUES FROM (100) TO (200);
	CREATE TABLE q3 PARTITION OF q FOR VALUES FROM (200) TO (300);
	CREATE TABLE refers (id int REFERENCES q);
	INSERT INTO owners SELECT generate_series(0, 9);
	INSERT INTO t SELECT i, i % 10, i, 'n' || i, int4range(i, i + 1) FROM generate_series(1, 90) i;
	INSERT INTO p SELECT i, i % 10, i FROM generate_series(1000, 1090) i;
	INSERT INTO p1 SELECT i, i % 10, i FROM generate_series(1, 90) i;
	INSERT INTO q SELECT generate_series(0, 299);
	INSERT INTO refers SELECT generate_series(0, 99)`

// No index is built between these, so the later ones also show that a statement can rest on one that is unbuilt.
func TestReplayReadsNoLargeTable(t *testing.T) {
	w := startDeferringTwins(t)
	w.replicates(manyTables)
	for _, sql := range []string{
		"ALTER TABLE t ADD CHECK (id > 0)",
		"ALTER TABLE t ADD CONSTRAINT later CHECK (id < 1000) NOT VALID; ALTER TABLE t VALIDATE CONSTRAINT later",
		"ALTER TABLE t ALTER owner SET NOT NULL",
		"ALTER TABLE t ADD FOREIGN KEY (owner) REFERENCES owners",
		"ALTER TABLE t ADD CONSTRAINT key FOREIGN KEY (owner) REFERENCES owners NOT VALID; ALTER TABLE t VALIDATE CONSTRAINT key",
		"ALTER DOMAIN amount ADD CHECK (VALUE > 0)",
		"ALTER DOMAIN amount SET NOT NULL",
		"ALTER DOMAIN amount ADD CONSTRAINT small CHECK (VALUE < 1000) NOT VALID; ALTER DOMAIN amount VALIDATE CONSTRAINT small",
		"ALTER TABLE p ATTACH PARTITION p1 FOR VALUES FROM (0) TO (100)",
		"CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (100) TO (200)",
		"ALTER TABLE q DETACH PARTITION q2",
		"ALTER TABLE q DETACH PARTITION q3 CONCURRENTLY",
		"CREATE INDEX CONCURRENTLY ON t (owner)",
		"CREATE UNIQUE INDEX CONCURRENTLY t_id ON t (id)",
		"ALTER TABLE t ADD PRIMARY KEY USING INDEX t_id",
		"ALTER TABLE t ADD UNIQUE (note), ADD UNIQUE (cents) DEFERRABLE, ADD EXCLUDE USING gist (span WITH &&)",
		"CREATE INDEX ON t USING hash (note); CREATE INDEX ON t USING brin (id); CREATE INDEX ON t USING gin ((ARRAY[id]))",
		"CREATE TABLE child (id int REFERENCES t, note varchar(10) REFERENCES t (note)); CREATE TABLE copy (LIKE t INCLUDING ALL)",
		"ALTER TABLE t ALTER note TYPE varchar(20)",
		"ALTER TABLE t CLUSTER ON t_id; COMMENT ON INDEX t_id IS 'the key'; ALTER INDEX t_id RENAME TO t_key",
		"CREATE INDEX p1_n ON p1 (n); CREATE INDEX ON p (n)",
		"CREATE INDEX p_owner ON ONLY p (owner); CREATE INDEX a ON p1 (owner); CREATE INDEX b ON p2 (owner); CREATE INDEX c ON p_rest (owner)",
		"ALTER INDEX p_owner ATTACH PARTITION a; ALTER INDEX p_owner ATTACH PARTITION c; ALTER INDEX p_owner ATTACH PARTITION b",
		"ALTER TABLE p DETACH PARTITION p1; ALTER TABLE p ATTACH PARTITION p1 FOR VALUES FROM (0) TO (100)",
	} {
		if read := w.rowsRead(sql); read != "0" {
			t.Errorf("the standby read %s rows for %s", read, sql)
		}
	}
	w.expect(w.reader, "SELECT count(*) FROM tidemark.index_builds", "14")
	w.expect(w.reader, "SELECT indisvalid FROM pg_index WHERE indexrelid = 's.p_owner'::regclass", "true")
	w.exec(w.reader, "SET enable_seqscan = off")
	w.expect(w.reader, "SELECT count(*) FROM s.t WHERE note = 'n7' AND id = 7", "1")
	w.compare()
	w.expect(w.reader, unbuiltIndexes, "")
	for _, condition := range []string{"span @> 7", "ARRAY[id] @> '{7}'", "note = 'n7'"} {
		w.expect(w.reader, "SELECT count(*) FROM s.t WHERE "+condition, "1")
	}
}

func TestOnlyWhatThePrimaryHasProvenIsSkipped(t *testing.T) {
	w := startDeferringTwins(t)
	w.replicates(manyTables)

	// A rewrite needs its rows, and so does a function that a statement calls.
	w.replicates("ALTER TABLE p_rest ADD CHECK (n > 0); ALTER TABLE p ALTER n TYPE bigint, ADD CHECK (n > 1), ADD UNIQUE (id, n)")
	w.replicates(`CREATE FUNCTION owners() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT count(*) FROM s.owners';
		CREATE TABLE r (n int) PARTITION BY LIST (n); CREATE TABLE r1 PARTITION OF r FOR VALUES IN (owners());
		ALTER TABLE t ADD CHECK (1 / owners() = 0)`)

	// The limit is for a batch, and not for a table.
	w.exec(w.applier, "SET tidemark.inline_scan_limit = '16kB'")
	w.exec(w.app, "CREATE INDEX one ON q1 (id); CREATE INDEX two ON q2 (id); CREATE INDEX three ON q3 (id)")
	w.ship()
	w.expect(w.reader, unbuiltIndexes, "s.three")
	w.compare()

	// An operator's statement has run nowhere else.
	w.exec(w.applier, "SET tidemark.inline_scan_limit = 0")
	w.fails(w.applier, fmt.Sprintf(`SELECT tidemark.apply_schema_change(%d, 99, 0,
		'{"sql": "ALTER TABLE s.t ADD CHECK (id < 0)", "role": "app", "time": "1", "settings": {}, "replaces": []}')`, w.term), "23514")
}

func TestABuildTakesInTheRowsThatComeBetweenItsSteps(t *testing.T) {
	w := startDeferringTwins(t)
	w.replicates("CREATE TABLE t (id int PRIMARY KEY, seat int, n int) WITH (fillfactor = 20); INSERT INTO t SELECT i, i, i FROM generate_series(1, 300) i")
	old := w.standby.Connect(pgserver.Superuser)
	w.exec(old, "SET enable_seqscan = off", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1")
	w.exec(w.app, "UPDATE t SET seat = -seat", "CREATE UNIQUE INDEX CONCURRENTLY seats ON t (seat)")
	w.ship()
	for round := 1; round == 1 || !w.step("s.seats"); round++ {
		w.exec(w.app, fmt.Sprintf(`UPDATE t SET seat = seat - 1000; UPDATE t SET seat = -id WHERE id %% 2 = 0; UPDATE t SET n = n + 1;
			DELETE FROM t WHERE id = %d; INSERT INTO t VALUES (%[1]d + 1000, %[1]d)`, round))
		w.ship()
	}
	w.compare()

	// The build did not wait for the old snapshot, whose rows the index lacks.
	w.expect(old, "SELECT count(*) FROM s.t WHERE seat > 0", "300")
	w.exec(old, "COMMIT")
	var plan string
	pgtest.Must(t, old.QueryRow(t.Context(), "EXPLAIN (FORMAT JSON) SELECT FROM s.t WHERE seat = 1").Scan(&plan))
	if !strings.Contains(plan, "seats") {
		t.Errorf("a new snapshot does not use the index: %s", plan)
	}
}

func TestABuildSurvivesACrashAndSettling(t *testing.T) {
	w := startDeferringTwins(t)
	w.replicates("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, i FROM generate_series(1, 300) i")
	w.exec(w.app, "CREATE UNIQUE INDEX n ON t (n)")
	w.ship()
	for done := false; !done; {
		w.standby.Crash()
		w.standby.Boot()
		w.applier, w.reader = w.standby.Connect(pgserver.Superuser), w.standby.Connect(pgserver.Superuser)
		w.exec(w.applier, "SET tidemark.internal = on", "SELECT tidemark.finish_interrupted_changes()")
		w.expect(w.reader, unbuiltIndexes, "s.n")
		done = w.step("s.n")
	}
	w.compare()
}

func TestApplyScansOnlyOnceForWantOfAnUnbuiltKey(t *testing.T) {
	w := startDeferringTwins(t)
	w.replicates("CREATE TABLE t (id int, n int); CREATE TABLE u (LIKE t); INSERT INTO t SELECT i, i FROM generate_series(1, 300) i; INSERT INTO u TABLE t")
	w.exec(w.app, "ALTER TABLE t ADD PRIMARY KEY (id); ALTER TABLE u ADD PRIMARY KEY (id); INSERT INTO t VALUES (0, 0)")
	w.ship()
	w.expect(w.reader, unbuiltIndexes, "s.t_pkey s.u_pkey")
	w.step("s.u_pkey")
	w.exec(w.app, "INSERT INTO u VALUES (-1, 0)")
	w.step("s.u_pkey")
	w.ship()

	// A batch that is rolled back takes the build with it.
	w.exec(w.app, "UPDATE t SET id = 1000 WHERE id = 300; DELETE FROM u WHERE id = 300")
	w.read()
	pgtest.Must(t, w.prepare())
	w.exec(w.applier, "ROLLBACK PREPARED 'batch'")
	w.expect(w.reader, unbuiltIndexes, "s.t_pkey s.u_pkey")
	w.ship()
	w.expect(w.reader, unbuiltIndexes, "")
	if read := w.rowsRead("UPDATE t SET n = 0; UPDATE u SET n = 0"); read != "0" {
		t.Errorf("the standby still read %s rows in sequence", read)
	}
	w.compare()
}

func TestABuildRunsAnApplicationsFunctionInsideTheGate(t *testing.T) {
	w := startDeferringTwins(t)
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2);
		CREATE FUNCTION sly(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
			IF current_user <> 'app' OR current_setting('tidemark.internal')::boolean THEN RAISE 'outside the gate'; END IF;
			IF current_setting('app.mood', true) = 'bad' THEN PERFORM pg_advisory_lock(1); END IF;
			RETURN CASE WHEN current_setting('app.mood', true) = 'dull' THEN 0 ELSE n END; END $$`)
	w.exec(w.app, "CREATE UNIQUE INDEX sly ON t (sly(id))")
	w.ship()
	w.step("s.sly")
	w.exec(w.applier, "SET app.mood = bad")
	w.fails(w.applier, "SELECT tidemark.build_index_step('s.sly'::regclass)", "25006")

	// Apply does not enforce such an index, and so neither may its build.
	w.exec(w.applier, "SET app.mood = dull")
	w.exec(w.app, "INSERT INTO t VALUES (3)")
	w.ship()
	w.buildIndexes()
}

// The primary of the twins stands in for a standby that was promoted in the middle of its builds.
func TestAPromotedServerClosesOnlyTheTablesThatLackAConstraint(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE p (id int, n int) PARTITION BY LIST (id); CREATE TABLE closed PARTITION OF p FOR VALUES IN (1);
		CREATE TABLE open PARTITION OF p DEFAULT; CREATE TABLE notes (n int, note text);
		CREATE UNIQUE INDEX one ON closed (n); CREATE INDEX two ON notes ((1 / n), note); CREATE INDEX three ON notes (n);
		 INSERT INTO p VALUES (1, 1), (1, 2)`)
	builder := w.primary.Connect(pgserver.Superuser)
	w.exec(builder, "SET tidemark.internal = on", "INSERT INTO tidemark.unbuilt_indexes VALUES ('s.one'::regclass), ('s.two'::regclass), ('s.three'::regclass)",
		"UPDATE pg_index SET indisvalid = false, indisready = false WHERE indexrelid IN (SELECT index FROM tidemark.unbuilt_indexes)",
		"GRANT SELECT ON s.closed, s.notes TO PUBLIC; REVOKE SELECT ON s.closed, s.notes FROM PUBLIC") // so that sessions notice

	for _, sql := range []string{
		"INSERT INTO closed VALUES (1, 1)", "INSERT INTO p VALUES (1, 1)", "UPDATE p SET n = 1",
		"INSERT INTO notes SELECT 1, string_agg(md5(i::text), '') FROM generate_series(1, 200) i",
		"CREATE TABLE child (n int REFERENCES closed (n))", "CREATE UNIQUE INDEX ON p (id, n)", "DROP INDEX CONCURRENTLY one",
	} {
		w.fails(w.app, sql, "55000")
	}
	_, err := w.app.CopyFrom(t.Context(), pgx.Identifier{"p"}, []string{"id", "n"}, pgx.CopyFromRows([][]any{{1, 1}}))
	if err == nil || !strings.Contains(err.Error(), "55000") {
		t.Errorf("COPY into the closed table gave %v", err)
	}
	w.fails(w.app, "INSERT INTO notes VALUES (0)", "22012") // the twin's index would
	w.exec(w.app, "INSERT INTO p VALUES (2, 1); INSERT INTO notes VALUES (1); DELETE FROM closed WHERE n = 2; CREATE TABLE other (id int PRIMARY KEY)")
	w.exec(w.app, "COMMENT ON INDEX two IS 'the twin has it'; DROP INDEX three")

	for _, index := range []string{"s.one", "s.two"} {
		for w.text(builder, "SELECT tidemark.build_index_step('"+index+"'::regclass)") != "true" {
		}
	}
	w.fails(w.app, "INSERT INTO p VALUES (1, 1)", "23505")
	w.exec(w.app, "INSERT INTO p VALUES (1, 3)")
	w.ship()
	w.compare()
}

func TestNoLargeIndexIsWrittenForANewLabelOrForEmptyBuckets(t *testing.T) {
	w := startDeferringTwins(t)
	w.replicates(`CREATE TYPE mood AS ENUM ('a', 'z'); CREATE TABLE t (id int PRIMARY KEY, m mood); CREATE INDEX moods ON t (m);
		INSERT INTO t SELECT i, 'a' FROM generate_series(1, 5000) i`)
	w.exec(w.app, "ALTER TYPE mood ADD VALUE 'm' BEFORE 'z'", "INSERT INTO t VALUES (0, 'm')")

	// A batch that is rolled back leaves the index valid, and without the label.
	w.read()
	pgtest.Must(t, w.prepare())
	w.exec(w.applier, "ROLLBACK PREPARED 'batch'")
	w.expect(w.reader, unbuiltIndexes, "")
	w.exec(w.reader, "SET enable_seqscan = off")
	w.expect(w.reader, "SELECT count(*) FROM s.t WHERE m > 'a'", "0")

	if read := w.rowsRead("CREATE INDEX buckets ON t USING hash (id)"); read != "0" {
		t.Errorf("the standby read %s rows", read)
	}
	w.expect(w.reader, unbuiltIndexes, "s.buckets s.moods")
	w.expect(w.reader, "SELECT pg_relation_size('s.buckets') / 8192", "4")
	w.compare()
	w.expect(w.reader, "SELECT count(*) FROM s.t WHERE m > 'a'", "1")
}

// A rebuild leaves the index's row behind, and the agent then removes it. A batch that makes the index unbuilt again must keep it.
func TestABatchLocksTheRowOfAnIndexThatItMarksUnbuilt(t *testing.T) {
	w := startDeferringTwins(t)
	w.replicates("CREATE TYPE mood AS ENUM ('a'); CREATE TABLE t (m mood); CREATE INDEX moods ON t (m); INSERT INTO t VALUES ('a')")
	w.exec(w.applier, "INSERT INTO tidemark.unbuilt_indexes VALUES ('s.moods'::regclass)")
	w.exec(w.app, "ALTER TYPE mood ADD VALUE 'b'", "INSERT INTO t VALUES ('b')")
	w.read()
	pgtest.Must(t, w.prepare())
	w.expect(w.applier, "SELECT index FROM tidemark.unbuilt_indexes FOR UPDATE SKIP LOCKED", "NULL")
}
