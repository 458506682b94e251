package restore_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// sealAlone keeps n1 from finishing a batch, and returns once n0 has sealed that batch. Its sync point then waits for release.
func (s *site) sealAlone() (sealed int64, release func()) {
	ctx, n0, n1 := s.Context(), s.Leaders("west")[0], s.Leaders("west")[1]
	conn, err := pgx.Connect(ctx, n1.AdminConninfo)
	pgtest.Must(s.T, err)
	_, err = conn.Exec(ctx, `SET tidemark.internal = on; BEGIN; LOCK tidemark.batches IN SHARE MODE`)
	pgtest.Must(s.T, err)
	const newest = `SELECT max(u) FROM tidemark.batches`
	held := ask[int64](s, n1, newest)
	pgtest.Eventually(s.T, "n0 is a batch ahead", func() bool {
		sealed = ask[int64](s, n0, newest)
		return sealed > held && ask[bool](s, n0, `SELECT max(u) = $1 FROM tidemark.markers`, held)
	})
	return sealed, func() { conn.Close(ctx) }
}

// A copy replaces the history from which the archive is written, so the node must first archive every point that it is in.
func TestACopyLeavesNoSyncPointOutOfTheArchive(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	ctx, n0, n1 := t.Context(), s.Leaders("west")[0], s.Leaders("west")[1]
	expectAll := func() {
		t.Helper()
		s.archived()
		next := uint64(1)
		for _, run := range s.restorable() {
			if run.From.Number != next {
				t.Fatalf("the archive lacks sync points %d to %d", next, run.From.Number-1)
			}
			next = run.To.Number + 1
		}
		s.run(nil, "archive check")
	}
	s.archived()

	t.Log("a point is published that the node cannot store")
	sealed, release := s.sealAlone()
	pgtest.Must(t, s.Pause(ctx, "agent:"+n0.Name))
	release()
	// The agent may have frozen before it told of its seal. There is then no such point, and the rest must hold anyway.
	for try := 0; try < 200 && !ask[bool](s, n1, `SELECT max(u) >= $1 FROM tidemark.markers, pg_sleep(0.01)`, sealed); try++ {
	}
	ask[int64](s, n0, `SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_stat_activity WHERE application_name ~ 'markers'`)
	s.run(nil, "recopy --yes --node n0")
	pgtest.Must(t, s.Resume(ctx, "agent:"+n0.Name))
	expectAll()

	t.Log("a point could be published after the node has given up its history")
	sealed, release = s.sealAlone()
	s.run(nil, "recopy --yes --node n0")
	// The node has no batch only while the copy runs, since the copy ends with one at 0. A busy machine can miss that moment.
	pgtest.Eventually(t, "the copy has begun", func() bool {
		return ask[bool](s, n0, `
			SELECT NOT EXISTS (SELECT FROM tidemark.batches WHERE u < $1) OR EXISTS (SELECT FROM tidemark.copy WHERE ready_at > $1)`, sealed)
	})
	release()
	expectAll()
}

// Before a node gives up its tables by itself, it rehearses their refill from the archive, which takes the same locks as the copy.
func TestAnIdleReaderDoesNotHoldUpTheCopyAfterAGap(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	ctx, n0 := t.Context(), s.Leaders("west")[0]
	s.archived()
	reader, err := pgx.Connect(ctx, n0.Conninfo)
	pgtest.Must(t, err)
	defer reader.Close(ctx)
	_, err = reader.Exec(ctx, `BEGIN; SELECT FROM shard_0000.notes`)
	pgtest.Must(t, err)

	const copiedAt = `SELECT coalesce(max(ready_at), 0) FROM tidemark.copy`
	first := ask[int64](s, n0, copiedAt)
	pgtest.Must(t, s.DropSlot(ctx, "east-n0"))
	pgtest.Eventually(t, "the node has been copied again", func() bool { return ask[int64](s, n0, copiedAt) > first })
	s.fresh()
}

// Until a new copy is complete, the archive is all that a failover could use. Its indexes alone do not show that its rows are there.
func TestANodeIsNotCopiedAgainByItselfWhileTheArchiveLacksItsRows(t *testing.T) {
	s := startSite(t, rig.Options{}, createNotes)
	pgtest.Must(t, s.load.Abort())
	s.archived()
	rows := filepath.Join(s.Dir, "archive", "lab", "nodes", "n0", "rows")
	pgtest.Must(t, os.Rename(rows, rows+".away"))
	copies := func() int { return strings.Count(s.LogTail("agent:west-n0-a", 1<<24), "the copy is complete") }
	before := copies()

	pgtest.Must(t, s.Kill(t.Context(), "agent:east-n0"))
	pgtest.Must(t, s.DropSlot(t.Context(), "server:east-n0"))
	pgtest.Must(t, s.Start(t.Context(), "agent:east-n0"))
	pgtest.Eventually(t, "status names the object that the archive lacks", func() bool {
		if copies() > before {
			t.Fatal("the node has given up its tables")
		}
		_, said := s.try(nil, "status")
		return strings.Contains(said, "needs_recopy") && strings.Contains(said, "nodes/n0/rows/")
	})
	pgtest.Must(t, os.Rename(rows+".away", rows))
	pgtest.Eventually(t, "the node is copied", func() bool { return copies() > before })
}
