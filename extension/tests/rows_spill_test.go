package extension_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver"
)

// rowsStartChanged has a table with a key and one with equal rows. Much of both has changed since D = 11, when they equalled their copies.
func rowsStartChanged(t *testing.T) *rowsServer {
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text); CREATE TABLE tokens (kind int); CREATE INDEX ON tokens (kind);
		INSERT INTO accounts SELECT i, 0, repeat('n', 40) FROM generate_series(1, 30000) i;
		INSERT INTO tokens SELECT i / 3 FROM generate_series(0, 29999) i;
		CREATE SCHEMA excluded; CREATE TABLE excluded.accounts AS TABLE accounts; CREATE TABLE excluded.tokens AS TABLE tokens; ANALYZE`)
	s.publish(10)
	note := strings.Repeat("n", 40)
	for round := range 2 {
		var accounts, tokens []change.Pair
		for id := 3; id <= 30000; id += 3 {
			accounts = append(accounts, change.Pair{Old: rowsImage(id, round, note), New: rowsImage(id, round+1, note)})
			if kind := id/3 - 1; kind%2 == 0 {
				tokens = append(tokens, rowsInsert(kind))
			} else {
				tokens = append(tokens, rowsDelete(kind))
			}
		}
		accounts = append(accounts, rowsInsert(40000+round, 0, "new"), rowsDelete(29998+round, 0, note))
		u := int64(20 + 10*round)
		s.apply(u, "accounts", accounts...)
		s.apply(u, "tokens", tokens...)
		s.publish(u)
	}
	return s
}

func TestAReadOfThePastStaysWithinWorkMem(t *testing.T) {
	t.Parallel()
	reader := rowsStartChanged(t).as(pgserver.Superuser)
	reader.run(`SET work_mem = '64kB'`)
	for _, table := range []string{"accounts", "tokens"} {
		// A volatile D keeps the planner from replacing the call.
		for _, d := range []string{"11", "11 + (0 * random())::int"} {
			past, copied := `SELECT * FROM tidemark.at(NULL::`+table+`, `+d+`)`, `TABLE excluded.`+table
			reader.expect("0", `SELECT count(*) FROM ((`+past+` EXCEPT ALL `+copied+`) UNION ALL (`+copied+` EXCEPT ALL `+past+`)) differences`)
		}
	}
	reader.expect("30000", `SELECT count(*) FROM tidemark.rows_at('public.tokens', 11)`)
	reader.run(`SET enable_material = off; SET enable_hashjoin = off; SET enable_mergejoin = off`)
	reader.expect("60000", `SELECT sum((SELECT count(*) + 0 * i FROM tidemark.at(NULL::tokens, 11))) FROM generate_series(1, 2) i`)

	const held = `SELECT coalesce(sum(total_bytes), 0) FROM pg_backend_memory_contexts WHERE name ^@ 'tidemark'`
	before := rowsValue[int64](reader, held)
	reader.run(`BEGIN; DECLARE c CURSOR FOR SELECT * FROM tidemark.at(NULL::accounts, 11); MOVE 25000 c`)
	// PostgreSQL's smallest Bloom filter has 1 MB.
	if grown := rowsValue[int64](reader, held) - before; grown > 1500<<10 {
		t.Errorf("the read holds %d bytes", grown)
	}
	reader.refuses("22012", `SELECT 1 / 0`)
	reader.run(`ROLLBACK`)
	reader.expect("0", `SELECT count(*) FROM pg_ls_tmpdir()`)
}

func TestOrdersAndJoinsAtASyncPointUseIndexes(t *testing.T) {
	t.Parallel()
	reader := rowsStartChanged(t).as(pgserver.Superuser)
	reader.run(`CREATE TEMP TABLE wanted AS SELECT i::bigint AS key FROM unnest(ARRAY[1, 2, 3, 3, 6, 29998, 29999, 40000, NULL]) i; ANALYZE wanted`)
	for _, query := range []string{
		`SELECT string_agg(a::text, '') FROM (SELECT * FROM accounts ORDER BY id DESC LIMIT 10) a`,
		`SELECT string_agg(a::text, '' ORDER BY key) FROM wanted JOIN accounts a ON id = key`,
		`SELECT string_agg(concat(key, '/', balance), '' ORDER BY key) FROM wanted LEFT JOIN accounts ON id = key AND balance = 0`,
		`SELECT string_agg(kind::text, ' ' ORDER BY kind) FROM wanted JOIN tokens ON kind = key`,
		`SELECT string_agg((SELECT count(*) FROM (SELECT FROM wanted JOIN accounts ON id = key AND balance < i OFFSET 0) j)::text, ' ') FROM generate_series(0, 1) i`,
		`SELECT max(id)::text FROM accounts`,
	} {
		reader.run(`RESET ALL; SET search_path = excluded`)
		want := rowsValue[string](reader, query)
		for _, memory := range []string{"64kB", "64MB"} {
			reader.run(`SET search_path = public; SET tidemark.read_at = 11; SET work_mem = '` + memory + `'`)
			reader.expect(want, query)
			plan := strings.Join(rowsColumn[string](reader, "EXPLAIN (ANALYZE, VERBOSE) "+query), "\n")
			if strings.Contains(plan, "Seq Scan on public.") {
				t.Errorf("%s reads a whole table:\n%s", query, plan)
			}
		}
	}
}

func TestAChainOfJoinsAtASyncPointIsPlannedByTheTablesStatistics(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE wanted AS SELECT i * 100 AS id FROM generate_series(1, 20) i;
		CREATE TABLE links (id int PRIMARY KEY, next int); INSERT INTO links SELECT i, i + 1 FROM generate_series(1, 50000) i; ANALYZE`)
	s.publish(10)
	reader := s.as(pgserver.Superuser)
	reader.run(`SET tidemark.read_at = 11`)
	const query = `SELECT c.next FROM wanted JOIN links a USING (id) JOIN links b ON b.id = a.next JOIN links c ON c.id = b.next`
	reader.expect("20", `SELECT count(*) FROM (`+query+`) q`)
	if plan := strings.Join(rowsColumn[string](reader, "EXPLAIN "+query), "\n"); strings.Count(plan, "Index Cond") != 3 || regexp.MustCompile(`rows=\d{3}`).MatchString(plan) {
		t.Errorf("not every join looks its rows up, and expects few:\n%s", plan)
	}
	reader.expect("2", `SELECT count(*) FROM wanted w JOIN links a ON w.id = 100 AND a.id = 1 OR w.id = 200 AND a.id = 2`)
}

func TestALongScanFindsFewAddedRowsByTheirKeys(t *testing.T) {
	t.Parallel()
	s := rowsStartAccounts(t)
	// A look-up of the added rows is the only use of the index here.
	const lookups = `SELECT pg_stat_get_xact_numscans('accounts_pkey'::regclass)`
	reader := s.as(pgserver.Superuser)
	reader.run(`BEGIN`)
	reader.expect("(20000,0,1)", `SELECT (count(*), sum(balance), min(id)) FROM tidemark.at(NULL::accounts, 11)`)
	reader.expect("2", lookups)
}

// The index still has entries for the rows' dead versions, and a scan keeps a list of those from one look-up to the next.
func TestALongReadOfThePastLooksUpRowsThatHaveDeadVersions(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE accounts (id int PRIMARY KEY, balance int) WITH (autovacuum_enabled = off); CREATE INDEX ON accounts (balance);
		INSERT INTO accounts SELECT i, 0 FROM generate_series(1, 30000) i`)
	s.publish(10)
	var updates []change.Pair
	for id := 10; id <= 30000; id += 10 {
		updates = append(updates, change.Pair{Old: rowsImage(id, 0), New: rowsImage(id, 1)})
	}
	s.apply(20, "accounts", updates...)
	s.publish(20)
	s.as(pgserver.Superuser).expect("30000 0", `SELECT count(id) || ' ' || sum(balance) FROM tidemark.at(NULL::accounts, 11)`)
}
