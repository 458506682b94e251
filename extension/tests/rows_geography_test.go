package extension_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// A session remembers the reference systems that it has looked up, so the rows are applied by one that has never seen this one.
func TestAGeographyOutlivesItsReferenceSystem(t *testing.T) {
	pgtest.Needs(t, "postgis")
	w := startSchemaTwins(t)
	w.exec(w.admin, "CREATE EXTENSION postgis")
	w.ship()
	w.exec(w.admin, `INSERT INTO spatial_ref_sys SELECT 900001, 'ours', 900001, srtext, proj4text FROM spatial_ref_sys WHERE srid = 4326;
		CREATE DOMAIN s.site AS geography; CREATE TYPE s.branch AS (name text, place geography);
		CREATE TABLE s.t (id int, plain geography DEFAULT 'SRID=900001;POINT(1 1)', typed geography(point, 900001), site s.site, many geography[], branches s.branch[])`,
		`INSERT INTO s.t SELECT 1, g, g, g, array_fill(g, '{2}', '{0}') || NULL::geography, ARRAY[('a:b', g)::s.branch]
		 FROM (SELECT geography 'SRID=900001;POINT(13 52)') v (g)`,
		`INSERT INTO s.t (id, plain, many) VALUES (2, 'SRID=900001;MULTILINESTRING Z ((1 2 3, 4 5 6))', '{}'), (3, 'POINT(1 2)', NULL), (4, 'SRID=900001;POLYGON EMPTY', NULL)`,
		`DELETE FROM spatial_ref_sys WHERE srid = 900001`)
	w.read()
	// As a restore does, this stores the rows when the reference system has gone.
	last := len(w.pending) - 1
	w.pending = append(append(w.pending[:1:1], w.pending[last]), w.pending[1:last]...)
	w.ship()
	const all = `SELECT string_agg(t::text || ST_SRID(plain), ' ' ORDER BY id) FROM s.t`
	w.expect(w.reader, all, w.text(w.admin, all))
	const typed = `SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attname = 'typed'`
	w.expect(w.reader, typed, "geography(Point,900001)")

	// The primary's clients are still refused what PostGIS refuses.
	w.fails(w.primary.Connect("app"), "SELECT 'SRID=900001;POINT(1 1)'::public.geography", "XX000")
}
