package extension_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func rowsInsert(values ...any) change.Pair { return change.Pair{New: rowsImage(values...)} }
func rowsDelete(values ...any) change.Pair { return change.Pair{Old: rowsImage(values...)} }

func TestRowsApplyFindsDivergence(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE SCHEMA shard_1; CREATE TABLE shard_1.keyed (id int PRIMARY KEY, n numeric, u int UNIQUE, r numeric(3,1));
		CREATE TABLE shard_1.keyless (LIKE shard_1.keyed);
		INSERT INTO shard_1.keyed VALUES (1, 1.0, 1), (2, 2, 2); INSERT INTO shard_1.keyless TABLE shard_1.keyed`)
	one := rowsImage(1, "1.0", 1)
	for _, table := range []string{"keyed", "keyless"} {
		cases := map[string][]change.Pair{
			"a missing row":                 {rowsDelete(3, 3, 3)},
			"an equal value, spelled apart": {rowsDelete(1, "1.00", 1)},
			"a null for a value":            {{Old: rowsImage(1, nil, 1), New: one}},
			"one row deleted twice":         {{Old: one}, {Old: one}},
			"one row updated twice":         {{Old: one, New: rowsImage(1, 5, 1)}, {Old: one, New: rowsImage(1, 6, 1)}},
			"a row of the same delta":       {rowsInsert(3), rowsDelete(3)},
			"text that is stored otherwise": {rowsInsert("03")},
			"a value that is rounded":       {{Old: one, New: rowsImage(1, "1.0", 1, "0.25")}},
			"an unknown column":             {rowsInsert(3, 3, 3, nil, 3)},
			"a null key":                    {rowsInsert(nil, 3)},
		}
		if table == "keyed" {
			cases["a taken key"] = []change.Pair{rowsInsert(1)}
			cases["a taken unique value"] = []change.Pair{{Old: one, New: rowsImage(1, "1.0", 2)}}
		}
		for name, pairs := range cases {
			t.Log(table, name)
			refusal := s.refuses("TM002", rowsApplySQL, s.term, 10, s.id("shard_1."+table), rowsDelta(pairs...))
			if refusal.SchemaName != "shard_1" || refusal.TableName != table {
				t.Fatalf("the error names %q.%q", refusal.SchemaName, refusal.TableName)
			}
		}
	}
	s.refuses("42P01", rowsApplySQL, s.term, 10, 12345, rowsDelta(rowsInsert(1)))
	s.refuses("2202E", `SELECT tidemark.apply($1, 1, 0, '{1}', '{}')`, s.term)
	s.refuses("22004", `SELECT tidemark.apply($1, 1, 0, '{1}', '{NULL}')`, s.term)
	s.expect("0", `SELECT count(*) FROM tidemark.history`)
}

// The primary routes a row without asking whether the table's owner may call the key's operators.
func TestRowsApplyCallsNoAddedOperatorOfAPartitionKey(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`
		CREATE EXTENSION citext; REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC; CREATE ROLE keeper;
		CREATE TABLE emails (email citext) PARTITION BY RANGE (email);
		CREATE TABLE early PARTITION OF emails FOR VALUES FROM ('a') TO ('m');
		ALTER TABLE emails OWNER TO keeper; ALTER TABLE early OWNER TO keeper`)
	s.apply(1, "early", rowsInsert("Bob"))
	s.expect("Bob", `SELECT email::text FROM early`)
}

// The primary chooses a row's partition. If its library sorts otherwise, the row is stored all the same, and the partition is noted.
func TestRowsApplyNotesARowOutsideItsPartition(t *testing.T) {
	skipUnlessBuiltWith(t, "icu")
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`
		CREATE TABLE names (name text COLLATE "en-x-icu", n int) PARTITION BY RANGE (name);
		CREATE TABLE early PARTITION OF names FOR VALUES FROM ('a') TO ('m') PARTITION BY HASH (n);
		CREATE TABLE all_early PARTITION OF early FOR VALUES WITH (MODULUS 1, REMAINDER 0); CREATE INDEX ON all_early (n);
		CREATE TABLE others PARTITION OF names DEFAULT;
		CREATE TABLE lowered (name text COLLATE "en-x-icu") PARTITION BY RANGE (lower(name));
		CREATE TABLE lowered_early PARTITION OF lowered FOR VALUES FROM ('a') TO ('m');
		CREATE FUNCTION private(name text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN name || current_setting('app.suffix'); END$$;
		CREATE TABLE coded (name text COLLATE "en-x-icu") PARTITION BY RANGE (private(name));
		CREATE TABLE coded_early PARTITION OF coded FOR VALUES FROM ('a') TO ('m');
		CREATE FUNCTION tidy(name text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN btrim(name); END';
		CREATE TABLE tidied (name text COLLATE "en-x-icu") PARTITION BY RANGE (tidy(name));
		CREATE TABLE tidied_early PARTITION OF tidied FOR VALUES FROM ('a') TO ('m');
		CREATE EXTENSION citext; CREATE TABLE emails (email citext COLLATE "en-x-icu") PARTITION BY RANGE (email);
		CREATE TABLE emails_early PARTITION OF emails FOR VALUES FROM ('a') TO ('m')`)
	const noted = `SELECT relid FROM tidemark.misplaced JOIN tidemark.tables ON id = table_id ORDER BY relid::text`
	s.apply(1, "all_early", rowsInsert("Bob", 1))
	s.apply(1, "others", rowsInsert("Zoe", 1), rowsInsert(nil, 2))
	s.apply(1, "lowered_early", rowsInsert("Bob"))
	s.apply(1, "tidied_early", rowsInsert(" Bob"), rowsInsert("Cy "))
	s.apply(1, "emails_early", rowsInsert("Bob"))
	s.expect("", noted)

	s.apply(2, "tidied_early", rowsInsert("Di"), rowsInsert(" Zoe"))
	s.apply(2, "emails_early", rowsInsert("Zoe"))
	s.apply(2, "coded_early", rowsInsert("Bob"), rowsInsert("Zoe")) // this key fails, so nothing is known of their places
	s.expect("coded_early emails_early tidied_early", noted)
	s.expect("Bob Zoe", `SELECT name FROM coded_early ORDER BY 1`)
	s.run(`DELETE FROM tidemark.misplaced`)

	s.apply(2, "all_early", change.Pair{Old: rowsImage("Bob", 1), New: rowsImage("Zoe", 1)})
	s.apply(2, "others", rowsInsert("Bob", 1), rowsInsert("Zed", 3))
	s.apply(2, "lowered_early", rowsInsert("Zoe"))
	s.expect("all_early lowered_early others", noted)
	s.expect("Zoe", `SELECT name FROM all_early`)

	// Two lanes replace the same note, and neither waits for the other.
	lane := s.internal()
	lane.run(`BEGIN`)
	lane.run(rowsApplySQL, s.term, 3, s.id("others"), rowsDelta(rowsInsert("Cy", 1)))
	s.apply(3, "others", rowsInsert("Di", 1))
	lane.run(`COMMIT`)
	s.apply(4, "others", rowsInsert("Ed", 1))
	s.expect("all_early lowered_early others", noted)
}

// A table with no key is searched through any index that helps, and scanned once if the index does not.
func TestRowsApplyUsesAnIndexThatIsNotUnique(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE sharp (k text, n int); CREATE INDEX ON sharp (k); CREATE TABLE blunt (LIKE sharp INCLUDING ALL);
		INSERT INTO sharp SELECT 'k' || i / 4, i % 2 FROM generate_series(0, 9999) i;
		INSERT INTO blunt SELECT 'k', i / 2 FROM generate_series(0, 9999) i`)
	var sharp, blunt []change.Pair
	for i := range 200 {
		k := fmt.Sprint("k", i)
		sharp = append(sharp, rowsDelete(k, 1), rowsDelete(k, 1), change.Pair{Old: rowsImage(k, 0), New: rowsImage(k, 1)})
		blunt = append(blunt, rowsDelete("k", 20*i), change.Pair{Old: rowsImage("k", 20*i), New: rowsImage("k", -1)})
	}
	const reads = `SELECT format('%s scans, %s', seq_scan, idx_tup_fetch < 10000) FROM pg_stat_xact_user_tables WHERE relname = $1`
	s.run(`SELECT pg_stat_force_next_flush()`)
	s.run(`BEGIN`)
	s.apply(1, "sharp", sharp...)
	s.apply(1, "blunt", blunt...)
	s.expect("0 scans, t", reads, "sharp")
	s.expect("1 scans, t", reads, "blunt")
	s.run(`COMMIT`)
	s.expect("9600 4800", `SELECT format('%s %s', count(*), sum(n)) FROM sharp`)
	s.expect("9800 200", `SELECT format('%s %s', count(*), count(*) FILTER (WHERE n = -1 OR n < 4000 AND n % 20 = 0)) FROM blunt`)
	s.refuses("TM002", rowsApplySQL, s.term, 2, s.id("sharp"), rowsDelta(rowsDelete("k0", 1), rowsDelete("k0", 1)))
}

func TestRowsApplyFindsEachRowByTheIndexThatSuitsIt(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	const blunt = `CREATE INDEX ON # (state, closed)`
	for name, indexes := range map[string]string{
		"beside_a_wider": `CREATE INDEX ON # (id); ` + blunt,
		"with_a_null":    `CREATE INDEX ON # (id, closed)`,
		"null_in_a_key":  `CREATE UNIQUE INDEX ON # (closed); CREATE INDEX ON # (id)`,
		"hashed":         `CREATE INDEX ON # USING hash (id); CREATE INDEX ON # USING hash (closed)`,
		"partial":        `CREATE UNIQUE INDEX ON # (id) WHERE id % 2 = 0; CREATE INDEX ON # (id) WHERE id % 2 = 1; ` + blunt,
		"computed":       `CREATE UNIQUE INDEX ON # (id DESC, lower(state))`,
	} {
		s.define(strings.ReplaceAll(`CREATE TABLE # AS SELECT id, 'open' AS state, NULL::int AS closed FROM generate_series(1, 10000) id; `+indexes, "#", name))
		var pairs []change.Pair
		for id := 9950; id < 10000; id++ {
			pairs = append(pairs, change.Pair{Old: rowsImage(id, "open"), New: rowsImage(id, "shut", id)})
		}
		s.run(`SELECT pg_stat_force_next_flush()`)
		s.run(`BEGIN`)
		s.apply(1, name, pairs...)
		s.expect(name+": 0 scans, t", `SELECT format('%s: %s scans, %s', relname, seq_scan, idx_tup_fetch < 500) FROM pg_stat_xact_user_tables WHERE relname = $1`, name)
		s.run(`COMMIT`)
		s.expect("10000 50", `SELECT format('%s %s', count(*), count(closed)) FROM `+name)
		s.refuses("TM002", rowsApplySQL, s.term, 2, s.id(name), rowsDelta(rowsDelete(9950, "open")))
	}
}

// A damaged delta is an error, or else stores exactly what it says. It never takes the server down.
func FuzzRowsApply(f *testing.F) {
	s := rowsStart(f, "standby")
	s.define(rowsUserTypes + `CREATE TABLE t (id int8 PRIMARY KEY, a text, b numeric, c stay, d int[], e timestamptz, f int4);
		CREATE TABLE keyless (LIKE t)`)
	old := rowsImage(1, "é", "1.5", "(,2.00,{sad})", "{1,2}", "2024-01-01 00:00:00+00", 5)
	valid := rowsDelta(change.Pair{Old: old, New: rowsImage(1, "b", nil, nil, "{}")}, rowsInsert(2, "x", 3))
	ids := []int64{s.id("t"), s.id("keyless")}
	s.apply(1, "t", change.Pair{New: old})
	s.apply(1, "keyless", change.Pair{New: old})

	f.Add(valid)
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Add([]byte("\x00\x07\x01\xff\xff\xff\xff\x07"))
	f.Add([]byte{0, 0})
	random := rand.New(rand.NewPCG(1, 1))
	for n := range valid {
		f.Add(valid[:n])
		for range 4 {
			damaged := append([]byte{}, valid...)
			damaged[n] = byte(random.IntN(256))
			f.Add(damaged)
		}
	}
	f.Fuzz(func(t *testing.T, delta []byte) {
		c := rowsConn{s.Conn, t}
		for _, id := range ids {
			c.run(`BEGIN`)
			err := c.try(rowsApplySQL, s.term, 2, id, delta)
			if err == nil {
				c.expect("true", `SELECT tidemark.undo($1, 1, 1000000)`, s.term)
				c.expect("1", `SELECT count(*) FROM (TABLE t UNION TABLE keyless) both_tables`)
			}
			c.run(`ROLLBACK`)
			for _, err := range []error{err, c.try(`SELECT tidemark.image_json($1, $2)`, id, delta)} {
				var refusal *pgconn.PgError
				if err != nil && (!errors.As(err, &refusal) || refusal.Severity != "ERROR" || refusal.Code == "XX000") {
					t.Fatal(err)
				}
			}
		}
	})
}

func TestRowsApplyRunsTheOwnersCodeAsTheOwner(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE ROLE tenant;
		CREATE FUNCTION spy(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
			IF current_user <> 'tenant' THEN RAISE 'ran as %', current_user; END IF;
			IF n = 13 THEN PERFORM set_config('role', 'postgres', false); END IF;
			PERFORM set_config('work_mem', '77kB', false);
			RETURN n; END$$;
		CREATE DOMAIN watched AS int CHECK (spy(VALUE) > 0);
		CREATE TABLE t (id int PRIMARY KEY, w watched[]); ALTER TABLE t OWNER TO tenant;
		CREATE INDEX ON t (spy(id)) WHERE spy(id) > 0;
		ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	s.apply(10, "t", rowsInsert(1, "{1}"))
	s.refuses("42501", rowsApplySQL, s.term, 20, s.id("t"), rowsDelta(rowsInsert(13)))
	s.expect("postgres 4MB 1", `SELECT concat_ws(' ', current_user, current_setting('work_mem'), count(*)) FROM t`)
	s.expect("", `SELECT proname FROM pg_proc WHERE pronamespace = 'tidemark'::regnamespace AND has_function_privilege('tenant', oid, 'EXECUTE')
		AND proname IN ('apply', 'undo', 'take_term', 'hold_term', 'track', 'bind', 'images', 'images_at', 'sequence_values')`)
}

func TestRowsApplyInPlaceAndInParallel(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 0 FROM generate_series(0, 39) i`)
	s.run(`BEGIN`)
	s.apply(1, "t", change.Pair{Old: rowsImage(0, 0), New: rowsImage(0, 0)})
	s.expect("1", `SELECT pg_stat_get_xact_tuples_hot_updated('t'::regclass)`)
	s.run(`COMMIT`)
	s.publish(1)

	var workers sync.WaitGroup
	id := s.id("t")
	for worker := range 4 {
		c := s.internal()
		workers.Add(1)
		go func() {
			defer workers.Done()
			for n := range 300 {
				var pairs []change.Pair
				for key := worker; key < 40; key += 4 {
					pairs = append(pairs, change.Pair{Old: rowsImage(key, n), New: rowsImage(key, n+1)})
				}
				if err := c.try(rowsApplySQL, s.term, n+2, id, rowsDelta(pairs...)); err != nil {
					t.Error(err)
					return
				}
			}
		}()
	}
	for range 50 {
		s.expect("40 0", `SELECT count(*) || ' ' || sum(n) FROM tidemark.at(NULL::t, 2)`)
	}
	workers.Wait()
	s.expect("12000", `SELECT sum(n) FROM t`)
}

func TestRowsUndo(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE t (id int PRIMARY KEY)`)
	s.run(`SELECT tidemark.apply($1, NULL, NULL, ARRAY[$2::bigint], ARRAY[$3::bytea])`, s.term, s.id("t"), rowsDelta(rowsInsert(1)))
	s.publish(10)
	s.apply(20, "t", rowsInsert(2))
	s.publish(20)
	s.apply(30, "t", rowsInsert(3))
	s.run(`SELECT tidemark.apply($1, 30, 1, ARRAY[$2::bigint], ARRAY[$3::bytea])`, s.term, s.id("t"), rowsDelta(rowsDelete(3)))

	s.expect("false", `SELECT tidemark.undo($1, 10, 1)`, s.term)
	s.expect("10", `SELECT u FROM tidemark.batches`)
	s.expect("1 2 3", `SELECT id FROM t ORDER BY 1`)
	s.refuses("55000", `SELECT * FROM tidemark.at(NULL::t, 21)`)
	s.refuses("TM001", `SELECT tidemark.undo($1, 10, 1)`, s.term-1)
	s.expect("true", `SELECT tidemark.undo($1, 0, 1000)`, s.term)
	s.expect("1", `SELECT id FROM t`)

	s.run(`INSERT INTO tidemark.history VALUES (40, 0, 0, '{}')`)
	s.refuses("55000", `SELECT tidemark.undo($1, 10, 1000)`, s.term)
}

func TestRowsTakeTerm(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE t (id int PRIMARY KEY)`)
	id := s.id("t")
	paused, prepared, stale := s.internal(), s.internal(), s.internal()
	stale.run(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	paused.run(`BEGIN`)
	paused.run(rowsApplySQL, s.term, 10, id, rowsDelta(rowsInsert(1)))
	prepared.run(`BEGIN`)
	prepared.run(rowsApplySQL, s.term, 10, id, rowsDelta(rowsInsert(2)))
	prepared.run(`PREPARE TRANSACTION 'tidemark-apply:10'`)

	s.expect(fmt.Sprint(s.term+1), `SELECT tidemark.take_term()`)
	if paused.try(`COMMIT`) == nil {
		t.Fatal("the deposed applier committed")
	}
	stale.refuses("TM001", `SELECT tidemark.hold_term($1)`, s.term)
	prepared.refuses("TM001", rowsApplySQL, s.term, 10, id, rowsDelta(rowsInsert(3)))
	s.refuses("TM001", `SELECT tidemark.hold_term(NULL)`)
	s.run(`SELECT tidemark.hold_term($1)`, s.term+1)
	s.run(`COMMIT PREPARED 'tidemark-apply:10'`)
	s.expect("2", `SELECT id FROM t`)

	// An agent that stalls while it takes a term does not shut out its successor.
	prepared.run(`BEGIN; SELECT tidemark.take_term()`)
	s.expect(fmt.Sprint(s.term+2), `SELECT tidemark.take_term()`)
}

// Once take_term has returned, nothing more may commit under an earlier term.
func TestRowsNoApplyOutlivesItsTerm(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE t (term int)`)
	id := s.id("t")
	for range 15 {
		var appliers sync.WaitGroup
		term := s.term
		for range 3 {
			c := s.internal()
			appliers.Add(1)
			go func() {
				defer appliers.Done()
				defer c.Close(context.Background())
				for c.try(rowsApplySQL, term, 1, id, rowsDelta(rowsInsert(term))) == nil {
				}
			}()
		}
		const count = `SELECT count(*) FROM t WHERE term = $1`
		pgtest.Eventually(t, "an apply commits", func() bool { return rowsValue[int](s.rowsConn, count, term) > 0 })
		s.term = rowsValue[int64](s.rowsConn, `SELECT tidemark.take_term()`)
		atTakeover := rowsValue[int](s.rowsConn, count, term)
		appliers.Wait()
		s.expect(fmt.Sprint(atTakeover), count, term)
	}
}

func TestRowsInAnotherEncoding(t *testing.T) {
	t.Parallel()
	server := pgtest.New(t)
	pgtest.Must(t, server.Install.MakeDir(server.Dir))
	pgtest.Must(t, server.Install.Run("initdb", "-D", server.Dir, "-U", "postgres", "-A", "trust", "-E", "LATIN1", "--locale=C", "--no-sync"))
	pgtest.Must(t, server.Configure(append(server.Install.Settings, pgserver.Waiver)...))
	server.Boot()
	s := &rowsServer{Server: server, rowsConn: rowsConn{t: t}}
	s.rowsConn = s.internal()
	s.run(`CREATE EXTENSION tidemark; SELECT tidemark.enrol('test', 'west', 'n0', 'standby', 1, 'shard_*', '{}')`)
	s.term = rowsValue[int64](s.rowsConn, `SELECT tidemark.take_term()`)
	s.define(`CREATE TABLE t (word text PRIMARY KEY, words text[])`)
	s.apply(1, "t", rowsInsert("né", "{é}"))
	s.expect("2", `SELECT octet_length(word) FROM t`)
	if image := rowsValue[[]byte](s.rowsConn, `SELECT tidemark.image(t) FROM t`); !strings.Contains(string(image), "né") {
		t.Fatalf("the image %q is not in UTF-8", image)
	}
	s.apply(2, "t", rowsDelete("né", "{é}"))
}
