package extension_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestASubscriptionsRowsAreChecked(t *testing.T) {
	s, admin, _ := commitPrimary(t, "wal_retrieve_retry_interval = 100ms", "wal_keep_size = 0")
	source := commitPlainServer(t)
	// The source's text becomes a regclass here, which may name what the standby lacks.
	const bad = `'pg_toast.pg_toast_1255'`
	source.Exec(`CREATE TABLE moved (a int PRIMARY KEY, r text); INSERT INTO moved VALUES (1, ` + bad + `); CREATE PUBLICATION p FOR TABLE moved`)
	s.Exec(`CREATE TABLE moved (a int PRIMARY KEY, r regclass) PARTITION BY HASH (a);
		CREATE TABLE part PARTITION OF moved FOR VALUES WITH (MODULUS 1, REMAINDER 0)`)
	s.Exec(`CREATE SUBSCRIPTION s CONNECTION '` + source.Conninfo("postgres") + `' PUBLICATION p WITH (disable_on_error)`)

	commitAwait(t, admin, `NOT subenabled OR EXISTS (SELECT FROM moved) FROM pg_subscription`)
	commitExpect(t, admin, `SELECT count(*) FROM moved`, "0")
	if t.Failed() {
		return
	}
	commitExpectLog(t, s, `cannot replicate a row of "part"`)
	source.Exec(`UPDATE moved SET r = 'pg_class'`)
	s.Exec(`ALTER SUBSCRIPTION s ENABLE`)
	commitAwait(t, admin, `bool_and(srsubstate = 'r') FROM pg_subscription_rel`)
	source.Exec(`INSERT INTO moved VALUES (2, 'pg_class')`)
	commitAwait(t, admin, `count(*) = 2 FROM moved`)

	// The WAL of the worker's last transaction is gone when its next one begins.
	for range 3 {
		s.Exec(`INSERT INTO t VALUES (1); SELECT pg_switch_wal()`)
		s.Exec(`CHECKPOINT`)
	}
	source.Exec(`INSERT INTO moved VALUES (3, 'pg_class')`)
	commitAwait(t, admin, `NOT subenabled OR (SELECT count(*) = 3 FROM moved) FROM pg_subscription`)
	commitExpect(t, admin, `SELECT count(*) FROM moved`, "3")

	for _, change := range []string{
		`INSERT INTO moved VALUES (4, ` + bad + `)`, `UPDATE moved SET r = ` + bad + ` WHERE a = 2`,
		`INSERT INTO moved VALUES (5, ` + bad + `); UPDATE moved SET r = NULL WHERE a = 5`,
	} {
		source.Exec(change)
		commitAwait(t, admin, `NOT subenabled FROM pg_subscription`)
		commitExpect(t, admin, `SELECT count(*) || ' ' || max(r::text) FROM moved`, "3 pg_class")
		var end string
		pgtest.Must(t, source.Connect("postgres").QueryRow(t.Context(), `SELECT pg_current_wal_lsn()::text`).Scan(&end))
		commitAwait(t, admin, `NOT EXISTS (SELECT FROM pg_stat_subscription WHERE pid IS NOT NULL)`)
		s.Exec(`SELECT pg_replication_origin_advance('pg_' || oid, '` + end + `') FROM pg_subscription`)
		s.Exec(`ALTER SUBSCRIPTION s ENABLE`)
	}
}

// Each of these rows is small on its page. The last is not even compressed.
func TestASmallRowWithAHugeTextIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE TYPE deep0 AS (v text)`)
	deep := `ROW('"')::deep0`
	for i := 1; i <= 28; i++ {
		w.exec(w.app, fmt.Sprintf(`CREATE TYPE deep%d AS (v deep%d)`, i, i-1))
		deep = fmt.Sprintf(`ROW(%s)::deep%d`, deep, i)
	}
	w.replicates(`CREATE TABLE t (id int PRIMARY KEY, list numeric[], document jsonb); CREATE TABLE nested (v deep28);
		CREATE TABLE parted (LIKE t) PARTITION BY HASH (id); CREATE TABLE part PARTITION OF parted FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		INSERT INTO t VALUES (1, array_fill(1.5, '{20000}'), to_jsonb(array_fill(1.5, '{20000}')))`)
	numbers := strings.Repeat("1e131071,", 3900) + "0"
	w.refuses(w.app, `INSERT INTO t (id, list) VALUES (2, '{`+numbers+`}')`)
	w.refuses(w.app, `WITH w AS (UPDATE t SET document = '[`+numbers+`]') SELECT`)
	w.refusesCopy("parted (id, document)", "2\t["+numbers+"]\n")
	// Each half would pass by itself, and the update leaves the first alone, out of line.
	half := strings.Repeat("1e131071,", 1950) + "0"
	w.exec(w.app, `BEGIN; ALTER TABLE t ALTER list SET STORAGE EXTERNAL; INSERT INTO t (id, list) VALUES (3, '{`+half+`}')`)
	w.refuses(w.app, `UPDATE t SET document = '[`+half+`]' WHERE id = 3`)
	w.exec(w.app, `ROLLBACK`)
	w.refuses(w.app, `INSERT INTO nested VALUES (`+deep+`)`)
	w.replicates(`INSERT INTO nested VALUES (ROW(NULL))`)
}

func TestNoSettingOrDisabledTriggerSparesARow(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TABLE t (r regclass); CREATE TABLE scratch.local ()`)
	w.exec(w.admin, `ALTER TABLE s.t DISABLE TRIGGER ALL; SET session_replication_role = replica`)
	w.refuses(w.admin, `INSERT INTO s.t VALUES ('scratch.local')`)
}

func TestTheExtremesOfTimeReplicateInsideAnything(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE TYPE spans AS RANGE (subtype = interval); CREATE DOMAIN moment AS timestamptz CHECK (VALUE > '2000-01-01');
		CREATE TYPE pair AS (gone int, note text, span interval, at moment, during tsrange, nothing int); ALTER TYPE pair DROP ATTRIBUTE gone;
		CREATE TYPE pairs AS RANGE (subtype = pair);
		CREATE TABLE t (id int, a tsrange, b tstzmultirange, c spans[], d pair, e pair[], f pairs_multirange, g moment[], h spans_multirange);
		INSERT INTO t SELECT 1, tsrange('2027-01-01', plain, '[]'), tstzmultirange(tstzrange(NULL, '2027-01-01'), tstzrange(zoned, NULL)),
			ARRAY[spans(least_span, '1 day', '(]'), 'empty', NULL], p, ARRAY[p, NULL, ROW('294277-01-01 00:00:00', '1 s', NULL, NULL, 1)::pair],
			pairs_multirange(pairs(p, p, '[]')), ARRAY[zoned::moment], spans_multirange(spans(least_span, '0'), spans('1 day', NULL))
		FROM (SELECT timestamp '294276-12-31 23:59:59.999999'::timestamp(0), timestamptz '294276-12-31 23:59:59.999999 UTC'::timestamptz(0),
		             interval '-3 days -9223372036854775808 us') v (plain, zoned, least_span),
		     LATERAL (SELECT ROW('a "(],\ -2562047788:00:54.775808', least_span, zoned, tsrange(plain, NULL), NULL)::pair) q (p)`)
	const all = `SELECT string_agg(t::text, ' ' ORDER BY id) FROM s.t`
	for _, change := range []string{`SELECT`, `UPDATE t SET id = -id; INSERT INTO t SELECT * FROM t`, `DELETE FROM t`} {
		w.exec(w.app, change)
		w.ship()
		w.expect(w.reader, all, w.text(w.admin, all))
	}
}

// The two times of each table are on different days in Tokyo, and on the same day for its owner.
func TestAUniqueIndexMustNotDependOnItsBuildersSettings(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `ALTER ROLE app SET TimeZone = 'UTC'`)
	w.replicates(`CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'; SET TimeZone = 'UTC';
		CREATE TABLE t AS SELECT 1 i, timestamptz '2000-01-01 12:00' + n * interval '1 day' AS at FROM generate_series(1, 200) n;
		INSERT INTO t VALUES (1, '2027-01-01 16:00');
		CREATE TABLE parted (LIKE t) PARTITION BY LIST (i); CREATE TABLE part PARTITION OF parted DEFAULT; INSERT INTO parted SELECT * FROM t;
		CREATE TABLE keyed AS SELECT * FROM t; CREATE UNIQUE INDEX ON keyed (day(at));
		INSERT INTO t VALUES (1, '2027-01-01 14:00')`, `SET TimeZone = 'Asia/Tokyo'`)
	for _, sql := range []string{
		`CREATE INDEX ON t (day(at))`, `CREATE UNIQUE INDEX ON t (day(at))`, `ALTER TABLE t ADD EXCLUDE (day(at) WITH =)`, `CREATE UNIQUE INDEX ON parted (i, day(at))`,
		`ALTER TABLE keyed ALTER i TYPE bigint`, `CREATE UNIQUE INDEX CONCURRENTLY half ON t (day(at))`,
	} {
		w.refuses(w.app, sql)
	}
	w.replicates(`DROP INDEX half`, `CREATE INDEX ON keyed (i)`)

	for _, sql := range []string{
		`REINDEX TABLE keyed`, `REINDEX SCHEMA s`, `VACUUM FULL keyed`, `CLUSTER keyed USING keyed_i_idx`, `REINDEX INDEX CONCURRENTLY keyed_day_idx`,
	} {
		w.refuses(w.app, sql)
	}
	w.exec(w.app, `DROP INDEX keyed_day_idx_ccnew`, `REINDEX INDEX keyed_i_idx`,
		`SET TimeZone = 'UTC'`, `REINDEX TABLE CONCURRENTLY keyed`, `VACUUM FULL keyed`, `SET TimeZone = 'Asia/Tokyo'`)

	// Only a session that passes the checks can repeat this. The primary then accepts a row whose entry the standby has already.
	w.exec(w.admin, `SET LOCAL tidemark.internal = on; SET LOCAL TimeZone = 'Asia/Tokyo'; REINDEX TABLE s.keyed`)
	w.exec(w.app, `INSERT INTO keyed VALUES (1, '2027-01-01 14:00 UTC')`)
	w.ship()
	w.expect(w.reader, `SELECT count(*) FROM s.keyed`, "202")

	// The standby builds that index again when it rids the table of a deleted row that a new index cannot hold, and when it renews it.
	w.exec(w.app, `INSERT INTO keyed VALUES (0, '1999-01-01 12:00')`)
	w.ship()
	w.exec(w.app, `DELETE FROM keyed WHERE i = 0`, `SET TimeZone = 'UTC'`, `VACUUM FULL keyed`, `CREATE INDEX ON keyed ((1 / i))`)
	w.ship()
	w.exec(w.applier, `SELECT tidemark.renew_index('s.keyed_day_idx')`)
	w.expect(w.reader, `SELECT count(*) FROM s.keyed`, "202")
}

func TestADatabasesOwnerRebuildsAnotherRolesIndexOnlyUnderThatRolesSettings(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, `ALTER ROLE app SET TimeZone = 'UTC'; CREATE ROLE keeper LOGIN; ALTER DATABASE postgres OWNER TO keeper`)
	w.exec(w.app, `CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date'; SET TimeZone = 'UTC';
		CREATE TABLE t AS SELECT timestamptz '2027-01-01 16:00' AS at; CREATE INDEX ON t (day(at)); GRANT USAGE ON SCHEMA s TO keeper`)
	keeper := w.primary.Connect("keeper")
	w.exec(keeper, `SET TimeZone = 'UTC'`, `VACUUM FULL s.t`, `SET TimeZone = 'Asia/Tokyo'`)
	w.refuses(keeper, `VACUUM FULL s.t`)
}

// JDBC sends its time zone as it connects, which makes that the session's default.
func TestAClientCannotChooseTheOwnersSettings(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE FUNCTION zone(int) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT current_setting('TimeZone')$$;
		CREATE TABLE t (i int); CREATE UNIQUE INDEX ON t (zone(i))`)
	w.refuses(rowsConnect(t, w.primary.Conninfo("app")+" timezone=Pacific/Chatham").Conn, `INSERT INTO t VALUES (1)`)
}

// Both sessions have looked at the table before the type deep inside it gains its fields.
func TestANewFieldOfACompositeTypeIsSeen(t *testing.T) {
	w := startSchemaTwins(t)
	w.replicates(`CREATE TYPE inside AS (i int); CREATE TYPE outside AS (list inside[]); CREATE TABLE t (v outside); CREATE TABLE scratch.local ()`,
		`INSERT INTO t VALUES (ROW(ARRAY[ROW(1)::inside]))`)
	w.replicates(`ALTER TYPE inside ADD ATTRIBUTE r regclass, ADD ATTRIBUTE span interval`)
	w.refuses(w.app, `INSERT INTO t VALUES (ROW(ARRAY[ROW(1, 'scratch.local', NULL)::inside]))`)
	w.exec(w.app, `INSERT INTO t VALUES (ROW(ARRAY[ROW(1, NULL, '-9223372036854775808 us')::inside]))`)
	w.ship()
	w.expect(w.reader, `SELECT count(*) FROM s.t`, "2")
}
