package extension_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// noise is an expression for a text of about so many bytes, which does not compress.
func noise(bytes int, seed string) string {
	return fmt.Sprintf("(SELECT string_agg(md5((%s) || '/' || i), '') FROM generate_series(1, %d) i)", seed, bytes/32)
}

// toastReads runs a statement, and counts the index scans of a table's TOAST table that it caused.
func toastReads(c rowsConn, table, sql string, args ...any) int64 {
	c.t.Helper()
	const count = `SELECT pg_stat_get_xact_numscans(indexrelid) FROM pg_index, pg_class c WHERE indrelid = reltoastrelid AND c.oid = $1::text::regclass`
	c.run("BEGIN")
	before := rowsValue[int64](c, count, table)
	c.run(sql, args...)
	after := rowsValue[int64](c, count, table)
	c.run("COMMIT")
	return after - before
}

func TestAnUpdateNeitherCarriesNorReadsALargeValueThatItLeavesAlone(t *testing.T) {
	t.Parallel()
	w := rowsStartTwins(t, `CREATE TABLE docs (id int PRIMARY KEY, n int, code int UNIQUE,
		body text, meta jsonb, blob bytea, list int8[], inline text, unsure path)`)
	w.step(`INSERT INTO docs SELECT id, 0, id, ` + noise(8000, "id") + `, jsonb_build_object('a', ` + noise(8000, "-id") + `),
		decode(` + noise(16000, "id") + `, 'hex'), ARRAY(SELECT hashtextextended(i::text, id) FROM generate_series(1, 1000) i),
		repeat('x', 513), ('[' || repeat('(12345,67890),', 40) || '(0,0)]')::path FROM generate_series(1, 2) id`)

	for i, sql := range []string{
		`UPDATE docs SET n = n + 1`,
		`UPDATE docs SET code = code + 10`, // on the standby, a row that changes a unique column is otherwise deleted and inserted
	} {
		w.app.run(sql)
		delta := change.Delta{}
		for _, r := range w.primary.records() {
			if r.Kind == change.KindRow {
				delta = delta.Append(r.Row)
			}
		}
		if len(delta) == 0 || len(delta) > 200 {
			t.Fatalf("%s made a delta of %d bytes", sql, len(delta))
		}
		if reads := toastReads(w.standby.rowsConn, "docs", rowsApplySQL, w.standby.term, rowsU(1)+int64(i)+1, w.standby.id("docs"), []byte(delta)); reads != 0 {
			t.Fatalf("%s: the standby read TOAST %d times", sql, reads)
		}
	}
	if reads := toastReads(w.standby.rowsConn, "docs", `SELECT count(*) FROM tidemark.images($1)`, w.standby.id("docs")); reads == 0 {
		t.Fatal("reads of TOAST are not counted, so the check above could not have failed")
	}
	w.sync()
	w.checkPast()
}

func TestLargeValuesFollowRandomChanges(t *testing.T) {
	t.Parallel()
	for name, withoutIndex := range map[string]bool{"by the key's index": false, "by a scan": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := rowsStartTwins(t, `CREATE TABLE docs (a text, id int, owner int, code int UNIQUE, b jsonb, region text, PRIMARY KEY (region, id))`)
			if withoutIndex {
				w.standby.run(`ALTER TABLE docs DROP CONSTRAINT docs_pkey, DROP CONSTRAINT docs_code_key`)
			}
			random := rand.New(rand.NewPCG(1, 2))
			text := func() string {
				return []string{"NULL", "''", "repeat('a', 512)", "repeat('b', 513)", "repeat('c', 9000)", noise(4000, fmt.Sprint(random.IntN(3)))}[random.IntN(6)]
			}
			var ofOwner []string // by batch, from the second
			for range 25 {
				for range 12 {
					id, other := random.IntN(8), random.IntN(8)
					w.app.run([]string{
						fmt.Sprintf(`INSERT INTO docs VALUES (%s, %d, 0, NULL, to_jsonb((%s)::text), 'eu') ON CONFLICT DO NOTHING`, text(), id, text()),
						fmt.Sprintf(`INSERT INTO docs VALUES (%s, %d, 1, NULL, NULL, 'eu') ON CONFLICT DO NOTHING`, text(), id),
						fmt.Sprintf(`UPDATE docs SET owner = 1 - owner WHERE id IN (%d, %d)`, id, other),
						fmt.Sprintf(`UPDATE docs SET a = %s WHERE id = %d`, text(), id),
						fmt.Sprintf(`UPDATE docs SET b = to_jsonb((%s)::text) WHERE id = %d`, text(), id),
						fmt.Sprintf(`UPDATE docs SET code = NULL WHERE code = %d; UPDATE docs SET code = %[1]d WHERE id = %d`, other%3, id),
						fmt.Sprintf(`UPDATE docs SET id = -1 WHERE id = %d; UPDATE docs SET id = %[1]d WHERE id = %d; UPDATE docs SET id = %[2]d WHERE id = -1`, id, other),
						fmt.Sprintf(`DELETE FROM docs WHERE id = %d`, id),
					}[random.IntN(8)])
				}
				w.sync()
				ofOwner = append(ofOwner, rowsContents(w.primary.rowsConn, `(SELECT * FROM docs WHERE owner = 1)`))
			}

			// The deltas' elements add up to those of the stored rows.
			var changed, stored checksum.Sum
			for _, delta := range rowsColumn[[]byte](w.standby.rowsConn, `SELECT delta FROM tidemark.history`) {
				pgtest.Must(t, changed.Apply(delta))
			}
			for _, delta := range rowsColumn[[]byte](w.primary.rowsConn, `SELECT tidemark.images($1)`, w.primary.id("docs")) {
				pgtest.Must(t, stored.Apply(delta))
			}
			if changed != stored {
				t.Fatal("the sum of history is not that of the primary's rows")
			}
			// A read that asks for one integer leaves other rows' history out, but an update may move a row in or out.
			for i, want := range ofOwner {
				if got := rowsContents(w.standby.rowsConn, fmt.Sprintf(`(SELECT * FROM tidemark.at(NULL::docs, %d) WHERE owner = 1)`, rowsU(i+1)+1)); got != want {
					t.Fatalf("batch %d\n got: %.2000s\nwant: %.2000s", i+1, got, want)
				}
			}
			w.checkPast()
		})
	}
}

func TestApplyRefusesAPairThatWouldLoseTrackOfALargeValue(t *testing.T) {
	t.Parallel()
	s := rowsStart(t, "standby")
	s.define(`CREATE TABLE docs (id int PRIMARY KEY, n int, body text)`)
	row := func(id, n int, body string) change.Image {
		w := change.Wide{Key: rowsImage(id), Row: append(rowsImage(id, n), 0, 'L', 3)}
		if body != "" {
			w.Add(change.Value{ID: 3, Text: []byte(strings.Repeat(body, 513))})
		}
		return w.Image()
	}
	value := func(id int, body string) change.Image { return slices.Collect(row(id, 0, body).Parts())[0] }
	s.apply(1, "docs", change.Pair{New: row(1, 0, "a")}, change.Pair{New: rowsImage(2, 0)})

	wrongKey, _ := row(3, 0, "a").Widen()
	wrongKey.Key = rowsImage(4)
	for _, p := range []change.Pair{
		{New: row(3, 0, "")},
		{New: value(3, "a")},
		{New: wrongKey.Image()},
		{Old: row(1, 0, "")},
		{Old: row(1, 0, "b")},
		{Old: row(1, 0, ""), New: row(1, 1, "b")},
		{Old: row(1, 0, "a"), New: row(1, 1, "")},
		{Old: row(1, 0, ""), New: row(3, 0, "")},
		{Old: row(2, 0, ""), New: row(2, 1, "")},
		{Old: value(1, "b"), New: value(1, "c")},
		{Old: value(1, "a")},
	} {
		s.refuses("TM002", rowsApplySQL, s.term, 2, s.id("docs"), rowsDelta(p))
	}

	// A repair names only the value, so that it fits whatever has become of the rest of the row.
	s.apply(2, "docs", change.Pair{Old: row(1, 0, ""), New: row(1, 7, "")})
	s.apply(3, "docs", change.Pair{Old: value(1, "a"), New: value(1, "c")})
	s.expect("7ccc", `SELECT n || left(body, 3) FROM docs WHERE id = 1`)
}

// If the primary concluded from a stored size that a short text is large, the two sides would hash different elements.
func TestNoShortTextIsTakenForLargeFromItsStoredSize(t *testing.T) {
	t.Parallel()
	w := rowsStartTwins(t, `CREATE TABLE docs (id serial PRIMARY KEY, n int DEFAULT 0, j jsonb, a int8[], s text[], v tsvector, b bytea, d numeric)`)
	w.step(`INSERT INTO docs (j) SELECT ('[' || repeat(element || ',', n) || '1]')::jsonb
			FROM generate_series(50, 200) n, unnest(ARRAY['1', '0', '[]', '[1]', '"a",1', '1.1']) element`,
		`INSERT INTO docs (j) SELECT (repeat('[', n) || '1' || repeat(']', n))::jsonb FROM generate_series(250, 260) n`,
		`INSERT INTO docs (a, s, v, b, d) SELECT array_fill(0, ARRAY[n]), array_fill('a'::text, ARRAY[n]),
			(SELECT string_agg(chr(200 + i), ' ') FROM generate_series(1, n / 2) i)::tsvector, repeat('a', n)::bytea, repeat('9', 2 * n)::numeric
			FROM generate_series(200, 340) n`)
	w.app.run(`UPDATE docs SET n = 1`)
	var changed, stored checksum.Sum
	for _, delta := range rowsColumn[[]byte](w.standby.rowsConn, `SELECT tidemark.images($1)`, w.standby.id("docs")) {
		pgtest.Must(t, changed.Apply(delta))
	}
	for _, r := range w.primary.records() {
		if r.Kind == change.KindRow {
			changed.Change(r.Row)
		}
	}
	for _, delta := range rowsColumn[[]byte](w.primary.rowsConn, `SELECT tidemark.images($1)`, w.primary.id("docs")) {
		pgtest.Must(t, stored.Apply(delta))
	}
	if changed != stored {
		t.Fatal("the decoder and a scan disagree about which values are large")
	}
}
