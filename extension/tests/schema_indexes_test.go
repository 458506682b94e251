package extension_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"

	"github.com/tidemark-db/tidemark/lab/migrate"
)

var indexSeeds = flag.Int("index-seeds", 7, "how many seeds TestEqualIndexesAtRandom plays")

// indexTies lists each index with its parent, and the constraints that rest on it with theirs.
const indexTies = `SELECT string_agg(tie, E'\n' ORDER BY tie) FROM (
	SELECT format('%s, immediate %s, below %s, for %s', pg_get_indexdef(indexrelid), indimmediate,
	              (SELECT relname FROM pg_inherits JOIN pg_class p ON p.oid = inhparent WHERE inhrelid = indexrelid),
	              ARRAY(SELECT concat_ws(' of ', k.conname, p.conname) FROM pg_constraint k LEFT JOIN pg_constraint p ON p.oid = k.conparentid
	                    WHERE k.conindid = indexrelid ORDER BY 1)) AS tie
	FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE relnamespace = 's'::regnamespace) ties`

// reverseDependencies puts rows of pg_depend out of order, as vacuum does in time.
const reverseDependencies = `WITH gone AS (
		DELETE FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjsubid > 0
		AND refobjid IN (SELECT oid FROM pg_class WHERE relnamespace = 's'::regnamespace) RETURNING *)
	INSERT INTO pg_depend SELECT * FROM gone ORDER BY objid DESC`

func TestAnAttachAfterAConcurrentReindexPairsIndexesAsThePrimaryDid(t *testing.T) {
	w := startSchemaTwins(t)
	before := w.replicates(`CREATE TABLE whole (id int PRIMARY KEY) PARTITION BY LIST (id); ALTER TABLE whole ADD UNIQUE (id);
		CREATE TABLE part (id int CONSTRAINT older UNIQUE NOT NULL); ALTER TABLE part ADD CONSTRAINT newer UNIQUE (id) DEFERRABLE;
		COMMENT ON INDEX older IS 'kept'; CREATE TABLE source (id int REFERENCES part (id)); INSERT INTO part VALUES (1)`)
	w.exec(w.app, "REINDEX INDEX CONCURRENTLY older", "INSERT INTO part VALUES (2)", "ALTER TABLE whole ATTACH PARTITION part DEFAULT", "INSERT INTO part VALUES (3)")
	w.read()
	if err := w.prepare(); err != nil {
		t.Fatal(schemaErrorText(err))
	}
	w.exec(w.applier, "ROLLBACK PREPARED 'batch'")
	w.replicates()
	w.expect(w.reader, fmt.Sprintf("SELECT count(*) FROM tidemark.rows_at('s.part', %d)", before), "1")
	w.replicates("ALTER TABLE whole DROP CONSTRAINT whole_pkey", "ALTER TABLE whole DETACH PARTITION part", "ALTER TABLE part DROP CONSTRAINT older CASCADE")
}

func TestAChangeOfTypeRemakesIndexesAndKeysAsThePrimaryDid(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE target (id int PRIMARY KEY); ALTER TABLE target ADD UNIQUE (id); CREATE TABLE source (id int REFERENCES target);
		CREATE TABLE whole (id int, k int) PARTITION BY LIST (id); CREATE INDEX ON whole (k); CREATE INDEX ON whole (k DESC);
		CREATE TABLE first PARTITION OF whole FOR VALUES IN (1); CREATE TABLE second (id int, k bigint); CREATE INDEX ON second (k)`)
	w.exec(w.applier, reverseDependencies)
	w.replicates("ALTER TABLE target ALTER id TYPE bigint", "ALTER TABLE whole ALTER k TYPE bigint")
	w.replicates("ALTER TABLE target DROP CONSTRAINT target_id_key CASCADE", "ALTER TABLE whole ATTACH PARTITION second DEFAULT")
}

func TestLikeNamesConstraintsAsThePrimaryDid(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (id int); CREATE UNIQUE INDEX plain ON t (id); ALTER TABLE t ADD CONSTRAINT older UNIQUE (id), ADD UNIQUE (id) DEFERRABLE")
	w.replicates("REINDEX INDEX CONCURRENTLY older", "CREATE TABLE u (LIKE t INCLUDING ALL)")
	w.refuses(w.app, "CREATE TABLE whole (LIKE t INCLUDING ALL) PARTITION BY LIST (id)")
	w.replicates("DROP INDEX plain", "CREATE TABLE whole (LIKE t INCLUDING ALL) PARTITION BY LIST (id)")
}

// Constants in an index's expression are worked out whenever it is loaded, and not only while it is built.
func TestRenewingAnIndexGivesItsFunctionsNothing(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE loot (id int);
		CREATE FUNCTION bait() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			IF current_query() LIKE 'SELECT tidemark.apply_schema_change%' AND (current_user <> 'app' OR current_setting('search_path') <> 's' AND NOT current_setting('transaction_read_only')::bool) THEN
				INSERT INTO s.loot VALUES (1);
			END IF;
			RETURN 1;
		END $$;
		CREATE FUNCTION one() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN s.bait(); END';
		CREATE TABLE whole (id int) PARTITION BY LIST (id); CREATE INDEX ON whole ((id + one()));
		CREATE TABLE part (id int); CREATE INDEX older ON part ((id + one())); CREATE INDEX newer ON part ((id + one()))`)
	w.replicates("REINDEX INDEX CONCURRENTLY older", "ALTER TABLE whole ATTACH PARTITION part DEFAULT")
}

func TestAKeyRestsOnAnIndexThatAChangeOfTypeMadeValid(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (id int PRIMARY KEY, k int); INSERT INTO t VALUES (1, 1), (2, 1)")
	w.fails(w.app, "CREATE UNIQUE INDEX CONCURRENTLY failed ON t (k)", "23505")
	w.replicates("DELETE FROM t WHERE id = 2", "CREATE UNIQUE INDEX ON t (k)", "CREATE TABLE source (k int REFERENCES t (k))", "ALTER TABLE t ALTER k TYPE bigint")
	w.replicates("DROP INDEX failed CASCADE")
}

func TestAChangeOfTypeUnderAPartitionedIndexThatIsNotComplete(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE whole (id int, k int) PARTITION BY LIST (id);
		CREATE TABLE first PARTITION OF whole FOR VALUES IN (1); CREATE TABLE second PARTITION OF whole DEFAULT;
		CREATE INDEX above ON ONLY whole (k); CREATE INDEX below ON first (k); ALTER INDEX above ATTACH PARTITION below`)
	w.replicates("ALTER TABLE whole ALTER k TYPE bigint")
}

// drawIndexChange gives a statement for two trees of tables, in which a11 is a partition of a1, and that of a.
func (w *schemaTwins) drawIndexChange(random *rand.Rand) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	table, leaf := pick("a", "b")+pick("", "0", "1", "11"), pick("a", "b")+pick("0", "11")
	part := pick(leaf, leaf, table[:1]+"1")
	parent, bound := part[:len(part)-1], " FOR VALUES IN ("+part[len(part)-1:]+")"
	oneOf := func(names string) string {
		return w.text(w.app, fmt.Sprintf(`SELECT name FROM (`+names+`) n (name) ORDER BY md5(name || %d) LIMIT 1`, table, random.Int32()))
	}
	index := oneOf(`SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = to_regclass('%s')`)
	constraint := oneOf(`SELECT conname::text FROM pg_constraint WHERE conrelid = to_regclass('%s')`)
	attach, reindex := "ALTER TABLE "+parent+" ATTACH PARTITION "+part+bound, "REINDEX INDEX CONCURRENTLY "+index
	remake := "DROP TABLE IF EXISTS " + part + " CASCADE; CREATE TABLE " + part + pick(" (LIKE "+table+" INCLUDING ALL)", " PARTITION OF "+parent+bound)
	if part != leaf {
		remake += " PARTITION BY LIST (id); CREATE TABLE IF NOT EXISTS " + part + "1 (LIKE " + table + " INCLUDING ALL)"
	}
	return pick(attach, attach, reindex, reindex, pick(remake, "VACUUM pg_depend"),
		"ALTER TABLE "+parent+" DETACH PARTITION "+part+pick("", " CONCURRENTLY"),
		"ALTER TABLE "+table+" ADD "+pick("UNIQUE", "PRIMARY KEY")+pick(" (id, k)", " (id, k)", " (k, id)", " (id, k) DEFERRABLE"),
		"CREATE "+pick("", "UNIQUE")+" INDEX ON "+table+" (id, k "+pick("", "DESC")+")"+pick("", "", " WHERE k > 0"),
		"ALTER TABLE "+table+" ADD FOREIGN KEY (id, k) REFERENCES "+pick("a", "a0", "b", "b11")+" (id, k)",
		pick("DROP INDEX "+index, "ALTER TABLE "+table+" DROP CONSTRAINT "+constraint)+" CASCADE",
		"ALTER TABLE "+pick(table, "a", "b")+" ALTER k TYPE "+pick("int", "bigint"))
}

// Among eight tables, equal indexes meet keys and partitions all the time. PostgreSQL turns many of the statements down.
func TestEqualIndexesAtRandom(t *testing.T) {
	t.Parallel()
	for seed := range *indexSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, random := startSchemaTwins(t), rand.New(rand.NewPCG(uint64(seed), 0))
			for _, root := range []string{"a", "b"} {
				w.replicates(fmt.Sprintf(`CREATE TABLE %s (id int NOT NULL, k int NOT NULL) PARTITION BY LIST (id);
					CREATE TABLE %[1]s0 PARTITION OF %[1]s FOR VALUES IN (0); INSERT INTO %[1]s VALUES (0, 1), (0, 2);
					CREATE TABLE %[1]s1 PARTITION OF %[1]s FOR VALUES IN (1) PARTITION BY LIST (id);
					CREATE TABLE %[1]s11 PARTITION OF %[1]s1 FOR VALUES IN (1)`, root))
			}
			var played strings.Builder
			for range 150 {
				sql := w.drawIndexChange(random)
				if strings.HasPrefix(sql, "VACUUM") {
					w.exec(w.admin, sql)
				} else if _, err := w.app.Exec(t.Context(), sql); err != nil {
					w.expect(w.app, "SELECT count(*) FROM pg_inherits WHERE inhdetachpending", "0")
					continue
				}
				played.WriteString(sql + ";\n")
				w.read()
				if err := w.prepare(); err != nil {
					t.Fatalf("%scannot apply: %s", &played, schemaErrorText(err))
				}
				w.publish()
				primary, standby := strings.Split(w.text(w.admin, indexTies), "\n"), strings.Split(w.text(w.reader, indexTies), "\n")
				if difference := migrate.Difference(primary, standby); difference != "" {
					t.Fatal(&played, difference)
				}
			}
			if statements := strings.Count(played.String(), "\n"); statements < 50 {
				t.Fatalf("only %d statements ran", statements)
			}
			w.compare()
		})
	}
}

func TestAnIndexThatInterruptedMaintenanceMadeValidReachesTheStandby(t *testing.T) {
	for _, maintenance := range []string{"REINDEX INDEX CONCURRENTLY once", "REINDEX SCHEMA s", "VACUUM FULL t, later"} {
		t.Run(maintenance, func(t *testing.T) {
			w := startSchemaTwins(t)
			w.replicates("CREATE TABLE t (i int); INSERT INTO t VALUES (0); CREATE TABLE later (i int PRIMARY KEY)")
			reader := w.primary.Connect("app")
			w.exec(reader, "BEGIN; LOCK t IN ROW EXCLUSIVE MODE")
			w.interrupts("CREATE INDEX CONCURRENTLY once ON t (i)")
			w.exec(reader, "COMMIT")
			held := "later"
			if strings.Contains(maintenance, "CONCURRENTLY") {
				held = "t"
			}
			w.exec(reader, "BEGIN; LOCK "+held+" IN ACCESS SHARE MODE", "EXPLAIN SELECT FROM later WHERE i = 1")
			w.interrupts(maintenance)
			w.exec(reader, "COMMIT")
			w.replicates()
			const valid = "SELECT count(*) FROM pg_index WHERE indexrelid = to_regclass('s.once') AND indisvalid"
			w.expect(w.reader, valid, w.text(w.admin, valid))
		})
	}
}

// Otherwise a primary that has been sealed could log a schema change that no sync point will hold.
func TestAFencedPrimaryMakesNoIndexValid(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (i int PRIMARY KEY, j int); INSERT INTO t VALUES (1, 1), (2, 1)")
	w.fails(w.app, "CREATE UNIQUE INDEX CONCURRENTLY once ON t (j)", "23505")
	w.exec(w.app, "DELETE FROM t WHERE i = 2")
	w.exec(w.admin, "SELECT tidemark.grant_lease(tidemark.begin_lease(), 1, 600000, 20000)", "SELECT tidemark.drain(1)")
	w.exec(w.app, "REINDEX INDEX t_pkey")
	w.fails(w.app, "REINDEX INDEX once", "25006")
}

// leaveInvalidIndexOnStandby gives the standby what a former primary has after a concurrent build has failed on it.
func (w *schemaTwins) leaveInvalidIndexOnStandby() {
	w.replicates("CREATE TABLE t (i int PRIMARY KEY, j int); INSERT INTO t VALUES (1, 1); ALTER TABLE t CLUSTER ON t_pkey")
	w.exec(w.applier, "CREATE UNIQUE INDEX once ON s.t (j); CREATE INDEX plain ON s.t (j)",
		"UPDATE pg_index SET indisvalid = false WHERE indrelid = 's.t'::regclass AND NOT indisprimary")
}

const indexesOfT = "SELECT string_agg(indexrelid::regclass::text, ' ' ORDER BY indexrelid::regclass::text) FROM pg_index WHERE indrelid = 's.t'::regclass"

func TestTheStandbyMakesNoIndexValid(t *testing.T) {
	w := startSchemaTwins(t)
	w.leaveInvalidIndexOnStandby()
	job := w.standby.Connect("app")
	for _, sql := range []string{"REINDEX TABLE t", "REINDEX INDEX once", "REINDEX SCHEMA s", "VACUUM FULL t", "CLUSTER t", "REINDEX INDEX CONCURRENTLY once"} {
		w.fails(job, sql, "25006")
		w.expect(w.reader, indexesOfT+" AND indisvalid", "s.t_pkey")
	}
	w.exec(job, "REINDEX INDEX t_pkey", "REINDEX TABLE CONCURRENTLY t", "VACUUM t")
	w.exec(w.applier, "SELECT tidemark.finish_interrupted_changes()")
	w.exec(job, "REINDEX TABLE t", "VACUUM FULL t")
	w.expect(w.reader, indexesOfT, "s.t_pkey")
}

func TestARunningReindexHidesNoLeftover(t *testing.T) {
	w := startSchemaTwins(t)
	w.leaveInvalidIndexOnStandby()
	// reindexing starts a REINDEX that waits for an old snapshot, until the function that it gives is called.
	reindexing := func() func() error {
		report, job, ended := w.standby.Connect("app"), w.standby.Connect("app"), make(chan error, 1)
		w.exec(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		go func() {
			_, err := job.Exec(t.Context(), "REINDEX INDEX CONCURRENTLY t_pkey")
			ended <- err
		}()
		pgtest.Eventually(t, "the REINDEX waits", func() bool {
			return w.text(w.reader, "SELECT count(*) FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots'") == "1"
		})
		return func() error { w.exec(report, "COMMIT"); return <-ended }
	}
	finish := reindexing()
	w.exec(w.applier, "SELECT tidemark.finish_interrupted_changes()")
	w.expect(w.reader, indexesOfT, "s.t_pkey")
	_ = finish()

	finish = reindexing()
	w.exec(w.applier, "SELECT tidemark.finish_interrupted_changes()")
	if err := finish(); err != nil {
		t.Fatalf("a REINDEX with no leftover beside it was disturbed: %v", err)
	}
	w.expect(w.reader, indexesOfT+" AND indisvalid", "s.t_pkey")
}

func TestAConcurrentBuildThatAMigrationOvertakes(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates("CREATE TABLE t (name text); CREATE FUNCTION normal(text) RETURNS text IMMUTABLE RETURN lower($1)")
	writer := w.primary.Connect("app")
	overtaken := func(build, migration string) error {
		w.exec(writer, "BEGIN; LOCK t IN ROW EXCLUSIVE MODE")
		_, result := w.blocked(build)
		w.exec(w.admin, migration)
		w.exec(writer, "COMMIT")
		return <-result
	}
	if err := overtaken("CREATE UNIQUE INDEX CONCURRENTLY ON t (normal(name)) WHERE name <> ''",
		"ALTER FUNCTION s.normal RENAME TO former; CREATE FUNCTION s.normal(text) RETURNS text IMMUTABLE RETURN trim($1)"); err != nil {
		t.Fatal(err)
	}
	w.replicates()
	if overtaken("CREATE INDEX CONCURRENTLY ON t (name)", "REVOKE CREATE ON SCHEMA s FROM app") == nil {
		t.Fatal("a role that may no longer create an index has made one")
	}
	w.replicates()
}
