package extension_test

import (
	"math"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// The input function of a box would exchange these corners.
func TestABoxWithANaNReplicates(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.app, `CREATE TYPE plot AS (name text, area box); CREATE TABLE t (id int, area box, areas box[], plot plot);
		INSERT INTO t SELECT 1, b, ARRAY[b, NULL, box '(1,2),(3,4)'], ('NaN;', b)::plot FROM (SELECT box '(1,1),(-inf,-inf)' + point '(inf,inf)') v (b)`)
	const all = `SELECT t::text FROM s.t`
	for _, change := range []string{`SELECT`, `UPDATE t SET id = 2`} {
		w.exec(w.app, change)
		w.ship()
		w.expect(w.reader, all, w.text(w.admin, all))
	}
}

func TestWhatTheTextOfANumberOrAnArrayLacksArrivesOrIsRefused(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE EXTENSION seg SCHEMA s; CREATE EXTENSION intarray SCHEMA s")
	w.exec(w.app, `CREATE DOMAIN rate AS float8; CREATE TABLE t (id int, f4 float4, f8 rate, f4s float4[], f8s float8[], ints int[], s seg, ss seg[]);
		CREATE INDEX ON t (f8);
		INSERT INTO t VALUES (1, '-NaN', '-NaN', '{NaN,-NaN}', '[0:1][1:2]={{-NaN,NULL},{1,NaN}}', '{1}'::int[] - 1, '1.5 .. 2.25'), (2, 'NaN', 'NaN', '{}', '{}', '{}', NULL)`)
	signalling := math.Float32frombits(0xff800001)
	_, err := w.app.Exec(t.Context(), `INSERT INTO t VALUES (3, $1, $2::float8, $3, $4)`, signalling, math.NaN(), []float32{1, signalling}, []float64{math.NaN(), 2})
	pgtest.Must(t, err)
	const all = `SELECT string_agg(record_send((f4, f8::float8, f4s, f8s, ints))::text, ' ' ORDER BY id) FROM s.t`
	for _, change := range []string{`SELECT`, `UPDATE t SET id = -id`} {
		w.exec(w.app, change)
		w.ship()
		w.expect(w.reader, all, w.text(w.admin, all))
	}
	w.refuses(w.app, `UPDATE t SET s = '1.2345678'`)
	w.refuses(w.app, `UPDATE t SET ss = '{1.2345678}'`)
}

func TestANaNOrAnEmptyArrayInsideAnotherValueArrivesWhole(t *testing.T) {
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE EXTENSION cube SCHEMA s; CREATE EXTENSION intarray SCHEMA s")
	w.replicates(`CREATE DOMAIN rate AS float4; CREATE DOMAIN list AS int[]; CREATE TYPE span AS RANGE (subtype = float8);
		CREATE TYPE reading AS (label text, gone int, exact numeric, value rate, ids int[], others int[], at point, spans span_multirange, amounts float8[]);
		ALTER TYPE reading DROP ATTRIBUTE gone;
		CREATE TABLE t (id int, p point, l lseg, b box, line line, c circle, path path, poly polygon, cube cube, span span,
			rates rate[], lists list[], r reading, rs reading[], boxes box[]);
		CREATE INDEX ON t (span)`)
	w.exec(w.app, `INSERT INTO t
		SELECT id, p, lseg(p, point(1, n)), box(p, point(0, 0)), format('{1,%s,2}', nan)::line, circle(p, 1), path(polygon(box(p, p))),
			format('((0,0),(%s,1),(2,NaN))', nan)::polygon, cube(ARRAY[n, 1], ARRAY[2, n]), span(1, n),
			ARRAY[1, NULL, n::float4]::rate[], ARRAY['{}'::list, empty::list], r, ARRAY[[r, NULL], [ROW(NULL, 1, 'NaN', '{}', '{1}', NULL, '{}', NULL)::reading, r]], ARRAY[box(p, p)]
		FROM (VALUES (1, '-NaN'), (2, 'NaN(0x5)'), (3, 'NaN')) v (id, nan),
			LATERAL (SELECT nan::float8, point(nan::float8, 'NaN'), '{1}'::int[] - 1) parts (n, p, empty),
			LATERAL (SELECT ROW('!-NaN! {} "NaN(', 'NaN', n::float4, empty, '{}', p, span_multirange(span(0, 1), span(2, n)), ARRAY[n, 'NaN'])::reading) whole (r)`)

	// A binary form holds the OIDs of types, so those that each server numbers for itself are taken apart.
	const all = `SELECT string_agg(record_send((p, l, b, line, c, path, poly, box(poly), s.cube_send(cube), range_send(span), rates[3]::float4, lists[2]::int[], boxes,
		(one).value::float4, (one).ids, (one).others, (one).at, multirange_send((one).spans), (one).amounts))::text, ' ' ORDER BY id, place)
		FROM s.t, LATERAL (VALUES (1, r), (2, rs[2][1]), (3, rs[2][2])) readings (place, one)`
	for _, change := range []string{`SELECT`, `UPDATE t SET id = -id`, `UPDATE t SET p = point('NaN', p[0])`, `ALTER TYPE reading ADD ATTRIBUTE later int`, `DELETE FROM t WHERE id = -1`} {
		w.exec(w.app, change)
		w.ship()
		w.expect(w.reader, all, w.text(w.admin, all))
	}
}
