package handoff

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A node stores its markers late. Just after a copy it may have none, and its agent still tells of the copy before.
func TestASwitchoverWaitsForANodeThatHasStoredNoMarkerSinceItsCopy(t *testing.T) {
	if unarchived(&wire.Chore{Point: 7}, 0, false, fleet.Marker{Number: 9}) == "" {
		t.Error("nothing stands in the way")
	}
}

func TestWhenASilentNodeOwesABaseSnapshot(t *testing.T) {
	// Sync point N has the U 100 N. The reign began at sync point 10, and the head is 50.
	point := func(number uint64) archive.Point {
		return archive.Point{Number: number, U: fleet.Timestamp(100 * number)}
	}
	catalog := func(bases []uint64, segments ...[2]uint64) *archive.Catalog {
		c := &archive.Catalog{}
		for _, number := range bases {
			c.Bases = append(c.Bases, archive.Base{At: point(number)})
		}
		for _, s := range segments {
			c.AddSegment(archive.Segment{From: point(s[0]), To: point(s[1])})
		}
		return c
	}
	began := time.Now()
	plan := Plan{Role: fleet.Role{Reign: 2, Base: fleet.Marker{Number: 10, U: 1000, Time: began}}, Head: fleet.Marker{Number: 50, U: 5000}}
	settled := store.BaseNote{Reign: 2}
	copied := store.BaseNote{Reign: 2, Needed: 3050, Stored: 100}
	behind := catalog([]uint64{1}, [2]uint64{1, 30})
	lacksTwin := catalog([]uint64{1}, [2]uint64{1, 8}, [2]uint64{10, 40})
	for _, c := range []struct {
		name    string
		note    store.BaseNote
		catalog *archive.Catalog
		since   time.Duration
		owes    bool
	}{
		{name: "the archive is merely behind", note: settled, catalog: behind},
		{name: "the archive is merely away", note: settled},
		{name: "its mount is gone", note: settled, catalog: catalog(nil)},
		{name: "a copy, and no segment since", note: copied, catalog: behind, owes: true},
		{name: "a copy, and the archive is away", note: copied, owes: true},
		{name: "the first copy", note: store.BaseNote{Reign: 2, Needed: 50}, catalog: catalog(nil), owes: true},
		{name: "a copy that no sync point covers", note: store.BaseNote{Reign: 2, Needed: 5050}, catalog: behind},
		{name: "only etcd knows of the snapshot", note: store.BaseNote{Reign: 2, Needed: 3050, Stored: 3100}},
		{name: "only the archive knows of it", note: copied, catalog: catalog([]uint64{1, 31}, [2]uint64{1, 30})},
		{name: "the twin may yet close the gap", note: settled, catalog: lacksTwin},
		{name: "the twin has not closed it", note: settled, catalog: lacksTwin, since: time.Hour, owes: true},
		{name: "etcd has lost the note", catalog: behind, owes: true},
		{name: "the note is of an earlier reign", note: store.BaseNote{Reign: 1}, catalog: behind, owes: true},
		{name: "no note is needed for the head", catalog: catalog([]uint64{1}, [2]uint64{1, 50})},
	} {
		if owes := silentOwesBase(c.note, c.catalog, plan, began.Add(c.since)); owes != c.owes {
			t.Errorf("%s: owes is %v", c.name, owes)
		}
	}
}

func TestWhatANewCopyWouldEnd(t *testing.T) {
	restoring := &wire.ProcessStatus{Applying: &wire.Applying{Copy: &wire.Copy{Stage: initcopy.StageSalvage}}}
	listed := &wire.ProcessStatus{Chores: []*wire.Chore{{Name: wire.ChoreArchive, Point: 9}}}
	for _, c := range []struct {
		name      string
		start     historyStart
		salvaging bool
		status    *wire.ProcessStatus
		ends      bool
	}{
		{name: "a copy that is still under way"},
		{name: "a copy with a base snapshot", start: historyStart{first: 7}},
		{name: "one whose snapshot only the agent knows of", start: historyStart{first: 7, unbasedFrom: 700}, status: listed},
		{name: "one without", start: historyStart{first: 7, unbasedFrom: 700}, ends: true},
		{name: "one that has stored no marker yet", start: historyStart{unbasedFrom: 700}, status: listed, ends: true},
		{name: "a salvage that restores", status: restoring, ends: true},
		{name: "a salvage that applies", salvaging: true, ends: true},
	} {
		if why := endedByCopy(c.start, c.salvaging, c.status, fleet.Role{}); (why != "") != c.ends {
			t.Errorf("%s: the obstacle is %q", c.name, why)
		}
	}
}
