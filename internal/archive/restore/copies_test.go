package restore_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

func TestSyncPointsOutliveTheNodesDiskHoweverLongTheArchiveIsAway(t *testing.T) {
	bucket := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) {
		c.Archive.URL = bucket.URL
		c.Agent.SecondSpoolMiB = 8
	}}, createNotes)
	ctx := t.Context()
	s.archived()
	primary := s.Leaders("east")[0]
	awaitForgotten := func() {
		t.Helper()
		written := ask[string](s, primary, `SELECT pg_current_wal_lsn()::text`)
		pgtest.Eventually(t, "the slot moves on while the archive is away", func() bool {
			return ask[bool](s, primary, `SELECT confirmed_flush_lsn > $1::pg_lsn FROM pg_replication_slots WHERE slot_name = 'tidemark'`, written)
		})
	}

	bucket.Set(objectstore.Failing)
	first := s.note("which the log will no longer have")
	s.write(`ALTER TABLE shard_0000.notes ADD amount int DEFAULT 7`)
	awaitForgotten()
	pgtest.Must(t, s.Restart(ctx, "agent:west-n0"))
	second := s.note("from an agent that has never seen the archive")

	t.Log("sync points wait when the second spool has no room")
	s.write(`CREATE TABLE shard_0000.noise AS SELECT sha512(n::text::bytea) || sha512((-n)::text::bytea) AS hash FROM generate_series(1, 70000) n`)
	s.awaitStatus("takes no more: it is full")

	t.Log("a node that has lost its disk waits for the archive, and is not copied unasked")
	pgtest.Must(t, s.EmptyDisk(ctx, "server:west-n0"))
	s.awaitStatus("cannot salvage the sync points that the archive lacks yet")
	if _, said := s.try(nil, "recopy --node n0 --dry-run"); !strings.Contains(said, "--accept-unarchived") {
		t.Errorf("recopy said: %s", said)
	}
	bucket.Set(objectstore.Well)
	last := s.note("after the copy")
	s.archived()
	s.expect(first, second, last)
	s.run(nil, "archive check")

	t.Log("an operator can end that wait")
	bucket.Set(objectstore.Failing)
	pgtest.Must(t, s.EmptyDisk(ctx, "server:west-n0"))
	s.awaitStatus("cannot salvage the sync points that the archive lacks yet")
	s.run(nil, "recopy --node n0 --yes --accept-unarchived")
	s.note("after the ordered copy")
}

func TestWhatAPromotedNodeOwesTheArchiveOutlivesItsMachine(t *testing.T) {
	bucket := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }}, createNotes)
	s.archived()
	bucket.Set(objectstore.ReadOnly)
	owed := s.note("not archived at the switchover")
	s.run(nil, "switchover --yes")
	pgtest.Eventually(t, "each twin has fetched the segments", func() bool {
		// They come oldest first, and a segment's name begins with its last sync point.
		for _, node := range []string{"n0", "n1"} {
			segments, _ := filepath.Glob(filepath.Join(s.Dir, "state", "east-*", "outbox", "*", "nodes", node, "segments", "0*"))
			if len(segments) == 0 || filepath.Base(segments[len(segments)-1]) < fmt.Sprintf("%020d", owed.Number) {
				return false
			}
		}
		return true
	})
	pgtest.Must(t, s.Kill(t.Context(), "agent:west", "server:west"))
	bucket.Set(objectstore.Well)
	s.awaitRestorable(owed)
	s.expect(owed)
}

// While no partner takes a node's changes, their second copy is the primary's log, which a switchover gives up.
func TestASwitchoverLeavesNoSyncPointOnOneMachine(t *testing.T) {
	bucket := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = bucket.URL }}, createNotes)
	ctx := t.Context()
	s.archived()
	s.withoutOutbox(s.Leaders("east")[0])
	pgtest.Must(t, s.Kill(ctx, "agent:west-n0"))
	bucket.Set(objectstore.ReadOnly)
	spools := filepath.Join(s.Dir, "state", s.Leaders("west")[0].Name, "second")
	pgtest.Must(t, errors.Join(os.RemoveAll(spools), os.WriteFile(spools, nil, 0o600)))
	pgtest.Must(t, s.Start(ctx, "agent:west-n0"))
	owed := s.note("on one disk, and in the log of the primary")

	pgtest.Eventually(t, "the switchover is refused for that", func() bool {
		code, said := s.try(nil, "switchover --yes --deadline 20s")
		if code == 0 {
			t.Fatal("the switchover left sync points on one machine")
		}
		return strings.Contains(said, "only its own machine")
	})
	bucket.Set(objectstore.Well)
	s.awaitRestorable(owed)
	s.switchToWest()
	s.expect(owed)
}
