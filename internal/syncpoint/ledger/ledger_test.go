package ledger

import (
	"context"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func chain(n int) []fleet.Marker {
	var m fleet.Marker
	markers := make([]fleet.Marker, n)
	for i := range markers {
		m = m.Next(1, fleet.Timestamp(1000*(i+1)), 2, fleet.Digest{byte(i)}, time.UnixMicro(int64(1000*i)))
		markers[i] = m
	}
	return markers
}

// shelf holds some markers, and fails when told to.
type shelf struct {
	markers []fleet.Marker
	away    func() bool
	heads   chan fleet.Marker
}

func (s *shelf) WatchMarkers(context.Context) <-chan fleet.Marker { return s.heads }

func (s *shelf) Markers(_ context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	if s.away != nil && s.away() {
		return nil, problem.New(problem.Unreachable, "away")
	}
	found := slices.DeleteFunc(slices.Clone(s.markers), func(m fleet.Marker) bool { return m.Number < from })
	return found[:min(limit, len(found))], nil
}

func TestEveryMarkerOnceWhateverIsTrimmedOrAway(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := chain(rapid.IntRange(1, 60).Draw(t, "markers"))
		trimmed := rapid.IntRange(0, len(all)-1).Draw(t, "trimmed")
		stored := rapid.IntRange(trimmed, len(all)).Draw(t, "stored")
		from := rapid.IntRange(1, len(all)).Draw(t, "from")
		outages := rapid.SliceOfN(rapid.Bool(), 0, 10).Draw(t, "outages")
		away := func() (is bool) {
			if len(outages) > 0 {
				is, outages = outages[0], outages[1:]
			}
			return is
		}
		cursor := NewCursor(&shelf{markers: all[trimmed:], away: away}, &shelf{markers: all[:stored], away: away}, uint64(from))
		var got []fleet.Marker
		for len(got) < len(all)-from+1 {
			head := all[rapid.IntRange(from+len(got)-1, len(all)-1).Draw(t, "head")]
			err := cursor.ReadThrough(context.Background(), head, func(m fleet.Marker) error { got = append(got, m); return nil })
			if err != nil && !problem.Has(err, problem.Unreachable) {
				t.Fatal(err)
			}
		}
		if !slices.Equal(got, all[from-1:]) {
			t.Fatalf("got %v", got)
		}
	})
}

func TestAForgedOrMissingMarkerIsAnError(t *testing.T) {
	all := chain(9)
	forged := slices.Clone(all[:6])
	forged[3].Checksum[5]++
	for code, older := range map[problem.Code][]fleet.Marker{
		problem.Corrupt:     forged,
		problem.NoSuchPoint: slices.Delete(slices.Clone(all[:6]), 3, 4),
	} {
		err := NewCursor(&shelf{markers: all[6:]}, &shelf{markers: older}, 1).
			ReadThrough(t.Context(), all[8], func(fleet.Marker) error { return nil })
		if !problem.Has(err, code) {
			t.Errorf("got %v, want %s", err, code)
		}
	}
}

func TestFollowFillsAGapWithoutWaitingForAnotherHead(t *testing.T) {
	all := chain(5)
	asked := 0
	recent := &shelf{markers: all, heads: make(chan fleet.Marker, 1), away: func() bool { asked++; return asked < 3 }}
	recent.heads <- all[4]
	ctx, cancel := context.WithCancel(t.Context())
	var got []fleet.Marker
	err := NewCursor(recent, &shelf{}, 1).Follow(ctx, func(m fleet.Marker) error {
		if got = append(got, m); m.Number == 5 {
			cancel()
		}
		return nil
	}, func(error) {})
	if err != nil || !slices.Equal(got, all) {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestAGapIsPassedOnlyWhereTheLedgerRecordsOne(t *testing.T) {
	before := chain(12)
	known, lost := before[:10], before[10] // etcd published 11, and no server stored it
	after := []fleet.Marker{known[9].Next(2, 50_000, 2, fleet.Digest{}, time.UnixMicro(60_000)).NumberedFrom(5000)}
	after = append(after, after[0].Next(2, 70_000, 2, fleet.Digest{}, time.UnixMicro(80_000)))
	read := func(cursor *Cursor, head fleet.Marker) (numbers []uint64, err error) {
		err = cursor.ReadThrough(t.Context(), head, func(m fleet.Marker) error { numbers = append(numbers, m.Number); return nil })
		return numbers, err
	}
	for from, want := range map[uint64][]uint64{9: {9, 10, 5000, 5001}, 11: {5000, 5001}, 4999: {5000, 5001}} {
		got, err := read(NewCursor(&shelf{markers: after[1:]}, &shelf{markers: slices.Concat(known, after)}, from), after[1])
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("from %d: %v, %v", from, got, err)
		}
	}

	follower := NewCursor(&shelf{markers: slices.Concat(known, after)}, &shelf{}, 11)
	if _, err := read(follower, lost); err != nil {
		t.Fatal(err)
	}
	if got, err := read(follower, after[1]); err != nil || !slices.Equal(got, []uint64{5000, 5001}) {
		t.Errorf("a follower that saw a lost sync point went on with %v, %v", got, err)
	}

	// A marker cannot hide its predecessors by claiming a wider gap.
	after[0].Skipped++
	if got, err := read(NewCursor(&shelf{markers: slices.Concat(known[:9], after)}, &shelf{}, 9), after[1]); !problem.Has(err, problem.Corrupt) {
		t.Errorf("a forged gap gave %v, %v", got, err)
	}
}

func TestTheLastMarkersAreCountedAcrossGaps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var all []fleet.Marker
		var head fleet.Marker
		for i, gap := range rapid.SliceOfN(rapid.SampledFrom([]uint64{0, 0, 0, 1, 5, 5000}), 0, 30).Draw(t, "gaps") {
			head = head.Next(1, fleet.Timestamp(1000*(i+1)), 2, fleet.Digest{}, time.UnixMicro(int64(1000*i))).NumberedFrom(head.Number + 1 + gap)
			all = append(all, head)
		}
		n := rapid.IntRange(0, len(all)+2).Draw(t, "wanted")
		want := all[max(len(all)-n, 0):]
		// Nothing older than what was asked for is needed.
		recent, older := &shelf{markers: want[rapid.IntRange(0, len(want)).Draw(t, "trimmed"):]}, &shelf{markers: want}

		from, err := StartOfLast(context.Background(), recent, older, head, uint64(n))
		if err != nil {
			t.Fatal(err)
		}
		var got []fleet.Marker
		err = NewCursor(recent, older, from).ReadThrough(context.Background(), head, func(m fleet.Marker) error { got = append(got, m); return nil })
		if err != nil || !slices.Equal(got, want) {
			t.Fatalf("got %d markers from %d on, and not %d: %v", len(got), from, len(want), err)
		}
	})
}
