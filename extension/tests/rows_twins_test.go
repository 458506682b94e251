package extension_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// rowsConn is a connection whose errors end the test.
type rowsConn struct {
	*pgx.Conn
	t testing.TB
}

func (c rowsConn) try(sql string, args ...any) error {
	_, err := c.Exec(context.Background(), sql, args...)
	return err
}

func (c rowsConn) run(sql string, args ...any) {
	c.t.Helper()
	if err := c.try(sql, args...); err != nil {
		c.t.Fatalf("%.300s: %v", sql, err)
	}
}

// refuses runs a statement that must fail with the SQLSTATE.
func (c rowsConn) refuses(code, sql string, args ...any) *pgconn.PgError {
	c.t.Helper()
	err := c.try(sql, args...)
	var refusal *pgconn.PgError
	if !errors.As(err, &refusal) || refusal.Code != code {
		c.t.Fatalf("%.300s: want SQLSTATE %s, got %v", sql, code, err)
	}
	return refusal
}

// expect compares the values of a one-column query, joined by spaces.
func (c rowsConn) expect(want, sql string, args ...any) {
	c.t.Helper()
	if got := strings.Join(rowsColumn[string](c, "SELECT v::text FROM ("+sql+") q(v)", args...), " "); got != want {
		c.t.Fatalf("%.300s\n got: %.1000s\nwant: %.1000s", sql, got, want)
	}
}

func rowsColumn[T any](c rowsConn, sql string, args ...any) []T {
	c.t.Helper()
	rows, _ := c.Query(context.Background(), sql, args...)
	values, err := pgx.CollectRows(rows, pgx.RowTo[T])
	if err != nil {
		c.t.Fatalf("%.300s: %v", sql, err)
	}
	return values
}

func rowsValue[T any](c rowsConn, sql string, args ...any) T {
	c.t.Helper()
	return rowsColumn[T](c, sql, args...)[0]
}

// rowsServer is an enrolled server, with one of Tidemark's own sessions.
type rowsServer struct {
	*pgtest.Server
	rowsConn
	term int64
}

func rowsStart(t testing.TB, side string, settings ...string) *rowsServer {
	s := &rowsServer{Server: pgtest.Start(t, settings...)}
	s.rowsConn = rowsConn{t: t}
	s.rowsConn = s.internal()
	s.run(`SELECT tidemark.enrol('test', $1, 'n0', $1, 1, 'shard_*', '{excluded}')`, side)
	if side == "standby" {
		s.term = rowsValue[int64](s.rowsConn, `SELECT tidemark.take_term()`)
	}
	return s
}

func (s *rowsServer) as(role string) rowsConn { return rowsConn{s.Connect(role), s.t} }

func (s *rowsServer) internal() rowsConn {
	c := s.as(pgserver.Superuser)
	c.run(`SET tidemark.internal = on`)
	return c
}

func (s *rowsServer) id(table string) int64 {
	s.t.Helper()
	return rowsValue[int64](s.rowsConn, `SELECT id FROM tidemark.tables WHERE relid = $1::text::regclass`, table)
}

// define runs DDL, and gives the new tables identities.
func (s *rowsServer) define(ddl string) {
	s.t.Helper()
	s.run(ddl)
	s.run(`SELECT tidemark.track(r) FROM (SELECT tidemark.untracked() UNION SELECT relid FROM tidemark.tables) AS l(r)`)
}

const rowsApplySQL = `SELECT tidemark.apply($1, $2, 0, ARRAY[$3::bigint], ARRAY[$4::bytea])`

func (s *rowsServer) apply(u int64, table string, pairs ...change.Pair) {
	s.t.Helper()
	s.run(rowsApplySQL, s.term, u, s.id(table), rowsDelta(pairs...))
}

// publish seals batch u and records its marker, with D = u + 1.
func (s *rowsServer) publish(u int64) {
	s.t.Helper()
	s.run(`INSERT INTO tidemark.batches (u, resume_lsn, mark, mark_lsn) VALUES ($1, '0/0', $1, '0/0')`, u)
	s.run(`INSERT INTO tidemark.markers VALUES ($1, 1, $1, $1::bigint + 1, now(), 1, '\x01ab', '')`, u)
}

// records consumes the slot.
func (s *rowsServer) records() []change.Record {
	s.t.Helper()
	var records []change.Record
	for _, message := range rowsColumn[[]byte](s.rowsConn, `SELECT data FROM pg_logical_slot_get_binary_changes('slot', NULL, NULL, 'format', '1')`) {
		pgtest.Must(s.t, change.EachRecord(message, func(r *change.Record) error {
			records = append(records, *r)
			return nil
		}))
	}
	return records
}

// rowsImage gives values the ids 1, 2 and so on. nil is NULL.
func rowsImage(values ...any) change.Image {
	image := change.Image{}
	for i, value := range values {
		if value != nil {
			text := fmt.Sprint(value)
			image = append(append(image, byte(i+1), byte(len(text))), text...)
		}
	}
	return image
}

func rowsDelta(pairs ...change.Pair) []byte {
	delta := change.Delta{}
	for _, pair := range pairs {
		delta = delta.Append(pair)
	}
	return delta
}

// rowsFold joins each change to the one that made its old row.
func rowsFold(changes []change.Pair) []byte {
	var folded []change.Pair
	makers := map[string][]int{}
	for _, c := range changes {
		at := len(folded)
		if made := makers[string(c.Old)]; c.Old != nil && len(made) > 0 {
			at, makers[string(c.Old)] = made[0], made[1:]
			folded[at].New = c.New
		} else {
			folded = append(folded, c)
		}
		if c.New != nil {
			makers[string(c.New)] = append(makers[string(c.New)], at)
		}
	}
	return rowsDelta(slices.DeleteFunc(folded, func(p change.Pair) bool { return p.Old == nil && p.New == nil })...)
}

// rowsTwins plays the agents between a primary and a standby, and remembers what the primary held at each batch.
type rowsTwins struct {
	t                testing.TB
	primary, standby *rowsServer
	app              rowsConn
	tables           []string
	held             []map[string]string // by batch
}

func rowsStartTwins(t testing.TB, ddl string) *rowsTwins {
	w := &rowsTwins{t: t, primary: rowsStart(t, "primary"), standby: rowsStart(t, "standby")}
	w.app = w.primary.as(pgserver.Superuser)
	w.primary.define(ddl)
	w.standby.run(ddl)
	w.begin()
	return w
}

func (w *rowsTwins) begin() {
	for _, definition := range rowsColumn[string](w.primary.rowsConn, `SELECT tidemark.definitions()::text`) {
		w.standby.run(`SELECT tidemark.bind($1::text::jsonb)`, definition)
	}
	w.tables = rowsColumn[string](w.primary.rowsConn,
		`SELECT oid::regclass::text FROM pg_class WHERE relkind IN ('r', 'p') AND relnamespace = 'public'::regnamespace`)
	w.primary.run(`SELECT pg_create_logical_replication_slot('slot', 'tidemark')`)
	w.sync()
}

// rowsContents summarises a FROM item without the extension's help.
func rowsContents(c rowsConn, from string) string {
	c.t.Helper()
	return rowsValue[string](c, `SELECT count(*) || ' rows: ' || coalesce(string_agg(r, ' ' ORDER BY r), '')
		FROM (SELECT CASE WHEN length(q::text) > 2000 THEN md5(q::text) ELSE q::text END FROM `+from+` q) AS l(r)`)
}

func rowsU(batch int) int64 { return int64(batch+1) * 10 }

// step runs statements on the primary, and makes a batch of them.
func (w *rowsTwins) step(statements ...string) {
	w.t.Helper()
	for _, sql := range statements {
		w.app.run(sql)
	}
	w.sync()
}

func (w *rowsTwins) sync() {
	w.t.Helper()
	changes := map[change.TableID][]change.Pair{}
	for _, r := range w.primary.records() {
		if r.Kind == change.KindRow {
			changes[r.Table] = append(changes[r.Table], r.Row)
		}
	}
	ids, deltas := []int64{}, [][]byte{}
	for id, pairs := range changes {
		ids, deltas = append(ids, int64(id)), append(deltas, rowsFold(pairs))
	}
	batch := len(w.held)
	w.standby.run(`SELECT tidemark.apply($1, $2, 0, $3, $4)`, w.standby.term, rowsU(batch), ids, deltas)
	w.standby.publish(rowsU(batch))

	w.held = append(w.held, map[string]string{})
	for _, table := range w.tables {
		w.held[batch][table] = rowsContents(w.primary.rowsConn, table)
		w.compare(batch, table, table)
	}
}

func (w *rowsTwins) compare(batch int, table, from string) {
	w.t.Helper()
	if got, want := rowsContents(w.standby.rowsConn, from), w.held[batch][table]; got != want {
		w.t.Fatalf("%s at batch %d\n got: %.2000s\nwant: %.2000s", from, batch, got, want)
	}
}

func (w *rowsTwins) images(sql string, args ...any) []string {
	var images []string
	for _, delta := range rowsColumn[[]byte](w.standby.rowsConn, sql, args...) {
		pgtest.Must(w.t, change.Delta(delta).Each(func(p change.Pair) { images = append(images, string(p.New)) }))
	}
	slices.Sort(images)
	return images
}

// checkPast reads every batch in each of the three ways, and then undoes the batches one by one.
func (w *rowsTwins) checkPast() {
	w.t.Helper()
	ids := rowsColumn[int64](w.standby.rowsConn, `SELECT id FROM tidemark.tables WHERE kind = 'table'`)
	imagesAt := make([]map[int64][]string, len(w.held))
	for batch := range w.held {
		for _, table := range w.tables {
			w.compare(batch, table, fmt.Sprintf(`tidemark.at(NULL::%s, %d)`, table, rowsU(batch)+1))
			// The planner leaves a call with a volatile argument alone.
			w.compare(batch, table, fmt.Sprintf(`tidemark.at(NULL::%s, %d + (0 * random())::int)`, table, rowsU(batch)+1))
		}
		imagesAt[batch] = map[int64][]string{}
		for _, id := range ids {
			imagesAt[batch][id] = w.images(`SELECT tidemark.images_at($1, $2)`, id, rowsU(batch))
		}
	}
	for batch := range slices.Backward(w.held) {
		for !rowsValue[bool](w.standby.rowsConn, `SELECT tidemark.undo($1, $2, 500)`, w.standby.term, rowsU(batch)) {
			w.compare(batch, w.tables[0], fmt.Sprintf(`tidemark.at(NULL::%s, %d)`, w.tables[0], rowsU(batch)+1))
		}
		for _, table := range w.tables {
			w.compare(batch, table, table)
		}
		for _, id := range ids {
			if !slices.Equal(w.images(`SELECT tidemark.images($1)`, id), imagesAt[batch][id]) {
				w.t.Fatalf("images_at gave other rows for table %d than undoing to batch %d left", id, batch)
			}
		}
	}
	w.standby.expect("0 1", `SELECT count(*) FROM tidemark.history UNION ALL SELECT count(*) FROM tidemark.batches`)
	w.standby.run(`CREATE EXTENSION amcheck`)
	w.standby.run(`SELECT bt_index_check(oid, true) FROM pg_class WHERE relkind = 'i' AND relam = 403 AND relnamespace = 'public'::regnamespace`)
}
