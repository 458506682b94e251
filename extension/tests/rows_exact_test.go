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
