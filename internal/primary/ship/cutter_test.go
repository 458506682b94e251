package ship

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const grid = fleet.Grid(10 * time.Microsecond)

// logged is a commit of one row, or else a mark.
type logged struct {
	lsn   fleet.LSN
	at    fleet.Timestamp
	table change.TableID
}

func (l logged) row() change.Pair { return change.Pair{New: fmt.Append(nil, l.lsn)} }

func (l logged) message() []byte {
	if l.table == 0 {
		return change.Record{Kind: change.KindMark, Mark: fleet.Mark{Resolved: l.at, LSN: l.lsn}}.AppendTo(nil)
	}
	b := change.Record{Kind: change.KindBegin, Commit: change.Commit{Timestamp: l.at, LSN: l.lsn, XID: uint32(l.lsn)}}.AppendTo(nil)
	return change.Record{Kind: change.KindRow, Table: l.table, Row: l.row()}.AppendTo(b)
}

// run feeds the log from a position, and gives the cuts and the LSNs of the commits that were passed on.
func run(dir string, log []logged, from fleet.Position, o *overlap, spillAfter int) (cuts []*wire.Cut, sent []fleet.LSN, err error) {
	s := &spill{dir: dir, after: spillAfter}
	defer s.close()
	c := newCutter(grid, from, o, s)
	for _, l := range log {
		if l.lsn < from.Resume {
			continue
		}
		p, err := c.feed(l.message())
		if err != nil {
			return nil, nil, err
		}
		cuts = append(cuts, p.cuts...)
		_ = change.EachRecord(p.records, func(r *change.Record) error {
			if r.Kind == change.KindRow {
				sent = append(sent, r.Commit.LSN)
			}
			return nil
		})
	}
	return cuts, sent, nil
}

func randomLog(t *rapid.T) []logged {
	var log []logged
	var resolved fleet.Timestamp
	for i := range rapid.IntRange(1, 80).Draw(t, "entries") {
		l := logged{lsn: fleet.LSN(i + 1), table: change.TableID(rapid.IntRange(0, 3).Draw(t, "table"))}
		if l.at = resolved + fleet.Timestamp(rapid.IntRange(1, 60).Draw(t, "ahead")); l.table == 0 {
			resolved = l.at
		}
		log = append(log, l)
	}
	return append(log, logged{lsn: 1000, at: resolved + 100})
}

// A leader refuses a relayed stream that began later in the log than its own spool ends. That is safe only if honest streams agree.
func TestACutDoesNotDependOnWhereItsStreamBegan(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		log := randomLog(t)
		positionsFrom := func(from fleet.Position) (positions []fleet.Position) {
			cuts, _, err := run(dir, log, from, &overlap{}, 10)
			if err != nil {
				t.Fatal(err)
			}
			for _, cut := range cuts {
				positions = append(positions, cut.Position.Value())
			}
			return positions
		}
		all := positionsFrom(fleet.Position{})
		if !slices.IsSortedFunc(all, func(a, b fleet.Position) int { return cmp.Compare(a.Resume, b.Resume) }) {
			t.Fatalf("the place to resume goes back in %v", all)
		}
		i := rapid.IntRange(0, len(all)-1).Draw(t, "cut")
		from := all[i]
		if i+1 < len(all) { // a batch may end at any line before the next cut
			from.U = grid.Floor(fleet.Timestamp(rapid.Int64Range(int64(from.U), int64(all[i+1].U)-1).Draw(t, "line")))
		}
		if later := positionsFrom(from); !slices.Equal(later, all[i+1:]) {
			t.Fatalf("from %+v the cuts are %v, and not %v", from, later, all[i+1:])
		}
	})
}

// Commits are far out of timestamp order. A stream that is opened again at any cut must send exactly the commits above
// it, and its tags must be those of the commits between.
func TestAStreamResumesAtAnyCut(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		log := randomLog(t)
		spillAfter := rapid.IntRange(0, 10).Draw(t, "spill after")
		all, _, err := run(dir, log, fleet.Position{}, &overlap{}, spillAfter)
		if err != nil {
			t.Fatal(err)
		}
		from := rapid.SampledFrom(all).Draw(t, "from").Position.Value()
		cuts, sent, err := run(dir, log, from, &overlap{}, spillAfter)
		if err != nil {
			t.Fatal(err)
		}
		var want []fleet.LSN
		for _, l := range log {
			if l.table != 0 && l.at > from.U {
				want = append(want, l.lsn)
			}
		}
		if !slices.Equal(sent, want) {
			t.Fatalf("from %+v it sent %v, not %v", from, sent, want)
		}
		tags := map[change.TableID]checksum.Tag{}
		for _, cut := range cuts {
			for table, tag := range cut.TableTags() {
				tags[table] = tags[table].Plus(tag)
			}
			sums := checksum.Sums{}
			for _, l := range log {
				if l.table != 0 && l.at > from.U && l.at <= cut.Position.Value().U {
					sums.Of(l.table).Change(l.row())
				}
			}
			for table, sum := range sums {
				if tags[table] != sum.Tag() {
					t.Fatalf("the tag of table %d at %v is wrong", table, cut.Position.U)
				}
			}
		}
	})
}

func TestABrokenLogIsRefused(t *testing.T) {
	anchored := fleet.Position{U: 10, Resume: 1, Anchor: fleet.Mark{Resolved: 10, LSN: 2}}
	for name, c := range map[string]struct {
		log  []logged
		from fleet.Position
		want problem.Code
	}{
		"a commit below a mark": {[]logged{{1, 20, 0}, {2, 15, 7}}, fleet.Position{}, problem.Diverged},
		"no anchor":             {[]logged{{1, 15, 7}, {3, 20, 0}}, anchored, Forked},
		"another anchor":        {[]logged{{2, 20, 0}}, anchored, Forked},
	} {
		if _, _, err := run(t.TempDir(), c.log, c.from, &overlap{}, 100); !problem.Has(err, c.want) {
			t.Errorf("%s: got %v, want %s", name, err, c.want)
		}
	}
}

func TestWhatACopySawIsLeftOut(t *testing.T) {
	o, err := parseOverlap(&wire.Overlap{ReadyAt: 50, Snapshots: []*wire.CopySnapshot{
		{Snapshot: "4294967297:4294967299:4294967297", Tables: []int64{7}}, // saw xid 2 only, in the second epoch
		{Snapshot: "5:5:", Tables: []int64{8}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	_, sent, err := run(t.TempDir(), []logged{{1, 11, 7}, {2, 12, 7}, {3, 13, 7}, {4, 14, 8}, {5, 15, 8}}, fleet.Position{}, o, 100)
	if want := []fleet.LSN{1, 3, 5}; err != nil || !slices.Equal(sent, want) {
		t.Fatalf("sent %v (%v), not %v", sent, err, want)
	}
	if _, err := o.lacksSchemaChange(change.Commit{Timestamp: 13, XID: 3}, []byte(`{}`)); !problem.Has(err, problem.StreamGap) {
		t.Fatalf("a schema change between the snapshots gave %v", err)
	}
	if lacks, err := o.lacksSchemaChange(change.Commit{Timestamp: 13, XID: 3}, []byte(`{"truncates": "true"}`)); !lacks || err != nil {
		t.Fatalf("a TRUNCATE between the snapshots gave %v, %v", lacks, err)
	}
}

// No mark comes, as behind a transaction in doubt, and every row is alone in its table and its interval.
func TestOpenIntervalsTakeLessRoomThanTheirLog(t *testing.T) {
	const rows, smallestRowInLog = 1000, 50
	s := &spill{dir: t.TempDir(), after: 10}
	defer s.close()
	c := newCutter(grid, fleet.Position{}, &overlap{}, s)
	for i := range rows {
		if _, err := c.feed(logged{fleet.LSN(i + 1), fleet.Timestamp(10 * (i + 1)), 7}.message()); err != nil {
			t.Fatal(err)
		}
	}
	if s.end == 0 || s.end > rows*smallestRowInLog {
		t.Fatalf("%d rows take %d bytes on disk", rows, s.end)
	}
}

// Forty drops of 650 objects each overflow a small table of locks, if one batch takes them all.
func TestASchemaChangeCountsByItsLocks(t *testing.T) {
	for text, want := range map[string]uint32{`{"sql":"","locks":3}`: 1, `{"sql":""}`: 1, `{"sql":"","locks":650}`: 82} {
		message := change.Record{Kind: change.KindBegin, Commit: change.Commit{Timestamp: 1, LSN: 1}}.AppendTo(nil)
		message = change.Record{Kind: change.KindSchema, Schema: []byte(text)}.AppendTo(message)
		p, err := newCutter(grid, fleet.Position{}, &overlap{}, &spill{after: 100}).feed(message)
		if err != nil || p.schemaChanges != want {
			t.Errorf("%s counts as %d schema changes, not %d: %v", text, p.schemaChanges, want, err)
		}
	}
}

func TestASetvalHoldsTheSlotBackAndIsNotSent(t *testing.T) {
	c := newCutter(grid, fleet.Position{}, &overlap{}, &spill{dir: t.TempDir(), after: 10})
	set := change.Record{Kind: change.KindSetval, Commit: change.Commit{Timestamp: 15, LSN: 1}, Table: 3, Value: 7}
	p, err := c.feed(append(set.AppendTo(nil), logged{lsn: 2, at: 12}.message()...))
	if err != nil || len(p.records) > 0 || len(p.cuts) != 1 || p.cuts[0].Position.Value().Resume != 1 {
		t.Errorf("it sends %q with the cuts %v: %v", p.records, p.cuts, err)
	}
}
