package restore_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/audit/proof"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// PostgreSQL prints this view with another name for x.id, under which json_to_record finds nothing. Both twins then print it alike.
func TestAViewThatNoDumpRebuildsStopsHandoffsAndARestoreButNoSyncPoint(t *testing.T) {
	s := startSite(t, rig.Options{}, `CREATE TABLE shard_0000.t AS SELECT 1 AS id; CREATE TABLE shard_0000.u AS SELECT 1 AS id;
		CREATE VIEW shard_0000.v AS SELECT x.id FROM shard_0000.t FULL JOIN shard_0000.u USING (id), json_to_record('{"id": 5}') x (id int)`)
	const named = "view shard_0000.v on node n0"
	m := s.archived()
	pgtest.Eventually(t, "the status names the view", func() bool {
		_, said := s.try(nil, "status")
		return strings.Contains(said, named)
	})
	s.fails(4, named, "switchover --dry-run")
	s.fails(4, "one is the view shard_0000.v", "failover --dry-run")
	s.fails(6, "view shard_0000.v", "verify --schemas")

	s.restore(m, "--shard shard_0001")
	into := s.into()
	s.fails(4, "does not rebuild view shard_0000.v", "restore --point", m.Number, into)
	s.fails(4, "does not rebuild view shard_0000.v", "restore --point", m.Number, into)
	var r restore.Result
	s.run(&r, "restore --accept-schema-differences --point", m.Number, into)
	if r.Checksum != m.Checksum || !slices.Equal(r.SchemaDifferences, []string{named}) {
		t.Errorf("the restore that accepts the difference gave %+v", r)
	}

	var record proof.Drill
	s.run(&record, "drill --accept-schema-differences", s.into())
	if !slices.Equal(record.SchemaDifferences, []string{named}) {
		t.Errorf("the drill that accepts the difference signed %+v", record)
	}

	// The stream brings the statement as it was written.
	s.write(`CREATE OR REPLACE VIEW shard_0000.v AS SELECT x.id FROM shard_0000.t FULL JOIN shard_0000.u USING (id), json_to_record('{"id": 5}') x (id int)`)
	s.fresh()
	s.run(nil, "verify --schemas")
	if _, said := s.try(nil, "failover --dry-run"); strings.Contains(said, "shard_0000.v") {
		t.Errorf("a failover still objects to the view:\n%s", said)
	}
}
