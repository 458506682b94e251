package restore_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestABaseSnapshotReadsFilesThatWereSetAside(t *testing.T) {
	store := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = store.URL }}, createNotes)
	s.note("before the copy")
	last := s.archived()

	// A new copy needs a base snapshot at its first sync point, and cannot store one until the table has been truncated.
	store.Set(objectstore.Failing)
	s.run(nil, "recopy --yes --node n0")
	pgtest.Eventually(t, "the copy is new", func() bool {
		return ask[bool](s, s.Leaders("west")[0], `SELECT (ready_at > $1) IS TRUE FROM tidemark.copy`, int64(last.U))
	})
	before := s.note("before the TRUNCATE")
	s.write(`SET tidemark.small_table_size = 0; TRUNCATE shard_0000.notes`)
	after := s.note("after it")
	store.Set(objectstore.Well)
	s.awaitRestorable(before, after)
	s.expect(before, after)
}
