package ledger

import (
	"cmp"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// searched is a source that counts its reads. If it is down, it fails for whatever it lacks, as Tables does.
type searched struct {
	kept  []fleet.Marker
	down  bool
	reads int
}

func (c *searched) Markers(_ context.Context, from uint64, limit int) ([]fleet.Marker, error) {
	c.reads++
	i, _ := slices.BinarySearchFunc(c.kept, from, func(m fleet.Marker, n uint64) int { return cmp.Compare(m.Number, n) })
	if c.down && !startsAt(c.kept[i:], from) {
		return nil, problem.New(problem.Unreachable, "a server is down")
	}
	return c.kept[i:min(i+limit, len(c.kept))], nil
}

func TestASyncPointIsFoundByItsNumberOrATime(t *testing.T) {
	var all []fleet.Marker
	var m fleet.Marker
	for i := range 3000 {
		u := fleet.Timestamp(2e15 + 20_000*i + 3600e6*(i/1300)) // with two stalls of an hour
		if m = m.Next(1, u, 2, fleet.Digest{}, u.Time()); i == 2000 {
			m = m.NumberedFrom(50_000) // etcd was rebuilt
		}
		all = append(all, m)
	}
	const pruned, held, trimmed = 700, 100, 2600
	older := &searched{kept: slices.Concat(all[held:held+1], all[pruned:trimmed+10])}
	f := Finder{Recent: &searched{kept: all[trimmed:]}, Older: older, Head: m}
	for i, want := range all {
		check := func(got fleet.Marker, err error, kept bool) {
			t.Helper()
			if kept && got != want || !kept && !problem.Has(err, problem.NoSuchPoint) || older.reads > 20 || i > trimmed+window && older.reads > 0 {
				t.Fatalf("sync point %d was found as %d (%v), with %d reads beyond etcd", want.Number, got.Number, err, older.reads)
			}
			older.reads = 0
		}
		got, err := f.Numbered(t.Context(), want.Number)
		check(got, err, i >= pruned || i == held)
		for _, later := range []fleet.Timestamp{0, 19_999} {
			got, err = f.At(t.Context(), (want.U + later).Time())
			check(got, err, i >= pruned)
		}
	}
	for _, number := range []uint64{0, 2001, 49_999, m.Number + 1} {
		if got, err := f.Numbered(t.Context(), number); !problem.Has(err, problem.NoSuchPoint) {
			t.Errorf("number %d gave %d, %v", number, got.Number, err)
		}
	}

	older.down = true
	if got, err := f.At(t.Context(), all[800].U.Time()); got != all[800] {
		t.Errorf("with a server down, sync point 801 was found as %d, %v", got.Number, err)
	}
	if got, err := f.At(t.Context(), time.Unix(0, 0)); !problem.Has(err, problem.Unreachable) {
		t.Errorf("what only the missing server may have was found as %d, %v", got.Number, err)
	}
}
