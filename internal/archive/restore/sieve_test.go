package restore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/problem"
)

type tableDelta struct {
	table change.TableID
	delta change.Delta
}

// randomHistory gives deltas, newest first, and the rows that they leave. Few values make many rows equal.
func randomHistory(random *rand.Rand) (deltas []tableDelta, left map[string]int) {
	tables, values := map[change.TableID][]change.Image{}, 1+random.IntN(300)
	value := func() change.Image { return change.Image(fmt.Sprint(random.IntN(values)))[random.IntN(8)/7:] } // some are empty
	for range random.IntN(200) {
		table := change.TableID(1 + random.IntN(3))
		var delta change.Delta
		var added []change.Image
		for range random.IntN(10) {
			var p change.Pair
			if rows := tables[table]; len(rows) > 0 && random.IntN(3) > 0 {
				i := random.IntN(len(rows))
				p.Old = rows[i]
				tables[table] = slices.Delete(rows, i, i+1)
			}
			if p.Old == nil || random.IntN(4) > 0 {
				p.New = value()
				added = append(added, p.New)
			}
			delta = delta.Append(p)
		}
		tables[table], deltas = append(tables[table], added...), append(deltas, tableDelta{table, delta})
	}
	left = map[string]int{}
	for table, rows := range tables {
		for _, row := range rows {
			left[fmt.Sprint(table, row)]++
		}
	}
	slices.Reverse(deltas)
	return deltas, left
}

func siftAll(t *testing.T, s *sieve, deltas []tableDelta) (order []string, passes int, explained bool) {
	for explained = true; s.nextPass(); passes++ {
		for _, d := range deltas {
			err := s.sift(d.table, d.delta, nil, func(r row) { order = append(order, fmt.Sprint(d.table, r.image)) })
			remembered := 0
			for _, gone := range s.gone {
				remembered += len(gone)
			}
			if err != nil || remembered > s.limit {
				t.Fatalf("it remembers %d rows of at most %d, with error %v", remembered, s.limit, err)
			}
		}
		if _, found := s.unexplained(); found {
			explained = false
		}
	}
	return order, passes, explained
}

func TestTheSieveLeavesWhatAReplayWouldInAnyMemory(t *testing.T) {
	t.Parallel()
	mostPasses := 0
	for seed := range uint64(200) {
		deltas, want := randomHistory(rand.New(rand.NewPCG(seed, 0)))
		for _, limit := range []int{1, 7, 1 << 20} {
			order, passes, explained := siftAll(t, newSieve(seed, limit), deltas)
			got := map[string]int{}
			for _, row := range order {
				got[row]++
			}
			if !explained || !maps.Equal(got, want) {
				t.Fatalf("seed %d, limit %d: it left %v, not %v", seed, limit, got, want)
			}
			if again, _, _ := siftAll(t, newSieve(seed, limit), deltas); !slices.Equal(again, order) {
				t.Fatalf("seed %d, limit %d: a second run gave another order, so it could not be resumed", seed, limit)
			}
			mostPasses = max(mostPasses, passes)
		}
	}
	if mostPasses < 8 {
		t.Errorf("no run needed more than %d passes", mostPasses)
	}
}

func overflowing(t *testing.T, seed uint64, limit int) *sieve {
	s := newSieve(seed, limit)
	s.overflows, s.overflow.folder = true, t.TempDir()
	return s
}

func TestASieveThatOverflowsReadsOnceAndKeepsItsOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		deltas, _ := randomHistory(rand.New(rand.NewPCG(seed, 0)))
		want, _, _ := siftAll(t, newSieve(seed, 1<<20), deltas)
		for _, limit := range []int{1, 7} {
			if order, passes, explained := siftAll(t, overflowing(t, seed, limit), deltas); passes != 1 || !explained || !slices.Equal(order, want) {
				t.Fatalf("seed %d, limit %d: %d passes left %v, not %v", seed, limit, passes, order, want)
			}
		}
	}
}

func TestTheOverflowGrows(t *testing.T) {
	t.Parallel()
	var removals, creations []tableDelta
	for i := range 20_000 {
		image := change.Image(fmt.Sprint(i))
		if creations = append(creations, tableDelta{1, change.Delta(nil).Append(change.Pair{New: image})}); i > 0 {
			removals = append(removals, tableDelta{1, change.Delta(nil).Append(change.Pair{Old: image})})
		}
	}
	if left, passes, explained := siftAll(t, overflowing(t, 0, 100), slices.Concat(removals, creations)); len(left) != 1 || passes != 1 || !explained {
		t.Errorf("%d passes left %d rows", passes, len(left))
	}
	if _, _, explained := siftAll(t, overflowing(t, 0, 100), slices.Concat(removals, creations[:2], creations[3:])); explained {
		t.Error("a row that was never created went unnoticed")
	}
	s := overflowing(t, 0, 0)
	s.overflow.folder += "/missing"
	if s.nextPass(); !problem.Has(s.sift(1, removals[0].delta, nil, nil), Interrupted) {
		t.Error("a folder that is missing was not reported")
	}
}

func TestTheSieveNoticesARowThatWasNeverCreated(t *testing.T) {
	t.Parallel()
	deltas, _ := randomHistory(rand.New(rand.NewPCG(1, 0)))
	deltas = append([]tableDelta{{1, change.Delta(nil).Append(change.Pair{Old: change.Image("stranger")})}}, deltas...)
	for _, limit := range []int{1, 1 << 20} {
		if _, _, explained := siftAll(t, newSieve(0, limit), deltas); explained {
			t.Errorf("limit %d: it went unnoticed", limit)
		}
	}
}
