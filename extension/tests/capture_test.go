package extension_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

const captureFull = "tidemark.old_rows = full"

// captureNoise is a function that gives the same text on every server, and one that does not compress.
const captureNoise = `CREATE FUNCTION noise(seed int, bytes int) RETURNS text LANGUAGE sql IMMUTABLE
	RETURN (SELECT left(string_agg(md5(seed || '/' || i), ''), bytes) FROM generate_series(0, bytes / 32) i);`

const captureSchema = captureNoise + `
	CREATE TYPE pair AS (a int, b text);
	CREATE TABLE t (id int PRIMARY KEY, n bigint, flag bool, small smallint, ratio float8, tag uuid, label name, amount numeric,
		body text, other text, doc jsonb, list int[], both_of pair);
	INSERT INTO t SELECT i, i, i % 2 = 0, -i, i / 7.0, md5(i::text)::uuid, 'name ' || i, i / 3.0,
		CASE i % 5 WHEN 0 THEN NULL WHEN 1 THEN 'short' WHEN 2 THEN noise(i, 300) WHEN 3 THEN repeat('z', 9000) ELSE noise(i, 9000) END,
		CASE WHEN i % 3 = 0 THEN repeat(noise(i, 100), 9000) END, CASE WHEN i % 4 = 0 THEN jsonb_build_object('k', noise(i, 5000)) END,
		ARRAY[i], (i, 'b')::pair FROM generate_series(1, 60) i;
	CREATE TABLE child (id int PRIMARY KEY, owner int REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE, friend int REFERENCES t ON DELETE SET NULL ON UPDATE SET NULL);
	INSERT INTO child SELECT i, i, i + 1 FROM generate_series(1, 20) i;
	CREATE TABLE parted (id int, side int, body text, PRIMARY KEY (id, side)) PARTITION BY LIST (side);
	CREATE TABLE part0 PARTITION OF parted FOR VALUES IN (0);
	CREATE TABLE part1 (body text, gone int, side int NOT NULL, id int NOT NULL);
	ALTER TABLE part1 DROP gone;
	ALTER TABLE parted ATTACH PARTITION part1 FOR VALUES IN (1);
	INSERT INTO parted SELECT i, i % 2, noise(i, i * 700) FROM generate_series(1, 10) i;
	CREATE TABLE keyless (n int, body text);
	INSERT INTO keyless VALUES (1, 'a'), (1, 'a'), (NULL, NULL), (2, noise(1, 9000));
	CREATE TABLE nothing ();
	INSERT INTO nothing DEFAULT VALUES;
	CREATE TABLE chosen (id int PRIMARY KEY, code text NOT NULL UNIQUE, n int, body text);
	INSERT INTO chosen VALUES (1, 'a', 1, noise(1, 9000)), (2, noise(2, 2600), 2, NULL);
	CREATE TABLE triggered (id int PRIMARY KEY, n int, seen int, twice int GENERATED ALWAYS AS (2 * n) STORED);
	INSERT INTO triggered SELECT i, i, 0 FROM generate_series(1, 9) i;
	CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		UPDATE keyless SET n = n + 1;
		NEW.seen := OLD.seen + 1;
		RETURN CASE OLD.id % 3 WHEN 0 THEN NULL WHEN 1 THEN OLD ELSE NEW END;
	END $$;
	CREATE TRIGGER meddle BEFORE UPDATE ON triggered FOR EACH ROW EXECUTE FUNCTION meddle();
	CREATE TABLE grown (id int PRIMARY KEY, gone text);
	INSERT INTO grown SELECT i, noise(i, 9000) FROM generate_series(1, 4) i;
	ALTER TABLE grown DROP gone, ADD n int DEFAULT 7, ADD word text DEFAULT 'born', ADD late int;
	CREATE TABLE crowded (id text PRIMARY KEY, filler text, body text);
	ALTER TABLE crowded ALTER filler SET STORAGE PLAIN;
	INSERT INTO crowded VALUES (noise(1, 200), '', noise(1, 9000)), (repeat('k', 300), '', noise(2, 9000));
	CREATE TABLE many (id int PRIMARY KEY, n int);
	INSERT INTO many SELECT i, 0 FROM generate_series(1, 3000) i;
	CREATE TABLE subscribed (id int PRIMARY KEY, n int, body text);
	DO $$ BEGIN EXECUTE (SELECT format('CREATE TABLE wide (%s)', string_agg(format('c%s int DEFAULT %1$s', i), ', ')) FROM generate_series(1, 400) i); END $$;
	INSERT INTO wide DEFAULT VALUES`

// capturePair is a server that captures old rows, and one that has PostgreSQL log them in full.
type capturePair struct {
	t       *testing.T
	servers [2]*rowsServer
}

// rows consumes the slot, and shows each row with its table's name.
func (p capturePair) rows(s *rowsServer) (rows []string, withOld int) {
	names := map[change.TableID]string{}
	for _, r := range s.records() {
		if r.Kind != change.KindRow {
			continue
		}
		if names[r.Table] == "" {
			names[r.Table] = rowsValue[string](s.rowsConn, `SELECT relid::regclass::text FROM tidemark.tables WHERE id = $1`, int64(r.Table))
		}
		if r.Row.Old != nil {
			withOld++
		}
		rows = append(rows, fmt.Sprintf("%s: %t %q > %t %q", names[r.Table], r.Row.Old != nil, []byte(r.Row.Old), r.Row.New != nil, []byte(r.Row.New)))
	}
	return rows, withOld
}

// compare requires the same rows from both, and that some were updated or deleted.
func (p capturePair) compare(what string) {
	p.t.Helper()
	got, _ := p.rows(p.servers[0])
	want, withOld := p.rows(p.servers[1])
	if withOld == 0 || len(got) != len(want) {
		p.t.Fatalf("%s: %d rows were captured, and %d logged in full, of which %d had an old row", what, len(got), len(want), withOld)
	}
	for i := range want {
		if got[i] != want[i] {
			p.t.Fatalf("%s: row %d\n got: %.1500s\nwant: %.1500s", what, i, got[i], want[i])
		}
	}
}

func (p capturePair) do(what string, work func(s *rowsServer, app rowsConn)) {
	p.t.Helper()
	for _, s := range p.servers {
		app := s.as("postgres")
		app.run(`SET enable_indexscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off`)
		work(s, app)
		pgtest.Must(p.t, app.Close(p.t.Context()))
	}
	p.compare(what)
}

func (p capturePair) run(statements ...string) {
	p.t.Helper()
	p.do(statements[0], func(_ *rowsServer, app rowsConn) {
		for _, sql := range statements {
			app.run(sql)
		}
	})
}

// collide has "second" wait for a row that "first" has changed, so that its first try at that row fails.
func (p capturePair) collide(first, second string) {
	p.t.Helper()
	p.do(second, func(s *rowsServer, app rowsConn) {
		other, done := s.as("postgres"), make(chan error)
		app.run(`BEGIN; ` + first)
		go func() { done <- other.try(second) }()
		pgtest.Eventually(p.t, "the second waits", func() bool {
			return rowsValue[bool](s.rowsConn, `SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)`)
		})
		app.run(`UPDATE wide SET c1 = c1 + 1; COMMIT`)
		pgtest.Must(p.t, <-done)
	})
}

func TestCaptureGivesTheStreamOfFullIdentity(t *testing.T) {
	t.Parallel()
	p := capturePair{t: t}
	for i, way := range []string{"tidemark.old_rows = capture", captureFull} {
		s := rowsStart(t, "primary", way, "logical_decoding_work_mem = 64kB", "autovacuum = off")
		s.define(captureSchema)
		s.run(`SELECT pg_create_logical_replication_slot('slot', 'tidemark')`)
		s.expect([]string{"d", "f"}[i], `SELECT DISTINCT relreplident FROM pg_class JOIN tidemark.tables ON relid = oid WHERE kind = 'table'`)
		p.servers[i] = s
	}

	p.run(`UPDATE t SET n = n + 1`)
	p.run(`UPDATE t SET n = n`)
	p.run(`UPDATE t SET flag = NOT flag, small = small - 1, ratio = -ratio, tag = md5(tag::text)::uuid, label = 'x' || label, amount = amount * 1.0`)
	p.run(`UPDATE t SET body = other, other = body`)
	p.run(`UPDATE t SET body = body || '', other = other || '', doc = doc || '{}'`)
	p.run(`UPDATE t SET body = (SELECT u.other FROM t u WHERE u.id = 61 - t.id), other = reverse(other)`)
	p.run(`DO $$ DECLARE a int[] := '{1}'; r t; BEGIN a[2] := 2; UPDATE t SET list = a; UPDATE t SET list = a;
		FOR r IN SELECT * FROM t WHERE id < 9 LOOP r.n := 0; UPDATE t SET (n, body, doc) = (r.n, r.body, r.doc) WHERE id = r.id; END LOOP; END $$`)
	p.run(`MERGE INTO t USING generate_series(55, 65) i ON id = i WHEN MATCHED AND i % 2 = 0 THEN DELETE
		WHEN MATCHED THEN UPDATE SET n = -1 WHEN NOT MATCHED THEN INSERT (id) VALUES (i)`)
	p.run(`INSERT INTO t (id, body) SELECT i, noise(i, 9000) FROM generate_series(50, 70) i ON CONFLICT (id) DO UPDATE SET other = excluded.body`)
	p.run(`DELETE FROM t WHERE id IN (3, 4)`, `UPDATE t SET id = id + 100 WHERE id BETWEEN 6 AND 12`)
	p.run(`WITH gone AS (DELETE FROM child WHERE id > 18 RETURNING *) UPDATE t SET n = 0 FROM gone WHERE t.id = gone.owner`)
	p.run(`BEGIN; DECLARE c CURSOR FOR SELECT FROM t; MOVE 2 IN c; UPDATE t SET n = 5 WHERE CURRENT OF c; COMMIT`)
	p.run(`UPDATE parted SET side = 1 - side WHERE id > 3`, `INSERT INTO parted VALUES (1, 1, 'x') ON CONFLICT (id, side) DO UPDATE SET body = NULL`)
	p.run(`UPDATE keyless SET n = n + 1`, `DELETE FROM keyless WHERE n IS NULL`, `DELETE FROM nothing`)
	p.run(`UPDATE triggered SET n = n + 1`)
	p.run(`SET session_replication_role = replica`, `UPDATE triggered SET n = n + 1`, `DELETE FROM triggered WHERE id = 1`)
	p.run(`UPDATE grown SET late = 1 WHERE id = 1; UPDATE grown SET n = NULL, word = 'new' WHERE id = 2; DELETE FROM grown WHERE id = 3`)
	p.run(`UPDATE wide SET c70 = NULL, c400 = 0`, `UPDATE wide SET c70 = 1, c399 = NULL`)
	// The row grows, so PostgreSQL moves its key out of line, or compresses it, after the old values have been logged. Under
	// FULL the decoder then takes the key for changed, and carries the large value in both images, where it cancels out.
	for _, sql := range []string{`UPDATE crowded SET filler = noise(3, 3000)`, `UPDATE crowded SET filler = ''`, `DELETE FROM crowded`} {
		var sums [2]checksum.Sum
		for i, s := range p.servers {
			s.run(sql)
			for _, r := range s.records() {
				if r.Kind == change.KindRow {
					sums[i].Change(r.Row)
				}
			}
		}
		if sums[0] != sums[1] || sums[0] == (checksum.Sum{}) {
			t.Fatalf("%s: the sums differ, or are empty", sql)
		}
	}
	for _, identity := range []string{"USING INDEX chosen_code_key", "NOTHING", "FULL", "DEFAULT"} {
		p.run(`UPDATE chosen SET n = 0; ALTER TABLE chosen REPLICA IDENTITY `+identity+`; UPDATE chosen SET n = 1`,
			`UPDATE chosen SET id = id + 2, code = reverse(code)`, `WITH gone AS (DELETE FROM chosen RETURNING *) INSERT INTO chosen SELECT * FROM gone`)
	}
	p.run(`BEGIN; UPDATE many SET n = 1; SAVEPOINT a; UPDATE many SET n = 2; SAVEPOINT b; DELETE FROM t; ROLLBACK TO a;
		DELETE FROM many WHERE id % 2 = 0; SAVEPOINT c; UPDATE many SET n = 3; UPDATE t SET body = reverse(body); RELEASE c; COMMIT`)
	p.run(`DO $$ BEGIN FOR i IN 1..100 LOOP BEGIN UPDATE many SET id = id + 1 + i % 2 WHERE id = 2 * i + 1; EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$`)
	p.do("two-phase commit", func(s *rowsServer, app rowsConn) {
		app.run(`BEGIN; DELETE FROM many; PREPARE TRANSACTION 'tidemark:n1:a'`)
		app.run(`ROLLBACK PREPARED 'tidemark:n1:a'`)
		app.run(`BEGIN; UPDATE many SET n = 4; SAVEPOINT a; DELETE FROM t WHERE id = 20; PREPARE TRANSACTION 'tidemark:n1:b'`)
		s.run(`CHECKPOINT`)
		s.records()
		app.run(fmt.Sprintf(`COMMIT PREPARED 'tidemark:n1:b@%d'`, rowsValue[int64](app, `SELECT tidemark.clock() + 1`)))
	})
	p.collide(`UPDATE t SET n = 77, body = noise(7, 9000) WHERE id = 30`, `UPDATE t SET n = n + 1, body = body || '!' WHERE id = 30`)
	p.collide(`UPDATE t SET n = 78 WHERE id = 31`, `DELETE FROM t WHERE id = 31`)
	p.collide(`DELETE FROM t WHERE id = 32`, `UPDATE t SET n = 0 WHERE id = 32; UPDATE t SET flag = NULL WHERE id = 33`)

	seed := rand.Uint64()
	p.do(fmt.Sprint("random updates, with the seed ", seed), func(_ *rowsServer, app rowsConn) {
		random := rand.New(rand.NewPCG(seed, 0))
		texts := []string{"NULL", "''", "body", "other", "body || ''", "noise(id, 126)", "noise(id, 127)", "noise(id, 600)", "noise(id, 9000)", "repeat('r', 5000)", "repeat(noise(id, 99), 4000)"}
		for range 100 {
			app.run(fmt.Sprintf(`UPDATE t SET body = %s, other = %s, n = nullif(%d, 0), id = id + %d WHERE id %% 25 = %d`,
				texts[random.IntN(len(texts))], texts[random.IntN(len(texts))], random.IntN(3), random.IntN(4)/3*1000, random.IntN(25)))
		}
	})

	publisher := rowsConn{commitPlainServer(t).Connect("postgres"), t}
	publisher.run(captureNoise + `CREATE TABLE subscribed (id int PRIMARY KEY, n int, body text); CREATE PUBLICATION p FOR TABLE subscribed`)
	for i, s := range p.servers {
		s.as("postgres").run(fmt.Sprintf(`CREATE SUBSCRIPTION s%d CONNECTION '%s' PUBLICATION p WITH (copy_data = false)`,
			i, strings.ReplaceAll(publisher.Config().ConnString(), "'", "''")))
	}
	publisher.run(`INSERT INTO subscribed VALUES (1, 1, noise(1, 9000)), (2, 2, 'b'); UPDATE subscribed SET n = 3; DELETE FROM subscribed WHERE id = 1`)
	p.do("a subscription's worker", func(s *rowsServer, _ rowsConn) {
		pgtest.Eventually(t, "the rows arrive", func() bool { return rowsValue[bool](s.rowsConn, `SELECT count(*) = 1 FROM subscribed`) })
	})
}

// captureWAL gives the bytes of WAL that a statement writes for each row that it changes.
func captureWAL(c rowsConn, sql string) float64 {
	c.t.Helper()
	type node struct {
		Bytes float64 `json:"WAL Bytes"`
		Rows  float64 `json:"Actual Rows"`
	}
	plan := rowsValue[[]struct{ Plan node }](c, `EXPLAIN (ANALYZE, WAL, TIMING off, FORMAT json) `+sql+` RETURNING 1`)[0].Plan
	return plan.Bytes / plan.Rows
}

// A table in an excluded schema is logged as it would be for PostgreSQL's own logical replication.
func TestCaptureLogsOnlyWhatChanged(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary", "full_page_writes = off", "autovacuum = off")
	s.define(captureNoise + `CREATE SCHEMA excluded;
		CREATE TABLE t (id int PRIMARY KEY, n bigint, word text, body text);
		CREATE TABLE excluded.t (LIKE t INCLUDING ALL)`)
	app := s.as("postgres")
	const everyColumn = `id = id + 0, n = n + 1, word = word || '', body = body || ''`
	for _, c := range []struct{ body, set string }{
		{`noise(i, 1000)`, `n = n + 1`},
		{`noise(i, 9000)`, `n = n + 1`},
		{`noise(i, 1000)`, everyColumn},
		{`repeat(noise(i, 300), 30)`, everyColumn}, // it is compressed, and stays in the row
	} {
		var bytes [2]float64
		for i, table := range []string{"t", "excluded.t"} {
			app.run(fmt.Sprintf(`TRUNCATE %s; INSERT INTO %[1]s SELECT i, 0, noise(i, 100), %s FROM generate_series(1, 50) i`, table, c.body))
			bytes[i] = captureWAL(app, fmt.Sprintf(`UPDATE %s SET %s`, table, c.set))
		}
		if extra := bytes[0] - bytes[1]; extra <= 0 || extra > 64 {
			t.Errorf("SET %s beside %s logs %.0f bytes for each row, and %.0f without Tidemark", c.set, c.body, bytes[0], bytes[1])
		}
	}
}

// Neither the capture nor the checks of a stored row may fetch it.
func TestAnUpdateOnThePrimaryReadsNoValueThatItLeavesAlone(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary", "autovacuum = off")
	s.define(captureNoise + `CREATE DOMAIN word AS text CHECK (VALUE <> '');
		CREATE TABLE plain (id int PRIMARY KEY, amount numeric, status text, body text, doc jsonb);
		CREATE TABLE checked (LIKE plain INCLUDING ALL, words word[]);
		CREATE TABLE parted (LIKE plain INCLUDING ALL) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT;
		INSERT INTO plain VALUES (1, 1, 'new', noise(1, 200000), jsonb_build_object('k', noise(2, 200000)));
		INSERT INTO checked SELECT *, '{a}' FROM plain; INSERT INTO parted TABLE plain`)
	app := s.as("postgres")
	for table, stored := range map[string]string{"plain": "plain", "checked": "checked", "parted": "part"} {
		for _, sql := range []string{
			`UPDATE %s SET amount = amount + 1, status = 'paid'`,
			`INSERT INTO %s (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET status = 'again'`,
			`MERGE INTO %s USING (SELECT 1) one (n) ON id = n WHEN MATCHED THEN UPDATE SET status = 'merged'`,
		} {
			if reads := toastReads(app, stored, fmt.Sprintf(sql, table)); reads != 0 {
				t.Errorf("%s read TOAST %d times", fmt.Sprintf(sql, table), reads)
			}
		}
	}
}

func TestCaptureHonoursTheTablesIdentity(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	admin := s.as("postgres")
	s.define(`CREATE TABLE t (id int PRIMARY KEY, code int NOT NULL UNIQUE, card text); CREATE PUBLICATION early FOR TABLE t (id, code);
		INSERT INTO t VALUES (1, 11, '4111-first')`)
	admin.run(`CREATE PUBLICATION late FOR TABLE t (id, code)`)
	for _, plugin := range [][2]string{{"slot", "tidemark"}, {"listed", "pgoutput"}, {"plain", "test_decoding"}} {
		s.run(`SELECT pg_create_logical_replication_slot($1, $2)`, plugin[0], plugin[1])
	}
	admin.run(`UPDATE t SET card = '4111-second'`)
	admin.run(`ALTER TABLE t REPLICA IDENTITY USING INDEX t_code_key`)
	admin.run(`UPDATE t SET code = 12; DELETE FROM t`)

	s.expect("public.t: UPDATE: id[integer]:1 code[integer]:11 card[text]:'4111-second' "+
		"public.t: UPDATE: old-key: code[integer]:11 new-tuple: id[integer]:1 code[integer]:12 card[text]:'4111-second' "+
		"public.t: DELETE: code[integer]:12",
		`SELECT substr(data, 7) FROM pg_logical_slot_get_changes('plain', NULL, NULL) WHERE data LIKE 'table%'`)
	var kinds []byte
	for _, message := range rowsColumn[[]byte](s.rowsConn,
		`SELECT data FROM pg_logical_slot_get_binary_changes('listed', NULL, NULL, 'proto_version', '1', 'publication_names', 'early,late', 'messages', 'on')`) {
		if !slices.Contains([]byte("BCR"), message[0]) {
			kinds = append(kinds, message[0])
		}
		if bytes.Contains(message, []byte("4111")) {
			t.Errorf("the publication sent a column that it does not list: %q", message)
		}
	}
	if string(kinds) != "UUD" {
		t.Errorf("the publication sent %q", kinds)
	}
	rows := slices.DeleteFunc(s.records(), func(r change.Record) bool { return r.Kind != change.KindRow })
	if got := rowsTranscript(rows); got != "(1=1,2=11,3=4111-first>1=1,2=11,3=4111-second) (1=1,2=11,3=4111-second>1=1,2=12,3=4111-second) (1=1,2=12,3=4111-second>)" {
		t.Errorf("our own stream has %s", got)
	}
}

func captureRestart(s *rowsServer, settings ...string) {
	s.Crash()
	pgtest.Must(s.t, s.Configure(settings...))
	s.Boot()
}

func TestCapturedRowsAreReplayedWithoutTheLibrary(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.run(`INSERT INTO t SELECT i, 'a' FROM generate_series(1, 9) i; CHECKPOINT`)
	s.run(`UPDATE t SET v = 'b' WHERE id < 3; DELETE FROM t WHERE id > 3`)
	captureRestart(s, "shared_preload_libraries = ''")
	s.as("postgres").expect("b b a", `SELECT v FROM t ORDER BY id`)
}

// The identity is moved to another table behind the back of a session that knows that table as not replicated.
func TestAChangeWithoutItsOldRowStopsTheStream(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.run(`CREATE TABLE unseen (LIKE t INCLUDING ALL); INSERT INTO unseen VALUES (1, 'a')`)
	s.run(`UPDATE unseen SET v = 'b'`)
	s.run(`UPDATE tidemark.tables SET relid = 'unseen'::regclass`)
	decoder := s.internal()
	for _, sql := range []string{`UPDATE unseen SET v = 'c'`, `UPDATE unseen SET id = 2`, `DELETE FROM unseen`} {
		decoder.run(`SELECT pg_replication_slot_advance('slot', pg_current_wal_flush_lsn())`)
		s.run(sql)
		if stop := decoder.refuses("TM004", rowsPeekSQL); !strings.Contains(stop.Message, "lacks the old row") {
			t.Errorf("%s: %v", sql, stop)
		}
	}
}

func TestFallingBackToFullIdentityLosesNothing(t *testing.T) {
	t.Parallel()
	s := rowsStartDecoding(t)
	s.define(`CREATE TABLE locked (id int); INSERT INTO locked VALUES (1)`)
	s.run(`INSERT INTO t VALUES (1, 'a'); UPDATE t SET v = 'b'`)
	s.run(`BEGIN; LOCK locked; PREPARE TRANSACTION 'tidemark:n1:a'`)

	captureRestart(s, captureFull)
	s.rowsConn = s.internal()
	s.run(`UPDATE t SET v = 'c'`)
	s.run(`ROLLBACK PREPARED 'tidemark:n1:a'`)
	s.refuses("55000", `DELETE FROM locked`)
	s.run(`ALTER TABLE locked REPLICA IDENTITY FULL; DELETE FROM locked`)

	captureRestart(s, "tidemark.old_rows = capture")
	s.rowsConn = s.internal()
	s.run(`UPDATE t SET v = 'd'; ALTER TABLE t REPLICA IDENTITY DEFAULT; DELETE FROM t`)
	s.expectRecords("B (>1=1,2=a) (1=1,2=a>1=1,2=b) B (1=1,2=b>1=1,2=c) B (1=1>) B (1=1,2=c>1=1,2=d) (1=1,2=d>)")
}

func TestAnExtensionsTablesHaveFullIdentity(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.define(`CREATE TABLE own (); CREATE TABLE member (); ALTER EXTENSION plpgsql ADD TABLE member`)
	s.expect("f d", `SELECT relreplident FROM pg_class WHERE relname IN ('member', 'own') ORDER BY relname`)
}

// The heap is wrapped in every database. Where the extension was never created, any owner may take its tables' names.
func TestLookalikesOfOurTablesInAnotherDatabaseAreNotRead(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "primary")
	s.run(`CREATE ROLE tenant LOGIN`)
	s.run(`CREATE DATABASE other OWNER tenant`)
	config := s.as("tenant").Config()
	config.Database = "other"
	conn, err := pgx.ConnectConfig(t.Context(), config)
	pgtest.Must(t, err)
	tenant := rowsConn{conn, t}
	tenant.run(`CREATE TABLE t AS SELECT 1 id; CREATE SCHEMA tidemark;
		CREATE TABLE tidemark.tables (id bigint, relid oid UNIQUE, kind bigint); INSERT INTO tidemark.tables VALUES (1, 't'::regclass, 8)`)
	tenant.run(`UPDATE t SET id = 2; DELETE FROM t`)
}
