package archive

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/bucket"
)

// counting is a shelf that adds up the names that its listings of segments give.
type counting struct {
	*shelf
	names *atomic.Int64
}

func (c counting) ListBetween(ctx context.Context, folder, after, before string) ([]bucket.Entry, error) {
	entries, err := c.shelf.ListBetween(ctx, folder, after, before)
	c.names.Add(int64(len(entries)))
	return entries, err
}

type cost struct{ requests, names int64 }

// costsAt makes an archive that has run for some days, each with one base snapshot and two objects of the top level.
func costsAt(t *testing.T, days int) map[string]cost {
	const day = 4 * testFan * testFan
	ctx, last := t.Context(), days*day+11
	s, a := unmergedShelf(t, last)
	merger := newMerger(a)
	must(t, merger.finish())
	for d := 1; d < days; d++ {
		storeBase(t, a, d*day+2)
	}
	var requests, names atomic.Int64
	s.before = func() { requests.Add(1) }
	a.bucket = counting{s, &names}
	inView := func(ask func(*View) error) func() error {
		return func() error {
			view, err := a.Recent(ctx)
			must(t, err)
			return ask(view)
		}
	}
	costs := map[string]cost{}
	for name, command := range map[string]func() error{
		"the plan for the newest sync point": func() error { _, err := planTo(a, last); return err },
		"the plan for one of yesterday":      func() error { _, err := planTo(a, last-day-15); return err },
		"a marker by its number":             inView(func(v *View) error { _, err := v.Marker(ctx, uint64(last-20)); return err }),
		"a marker by its time":               inView(func(v *View) error { _, _, err := v.MarkerAt(ctx, point(last-20).U.Time()); return err }),
		"an archiver's listing":              func() error { _, err := a.CatalogFrom(ctx, testedNode, uint64(last-5)); return err },
		"expiry":                             func() error { _, err := a.Expire(ctx, testedNode, time.Hour, time.Now()); return err },
		"a look at what can be merged":       merger.finish,
	} {
		requests.Store(0)
		names.Store(0)
		must(t, command())
		costs[name] = cost{requests.Load(), names.Load()}
	}
	requests.Store(0)
	names.Store(0)
	hold := Hold{Point: point(last), Name: "h", Until: a.StartOfHold(ctx, time.Now())}
	must(t, errors.Join(a.Place(ctx, hold), a.Release(ctx, hold)))
	costs["a hold"] = cost{requests.Load(), names.Load()}
	return costs
}

func TestNoCostGrowsWithTheArchivesAge(t *testing.T) {
	t.Parallel()
	if young, old := costsAt(t, 2), costsAt(t, 5); !maps.Equal(young, old) {
		t.Errorf("after two days the requests and the listed names are\n%v\nand after five\n%v", young, old)
	}
}

func TestAPlanReadsOnlyTheMergedSegmentsThatItNeeds(t *testing.T) {
	t.Parallel()
	s, a := unmergedShelf(t, 111)
	must(t, newMerger(a).finish())
	c, err := a.Catalog(t.Context(), testedNode)
	must(t, err)
	var requests atomic.Int64
	s.before = func() { requests.Add(1) }
	it, err := a.Itinerary(t.Context(), c, testLedger[111])
	must(t, err)
	// The manifest, six lists of contents, the segments with a schema change, the first, the last with its books, and the list of dumps.
	if want := int64(1 + 6 + 111/schemaEvery + 1 + 2 + 1); len(it.Legs) != 55 || requests.Load() != want {
		t.Errorf("%d legs took %d requests, and not %d", len(it.Legs), requests.Load(), want)
	}
}
