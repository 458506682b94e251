package extension_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A role with REPLICATION can copy the WAL's files, so it knows all that our own messages hold.
func TestNoRoleCanForgeOurMessages(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.run(`CREATE ROLE cdc LOGIN REPLICATION`)
	s.as("postgres").run(`CREATE TABLE logged ()`)
	segment, err := os.ReadFile(filepath.Join(s.Dir, "pg_wal", rowsValue[string](s.rowsConn, `SELECT pg_walfile_name(pg_current_wal_flush_lsn())`)))
	pgtest.Must(t, err)
	ours := regexp.MustCompile(`(tidemark:\w+)\x00[MS]`).FindSubmatch(segment)
	if ours == nil {
		t.Fatal("the WAL has none of our messages")
	}
	s.records()

	const forged = 1 << 62
	cdc := s.as("cdc")
	for _, prefix := range []string{string(ours[1]), "tidemark", ""} {
		cdc.run(`SELECT pg_logical_emit_message(false, $1, 'M' || int8send($2)), pg_logical_emit_message(true, $1, 'S{}'::bytea),
			pg_logical_emit_message(true, $1, 'D' || int8send($3) || $4::bytea), pg_logical_emit_message(true, $1, 'D'::bytea)`,
			prefix, forged, s.id("t"), rowsDelta(rowsInsert(2)))
	}
	s.run(`INSERT INTO t VALUES (1, 'a')`)
	records := s.records()
	if got := rowsTranscript(records); got != "B (>1=1,2=a)" || slices.ContainsFunc(records, func(r change.Record) bool { return r.Mark.Resolved == forged }) {
		t.Fatalf("forged messages gave %s in %+v", got, records)
	}
	cdc.refuses("42501", rowsPeekSQL)
}

func TestOtherConsumersSeeNothingOfOurs(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	consumers := map[string]string{
		"test_decoding": `'only-local', 'on'`,
		"pgoutput":      `'proto_version', '1', 'publication_names', 'p', 'messages', 'on'`,
	}
	// A PostgreSQL that was built from source has no wal2json.
	if _, err := os.Stat(filepath.Join(rowsValue[string](s.rowsConn, `SELECT setting FROM pg_config WHERE name = 'PKGLIBDIR'`), "wal2json.so")); err == nil {
		consumers["wal2json"] = `'format-version', '2'`
		if rowsValue[bool](s.rowsConn, `SELECT current_setting('output_plugin_libraries', true) IS NOT NULL`) {
			s.run(`SET output_plugin_libraries = test_decoding, pgoutput, wal2json`)
		}
	}
	admin := s.as("postgres")
	admin.run(`CREATE TABLE cards (number text); INSERT INTO cards VALUES ('4111-unpublished'); CREATE PUBLICATION p FOR TABLE t`)
	for plugin := range consumers {
		s.run(`SELECT pg_create_logical_replication_slot($1, $1)`, plugin)
	}
	admin.run(`ALTER TABLE cards ADD expires int DEFAULT 1; TRUNCATE cards; CREATE ROLE ann PASSWORD 'hunter2'`)
	admin.run(`INSERT INTO t VALUES (1, 'published'); SELECT pg_logical_emit_message(true, 'outbox', 'their own')`)

	for plugin, options := range consumers {
		seen := strings.Join(rowsColumn[string](s.rowsConn, fmt.Sprintf(
			`SELECT encode(data, 'escape') FROM pg_logical_slot_get_binary_changes('%s', NULL, NULL, %s)`, plugin, options)), "\n")
		if leak := regexp.MustCompile(`tidemark|4111|SCRAM|md5|ALTER TABLE|ceiling`).FindString(seen); leak != "" {
			t.Errorf("%s was shown %q:\n%.1000s", plugin, leak, seen)
		}
		if !strings.Contains(seen, "published") || !strings.Contains(seen, "their own") {
			t.Errorf("%s missed what it should see:\n%.1000s", plugin, seen)
		}
	}
}

func TestReadingAllDataDoesNotCoverOurTables(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.run(`CREATE ROLE analyst LOGIN BYPASSRLS IN ROLE pg_read_all_data, pg_write_all_data`)
	analyst := s.as("analyst")
	for _, table := range rowsColumn[string](s.rowsConn, `
		SELECT relid::regclass::text FROM pg_class, unnest(ARRAY[oid, reltoastrelid]) relid
		WHERE relnamespace = 'tidemark'::regnamespace AND relkind = 'r' AND relid <> 0`) {
		analyst.refuses("42501", `SELECT FROM `+table)
		analyst.refuses("42501", `COPY `+table+` TO STDOUT`)
		if analyst.try(`DELETE FROM `+table) == nil {
			t.Errorf("the analyst may delete from %s", table)
		}
	}
	analyst.run(`SELECT FROM tidemark.sync_points, tidemark.shards`)
	s.run(`GRANT SELECT ON tidemark.lost_writes TO analyst`)
	analyst.run(`SELECT FROM tidemark.lost_writes`)
}

func TestTheDecoderOutlivesMaintenance(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	admin := s.as("postgres")
	admin.run(`CREATE TABLE other (id int)`)
	s.records()
	want := ""
	for i, chore := range []string{`REINDEX DATABASE postgres`, `VACUUM FULL`, `REINDEX SCHEMA CONCURRENTLY tidemark`,
		`CLUSTER tidemark.tables USING tables_relid_key`, `VACUUM FULL`, `REINDEX SYSTEM postgres`} {
		s.run(fmt.Sprintf(`INSERT INTO t VALUES (%d); ALTER TABLE other ADD c%[1]d int; SELECT tidemark.track('other');
			INSERT INTO other (c%[1]d) VALUES (7)`, i))
		want += fmt.Sprintf(" B (>1=%d) (>%d=7)", i, i+2)
		admin.run(chore)
	}
	s.rowsConn = s.internal() // with nothing in its caches
	s.expectRecords(want[1:])
}

func TestAColumnListNeverBreaksUpdates(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	admin := s.as("postgres")
	s.run(`CREATE TABLE t (id int PRIMARY KEY, v text, card text); INSERT INTO t VALUES (1); CREATE PUBLICATION early FOR TABLE t (id, v)`)
	s.refuses("0A000", `SELECT tidemark.track('t')`)
	admin.run(`UPDATE t SET v = 'a'; ALTER PUBLICATION early SET (publish = 'insert')`)
	s.run(`SELECT tidemark.track('t')`)

	admin.run(`CREATE TABLE parted (LIKE t) PARTITION BY LIST (id);
		CREATE PUBLICATION whole FOR TABLE t WHERE (id > 0); CREATE PUBLICATION root FOR TABLE parted (id) WITH (publish_via_partition_root)`)
	for _, sql := range []string{
		`CREATE PUBLICATION late FOR TABLE t (id, v)`, `ALTER PUBLICATION early SET (publish = 'insert, delete')`,
		`ALTER PUBLICATION whole SET TABLE t (id)`, `ALTER TABLE parted ATTACH PARTITION t DEFAULT`, `CREATE TABLE part PARTITION OF parted DEFAULT`,
	} {
		if refusal := admin.refuses("0A000", sql); refusal.Hint == "" {
			t.Errorf("%s: %v has no hint", sql, refusal)
		}
	}
	admin.run(`UPDATE t SET v = 'b'; DELETE FROM t`)
}

func TestOurTablesStatisticsShowNoRow(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE cards AS SELECT 4111000000 + i AS pan FROM generate_series(1, 50000) i`)
	w.replicates(`TRUNCATE cards`)
	w.exec(w.applier, `ANALYZE`)
	w.expect(w.applier, `SELECT string_agg(tablename, ' ') FROM pg_stats WHERE schemaname = 'tidemark' AND histogram_bounds::text ~ '\m41110\d{5}\M'`, "NULL")
	w.expect(w.applier, `SELECT string_agg(attrelid::regclass || '.' || attname, ' ') FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
		WHERE relnamespace = 'tidemark'::regnamespace AND relkind = 'r' AND attstattarget IS DISTINCT FROM 0
		  AND attname IN ('delta', 'undo', 'mismatches', 'secrets', 'password', 'sql')`, "NULL")
}

func TestPrivilegesOnOurObjectsAreReplicated(t *testing.T) {
	w := startSchemaTwins(t)
	const rights = `SELECT (has_function_privilege('app', 'tidemark.rows_at'::regproc, 'EXECUTE'), has_table_privilege('app', 'tidemark.sync_points', 'SELECT'))`
	w.exec(w.admin, `GRANT EXECUTE ON FUNCTION tidemark.rows_at TO app`)
	w.ship()
	w.expect(w.reader, rights, "(t,t)")
	w.exec(w.admin, `REVOKE ALL ON ALL FUNCTIONS IN SCHEMA tidemark FROM app`, `REVOKE SELECT ON tidemark.sync_points FROM PUBLIC`)
	w.ship()
	w.expect(w.reader, rights, "(f,f)")
}

// PostgreSQL 18 refuses that for a table with REPLICA IDENTITY FULL.
func TestAnUpsertReachesAPublishedPartitionWithAGeneratedColumn(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.define(`CREATE TABLE t (id int PRIMARY KEY, v int, g int GENERATED ALWAYS AS (v) STORED) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF t DEFAULT`)
	s.run(`CREATE PUBLICATION changes FOR TABLE part; INSERT INTO t VALUES (1, 1)`)
	if g := rowsValue[int](s.as("postgres"), `INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET v = 2 RETURNING g`); g != 2 {
		t.Errorf("the upsert left %d", g)
	}
}
