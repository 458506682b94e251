package scan

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// bag is a sink that counts every element.
type bag struct {
	elements  map[string]int
	forgotten map[change.TableID]int
}

func newBag() *bag { return &bag{map[string]int{}, map[change.TableID]int{}} }

func (b *bag) Count(table change.TableID, delta change.Flow, back bool) error {
	return eachElement(delta, func(element change.Flow, _ []byte, _ bool) error {
		text, err := io.ReadAll(element.Reader())
		name := fmt.Sprintf("%d %s", table, text)
		if !back {
			b.elements[name]++
		} else if b.elements[name]--; b.elements[name] == 0 {
			delete(b.elements, name)
		} else if b.elements[name] < 0 {
			return fmt.Errorf("%.100q was taken back, and never added", name)
		}
		return err
	})
}

func (b *bag) Forget(table change.TableID) error {
	b.forgotten[table]++
	maps.DeleteFunc(b.elements, func(name string, _ int) bool { return strings.HasPrefix(name, fmt.Sprintf("%d ", table)) })
	return nil
}

// node is one enrolled server with no agent. A test changes its rows while a scan rests, so that it knows what the scan met.
type node struct {
	*testing.T
	server config.Server
	admin  *pgx.Conn
	app    *pgx.Conn
}

func startNode(t *testing.T, side string) *node {
	t.Parallel()
	pg := pgtest.Start(t, "autovacuum = off")
	n := &node{T: t, server: config.Server{Name: "one", Conninfo: pg.Conninfo(pgserver.Superuser)}, app: pg.Connect(pgserver.Superuser)}
	var err error
	n.admin, err = database.Connect(t.Context(), n.server, "test")
	pgtest.Must(t, err)
	t.Cleanup(func() { database.Close(n.admin) })
	n.run(n.admin, `SELECT tidemark.enrol('test', $1, 'n0', $1, 1, 'shard_*', '{}')`, side)
	n.run(n.admin, `SET search_path = public`)
	return n
}

func startPrimary(t *testing.T, ddl string) *node {
	n := startNode(t, "primary")
	n.run(n.app, ddl)
	_, err := database.EnsureSlot(t.Context(), n.admin)
	pgtest.Must(t, err)
	return n
}

func (n *node) run(conn *pgx.Conn, sql string, args ...any) {
	n.Helper()
	if _, err := conn.Exec(n.Context(), sql, args...); err != nil {
		n.Fatalf("%.200s: %v", sql, err)
	}
}

func ask[T any](n *node, sql string, args ...any) (answer T) {
	n.Helper()
	pgtest.Must(n.T, n.admin.QueryRow(n.Context(), sql, args...).Scan(&answer))
	return answer
}

func (n *node) ids(names ...string) (ids []change.TableID) {
	for _, name := range names {
		ids = append(ids, change.TableID(ask[int64](n, `SELECT id FROM tidemark.tables WHERE relid = $1::text::regclass`, name)))
	}
	return ids
}

// stored reads tables in the plain way, while nothing changes them.
func (n *node) stored(tables []change.TableID) *bag {
	b := newBag()
	for _, table := range tables {
		rows, _ := n.admin.Query(n.Context(), `SELECT tidemark.pieces(tidemark.images($1))`, int64(table))
		pgtest.Must(n.T, database.EachDelta(rows, nil, func(delta change.Flow) error { return b.Count(table, delta, false) }))
	}
	return b
}

func (n *node) expect(got, want *bag) {
	n.Helper()
	for _, names := range []map[string]int{got.elements, want.elements} {
		for name := range names {
			if got.elements[name] != want.elements[name] {
				n.Fatalf("the scan has %d of %.100q, and the table had %d", got.elements[name], name, want.elements[name])
			}
		}
	}
}

// moment is what some tables held at a timestamp.
type moment struct {
	u    fleet.Timestamp
	rows *bag
}

// scanAmid scans tables by two pages, and calls change at each rest. It corrects the scan to the moment that choose picks, of
// those before the scan and after each change.
func (n *node) scanAmid(tables []change.TableID, begin func(Options) (*Scan, error), change func(rest int) fleet.Timestamp, choose func(moments int) int) *bag {
	n.Helper()
	var moments []moment
	note := func() {
		if u := change(len(moments)); len(moments) < 1000 {
			moments = append(moments, moment{u, n.stored(tables)})
		}
	}
	got, reading := newBag(), true
	s, err := begin(Options{Server: n.server, Tables: tables, Sink: got, PiecePages: 2, Dir: n.TempDir(), Rest: func(context.Context, int) error {
		if held := ask[string](n, `
			SELECT coalesce(string_agg(query, '; '), '') FROM pg_stat_activity a WHERE application_name = 'tidemark scan' AND
				(backend_xmin IS NOT NULL OR backend_xid IS NOT NULL OR EXISTS (SELECT FROM pg_locks WHERE pid = a.pid))`); held != "" {
			n.Fatalf("the scan rests with a snapshot or a lock, after: %s", held)
		}
		if reading {
			note()
		}
		return nil
	}})
	pgtest.Must(n.T, err)
	defer s.Close()
	note()
	pgtest.Must(n.T, s.Read(n.Context()))
	reading = false
	note()
	if len(moments) < 10 {
		n.Fatalf("the scan rested only %d times", len(moments)-2)
	}
	at := moments[choose(len(moments))]
	pgtest.Must(n.T, s.Correct(n.Context(), at.u))
	n.expect(got, at.rows)
	return got
}

var choices = map[string]func(int) int{
	"its start": func(int) int { return 0 }, "its middle": func(n int) int { return n / 2 }, "its end": func(n int) int { return n - 1 },
}

func (n *node) scanPrimary(tables []change.TableID, choose func(int) int, change func(rest int)) *bag {
	n.Helper()
	return n.scanAmid(tables, func(o Options) (*Scan, error) { return OnPrimary(n.Context(), o) }, func(rest int) fleet.Timestamp {
		change(rest)
		return ask[fleet.Timestamp](n, `SELECT tidemark.clock()`)
	}, choose)
}

const someTables = `
	CREATE TABLE keyed (id int PRIMARY KEY, n int, pad text, large text);
	INSERT INTO keyed SELECT i, 0, repeat('x', 200), CASE WHEN i % 7 = 0 THEN (SELECT string_agg(md5(i || ' ' || j), '') FROM generate_series(1, 100) j) END
	FROM generate_series(1, 1000) i;
	CREATE TABLE by_index (id int NOT NULL UNIQUE, n int, pad text);
	INSERT INTO by_index SELECT i, 0, repeat('x', 200) FROM generate_series(1, 300) i;
	CREATE TABLE keyless (id int, n int, pad text);
	INSERT INTO keyless SELECT i % 50, 0, repeat('x', 200) FROM generate_series(1, 300) i;
	CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE, n int, pad text);
	INSERT INTO deferred SELECT i, 0, repeat('x', 200) FROM generate_series(1, 300) i;
	CREATE TABLE small (id int PRIMARY KEY, n int, pad text);
	INSERT INTO small SELECT i, 0, '' FROM generate_series(1, 50) i`

var someNames = []string{"keyless", "keyed", "by_index", "deferred", "small"}

// churn moves rows both ways through the tables. Values come back, and some updates change nothing.
func (n *node) churn(random *rand.Rand) {
	for _, table := range someNames {
		n.run(n.app, fmt.Sprintf(`
			UPDATE %[1]s SET n = 1 - n WHERE id %% 11 = %[2]d;
			UPDATE %[1]s SET n = n WHERE id %% 13 = %[3]d;
			WITH gone AS (DELETE FROM %[1]s WHERE id %% 17 = %[4]d RETURNING *) INSERT INTO %[1]s SELECT * FROM gone WHERE id %% 50 <> %[3]d;
			INSERT INTO %[1]s SELECT max(id) + 1, 0, 'new' FROM %[1]s`, table, random.IntN(11), random.IntN(13), random.IntN(17)))
		n.run(n.app, `VACUUM (INDEX_CLEANUP ON) `+table)
	}
	n.run(n.app, `UPDATE deferred SET id = 3 - id WHERE id IN (1, 2); UPDATE keyed SET large = reverse(large) WHERE id % 70 = 0`)
}

func TestAPrimaryIsReadExactlyWhileItsRowsMove(t *testing.T) {
	n := startPrimary(t, someTables)
	random := rand.New(rand.NewPCG(1, 1))
	for name, choose := range choices {
		t.Log("corrected to", name)
		if got := n.scanPrimary(n.ids(someNames...), choose, func(int) { n.churn(random) }); len(got.forgotten) > 0 {
			t.Fatalf("tables started again: %v", got.forgotten)
		}
	}
}

func TestOnlyARewriteStartsATableAgain(t *testing.T) {
	n := startPrimary(t, someTables)
	tables := n.ids("by_index", "keyed", "small")
	got := n.scanPrimary(tables, choices["its end"], func(rest int) {
		switch rest {
		case 2:
			n.run(n.app, `ALTER TABLE by_index ADD COLUMN extra int; ALTER TABLE by_index RENAME TO renamed`)
		case 12:
			n.run(n.app, `DELETE FROM keyed WHERE id % 3 = 0`)
			n.run(n.app, `VACUUM FULL keyed`)
		case 16:
			// It waits for every older snapshot, and so would wait for good behind a scan that rested inside one.
			n.run(n.app, `CREATE INDEX CONCURRENTLY ON keyed (n)`)
		}
	})
	if want := map[change.TableID]int{tables[1]: 1}; !maps.Equal(got.forgotten, want) {
		t.Fatalf("these tables started again: %v, and not %v", got.forgotten, want)
	}
}

const onlyGrows = `CREATE TABLE log (n int, pad text); INSERT INTO log SELECT i % 5, repeat('x', 200) FROM generate_series(1, 1500) i`

// The new rows equal old ones, and fill holes in pages that have been read and in those that have not.
func TestATableWithoutAKeyIsReadInPiecesWhileItOnlyGrows(t *testing.T) {
	n := startPrimary(t, onlyGrows+`; DELETE FROM log WHERE n > 2`)
	n.run(n.app, `VACUUM log`)
	insert := `INSERT INTO log SELECT i % 5, repeat('x', 200) FROM generate_series(1, 15) i;`
	for name, choose := range choices {
		t.Log("corrected to", name)
		open, err := database.Connect(t.Context(), n.server, "test")
		pgtest.Must(t, err)
		n.run(open, `SET search_path = public; SET tidemark.internal = off`)
		got := n.scanPrimary(n.ids("log"), choose, func(rest int) {
			switch rest {
			case 0: // it is open at the first piece, and its rows have the id of a subtransaction
				n.run(open, `BEGIN; SAVEPOINT s;`+insert+`RELEASE s`)
			case 3:
				n.run(open, `COMMIT`)
			}
			n.run(n.app, insert)
		})
		database.Close(open)
		if len(got.forgotten) > 0 {
			t.Fatal("the table started again")
		}
	}
}

func TestATableWithoutAKeyStartsAgainIfItsPiecesCannotAddUp(t *testing.T) {
	n := startPrimary(t, onlyGrows)
	for _, statements := range [][]string{
		{`INSERT INTO log VALUES (1, 'a row that is new, and frozen like the old ones')`, `VACUUM FREEZE log`},
		{`UPDATE log SET n = n WHERE n = 1`},
	} {
		got := n.scanPrimary(n.ids("log"), choices["its start"], func(rest int) {
			for i := 0; rest == 10 && i < len(statements); i++ {
				n.run(n.app, statements[i])
			}
		})
		if len(got.forgotten) == 0 {
			t.Fatalf("the table did not start again after %q", statements)
		}
	}
}

func TestALongRowIsCorrected(t *testing.T) {
	n := startPrimary(t, someTables+`; UPDATE keyed SET large = repeat(id::text, 5 << 20) WHERE id IN (1, 2)`)
	n.scanPrimary(n.ids("keyed"), choices["its start"], func(rest int) {
		if rest == 2 || rest == 20 {
			n.run(n.app, `UPDATE keyed SET n = n + 1 WHERE id = 1; UPDATE keyed SET large = large || 'x' WHERE id = 2`)
		}
	})
}

func TestTheCopyOfTheSlotMovesOnWhileAScanRests(t *testing.T) {
	n := startPrimary(t, someTables)
	n.scanPrimary(n.ids("keyed"), choices["its start"], func(rest int) {
		if rest != 3 {
			return
		}
		n.run(n.app, `UPDATE keyed SET n = 5 WHERE id % 5 = 0; CREATE TABLE newer ()`)
		var lsn, xid string
		pgtest.Must(t, n.admin.QueryRow(t.Context(), `SELECT pg_current_wal_lsn()::text, xmin::text FROM pg_class WHERE relname = 'newer'`).Scan(&lsn, &xid))
		pgtest.Eventually(t, "the copy keeps neither that WAL nor older catalog rows", func() bool {
			n.run(n.admin, `CHECKPOINT`) // logs the running transactions, as the server does every 15 s
			return ask[bool](n, `SELECT restart_lsn >= $1::text::pg_lsn AND age(catalog_xmin) < age($2::text::xid) FROM pg_replication_slots WHERE temporary`, lsn, xid)
		})
	})
}

// standby applies batches by hand. It publishes a batch only when the next one comes, so a snapshot always holds unpublished rows.
type standby struct {
	*node
	term      history.Term
	table     change.TableID
	random    *rand.Rand
	u         fleet.Timestamp
	values    map[int]int
	published *bag
}

func startStandby(t *testing.T, key string) *standby {
	s := &standby{node: startNode(t, "standby"), random: rand.New(rand.NewPCG(2, 2)), values: map[int]int{}, u: 1}
	s.run(s.admin, `CREATE TABLE t (id int `+key+`, n int, pad text); SELECT tidemark.track('t');
		INSERT INTO t SELECT i, 0, repeat('x', 200) FROM generate_series(0, 999) i`)
	var err error
	s.term, err = history.TakeTerm(t.Context(), s.admin)
	pgtest.Must(t, err)
	s.table = s.ids("t")[0]
	s.publish()
	return s
}

func (s *standby) image(id int) change.Image {
	return fmt.Appendf(nil, "\x01%c%d\x02\x01%d\x03\xc8\x01%s", len(fmt.Sprint(id)), id, s.values[id], strings.Repeat("x", 200))
}

func (s *standby) applyStep(step int, delta change.Delta) {
	s.run(s.admin, `SELECT tidemark.apply($1, $2, $3, ARRAY[$4::bigint], ARRAY[$5::bytea])`, int64(s.term), int64(s.u), step, int64(s.table), []byte(delta))
}

// apply changes a tenth of the rows in each of two steps of the next batch.
func (s *standby) apply() {
	s.u++
	for step := range 2 {
		var delta change.Delta
		for id := s.random.IntN(10); id < 1000; id += 10 {
			old := s.image(id)
			s.values[id] = 1 - s.values[id]
			delta = delta.Append(change.Pair{Old: old, New: s.image(id)})
		}
		s.applyStep(step, delta)
	}
	s.run(s.admin, `VACUUM (INDEX_CLEANUP ON) t`)
}

func (s *standby) publish() {
	s.run(s.admin, `INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn) VALUES ($1, '0/0', 0, '0/0')`, int64(s.u))
	s.run(s.admin, `INSERT INTO tidemark.markers VALUES ($1, 1, $1, $1, now(), 1, '', '')`, int64(s.u))
	s.published = s.stored([]change.TableID{s.table})
}

// scan calls between at each rest, and corrects the scan to what had been published by one of them.
func (s *standby) scan(point int, between func(rest int)) *bag {
	got, rests := newBag(), 0
	want := moment{ask[fleet.Timestamp](s.node, `SELECT max(u) FROM tidemark.markers`), s.published}
	scan, err := OnStandby(s.Context(), Options{Server: s.server, Tables: []change.TableID{s.table}, Sink: got, PiecePages: 2, Rest: func(context.Context, int) error {
		rests++
		if between(rests); rests == point {
			want = moment{ask[fleet.Timestamp](s.node, `SELECT max(u) FROM tidemark.markers`), s.published}
		}
		return nil
	}}, want.u)
	pgtest.Must(s.T, err)
	defer scan.Close()
	pgtest.Must(s.T, scan.Read(s.Context()))
	at := want
	pgtest.Must(s.T, scan.Correct(s.Context(), at.u))
	s.expect(got, at.rows)
	return got
}

func TestAStandbyIsReadExactlyWhileItApplies(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", "NOT NULL"} {
		t.Run(key, func(t *testing.T) {
			s := startStandby(t, key)
			s.apply()
			for _, point := range []int{0, 7} {
				if got := s.scan(point, func(int) {
					s.publish()
					s.apply()
				}); len(got.forgotten) > 0 {
					t.Fatal("the table started again")
				}
			}
		})
	}
}

func TestAStandbysTableWithoutAKeyIsReadInPiecesWhileItOnlyGrows(t *testing.T) {
	s := startStandby(t, "")
	s.run(s.admin, `DELETE FROM t WHERE id % 3 = 0`)
	s.run(s.admin, `VACUUM t`)
	s.u++
	s.publish()
	rests := 0
	insert := func() {
		s.u++
		s.applyStep(0, change.Delta{}.Append(change.Pair{New: s.image(1)}).Append(change.Pair{New: s.image(rests)}))
	}
	insert()
	if got := s.scan(5, func(int) {
		rests++
		s.publish()
		insert()
	}); len(got.forgotten) > 0 || rests < 10 {
		t.Fatalf("the table was read with %d rests, and started again: %v", rests, got.forgotten)
	}
	// The last piece misses a row, whose removal is never published.
	s.scan(0, func(rest int) {
		if rest == 3 {
			s.applyStep(1, change.Delta{}.Append(change.Pair{Old: s.image(998)}))
		}
	})
}

// A roll-back moves rows and takes their history with it.
func TestAStandbyIsReadExactlyThoughItRollsBack(t *testing.T) {
	s := startStandby(t, "PRIMARY KEY")
	rollBack := func() {
		values := maps.Clone(s.values)
		s.apply()
		s.u, s.values = s.u-1, values
		pgtest.Must(t, history.Undo(t.Context(), s.admin, s.term, s.u))
	}
	s.scan(0, func(rest int) {
		if s.apply(); rest == 5 {
			s.publish()
			rollBack()
		} else {
			s.publish()
		}
	})
	// A node that is stuck does nothing else, and must still be read.
	s.scan(0, func(int) { rollBack() })
}
