package extension_test

import "testing"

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
