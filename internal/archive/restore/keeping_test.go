package restore_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func (s *site) awaitStatus(saying string) {
	s.Helper()
	pgtest.Eventually(s.T, "the status says "+saying, func() bool {
		_, said := s.try(nil, "status")
		return strings.Contains(said, saying)
	})
}

// awaitPruned waits until n0 of a cluster has given up a sync point's history and marker.
func (s *site) awaitPruned(cluster string, m fleet.Marker) {
	s.Helper()
	pgtest.Eventually(s.T, "the history is pruned", func() bool {
		return ask[bool](s, s.Leaders(cluster)[0], `
			SELECT (SELECT min(u) FROM tidemark.batches) > $1 AND (SELECT min(u) FROM tidemark.markers) > $1`, int64(m.U))
	})
}

func TestAnAbsentStoreDelaysPruningAndNothingElse(t *testing.T) {
	store := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL, c.Retention.History = store.URL, time.Second }}, createNotes)
	s.archived()
	var moments []moment
	for _, mood := range []objectstore.Mood{objectstore.Hanging, objectstore.Failing} {
		store.Set(mood)
		s.fresh()
		m := s.note(fmt.Sprint("while the store is away ", mood))
		s.awaitStatus("pruning of history waits for the archive")
		pgtest.Eventually(t, "sync points go on, far beyond the retention", func() bool { return s.fresh().U.Sub(m.U) > 4*time.Second })
		if s.digest(s.Leaders("west")[0], fmt.Sprintf("tidemark.at(NULL::shard_0000.notes, %d)", m.D)) != m.notes {
			t.Fatal("the standby no longer has the sync point")
		}
		moments = append(moments, m)
	}

	t.Log("the promoted nodes are the only ones with that history")
	s.run(nil, "switchover --yes")
	s.primary = "west"
	moments = append(moments, s.note("in the second reign"))
	store.Set(objectstore.Well)
	s.awaitPruned("west", moments[1].Marker)
	s.awaitPruned("east", moments[2].Marker)
	s.expect(moments...)
	if runs := s.restorable(); len(runs) != 1 || runs[0].From.Number != 1 {
		t.Errorf("the archive has %v", runs)
	}
	_, err := trial.Ask[int64](t.Context(), s.Leaders("east")[0].Conninfo, `SELECT count(*) FROM tidemark.at(NULL::shard_0000.notes, $1)`, int64(moments[2].D))
	if database.ServerError(err).Code != "72000" {
		t.Errorf("a read past retention gave %v", err)
	}
	pgtest.Eventually(t, "the status has no complaint", func() bool {
		_, said := s.try(nil, "status")
		return !strings.Contains(said, "archive_")
	})

	t.Log("the way back needs the books that were left after pruning")
	s.run(nil, "switchover --yes")
	s.primary = "east"
	last := s.note("in the third reign")
	s.archived()
	store.Set(objectstore.ReadOnly)
	s.expect(last)
}

func TestOldPointsExpireUnlessTheyAreHeld(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) {
		c.Retention, c.Archive.BaseEvery = config.Retention{History: time.Second, Archive: 20 * time.Second}, 2*time.Second
	}}, createNotes)
	held := s.note("held")
	s.run(nil, "hold case-1 --point", held.Number)
	s.run(nil, "hold case-1 --point", held.Number)
	gone := func(m moment) func() bool {
		return func() bool {
			for _, run := range s.restorable() {
				if run.Has(m.Number) {
					return false
				}
			}
			return true
		}
	}
	// It must not share a segment with the held one.
	s.archived()
	s.archived()
	unheld := s.note("not held")
	s.archived()
	pgtest.Eventually(t, "it has expired", gone(unheld))
	s.fails(noSuchPoint, "retention.archive", "restore --point", unheld.Number, s.into())
	s.fails(noSuchPoint, "retention.archive", "hold too-late --point", unheld.Number)
	s.expect(held)

	var proved struct {
		Checksum    fleet.Digest
		RowsChecked bool `json:"rows_checked"`
	}
	if s.run(&proved, "proof --point", held.Number, "--out", filepath.Join(t.TempDir(), "proof")); proved.Checksum != held.Checksum || !proved.RowsChecked {
		t.Errorf("the proof is %+v", proved)
	}
	var oldest fleet.Marker
	if s.run(&oldest, "points"); oldest.Number <= unheld.Number {
		t.Errorf("the listing starts at %d, which is past retention", oldest.Number)
	}
	s.run(nil, "archive check")

	s.run(nil, "hold case-1 --release")
	pgtest.Eventually(t, "it has expired too", gone(held))
	s.expect(s.note("the newest"))
}

func TestTheArchiveOutlivesLeadersAndCopies(t *testing.T) {
	s := startSite(t, rig.Options{Replicas: 1}, createNotes)
	ctx := t.Context()
	moments := []moment{s.note("first")}
	s.archived()

	t.Log("a leader is deposed while its agent sleeps")
	deposed := "agent:" + s.Leaders("west")[0].Name
	moments = append(moments, s.note("known to both"))
	pgtest.Must(t, s.Pause(ctx, deposed))
	pgtest.Must(t, s.MoveLeader(ctx, "west-n0", rig.Move{How: rig.Planned}))
	moments = append(moments, s.note("under the new leader"))
	pgtest.Must(t, s.Resume(ctx, deposed))

	t.Log("a node is copied again, and its schema changes at once")
	moments = append(moments, s.note("just before the copy"))
	s.run(nil, "recopy --yes --node n0")
	s.write(`ALTER TABLE shard_0000.notes ADD more float8 DEFAULT random()`)
	moments = append(moments, s.note("after the copy"))
	s.archived()
	s.expect(moments...)
	if runs := s.restorable(); len(runs) != 1 && (len(runs) != 2 || runs[0].To.Number+1 != runs[1].From.Number) || runs[0].From.Number != 1 {
		t.Errorf("the archive has %v", runs)
	}
	s.run(nil, "archive check")

	t.Log("the archive is lost, and the node writes what it still has")
	pgtest.Must(t, s.Kill(ctx, "agent:west"))
	pgtest.Must(t, os.Rename(filepath.Join(s.Dir, "archive"), filepath.Join(s.Dir, "lost")))
	// The operator says that the empty folder is meant, and is not what a lost mount has left.
	pgtest.Must(t, os.MkdirAll(filepath.Join(s.Dir, "archive", "lab"), 0o755))
	pgtest.Must(t, os.WriteFile(filepath.Join(s.Dir, "archive", "lab", "in-use"), nil, 0o644))
	pgtest.Must(t, s.Start(ctx, "agent:west"))
	s.expect(s.note("into the new archive"), moments[len(moments)-1])
}

func TestANodeThatTheArchiveCannotRefillSaysWhy(t *testing.T) {
	store := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL = store.URL }}, createNotes)
	ctx := t.Context()
	s.archived()
	store.Set(objectstore.ReadOnly)
	s.fresh()
	s.note("never archived")
	pgtest.Must(t, s.Kill(ctx, "east"))
	// A failover would not go to a point that the node is known to lack. So the node is away then, and comes back empty.
	pgtest.Must(t, s.Kill(ctx, "server:west-n0"))
	if _, err := s.Output(ctx, "failover", "--yes", "--accept-loss", "--deadline", "1s"); err == nil || !strings.Contains(err.Error(), "(unfinished)") {
		t.Fatalf("the failover gave %v", err)
	}
	pgtest.Must(t, s.LoseSecondSpools(ctx, "west-n0"))
	pgtest.Must(t, s.EmptyDisk(ctx, "server:west-n0"))
	s.awaitStatus("cannot be refilled from the archive")
	pgtest.Eventually(t, "the other node opens", func() bool { return ask[bool](s, s.Leaders("west")[1], `SELECT writable FROM tidemark.state()`) })
	if log := s.LogTail("agent:"+s.Leaders("west")[0].Name, 1<<20); !strings.Contains(log, `node \"n0\" has reached`) {
		t.Errorf("its log does not say how far the archive reaches:\n%s", log)
	}
	if writable, _ := trial.Ask[bool](ctx, s.Leaders("west")[0].AdminConninfo, `SELECT enrolled AND writable FROM tidemark.state()`); writable {
		t.Error("the empty node has been opened")
	}
}

func TestASegmentMayBeLargerThanTheRoomInStateDir(t *testing.T) {
	small := t.TempDir()
	if out, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", small).CombinedOutput(); err != nil {
		t.Skipf("a small disk cannot be mounted: %s", out)
	}
	t.Cleanup(func() { _ = exec.Command("umount", "-l", small).Run() })
	s := startSite(t, rig.Options{}, createNotes)
	s.archived()
	s.withoutOutbox(s.Leaders("east")[0]) // or the twin would fetch the segment, and deliver it
	scratch := filepath.Join(s.Dir, "state", s.Leaders("west")[0].Name, "archive")
	pgtest.Eventually(t, "the agent's folder is on the small disk", func() bool { return os.RemoveAll(scratch) == nil && os.Symlink(small, scratch) == nil })
	s.write(`INSERT INTO shard_0000.notes (note) SELECT sha512(n::text::bytea) FROM generate_series(1, 30000) n`)
	large := s.note("after 2 MB of noise")
	s.awaitRestorable(large)
	s.expect(large)
}

func TestAFullArchiveStillExpires(t *testing.T) {
	folder := t.TempDir()
	if out, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", folder).CombinedOutput(); err != nil {
		t.Skipf("a small disk cannot be mounted: %s", out)
	}
	t.Cleanup(func() { _ = exec.Command("umount", "-l", folder).Run() })
	s := startSite(t, rig.Options{Tune: func(c *config.Config) {
		c.Archive.URL, c.Archive.BaseEvery, c.Retention.History, c.Retention.Archive = "file://"+folder, 2*time.Second, time.Second, 30*time.Second
	}})
	first := s.archived()
	s.awaitBaseAfter(first.Number)
	_ = os.WriteFile(filepath.Join(folder, "filler"), make([]byte, 64<<20), 0o600) // it takes all the room that there is
	pgtest.Eventually(t, "the first base snapshot has expired", func() bool { return s.bases()[0].Number > first.Number })
}
