package restore_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// withoutOutbox keeps an agent from fetching its twin's segments, as if it were down.
func (s *site) withoutOutbox(server rig.Server) {
	outbox := filepath.Join(s.Dir, "state", server.Name, "outbox")
	pgtest.Eventually(s.T, "a file is in the outbox's place", func() bool {
		return os.RemoveAll(outbox) == nil && os.WriteFile(outbox, nil, 0o600) == nil
	})
}

func (s *site) awaitNoSecondSpool(cluster, node string) {
	s.Helper()
	pgtest.Eventually(s.T, "the second spools are dropped", func() bool {
		files, _ := filepath.Glob(filepath.Join(s.Dir, "state", cluster+"*", "second", node, "ground"))
		return len(files) == 0
	})
}

// switchToWest is for a standby that may lag. The command waits a sixth of its deadline for that to pass, and then refuses.
func (s *site) switchToWest() {
	s.Helper()
	s.run(nil, "switchover --yes --deadline", 6*pgtest.Patience)
	s.primary = "west"
}

func TestWhatAPromotedNodeOwesTheArchiveNeedsNeitherItsDiskNorItsTwin(t *testing.T) {
	bucket := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }}, createNotes)
	ctx := t.Context()
	s.archived()
	s.withoutOutbox(s.Leaders("east")[0])
	bucket.Set(objectstore.ReadOnly)
	first := s.note("before a schema change")
	s.write(`ALTER TABLE shard_0000.notes ADD amount int DEFAULT 7`)
	second := s.note("after it")
	s.switchToWest()
	later := s.note("in the next reign")

	pgtest.Must(t, s.Kill(ctx, "agent:west-n0"))
	pgtest.Must(t, s.EmptyDisk(ctx, "server:west-n0"))
	bucket.Set(objectstore.Well)
	s.run(nil, "failover --yes --accept-loss --accept-unarchived")
	s.primary = "east"
	pgtest.Must(t, s.Start(ctx, "agent:west-n0"))
	s.run(nil, "rejoin --yes --discard-unreported")
	s.awaitRestorable(later)
	s.expect(first, second, later, s.note("after the rejoin"))
	s.run(nil, "verify --deep")

	s.archived()
	s.switchToWest()
	s.awaitNoSecondSpool("west", "n0")
}

func TestWhatARetiredNodeOwesTheArchiveNeedsNeitherItsDiskNorItsTwin(t *testing.T) {
	bucket := objectstore.Start(t)
	r := startRetiring(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }})
	ctx := t.Context()
	r.withoutOutbox(r.Leaders("east")[2])
	bucket.Set(objectstore.ReadOnly)
	r.writeThird(`INSERT INTO public.diary VALUES ('while the archive is away')`)
	diary := r.digest(r.Leaders("east")[2], "public.diary")
	clock := ask[int64](r.site, r.Leaders("east")[2], `SELECT tidemark.clock()`)
	pgtest.Eventually(t, "a sync point has the entry", func() bool { return int64(r.head().U) >= clock })
	before := r.head()
	r.dropThird()
	last := r.lastOfThree(before)
	r.fresh()

	pgtest.Must(t, r.EmptyDisk(ctx, "server:west-n2"))
	bucket.Set(objectstore.Well)
	r.awaitRestorable(moment{Marker: last})
	r.expectDiary(last, diary)
	r.run(nil, "retire --node n2 --yes")
	r.awaitNoSecondSpool("west", "n2")
}

// loseDiskBeforeBase lets the archive take nothing until n0 has lost its disk, and expects the moments that were noted before that.
func loseDiskBeforeBase(t *testing.T, before func(*site) []moment) *site {
	bucket := objectstore.Start(t)
	bucket.Set(objectstore.Failing)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }}, createNotes, `ALTER TABLE shard_0000.notes ADD body text`,
		`INSERT INTO shard_0000.notes (note, body) SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 20) n`,
		`CREATE TABLE shard_0000.drafts AS TABLE shard_0000.notes`, `CREATE TABLE shard_0000.staging AS TABLE shard_0000.notes`)
	ctx := t.Context()
	moments := before(s)
	pgtest.Must(t, s.Kill(ctx, "agent:west-n0"))
	pgtest.Must(t, s.EmptyDisk(ctx, "server:west-n0"))
	s.write(`DELETE FROM shard_0000.notes WHERE id % 2 = 1`)
	bucket.Set(objectstore.Well)
	pgtest.Must(t, s.Start(ctx, "agent:west-n0"))
	moments = append(moments, s.note("after the copy"))
	s.archived()
	s.expect(moments...)
	s.run(nil, "verify --deep")
	return s
}

func TestSyncPointsOutliveADiskThatIsLostBeforeTheirBaseSnapshot(t *testing.T) {
	loseDiskBeforeBase(t, func(s *site) []moment {
		first := s.note("first")
		s.write(`UPDATE shard_0000.notes SET note = 'beside a value that the stream omits'`,
			`INSERT INTO shard_0000.notes (note) SELECT repeat('in pieces', 50) FROM generate_series(1, 20000)`)
		return []moment{first, s.note("after a large transaction")}
	}).run(nil, "archive check")
}

func TestANodeWithNoBaseSnapshotWaitsForThePartnerThatHasItsChanges(t *testing.T) {
	bucket := objectstore.Start(t)
	bucket.Set(objectstore.Failing)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }}, createNotes)
	ctx := t.Context()
	first := s.note("first")
	s.note("second")
	pgtest.Must(t, s.Kill(ctx, "agent:west-n0"))
	pgtest.Must(t, s.Kill(ctx, "agent:west-n1"))
	pgtest.Must(t, s.EmptyDisk(ctx, "server:west-n0"))
	bucket.Set(objectstore.Well)
	pgtest.Must(t, s.Start(ctx, "agent:west-n0"))
	pgtest.Eventually(t, "the node waits, or has been copied again", func() bool {
		log := s.LogTail("agent:west-n0-a", 1<<20)
		return strings.Contains(log, "may have them, and does not answer") || strings.Count(log, "the copy is complete") > 1
	})
	pgtest.Must(t, s.Start(ctx, "agent:west-n1"))
	s.note("after the copy")
	s.archived()
	s.expect(first)
}

func TestSyncPointsWithNoBaseSnapshotOutliveMigrationsAndTheirDisk(t *testing.T) {
	loseDiskBeforeBase(t, func(s *site) []moment {
		first := s.note("before the migrations")
		s.write(`DROP TABLE shard_0000.staging`, `ALTER TABLE shard_0000.drafts ADD PRIMARY KEY (id)`, `UPDATE shard_0000.drafts SET note = 'omits'`,
			`CREATE INDEX ON shard_0000.notes (note)`, `ALTER TABLE shard_0000.drafts RENAME TO letters`, `ALTER TABLE shard_0000.notes DROP body`,
			`SET tidemark.small_table_size = 0`, `ALTER TABLE shard_0000.notes ADD amount int DEFAULT 7`)
		return []moment{first}
	}).run(nil, "archive check")
}

func TestThePrimaryLogsTheRowsThatItDestroysUntilItsTwinHasABaseSnapshot(t *testing.T) {
	s := loseDiskBeforeBase(t, func(s *site) []moment {
		s.write(`INSERT INTO shard_0000.notes (note, body) SELECT n, repeat(md5(n::text), 15) FROM generate_series(1, 3000) n`,
			`INSERT INTO shard_0000.staging TABLE shard_0000.notes`, `INSERT INTO shard_0000.drafts TABLE shard_0000.notes`)
		first := s.note("before the rows are destroyed")
		s.write(`TRUNCATE shard_0000.staging`, `ALTER TABLE shard_0000.notes DROP body`, `ALTER TABLE shard_0000.drafts ALTER body TYPE int USING length(body)`)
		return []moment{first}
	})
	pgtest.Eventually(t, "the primary has heard of the base snapshot", func() bool {
		return ask[bool](s, s.Leaders("east")[0], `SELECT NOT EXISTS (SELECT FROM tidemark.unbased_twin)`)
	})
	s.write(`INSERT INTO shard_0000.staging SELECT n, repeat(md5(n::text), 15) FROM generate_series(1, 3000) n`)
	before := s.fresh()
	s.write(`TRUNCATE shard_0000.staging`)
	if s.fresh(); !ask[bool](s, s.Leaders("west")[0], `SELECT EXISTS (SELECT FROM tidemark.discarded_tables WHERE u > $1)`, int64(before.U)) {
		t.Error("a large table's rows are still logged")
	}
}

func TestATruncateCostsOnlyTheSyncPointsBeforeItThatHaveNoBaseSnapshot(t *testing.T) {
	loseDiskBeforeBase(t, func(s *site) []moment {
		s.fresh()
		notes := s.digest(s.Leaders("east")[0], "shard_0000.notes")
		s.write(`SET tidemark.small_table_size = 0`, `TRUNCATE shard_0000.staging`)
		after := moment{s.fresh(), notes}
		pgtest.Must(t, s.Kill(t.Context(), "agent:west-n0")) // at once, so that nothing which follows a sync point can help
		s.write(`ALTER TABLE shard_0000.notes ADD amount int DEFAULT 7`)
		return []moment{after}
	})
}

func TestSyncPointsWithNoBaseSnapshotOutliveRewritesThatCanBeReversed(t *testing.T) {
	loseDiskBeforeBase(t, func(s *site) []moment {
		first := s.note("before the rewrites")
		s.write(`SET tidemark.small_table_size = 0`, `ALTER TABLE shard_0000.notes ALTER id TYPE bigint`,
			`ALTER TABLE shard_0000.notes ADD paid timestamp DEFAULT '2026-01-01'`, `UPDATE shard_0000.notes SET paid = NULL WHERE id < 4`,
			`UPDATE shard_0000.notes SET paid = '2026-02-02' WHERE id > 17`, `DELETE FROM shard_0000.notes WHERE id = 8`,
			`INSERT INTO shard_0000.drafts SELECT n, repeat('in pieces', 50) FROM generate_series(1, 20000) n`,
			`ALTER TABLE shard_0000.drafts ALTER id TYPE numeric(12, 2)`,
			`BEGIN`, `ALTER TABLE shard_0000.notes ADD token uuid DEFAULT gen_random_uuid(), ALTER paid TYPE timestamptz USING paid AT TIME ZONE 'UTC'`,
			`INSERT INTO shard_0000.notes (note) VALUES ('in the same transaction')`, `COMMIT`)
		second := s.note("between two rewrites")
		s.write(`SET tidemark.small_table_size = 0`, `ALTER TABLE shard_0000.notes ALTER body TYPE text USING 'gone'`) // the first has logged these rows
		return []moment{first, second}
	}).run(nil, "archive check")
}

func TestARewriteThatLosesValuesCostsOnlyTheSyncPointsBeforeIt(t *testing.T) {
	loseDiskBeforeBase(t, func(s *site) []moment {
		s.fresh()
		s.write(`SET tidemark.small_table_size = 0`, `ALTER TABLE shard_0000.notes ALTER body TYPE int USING length(body)`)
		after := s.note("after the rewrite")
		s.write(`SET tidemark.small_table_size = 0`, `CREATE TABLE shard_0000.scratch AS SELECT 1`, `TRUNCATE shard_0000.scratch`)
		s.fresh()
		return []moment{after}
	})
}

func TestASalvageAcrossACopyTakesUpThatCopysChainOfCommits(t *testing.T) {
	bucket := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) {
		c.Archive.URL = bucket.URL
		c.Archive.Every = 20 * time.Second // so that the primary keeps its log for a minute
	}}, createNotes)
	pgtest.Eventually(t, "the first base snapshots are stored", func() bool { return len(s.restorable()) > 0 })
	bucket.Set(objectstore.ReadOnly)
	s.run(nil, "recopy --node n0 --yes --accept-unarchived")
	s.note("which only the new copy can apply")
	exposed := s.note("after the copy")
	pgtest.Must(t, s.Kill(t.Context(), "agent:west-n0"))
	pgtest.Must(t, s.EmptyDisk(t.Context(), "server:west-n0"))
	bucket.Set(objectstore.Well)
	pgtest.Must(t, s.Start(t.Context(), "agent:west-n0"))
	s.archived()
	s.expect(exposed)
	s.run(nil, "archive check")
}
