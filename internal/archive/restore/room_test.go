package restore_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// pretendFree makes the disks of n0 of the standby seem to have as many bytes free as an expression gives.
func (s *site) pretendFree(bytes string) {
	s.Helper()
	s.locally("west", `CREATE OR REPLACE FUNCTION tidemark.free_bytes(path text) RETURNS bigint LANGUAGE sql AS $$ SELECT (`+bytes+`)::bigint $$`)
}

func TestARehearsalLeavesRoomOnTheDisk(t *testing.T) {
	s := startSite(t, rig.Options{}, createFees, `CREATE TABLE public.large AS SELECT repeat(md5(g::text), 50) note FROM generate_series(1, 30000) g`)
	pgtest.Must(t, s.load.Abort())
	point := s.pointWithAnIndexThatFails()
	s.write(`SET tidemark.small_table_size = '1GB'; DROP TABLE public.large`) // or the standby would keep its files
	s.archived()
	s.locally("west", `CHECKPOINT`)

	// There is room for the database as it is now, but not for the 46 MiB that have been dropped.
	s.pretendFree(`2 * pg_database_size(current_database()) + (136 << 20)`)
	s.failoverKeepsTheNode(point, "that much is not free")

	// The room runs out in the middle of an index's build, which would never end by itself.
	s.locally("west", `CREATE FUNCTION pg_catalog.passing(int) RETURNS int IMMUTABLE LANGUAGE sql
		AS 'SELECT pg_advisory_xact_lock(4711, 1); SELECT pg_sleep(1e6); SELECT $1'`)
	s.pretendFree(`CASE WHEN EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 4711) THEN 0 ELSE 1e12 END`)
	s.failoverKeepsTheNode(point, "had less than 128 MiB left")

	s.locally("west", `CREATE OR REPLACE FUNCTION pg_catalog.passing(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'`)
	s.failoverRefills(point)
}
