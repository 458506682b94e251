package extension_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// rowsStartAccounts gives a standby whose account 5 holds 0 at D = 11, and 1 at D = 21 and now.
func rowsStartAccounts(t *testing.T) *rowsServer {
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE accounts (id int PRIMARY KEY, balance numeric, note text);
		INSERT INTO accounts SELECT i, 0, 'n' FROM generate_series(1, 20000) i; ANALYZE accounts`)
	s.publish(10)
	s.apply(20, "accounts", change.Pair{Old: rowsImage(5, 0, "n"), New: rowsImage(5, 1, "n")}, rowsInsert(0, 7), rowsDelete(6, 0, "n"))
	s.publish(20)
	return s
}

func TestRowsAtUsesIndexesInAnyQuery(t *testing.T) {
	t.Parallel()
	s := rowsStartAccounts(t)
	s.run(`CREATE VIEW first_point AS SELECT * FROM tidemark.at(NULL::accounts, 11)`)
	for query, want := range map[string]string{
		`SELECT balance FROM tidemark.at(NULL::accounts, 11) WHERE id = 5`:                                               "0",
		`SELECT id FROM tidemark.at(NULL::accounts, 11) WHERE id IN (0, 6, 7) ORDER BY 1`:                                "6 7",
		`SELECT a FROM tidemark.at(NULL::accounts, (SELECT max(d) FROM tidemark.sync_points)) a WHERE id = 5`:            "(5,1,n)",
		`SELECT (SELECT balance FROM tidemark.at(NULL::accounts, d) WHERE id = 5) FROM tidemark.sync_points`:             "0 1",
		`SELECT y FROM tidemark.sync_points p, tidemark.at(NULL::accounts, p.d) a(x, y) WHERE x = 5 ORDER BY d DESC`:     "1 0",
		`WITH c AS (SELECT 21 AS d) SELECT balance FROM tidemark.at(NULL::accounts, (TABLE c)) WHERE id = 0`:             "7",
		`SELECT balance FROM first_point WHERE id = 5`:                                                                   "0",
		`SELECT b.balance - a.balance FROM first_point a JOIN tidemark.at(NULL::accounts, 21) b USING (id) WHERE id = 5`: "1",
	} {
		s.expect(want, query)
		if plan := strings.Join(rowsColumn[string](s.rowsConn, "EXPLAIN "+query), "\n"); !strings.Contains(plan, "accounts_pkey") ||
			strings.Contains(plan, "Seq Scan on accounts") {
			t.Errorf("%s does not use the index:\n%s", query, plan)
		}
	}
	s.expect("20000", `SELECT max(ordinality) FROM tidemark.at(NULL::accounts, 11) WITH ORDINALITY`)
	s.expect("20000", `SELECT count(*) FROM (SELECT tidemark.at(NULL::accounts, 11)) a`)
	s.expect("1", `SELECT count(*) FROM (SELECT tidemark.images_at($1, 10) LIMIT 1) a`, s.id("accounts"))
	s.expect("01ab", `SELECT checksum FROM tidemark.sync_points WHERE d = 11`)
	s.expect("false", `SELECT tidemark.at_keeps(NULL::accounts, 11, 1, 'accounts'::regclass, '(4294967295,1)')`)

	// A prepared statement is parsed again when a column changes its type, and text has no "+".
	s.run(`CREATE TABLE t (id int); SELECT tidemark.track('t'); INSERT INTO t VALUES (1);
		PREPARE p AS SELECT id + 1 FROM tidemark.at(NULL::t, 21); EXECUTE p; ALTER TABLE t ALTER id TYPE text`)
	s.refuses("42883", `EXECUTE p`)
}

// The upgrade of a library is played by changing a collation's rules and its recorded version.
func TestRowsAtUsesNoIndexThatAnotherVersionOfACollationSorted(t *testing.T) {
	skipUnlessBuiltWith(t, "icu")
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE COLLATION german (PROVIDER = icu, LOCALE = 'de');
		CREATE TABLE payees (name text COLLATE german PRIMARY KEY); INSERT INTO payees SELECT generate_series(1, 1000)`)
	s.publish(10)
	locale := "colllocale"
	if pgtest.Major(t) < 17 {
		locale = "colliculocale"
	}
	s.run(`UPDATE pg_collation SET ` + locale + ` = 'de-u-kn', collversion = 'earlier' WHERE collname = 'german'`)
	reader := s.internal() // a new process, which has not loaded the earlier rules
	reader.run(`SET enable_seqscan = off`)
	const query = `SELECT count(*) FROM tidemark.at(NULL::payees, 11) WHERE name IN ('5', '50', '500', '77', '999')`
	reader.expect("5", query)

	s.run(`REINDEX TABLE payees`)
	s.run(`ALTER COLLATION german REFRESH VERSION`)
	if plan := strings.Join(rowsColumn[string](reader, "EXPLAIN "+query), "\n"); !strings.Contains(plan, "payees_pkey") {
		t.Errorf("the index is not used after the refresh:\n%s", plan)
	}
}

func TestRowsAtPrunesNoPartitionOfATableWithAMisplacedRow(t *testing.T) {
	skipUnlessBuiltWith(t, "icu")
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE names (name text COLLATE "en-x-icu") PARTITION BY RANGE (name);
		CREATE TABLE early PARTITION OF names FOR VALUES FROM ('a') TO ('m'); CREATE TABLE late PARTITION OF names DEFAULT`)
	s.publish(10)
	reader := s.internal()
	reader.run(`SET plan_cache_mode = force_generic_plan`)
	const query = `SELECT count(*) FROM tidemark.at(NULL::names, $1) WHERE name = 'Zoe'`
	reader.expect("0", query, 11) // the connection keeps this plan
	s.apply(20, "early", rowsInsert("Zoe"))
	s.publish(20)
	reader.expect("1", query, 21)
}

// A read by key skips the history of other rows. WITH ORDINALITY keeps the call as it is, and so skips nothing.
func TestRowsAtByKeyGivesWhatTheWholeTableDoes(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE t (n int, k bigint);
		INSERT INTO t VALUES (1, 1), (1, 1), (2, 2), (3, -1), (4, 0), (5, NULL), (6, 11), (7, 9223372036854775807)`)
	s.publish(10)
	s.apply(20, "t", rowsDelete(1, 1), change.Pair{Old: rowsImage(2, 2), New: rowsImage(2, 1)}, rowsInsert(6, 11), rowsInsert(8, 12),
		change.Pair{Old: rowsImage(3, -1), New: rowsImage(3, 0)}, change.Pair{Old: rowsImage(5), New: rowsImage(5, 2)}, rowsDelete(4, 0),
		change.Pair{Old: rowsImage(7, "9223372036854775807"), New: rowsImage(8, "9223372036854775807")})
	s.publish(20)
	s.run(`SET plan_cache_mode = force_generic_plan`)
	for _, query := range []string{
		`SELECT n FROM AT WHERE k = KEY`,
		`SELECT n FROM AT WHERE n > 0 AND (KEY = k AND n < 9)`,
		`SELECT k FROM AT WHERE n = KEY`,
		`SELECT n FROM AT WHERE k = KEY OR n = 3`,
		`SELECT n FROM AT WHERE NOT k = KEY`,
		`SELECT (g, n) FROM generate_series(1, 8) g LEFT JOIN AT ON n = g WHERE k = KEY`,
		`SELECT (g, n) FROM generate_series(1, 8) g LEFT JOIN AT ON n = g WHERE k IS DISTINCT FROM KEY`,
		`SELECT n FROM AT WHERE k IN (KEY, 2) OR k IS NULL`,
		`SELECT n FROM AT WHERE k::text = lower((KEY)::text) AND n < extract(year FROM now())`,
		`SELECT (g, n) FROM generate_series(1, 8) g RIGHT JOIN AT ON n = g AND k = KEY`,
		`SELECT n FROM generate_series(0, 2) g (k), AT WHERE g.k = KEY`,
		`SELECT (SELECT count(*) FROM AT WHERE g.k = KEY) FROM generate_series(0, 2) g (k)`,
	} {
		for _, key := range []int64{1, 2, -1, 0, 11, 12, 7, 9223372036854775807} {
			ask := func(call, value string, args ...any) string {
				inner := strings.NewReplacer("AT", "tidemark.at(NULL::t, 11) "+call+" a", "KEY", value).Replace(query)
				return rowsColumn[string](s.rowsConn, `SELECT ARRAY(SELECT r::text FROM (`+inner+`) r ORDER BY 1)::text`, args...)[0]
			}
			want := ask("WITH ORDINALITY", fmt.Sprint(key))
			if constant, parameter := ask("", fmt.Sprint(key)), ask("", "$1::bigint", key); constant != want || parameter != want {
				t.Errorf("%s with the key %d gave %s and %s, not %s", query, key, constant, parameter, want)
			}
		}
	}
	s.expectRestored("1", `tidemark.at(NULL::t, 11) WHERE k = 1`)
	s.refuses("22023", `SELECT tidemark.at_restores(NULL::t, 11, 1, ev_action, ROW()) FROM pg_rewrite`)
}

// expectRestored checks how many rows a read at a sync point rebuilds from history, which are those that it has kept in memory.
func (s *rowsServer) expectRestored(want, from string) {
	s.t.Helper()
	plan := rowsColumn[string](s.rowsConn, `EXPLAIN (ANALYZE, FORMAT JSON) SELECT * FROM `+from)[0]
	s.expect(want, `SELECT (scan->'Actual Rows')::int + (scan->'Rows Removed by Filter')::int
		FROM jsonb_path_query($1, 'strict $.** ? (@."Function Name" == "at_restores")') scan`, plan)
}

func TestRowsAtKeepsOnlyTheWantedRowsInMemoryWhateverTheKey(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE t (reference uuid, name varchar, amount numeric, at timestamptz)`)
	var come, gone []change.Pair
	for i := 10; i < 20; i++ {
		gone = append(gone, rowsDelete(fmt.Sprint("00000000-0000-0000-0000-0000000000", i), fmt.Sprint("N", i), fmt.Sprint(i, ".0"), fmt.Sprint(2000+i, "-01-01 00:00:00+00")))
	}
	for _, pair := range gone {
		come = append(come, change.Pair{New: pair.Old})
	}
	s.apply(10, "t", come...)
	s.publish(10)
	s.apply(20, "t", gone...)
	s.publish(20)
	s.run(`SET TimeZone = 'Asia/Tokyo'`)
	for _, condition := range []string{
		`reference = '00000000000000000000000000000012'`, `name = 'N12'`, `lower(name) = 'n12'`, `amount = 12`, `amount BETWEEN 11.5 AND 12.5`,
		`name = ANY ('{N12,N99}')`, `at = '2012-01-01 09:00'::text::timestamptz`, `(name, amount) = ('N12', 12)`,
	} {
		s.expect("N12", `SELECT name FROM tidemark.at(NULL::t, 11) WHERE `+condition)
		s.expectRestored("1", `tidemark.at(NULL::t, 11) WHERE `+condition)
	}
}

func TestRowsAtRefusesWhatItCannotShow(t *testing.T) {
	t.Parallel()
	s := rowsStartAccounts(t)
	for _, form := range []string{"", " WITH ORDINALITY"} {
		at := `SELECT * FROM tidemark.at(NULL::accounts, $1)` + form + ` WHERE id = -1`
		for code, d := range map[string]any{"22023": 12, "22004": nil} {
			if s.refuses(code, at, d).Hint == "" {
				t.Errorf("%s has no hint", code)
			}
		}
		s.run(`BEGIN; DELETE FROM tidemark.batches WHERE u = 10`)
		s.refuses("72000", at, 11)
		s.run(`ROLLBACK; BEGIN; UPDATE tidemark.node SET reign = 2`)
		s.refuses("72000", at, 11)
		s.run(`ROLLBACK`)
	}
	s.refuses("22023", `SELECT * FROM tidemark.at(NULL::accounts, 99)`)
	s.refuses("42809", `SELECT * FROM tidemark.at(NULL::int, 11)`)
	s.refuses("42809", `SELECT * FROM tidemark.at(NULL::pg_class, 11)`)
	s.run(`DELETE FROM accounts WHERE id = 0`)
	s.refuses("TM002", `SELECT tidemark.images_at($1, 10)`, s.id("accounts"))
	s.run(`SELECT tidemark.take_side('primary', 2)`)
	s.refuses("55000", `SELECT * FROM tidemark.at(NULL::accounts, 21)`)
	s.refuses("55000", `SELECT tidemark.images_at($1, 20)`, s.id("accounts"))
}

func TestRowsAtChecksPrivileges(t *testing.T) {
	t.Parallel()
	s := rowsStartAccounts(t)
	s.run(`CREATE ROLE auditor LOGIN; GRANT SELECT (id) ON accounts TO auditor`)
	auditor := s.as("auditor")
	const read = `SELECT balance FROM tidemark.at(NULL::accounts, 11) WHERE id = 5`
	refused := func() {
		t.Helper()
		auditor.refuses("42501", read)
		auditor.refuses("42501", `SELECT * FROM tidemark.at(NULL::accounts, 11) WHERE note::int = 1`)
		auditor.refuses("42501", `SELECT * FROM tidemark.at_restores(NULL::accounts, 11, 1)`)
		auditor.refuses("42501", `SELECT tidemark.at_keeps(NULL::accounts, 11, 1, 'accounts'::regclass, '(0,1)')`)
	}
	refused()
	auditor.refuses("42501", `TABLE tidemark.history`)
	auditor.expect("11 21", `SELECT d FROM tidemark.sync_points ORDER BY 1`)
	s.run(`GRANT SELECT (balance, note) ON accounts TO auditor`)
	auditor.expect("0", read)
	s.run(`GRANT SELECT ON accounts TO auditor`)
	auditor.expect("0", read)
	s.run(`ALTER TABLE accounts ENABLE ROW LEVEL SECURITY`)
	refused()
	s.run(`ALTER ROLE auditor BYPASSRLS`)
	auditor.expect("0", read)
}

func TestRowsAtOutlivesItsSnapshot(t *testing.T) {
	t.Parallel()
	s := rowsStartAccounts(t)
	const read = `SELECT count(*) || ':' || sum(balance) FROM tidemark.at(NULL::accounts, $1)`
	reader := s.as("postgres")

	// The read starts before its marker has arrived.
	s.apply(30, "accounts", rowsInsert(-1, 100))
	answer := make(chan string)
	go func() {
		var got string
		err := reader.QueryRow(t.Context(), read, 31).Scan(&got)
		answer <- fmt.Sprint(got, err)
	}()
	pgtest.Eventually(t, "the reader waits", func() bool {
		return rowsValue[bool](s.rowsConn, `SELECT wait_event = 'Extension' IS TRUE FROM pg_stat_activity WHERE pid = $1`, reader.PgConn().PID())
	})
	s.publish(30)
	if got := <-answer; got != "20001:108<nil>" {
		t.Fatal(got)
	}

	// A rewrite hides every row from an older snapshot.
	reader.run(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	s.run(`ALTER TABLE accounts ALTER id TYPE bigint`)
	reader.run(`SAVEPOINT plain`)
	reader.refuses("40001", `SELECT count(*) FROM accounts`)
	reader.run(`ROLLBACK TO plain`)
	reader.expect("20000:0", read, 11)

	// Pruning does not pull history from under a reader.
	reader.run(`COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	s.run(`DELETE FROM tidemark.batches WHERE u < 30; DELETE FROM tidemark.history WHERE u <= 30`)
	reader.expect("20000:0", read, 11)
}

func TestRowsAtAcrossColumnChanges(t *testing.T) {
	t.Parallel()
	s := rowsStartAccounts(t)
	s.define(`ALTER TABLE accounts DROP note, ADD later text; ALTER TABLE accounts RENAME balance TO amount`)
	s.apply(30, "accounts", change.Pair{Old: rowsImage(5, 1), New: rowsImage(5, "1.25", nil, "x")})
	s.publish(30)
	s.apply(40, "accounts", rowsDelete(5, "1.25", nil, "x"))
	s.expect("(5,0,) (6,0,)", `SELECT a FROM tidemark.at(NULL::accounts, 11) a WHERE id IN (0, 5, 6) ORDER BY id`)
	s.expect("x", `SELECT later FROM tidemark.at(NULL::accounts, 31) WHERE id = 5`)
	s.define(`ALTER TABLE accounts ALTER amount TYPE numeric(9,0)`)
	s.refuses("55000", `SELECT * FROM tidemark.at(NULL::accounts, 31)`)
}

// The schema changes go through capture and replay, which tell the registry in which batch they happened.
func TestRowsAtAcrossNewTablesAndPartitions(t *testing.T) {
	t.Parallel()
	w := rowsStartTwins(t, `CREATE TABLE whole (id int) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF whole FOR VALUES IN (1);
		CREATE TABLE three (id int)`)
	at := func(table string, batch int) string {
		return fmt.Sprintf(`SELECT id FROM tidemark.at(NULL::%s, %d) ORDER BY 1`, table, rowsU(batch)+1)
	}
	migrate := func(sql string) {
		t.Helper()
		w.app.run(sql)
		u := rowsU(len(w.held))
		for step, r := range w.primary.records() {
			switch r.Kind {
			case change.KindSchema:
				w.standby.run(`SELECT tidemark.apply_schema_change($1, $2, $3, $4)`, w.standby.term, u, step, r.Schema)
			case change.KindRow:
				w.standby.run(`SELECT tidemark.apply($1, $2, $3, ARRAY[$4::bigint], ARRAY[$5::bytea])`, w.standby.term, u, step, int64(r.Table), rowsDelta(r.Row))
			}
		}
		w.sync()
	}
	w.tables = []string{"whole", "three"}
	w.step(`INSERT INTO whole VALUES (1)`, `INSERT INTO three VALUES (3)`)
	migrate(`CREATE TABLE two PARTITION OF whole FOR VALUES IN (2); INSERT INTO whole VALUES (2)`)
	w.standby.expect("1", at("whole", 1))
	w.standby.expect("1 2", at("whole", 2))
	w.standby.refuses("55000", at("two", 1))
	w.standby.refuses("42P01", `SELECT tidemark.images_at($1, $2)`, w.standby.id("two"), rowsU(1))

	migrate(`ALTER TABLE whole ATTACH PARTITION three FOR VALUES IN (3)`)
	w.standby.refuses("55000", at("whole", 2))
	w.standby.expect("3", at("three", 2))
	migrate(`TRUNCATE whole`)
	w.standby.expect("1 2 3", at("whole", 3))
	migrate(`DROP TABLE one`)
	w.standby.refuses("55000", at("whole", 3))
}

// PostgreSQL calls these casts immutable, though their results depend on settings.
func TestRowsAtPrintsAValueInAConditionUnderTheReadersSettings(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE t (name text, raw bytea, rate float8)`)
	was, is := rowsDelete("old", `\x6f6c64`, "0.30000000000000004").Old, rowsDelete("new", `\x6e6577`, "1").Old
	s.apply(10, "t", change.Pair{New: was})
	s.publish(10)
	s.apply(20, "t", change.Pair{Old: was, New: is})
	s.publish(20)
	s.run(`SET bytea_output = escape; SET extra_float_digits = 0`)
	for _, condition := range []string{
		`raw::text IN ('old', 'new')`, `textin(byteaout(raw)) = 'old'`, `rate::text = '0.3'`, `name = 'old'::bytea::text`,
	} {
		s.expect("{old}", `SELECT ARRAY(SELECT name FROM tidemark.at(NULL::t, 11) WHERE `+condition+`)::text`)
	}
}

func TestRowsAtTakesAsManyParametersAsTheTableDoes(t *testing.T) {
	t.Parallel()
	s := rowsStartAccounts(t)
	for _, count := range []int{1664, 1665, 50_000} {
		places, ids := make([]string, count), make([]any, count)
		for i := range count {
			places[i], ids[i] = fmt.Sprint("$", i+1), 10-i
		}
		s.expect("10/0", `SELECT count(*) || '/' || sum(balance) FROM tidemark.at(NULL::accounts, 11) WHERE id IN (`+strings.Join(places, ",")+`)`, ids...)
	}
}

func TestRowsAtServesTwoSyncPointsFromOneCall(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE fees (account int, cents int); INSERT INTO fees VALUES (1, 30), (2, 50)`)
	s.publish(10)
	s.apply(20, "fees", rowsInsert(1, 30))
	s.publish(20)
	s.expect("1:60 2:50", `WITH past AS NOT MATERIALIZED (SELECT p.d, f.* FROM tidemark.sync_points p, tidemark.at(NULL::fees, p.d) f)
		SELECT account || ':' || (SELECT sum(cents) FROM past WHERE d = 21 AND account = earlier.account) FROM past earlier WHERE d = 11 ORDER BY 1`)
}

func TestRowsAtFailsIfACopyBeginsAmidTheRead(t *testing.T) {
	t.Parallel()
	s := rowsStartAccounts(t)
	s.run(`BEGIN; LOCK tidemark.history`) // so each read has found its batch, and has yet to read history
	results := map[string]func() (string, error){}
	for _, sql := range []string{
		`SELECT sum(balance) FROM tidemark.at(NULL::accounts, 11)`,
		`SELECT sum(balance) FROM tidemark.at(NULL::accounts, 11) WITH ORDINALITY`,
		fmt.Sprintf(`SELECT count(*) FROM tidemark.images_at(%d, 10)`, s.id("accounts")),
	} {
		results[sql] = rowsBlocked(t, s, sql)
	}
	s.run(`TRUNCATE tidemark.batches, tidemark.history; COMMIT`)
	for sql, result := range results {
		if got, err := result(); database.ServerError(err).Code != "72000" {
			t.Errorf("%s gave %q, error %v", sql, got, err)
		}
	}
}
