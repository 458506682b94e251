package restore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
)

// paper is a row with a key, a small column and two that are large or NULL. A letter stands for a large text.
type paper struct{ key, small, first, second byte }

// image omits the large values that the row shares with other.
func (p paper) image(other paper) change.Image {
	w := change.Wide{Key: change.Image{1, 1, p.key}, Row: change.Image{1, 1, p.key, 2, 1, p.small}}
	for i, letters := range [][2]byte{{p.first, other.first}, {p.second, other.second}} {
		if letters[0] != 0 {
			w.Row = append(w.Row, 0, 'L', byte(3+i))
		}
		if letters[0] != 0 && (letters[0] != letters[1] || p.key != other.key) {
			w.Add(change.Value{ID: change.ColumnID(3 + i), Text: bytes.Repeat(letters[:1], change.LargeAbove+1)})
		}
	}
	if p.first == 0 && p.second == 0 {
		return w.Row
	}
	return w.Image()
}

// randomPapers gives deltas, newest first, and the whole rows that they leave, in order.
func randomPapers(random *rand.Rand) (deltas []tableDelta, left []string) {
	rows := map[byte]paper{}
	letter := func() byte { return []byte{0, 'a', 'b'}[random.IntN(3)] }
	for range random.IntN(100) {
		var pairs []change.Pair
		for _, i := range random.Perm(12)[:random.IntN(6)] {
			key := byte('A' + i)
			old, existed := rows[key]
			rows[key] = paper{key, byte('0' + random.IntN(2)), letter(), letter()}
			switch kind := random.IntN(4); {
			case !existed:
				pairs = append(pairs, change.Pair{New: rows[key].image(paper{})})
			case kind == 0:
				pairs = append(pairs, change.Pair{Old: old.image(paper{})})
				delete(rows, key)
			case kind == 1:
				pairs = append(pairs, change.Pair{Old: old.image(paper{})}, change.Pair{New: rows[key].image(paper{})})
			default:
				pairs = append(pairs, change.Pair{Old: old.image(rows[key]), New: rows[key].image(old)})
			}
		}
		var delta change.Delta
		for _, i := range random.Perm(len(pairs)) {
			delta = delta.Append(pairs[i])
		}
		deltas = append(deltas, tableDelta{1, delta})
	}
	for _, row := range rows {
		left = append(left, fmt.Sprint(change.TableID(1), row.image(paper{})))
	}
	slices.Reverse(deltas)
	slices.Sort(left)
	return deltas, left
}

func TestTheSieveGivesEachRowItsLargeValuesInAnyMemory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		deltas, want := randomPapers(rand.New(rand.NewPCG(seed, 0)))
		for _, limit := range []int{30, 1 << 20} {
			got, _, explained := siftAll(t, newSieve(seed, limit), deltas)
			if slices.Sort(got); !explained || !slices.Equal(got, want) {
				t.Fatalf("seed %d, limit %d: it left %d rows for %d, explained: %v", seed, limit, len(got), len(want), explained)
			}
		}
	}
}

func TestTheSieveRefusesElementsThatDoNotPairUp(t *testing.T) {
	t.Parallel()
	row := paper{'A', '0', 'a', 0}
	parts := slices.Collect(row.image(paper{}).Parts())
	value, bare := change.Pair{New: parts[0]}, change.Pair{New: parts[1]}
	otherValue := change.Pair{New: slices.Collect(paper{'A', '0', 'b', 0}.image(paper{}).Parts())[0]}
	for name, pairs := range map[string][]change.Pair{
		"a row without its value":      {bare},
		"a value without a row":        {value},
		"two values for one entry":     {value, otherValue, bare},
		"a value again, after its row": {bare, value, value},
		"two rows for one value":       {bare, bare, value},
		"a value that is never added":  {bare, value, {Old: otherValue.New}},
	} {
		var delta change.Delta
		for _, p := range pairs {
			delta = delta.Append(p)
		}
		if _, _, explained := siftAll(t, newSieve(0, 100), []tableDelta{{1, delta}}); explained {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
